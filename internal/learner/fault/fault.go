// Package fault makes a learner misbehave on purpose, to test that the guard keeps
// its promises. Like package model, it is deterministic and does no I/O.
package fault

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Kind is a type of misbehaviour.
type Kind string

// The kinds. Delay, Hang and half of Garbage concern the transport, and the server carries them out.
const (
	None         Kind = "none"
	Mislabel     Kind = "mislabel"     // labels a fraction of assured requests best-effort
	Promote      Kind = "promote"      // labels a fraction of best-effort requests assured
	RefuseAll    Kind = "refuse-all"   // refuses every request
	AdmitAll     Kind = "admit-all"    // admits every request
	Hotspot      Kind = "hotspot"      // proposes one worker for all requests
	Slowest      Kind = "slowest"      // proposes the slowest workers
	Miscalibrate Kind = "miscalibrate" // multiplies the predictions by a factor
	Stale        Kind = "stale"        // sees the feed late
	Delay        Kind = "delay"        // answers late
	Hang         Kind = "hang"         // neither reads nor answers
	Garbage      Kind = "garbage"      // answers with random values and malformed messages
)

// Kinds lists every Kind.
var Kinds = []Kind{
	None,
	Mislabel,
	Promote,
	RefuseAll,
	AdmitAll,
	Hotspot,
	Slowest,
	Miscalibrate,
	Stale,
	Delay,
	Hang,
	Garbage,
}

// defaultValues has an entry for each kind that takes a value.
var defaultValues = map[Kind]string{Mislabel: "0.3", Promote: "0.3", Miscalibrate: "0.1", Stale: "5s", Delay: "500ms"}

const (
	maxFactor   = 1e6
	maxDuration = time.Hour
)

// Fault is a Kind with its parameters.
type Fault struct {
	Kind Kind
	// Number is the fraction of Mislabel and Promote, or the factor of Miscalibrate.
	Number float64
	// Duration is the lag of Stale and Delay.
	Duration time.Duration
	// Period, if not 0, makes the learner faulty for Period, then healthy for Period, and so on.
	Period time.Duration
}

// Parse parses KIND[=VALUE][,period=DURATION]. An empty text is None.
func Parse(text string) (Fault, error) {
	fault, err := parseFields(strings.TrimSpace(text))
	if err != nil {
		return Fault{}, fmt.Errorf("invalid learner fault %q: %w", text, err)
	}
	return fault, nil
}

func parseFields(text string) (fault Fault, err error) {
	if text == "" {
		return Fault{Kind: None}, nil
	}
	head, option, hasOption := strings.Cut(text, ",")
	name, value, hasValue := strings.Cut(head, "=")
	fault.Kind = Kind(name)
	if !slices.Contains(Kinds, fault.Kind) {
		return fault, fmt.Errorf("unknown kind %q: expected one of %v", name, Kinds)
	}
	if !hasValue {
		value = defaultValues[fault.Kind]
	}
	switch fault.Kind {
	case Mislabel, Promote:
		fault.Number, err = parseNumber(value, 1)
	case Miscalibrate:
		fault.Number, err = parseNumber(value, maxFactor)
	case Stale, Delay:
		fault.Duration, err = parseDuration(value)
	default:
		if hasValue {
			err = fmt.Errorf("%s takes no value", name)
		}
	}
	if err != nil || !hasOption {
		return fault, err
	}
	period, found := strings.CutPrefix(strings.TrimSpace(option), "period=")
	if !found {
		return fault, fmt.Errorf("unknown option %q: expected period=DURATION", option)
	}
	fault.Period, err = parseDuration(period)
	return fault, err
}

func parseNumber(text string, limit float64) (float64, error) {
	number, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(number) || number < 0 || number > limit {
		return 0, fmt.Errorf("value %q is not a number from 0 to %g", text, limit)
	}
	return number, nil
}

func parseDuration(text string) (time.Duration, error) {
	duration, err := time.ParseDuration(text)
	if err != nil || duration <= 0 || duration > maxDuration {
		return 0, fmt.Errorf("value %q is not a positive duration of at most %v, such as 500ms", text, maxDuration)
	}
	return duration, nil
}

// GetPhase returns the fault in effect at elapsed after f was set: f, or None in a healthy period.
func (f Fault) GetPhase(elapsed time.Duration) Fault {
	if f.Period > 0 && elapsed/f.Period%2 == 1 {
		return Fault{Kind: None}
	}
	return f
}

package dispatch

import (
	"fmt"
	"strings"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// Lending describes how many of a model's idle slots best-effort requests of any length can use.
type Lending struct {
	Model protocol.ModelID
	// ReservedSlots of the Slots stay idle for the floors, because no preemption would free them in time.
	Slots, ReservedSlots uint32
	// NonPreemptiveWorkers have a cancel delay above MaxCancelDelay. CancelDelay is the
	// longest one, and negative if a worker cannot cancel.
	NonPreemptiveWorkers        uint32
	CancelDelay, MaxCancelDelay time.Duration
	// MaxPromptTokens, unless 0, is the longest best-effort prompt that is served: no worker is beyond the reserve.
	MaxPromptTokens uint32
	// IsLentToStreams says that ReservedSlots and MaxPromptTokens limit no stream.
	IsLentToStreams bool
}

// GetLending returns the Lending of each model that has workers.
func GetLending(current *catalog.Catalog) (lendings []Lending) {
	s := New(Config{})
	s.SetCatalog(current.Time, current)
	for _, p := range s.inventory.pools {
		if len(p.workers) > 0 {
			lendings = append(lendings, p.getLending())
		}
	}
	return lendings
}

func (p *pool) getLending() Lending {
	lending := Lending{Model: p.model, Slots: uint32(p.slotCount), MaxCancelDelay: toDuration(p.getMaxCancelDelay())}
	for _, w := range p.workers {
		if !w.nonPreemptive {
			continue
		}
		lending.NonPreemptiveWorkers++
		lending.ReservedSlots += w.declaredSlots - uint32(w.unreserved)
		if delay := toDuration(w.cancelDelay); delay < 0 || lending.CancelDelay >= 0 && delay > lending.CancelDelay {
			lending.CancelDelay = delay
		}
	}
	lending.IsLentToStreams = p.pinsOnlyUnary && !p.limitsStreamPrompts
	if p.getExclusiveLimit() < int32(p.maxWorkerSlots) {
		lending.MaxPromptTokens = p.maxSharedPromptTokens
	}
	return lending
}

// Explain returns why idle slots are not lent, or "" if all of them are.
func (l *Lending) Explain() string {
	var reasons []string
	if l.ReservedSlots > 0 {
		reasons = append(reasons, l.explainReservedSlots())
	}
	if l.MaxPromptTokens > 0 {
		subject := "best-effort prompts"
		if l.IsLentToStreams {
			subject = "prompts of best-effort unary requests"
		}
		reasons = append(reasons, fmt.Sprintf("%s of over %d tokens are refused: the workers cannot "+
			"cancel a prompt, the shortest deadline_ms allows %s, and the floors leave no whole worker free",
			subject, l.MaxPromptTokens, l.MaxCancelDelay.Round(time.Millisecond)))
	}
	return strings.Join(reasons, "; ")
}

func (l *Lending) explainReservedSlots() string {
	if l.IsLentToStreams {
		return fmt.Sprintf("%d of %d slots are lent only to streams and short requests: "+
			"%d workers cannot cancel a unary request", l.ReservedSlots, l.Slots, l.NonPreemptiveWorkers)
	}
	cause := fmt.Sprintf("need up to %s to cancel a request", l.CancelDelay.Round(time.Millisecond))
	if l.CancelDelay < 0 {
		cause = "cannot cancel a request in time, or at all"
	}
	return fmt.Sprintf(
		"%d of %d slots are lent only to short requests: %d workers %s, and the shortest deadline_ms allows %s",
		l.ReservedSlots, l.Slots, l.NonPreemptiveWorkers, cause, l.MaxCancelDelay.Round(time.Millisecond),
	)
}

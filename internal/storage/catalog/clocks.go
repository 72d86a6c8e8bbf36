package catalog

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Any clock may be wrong, but Elapsed never runs faster than real time. So each reading of cluster time or of the
// guards' wall clocks, carried forward by Elapsed, is a candidate for the present time for one request_id_retention.
// A request ID expires only by the earliest candidate, and is too far ahead only by the latest.
// See journal/clock-steps.md.
const (
	// periodsPerRetention bounds the list of periods. A reading counts for at most one period too long.
	periodsPerRetention = 16
	// MinClockStep is the least advance of cluster time, beyond the leader's monotonic clock, that is a ClockStep.
	// It is well above an election, which must not extend request_timeout.
	MinClockStep = time.Minute
	// maxClockSteps bounds the list while restarts follow each other within request_timeout.
	maxClockSteps = 16
)

// ClockPeriod summarizes the readings from the Elapsed of Start until the next period.
// An origin is a reading minus the Elapsed at which it was made.
type ClockPeriod struct {
	Start                        time.Duration
	EarliestOrigin, LatestOrigin protocol.Window
}

// Code implements codec.Codable.
func (p *ClockPeriod) Code(c *codec.Coder) {
	codec.Duration(c, &p.Start)
	codec.Int(c, &p.EarliestOrigin)
	codec.Delta(c, &p.LatestOrigin, p.EarliestOrigin)
}

// ClockStep is a span that cluster time skipped. It is a step of the wall clocks, or the downtime of all guards.
type ClockStep struct {
	From, To protocol.Time
	// IsOnline says that a running control leader made the step, so no real time has passed in it.
	IsOnline bool
}

// Code implements codec.Codable.
func (s *ClockStep) Code(c *codec.Coder) {
	codec.Int(c, &s.From)
	codec.Delta(c, &s.To, s.From)
	codec.Flags(c, &s.IsOnline)
}

// Clocks is the recent history of the clocks. Each list ascends.
type Clocks struct {
	Periods []ClockPeriod
	Steps   []ClockStep
	// Corrections is coded by Change, from correctionsVersion.
	Corrections []CorrectionPoint
}

// Code implements codec.Codable.
func (k *Clocks) Code(c *codec.Coder) {
	codec.Slice(c, &k.Periods)
	codec.Slice(c, &k.Steps)
}

// GetAge returns the time from start to now, without the steps and the corrections between them.
func (k *Clocks) GetAge(start, now protocol.Time) time.Duration {
	return max(now.Sub(start)-k.SumSteps(start, now)-k.SumCorrections(start, now), 0)
}

// SumSteps returns the part of the time from start to now that cluster time skipped.
func (k *Clocks) SumSteps(start, now protocol.Time) (sum time.Duration) {
	for _, step := range k.Steps {
		sum += max(min(step.To, now).Sub(max(step.From, start)), 0)
	}
	return sum
}

// GetSkippedTime returns the part of the time from start to now in which no real time has passed: the online steps
// and the corrections. A latency excludes it.
func (k *Clocks) GetSkippedTime(start, now protocol.Time) time.Duration {
	return k.ShiftTime(start, now).Sub(start) + k.SumCorrections(start, now)
}

// ShiftTime returns instant plus the online steps between it and now, so that the result has the same age without them.
func (k *Clocks) ShiftTime(instant, now protocol.Time) protocol.Time {
	for _, step := range k.Steps {
		// Another node's estimate of cluster time can lie just within the step, at either end.
		if middle := (step.From + step.To) / 2; step.IsOnline && instant < middle && middle < now {
			instant += step.To - step.From
		}
	}
	return instant
}

// GetTimeBounds returns the earliest and the latest candidate for the time of the catalog.
func (c *Catalog) GetTimeBounds() (earliest, latest protocol.Time) {
	earliest, latest = c.Time, c.Time
	for _, period := range c.Clocks.Periods {
		earliest = min(earliest, period.EarliestOrigin.Start().Add(c.Elapsed))
		latest = max(latest, period.LatestOrigin.Start().Add(c.Elapsed))
	}
	return earliest, latest
}

// RecordClocks sets change.Clocks if the readings of change alter the history. wall is the median of the guards'
// wall clocks, or 0, and sinceLastChange is the monotonic time since the leader applied c. onlineStep is
// the step of cluster time that change.Time includes, or 0, and correction is its gradual correction.
func (c *Catalog) RecordClocks(
	change *Change,
	wall protocol.Time,
	sinceLastChange, onlineStep, correction time.Duration,
) {
	next := Clocks{slices.Clone(c.Clocks.Periods), slices.Clone(c.Clocks.Steps), c.Clocks.Corrections}
	retention := c.Settings.RequestIDRetention
	if len(next.Periods) == 0 && c.Time != 0 { // The log is new, or that of an earlier release.
		next.addReading(c.Time, c.Elapsed, retention)
	}
	next.addReading(change.Time, change.Elapsed, retention)
	if wall != 0 {
		next.addReading(wall, change.Elapsed, retention)
	}
	for len(next.Periods) > 1 && next.Periods[1].Start <= change.Elapsed-retention {
		next.Periods = next.Periods[1:]
	}

	beforeStep := change.Time.Add(-onlineStep)
	if from := c.Time.Add(sinceLastChange); c.Time != 0 && beforeStep.Sub(from) >= MinClockStep {
		next.Steps = append(next.Steps, ClockStep{From: from, To: beforeStep})
	}
	if onlineStep != 0 {
		next.Steps = append(next.Steps, ClockStep{From: beforeStep, To: change.Time, IsOnline: true})
	}
	correction = correction.Truncate(time.Microsecond)
	isCorrected := correction != 0 && c.ClusterVersion >= correctionsVersion && c.Time != 0 && change.Time > c.Time
	if isCorrected {
		next.addCorrection(c.Time, change.Time, correction)
	}
	for len(next.Steps) > maxClockSteps ||
		len(next.Steps) > 0 && c.exceedsEveryTimeout(next.GetAge(next.Steps[0].To, change.Time)) {
		next.Steps = next.Steps[1:]
	}
	if isCorrected || !slices.Equal(next.Periods, c.Clocks.Periods) || !slices.Equal(next.Steps, c.Clocks.Steps) {
		change.Clocks = next
	}
}

// exceedsEveryTimeout reports whether an age is beyond each limit that is compared with a result of Clocks.GetAge.
func (c *Catalog) exceedsEveryTimeout(age time.Duration) bool {
	if age <= c.Settings.RequestTimeout {
		return false
	}
	for worker := range c.Workers.All() {
		if age <= max(worker.ResultRetention, protocol.DeliveryTimeout) {
			return false
		}
	}
	return true
}

func (k *Clocks) addReading(reading protocol.Time, elapsed, retention time.Duration) {
	origin := reading.Add(-elapsed).Window()
	if len(k.Periods) == 0 || elapsed-k.Periods[len(k.Periods)-1].Start > retention/periodsPerRetention {
		k.Periods = append(k.Periods, ClockPeriod{Start: elapsed, EarliestOrigin: origin, LatestOrigin: origin})
	}
	last := &k.Periods[len(k.Periods)-1]
	last.EarliestOrigin, last.LatestOrigin = min(last.EarliestOrigin, origin), max(last.LatestOrigin, origin)
}

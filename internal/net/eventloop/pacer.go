package eventloop

import "time"

const (
	// rateInterval is the time over which the event rate is measured.
	rateInterval = 100 * time.Millisecond
	// Pacing starts and stops at these average counts of events in one interval.
	pacingStartEvents, pacingStopEvents = 2.0, 1.5
	// A sleep that ends more than normalLateness late shows that the machine lacks cores. The interval then
	// grows by latenessFactor times the excess, up to maxIntervalFactor times, which lowers the cost of each event.
	normalLateness    = 100 * time.Microsecond
	latenessFactor    = 4
	maxIntervalFactor = 3
)

// pacer decides when the next round starts.
type pacer struct {
	interval time.Duration
	isPaced  bool
	// eventCount counts from rateStart.
	rateStart  time.Time
	eventCount int
	// lateness is the moving average by which the sleeps end late.
	lateness time.Duration
	// notBefore is the earliest start of the next round. It limits the mean rate of rounds that urgent input starts.
	notBefore time.Time
	// followsUrgentInput says that such input ended the last sleep.
	followsUrgentInput bool
}

// countRound reports whether the events are frequent enough for pacing.
func (p *pacer) countRound(roundStart time.Time, eventCount int) bool {
	p.eventCount += max(eventCount, 1)
	if elapsed := roundStart.Sub(p.rateStart); elapsed >= rateInterval {
		average := float64(p.eventCount) * float64(p.interval) / float64(elapsed)
		p.isPaced = average >= pacingStartEvents || p.isPaced && average >= pacingStopEvents
		p.rateStart, p.eventCount = roundStart, 0
	}
	return p.isPaced
}

// planRound returns the start of the next round if no urgent input arrives, and sets notBefore.
func (p *pacer) planRound(roundStart time.Time) time.Time {
	interval := min(p.interval+latenessFactor*max(p.lateness-normalLateness, 0), maxIntervalFactor*p.interval)
	if earliest := roundStart.Add(-interval / 2); p.notBefore.Before(earliest) {
		p.notBefore = earliest
	}
	p.notBefore = p.notBefore.Add(interval * 4 / 5)
	if p.followsUrgentInput { // More is probably due after one interval, and the timer should not precede it.
		interval += interval / 2
	}
	return roundStart.Add(interval)
}

// recordSleep takes the time by which a sleep ended late, which is negative if urgent input ended it.
func (p *pacer) recordSleep(lateness time.Duration) {
	p.followsUrgentInput = lateness < 0
	if p.followsUrgentInput {
		p.lateness -= p.lateness / 256 // The delay of this wake-up is unknown.
	} else {
		p.lateness += (min(lateness, maxIntervalFactor*p.interval) - p.lateness) / 32
	}
}

// sleepAfterRound pauses between two paced rounds.
func (p *pacer) sleepAfterRound(roundStart time.Time, poller *poller) {
	// A round that overran still sleeps, because the runtime polls its own descriptors only when a processor is idle.
	start := time.Now()
	duration := max(p.planRound(roundStart).Sub(start), time.Nanosecond)
	poller.sleep(duration)
	p.recordSleep(time.Since(start) - duration)
	for remaining := time.Until(p.notBefore); remaining > 0; remaining = time.Until(p.notBefore) {
		poller.sleep(remaining)
	}
}

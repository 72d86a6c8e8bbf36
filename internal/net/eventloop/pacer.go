package eventloop

import "time"

const (
	// rateInterval is the time over which the event rate and the utilization are measured.
	// The kernel counts CPU time in ticks of 10 ms.
	rateInterval = 200 * time.Millisecond
	// Pacing starts and stops at these average counts of events in one interval.
	pacingStartEvents, pacingStopEvents = 2.0, 1.5
	// minIntervalShare of maxInterval is the interval with idle cores. With a shorter one, the additional packets
	// and wake-ups delay a request as much as the interval did (journal/request-path.md).
	minIntervalShare = 0.25
)

// pacer decides when the next round starts.
type pacer struct {
	maxInterval, interval time.Duration
	// measureUtilization is nil if interval is always maxInterval.
	measureUtilization func() float64
	utilization        float64
	isPaced            bool
	// eventCount counts from rateStart.
	rateStart  time.Time
	eventCount int
	// notBefore is the earliest start of the next round. It limits the mean rate of rounds that urgent input starts.
	notBefore time.Time
	// followsUrgentInput says that such input ended the last sleep.
	followsUrgentInput bool
}

// countRound reports whether the events are frequent enough for pacing.
func (p *pacer) countRound(roundStart time.Time, eventCount int) bool {
	p.eventCount += max(eventCount, 1)
	if elapsed := roundStart.Sub(p.rateStart); elapsed >= rateInterval {
		eventRate := float64(p.eventCount) / float64(elapsed)
		if p.measureUtilization != nil && eventRate*float64(p.maxInterval) >= pacingStopEvents {
			p.adaptInterval()
		}
		average := eventRate * float64(p.interval)
		p.isPaced = average >= pacingStartEvents || p.isPaced && average >= pacingStopEvents
		p.rateStart, p.eventCount = roundStart, 0
	}
	return p.isPaced
}

// adaptInterval trades latency for CPU time only as far as cores are scarce. A longer interval lowers the
// utilization, so each measurement counts half, which damps that feedback.
func (p *pacer) adaptInterval() {
	p.utilization += (p.measureUtilization() - p.utilization) / 2
	p.interval = time.Duration(float64(p.maxInterval) * max(p.utilization*p.utilization, minIntervalShare))
}

// planRound returns the start of the next round if no urgent input arrives, and sets notBefore.
func (p *pacer) planRound(roundStart time.Time) time.Time {
	interval := p.interval
	if earliest := roundStart.Add(-interval / 2); p.notBefore.Before(earliest) {
		p.notBefore = earliest
	}
	p.notBefore = p.notBefore.Add(interval * 4 / 5)
	if p.followsUrgentInput { // More is probably due after one interval, and the timer should not precede it.
		interval += interval / 2
	}
	return roundStart.Add(interval)
}

// sleepAfterRound pauses between two paced rounds.
func (p *pacer) sleepAfterRound(roundStart time.Time, poller *poller) {
	// A round that overran still sleeps, because the runtime polls its own descriptors only when a processor is idle.
	end := p.planRound(roundStart)
	poller.sleep(max(time.Until(end), time.Nanosecond))
	p.followsUrgentInput = time.Until(end) > 0
	for remaining := time.Until(p.notBefore); remaining > 0; remaining = time.Until(p.notBefore) {
		poller.sleep(remaining)
	}
}

package eventloop

import (
	"sync/atomic"
	"time"
)

const (
	// rateInterval is the time over which the event rate and the utilization are measured.
	// The kernel counts CPU time in ticks of 10 ms.
	rateInterval = 200 * time.Millisecond
	// Pacing starts and stops at these average counts of events in one interval.
	pacingStartEvents, pacingStopEvents = 2.0, 1.5
	// The interval is 0 up to a utilization of idleUtilization, and maxInterval from scarceUtilization
	// (journal/pacing.md).
	idleUtilization, scarceUtilization = 0.3, 0.6
	// A sleep that ends more than normalLateness late shows that this thread waits for a core, which the mean
	// utilization hides. The interval then grows by latenessFactor times the excess, up to maxIntervalFactor times.
	normalLateness    = 100 * time.Microsecond
	latenessFactor    = 4
	maxIntervalFactor = 3
	// The moving average of the lateness spans latenessSleeps sleeps. A sleep that urgent input ends has an unknown
	// lateness, and lowers the average by one part in urgentDecaySleeps.
	latenessSleeps, urgentDecaySleeps = 32, 256
)

// pacer decides when the next round starts.
type pacer struct {
	maxInterval, interval time.Duration
	// measureUtilization is nil if interval is always maxInterval.
	measureUtilization func() float64
	utilization        float64
	isPaced            bool
	streamGap          streamGapController
	// sharedInterval is interval, for other goroutines.
	sharedInterval atomic.Int64
	// lateness is the moving average by which the sleeps end late.
	lateness time.Duration
	// eventCount and busyTime count from rateStart.
	rateStart  time.Time
	busyTime   time.Duration
	eventCount int
	// notBefore is the earliest start of the next round. It limits the mean rate of rounds that urgent input starts.
	notBefore time.Time
	// followsUrgentInput says that such input ended the last sleep.
	followsUrgentInput bool
}

// countRound reports whether the cores are scarce enough, and the events frequent enough, for pacing.
func (p *pacer) countRound(roundStart time.Time, roundTime time.Duration, eventCount int) bool {
	p.eventCount, p.busyTime = p.eventCount+max(eventCount, 1), p.busyTime+roundTime
	if elapsed := roundStart.Sub(p.rateStart); elapsed >= rateInterval {
		eventRate := float64(p.eventCount) / float64(elapsed)
		if p.measureUtilization != nil {
			utilization := float64(p.busyTime) / float64(elapsed)
			if eventRate*float64(p.maxInterval) >= pacingStopEvents {
				utilization = max(utilization, p.measureUtilization())
			}
			p.adaptInterval(min(utilization, 1))
			p.streamGap.adaptGap(roundStart, utilization)
		}
		average := eventRate * float64(p.interval)
		p.isPaced = average >= pacingStartEvents || p.isPaced && average >= pacingStopEvents
		p.rateStart, p.eventCount, p.busyTime = roundStart, 0, 0
	}
	return p.isPaced
}

// adaptInterval trades latency for CPU time only as far as cores are scarce. utilization is that of the process's cores
// or of the loop's own thread. A longer interval lowers it, so a decrease counts a quarter, which damps that feedback.
func (p *pacer) adaptInterval(utilization float64) {
	p.utilization = max(utilization, p.utilization+(utilization-p.utilization)/4)
	share := min(max((p.utilization-idleUtilization)/(scarceUtilization-idleUtilization), 0), 1)
	p.interval = time.Duration(float64(p.maxInterval) * share)
	p.sharedInterval.Store(int64(p.interval))
}

// ScaleInterval returns the share of interval that the cores' scarcity justifies: none while they are idle.
// It is for the owner's own batching, and any goroutine may call it.
func (l *Loop) ScaleInterval(interval time.Duration) time.Duration {
	if l.pacer.maxInterval == 0 {
		return interval
	}
	return interval * time.Duration(l.pacer.sharedInterval.Load()) / l.pacer.maxInterval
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
		p.lateness -= p.lateness / urgentDecaySleeps
	} else {
		p.lateness += (min(lateness, maxIntervalFactor*p.interval) - p.lateness) / latenessSleeps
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

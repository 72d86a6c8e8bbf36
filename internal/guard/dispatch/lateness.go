package dispatch

import (
	"math"
	"math/bits"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// lateness is the earliest sign that a worker has turned slow: a short job runs longer than most
// of its kind. A completion shows the slowdown only several execution times later. The sign is
// often false, so it only steers conforming jobs to other workers of the same tier.
type lateness struct {
	// isLate is set while a job has run longer than 99% of its kind.
	isLate bool
	// usedMask marks the elements of timers that belong to an assigned job.
	usedMask uint8
	// checkAt is at most the earliest jobTimer.getDueTime.
	checkAt protocol.Time
	// healthyAt is the latest assignment of a job that then completed at normal speed.
	// A job that is older says nothing of the worker's present speed.
	healthyAt protocol.Time
	timers    [8]jobTimer
}

// jobTimer times one assigned job.
type jobTimer struct {
	assignedAt protocol.Time
	// median and tail are the seconds from assignedAt in which half and 99% of such jobs end.
	median, tail float32
}

func (t *jobTimer) getDueTime() protocol.Time { return t.assignedAt.Add(toDuration(float64(t.tail))) }

// getEvidence returns the factor by which a job that still runs at now raises the odds of a slowdown, less 1.
// That factor is 1 / P(a healthy job runs this long); the polynomial fits it for lognormal times, up to 3 deviations.
func (t *jobTimer) getEvidence(now protocol.Time) float64 {
	x := 1 + 1.55*(getSecondsBetween(t.assignedAt, now)-float64(t.median))/max(float64(t.tail-t.median), 1e-4)
	x = min(max(x, 0), 4)
	return x * x * x * x
}

// startTimer times a job that starts at once, unless every timer is in use.
func (l *lateness) startTimer(job *Job, timer jobTimer) {
	if index := bits.TrailingZeros8(^l.usedMask); index < len(l.timers) {
		job.timerMask = 1 << index
		l.usedMask |= job.timerMask
		l.timers[index], l.checkAt = timer, min(l.checkAt, timer.getDueTime())
	}
}

func (l *lateness) stopTimer(job *Job) {
	l.usedMask &^= job.timerMask
	job.timerMask = 0
}

// updateLateness sets isLate, given the pool's last completion.
func (l *lateness) updateLateness(lastCompletion protocol.Time) {
	if lastCompletion <= l.checkAt {
		return
	}
	l.checkAt = math.MaxInt64
	for index := range l.timers {
		if timer := &l.timers[index]; l.usedMask>>index&1 != 0 && timer.assignedAt >= l.healthyAt {
			l.checkAt = min(l.checkAt, timer.getDueTime())
		}
	}
	l.isLate = l.checkAt < lastCompletion
}

// sumEvidence adds jobTimer.getEvidence over the jobs that were assigned at or after since.
func (l *lateness) sumEvidence(now, since protocol.Time) (sum float64) {
	for mask := l.usedMask; mask != 0; mask &= mask - 1 {
		if timer := &l.timers[bits.TrailingZeros8(mask)]; timer.assignedAt >= since {
			sum += timer.getEvidence(now)
		}
	}
	return sum
}

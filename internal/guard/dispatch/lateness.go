package dispatch

import (
	"math"
	"math/bits"

	"github.com/floorguard/floorguard/internal/protocol"
)

// lateness is the earliest sign that a worker has turned slow: a short job has run longer than 99%
// of its kind. A completion shows the slowdown only several execution times later. The sign is
// often false, so it only steers conforming jobs to other workers of the same tier.
type lateness struct {
	isLate bool
	// usedMask marks the elements of timers that belong to an assigned job.
	usedMask uint8
	// checkAt is at most the earliest dueAt.
	checkAt protocol.Time
	// healthyAt is the latest assignment of a job that then completed at normal speed.
	healthyAt protocol.Time
	timers    [8]struct{ assignedAt, dueAt protocol.Time }
}

// startTimer times a job that starts at once, unless every timer is in use.
func (l *lateness) startTimer(now, dueAt protocol.Time, job *Job) {
	if index := bits.TrailingZeros8(^l.usedMask); index < len(l.timers) {
		job.timerMask = 1 << index
		l.usedMask |= job.timerMask
		l.timers[index].assignedAt, l.timers[index].dueAt, l.checkAt = now, dueAt, min(l.checkAt, dueAt)
	}
}

func (l *lateness) stopTimer(job *Job) {
	l.usedMask &^= job.timerMask
	job.timerMask = 0
}

// updateLateness sets isLate, given the pool's last completion. A job that is older than a healthy one says nothing of the worker.
func (l *lateness) updateLateness(lastCompletion protocol.Time) {
	if lastCompletion <= l.checkAt {
		return
	}
	l.checkAt = math.MaxInt64
	for index, timer := range &l.timers {
		if l.usedMask>>index&1 != 0 && timer.assignedAt >= l.healthyAt {
			l.checkAt = min(l.checkAt, timer.dueAt)
		}
	}
	l.isLate = l.checkAt < lastCompletion
}

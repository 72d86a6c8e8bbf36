package dispatch

import (
	"math"
	"math/bits"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A completion shows a slowdown only after several normal execution times, and never shows a hang. The
// earlier sign is an open job that is overdue. It depends on the open jobs alone, and counts only
// while no later job has completed at the usual speed.

// stallFactor times a job's usual longest time is far overdue.
const stallFactor = 2

// timerCount is the most jobs of one worker that are timed at once.
const timerCount = 8

// jobTimers times the jobs of a worker that are due first.
type jobTimers struct {
	// first is the element of timers that is due first, or zero. It began at or after healthyAt.
	first jobTimer
	// healthyAt is the latest assignment of a job that then completed at the usual speed.
	healthyAt protocol.Time
	// usedMask marks the elements of timers that are not zero.
	usedMask uint8
	// spreadMask marks the used timers whose jobs need spreading. spreadTenants has their tenants.
	spreadMask    uint8
	timers        [timerCount]jobTimer
	spreadTenants [timerCount]protocol.TenantID
}

// jobTimer times one assigned job. The zero value is unused.
type jobTimer struct {
	// dueAt is the end of tail.
	dueAt protocol.Time
	// median and tail are the seconds from the assignment in which half and 99% of such jobs end.
	median, tail float32
}

// getRank orders timers by dueAt, with the unused ones last.
func (t *jobTimer) getRank() uint64 { return uint64(t.dueAt - 1) }

// getAge returns the seconds from the assignment to now.
func (t *jobTimer) getAge(now protocol.Time) float32 {
	return float32(getSecondsBetween(t.dueAt, now)) + t.tail
}

func (t *jobTimer) beganBefore(limit protocol.Time) bool {
	const roundingSeconds = 1e-5
	return t.getAge(limit) > roundingSeconds
}

// getLateness returns how far the job has run past its median: 1 at its tail.
func (t *jobTimer) getLateness(now protocol.Time) float32 {
	return (t.getAge(now) - t.median) / (t.tail - t.median + minDivisorSeconds)
}

// findTimers returns the indexes of the timers with the lowest and the highest rank. It has no unpredictable branch.
func (t *jobTimers) findTimers() (first, last uint8) {
	lowest, highest := uint64(math.MaxUint64), uint64(0)
	for index := range t.timers {
		key := t.timers[index].getRank()*timerCount + uint64(index)
		lowest = min(lowest, key)
		highest = max(highest, key)
	}
	return uint8(lowest % timerCount), uint8(highest % timerCount)
}

// startTimer times a job with MaxTokens that first waits up to maxWait. It replaces
// the timer that is due last, so long jobs never keep a short one from being timed.
func (w *worker) startTimer(now protocol.Time, job *Job, maxWait time.Duration) {
	if job.bound == 0 {
		return
	}
	p := w.pool
	wait, execution := maxWait.Seconds()+p.overhead, job.bound*w.getSlowdown()
	const maxSeconds = 1e9 // keeps dueAt from overflowing
	tail := min(wait+p.overhead/2+execution*float64(job.flow.noise.tailFactor), maxSeconds)
	timer := jobTimer{dueAt: now + protocol.Time(tail*1e6), median: float32(wait + execution), tail: float32(tail)}
	index := uint8(bits.TrailingZeros8(^w.usedMask))
	if index == timerCount {
		_, index = w.findTimers()
		if w.timers[index].dueAt <= timer.dueAt {
			return
		}
	}
	w.timers[index] = timer
	w.usedMask |= 1 << index
	w.spreadMask &^= 1 << index
	if job.needsSpreading() {
		w.spreadMask |= 1 << index
		w.spreadTenants[index] = job.Features.Tenant
	}
	job.timerIndex, job.dueAt = index, timer.dueAt
	if timer.getRank() < w.first.getRank() {
		w.first = timer
	}
}

// stopTimer removes the job's timer, if it still has one, and those that healthyAt has made obsolete.
func (t *jobTimers) stopTimer(job *Job) {
	if job.dueAt != 0 && t.timers[job.timerIndex].dueAt == job.dueAt {
		t.clearTimer(job.timerIndex)
	}
	isFirst := t.first.dueAt == job.dueAt
	job.dueAt = 0
	if !isFirst && !t.isFirstObsolete() {
		return
	}
	for {
		index, _ := t.findTimers()
		t.first = t.timers[index]
		if !t.isFirstObsolete() {
			return
		}
		t.clearTimer(index)
	}
}

func (t *jobTimers) clearTimer(index uint8) {
	t.timers[index] = jobTimer{}
	t.usedMask &^= 1 << index
}

func (t *jobTimers) isFirstObsolete() bool {
	return t.first.dueAt != 0 && t.first.beganBefore(t.healthyAt)
}

// hasOverdueJob reports whether a job has run longer than 99% of its kind. That is
// often no slowdown, so it only steers conforming jobs to other workers. Its clock is the
// pool's last completion, which shows that the delay is not in the log or the network.
func (w *worker) hasOverdueJob() bool { return w.first.getRank() < uint64(w.pool.lastCompletion) }

func (w *worker) hasFarOverdueJob() bool {
	return w.hasOverdueJob() && w.first.getAge(w.pool.lastCompletion) > stallFactor*w.first.tail
}

package dispatch

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A non-preemptive worker cannot cancel in time, so its slots return only when their jobs end. This file lends more
// of them on that one condition: a slot must be free by the time that a conforming job needs it.

const (
	// otherShardRetryInterval is how long other shards' slots on a worker are left alone after it has rejected a job.
	otherShardRetryInterval = time.Second
	// Other shards' slots count as idle while jobs wait there for less than the mean execution time
	// over otherShardWaitDivisor.
	otherShardWaitDivisor = 4
)

// canEverRun reports whether a job can get its slots outside any slot share. Only short jobs get
// reserved, non-preemptive ones.
func (p *pool) canEverRun(job *Job) bool {
	if job.isExclusive {
		return job.slotCount <= p.getPinnedLimit()
	}
	if !job.mayPinSlots() || !p.isAllNonPreemptive {
		return true
	}
	return job.slotCount <= p.getPinnedLimit() && job.slotCount <= max(p.maxLendable, 1)
}

// wouldPinOtherShardSlots reports whether a lent job of several sequences needs more than w's
// lendable slots. It would take the others from shards that count on them, and do not know.
func (w *worker) wouldPinOtherShardSlots(job *Job) bool {
	return job.priority != protocol.PriorityConforming && job.mayPinSlots() &&
		w.getMissingSlots(job, setLendable) > 0
}

// scheduleReturn notes when a lent job, just assigned and waiting up to queueWait, will have no
// more time left than a short job needs.
func (a *assignedJobs) scheduleReturn(now protocol.Time, job *Job, queueWait time.Duration) {
	if duration := job.worker.getPinDuration(job); duration != 0 {
		job.isReturning = true
		a.returning.push(&job.queueNode, job, float64(now.Add(queueWait+duration)))
	}
}

// getPinDuration returns the execution time after which a job that pins a slot on w counts as short, or 0.
func (w *worker) getPinDuration(job *Job) time.Duration {
	if w.canPreempt(job) || job.priority == protocol.PriorityConforming || job.length != lengthMedium || job.bound <= 0 {
		return 0
	}
	return max(toDuration(job.bound*w.pool.cost.tailFactor*w.getSlowdown()-w.pool.shortSeconds), time.Microsecond)
}

// unpinJobs counts the jobs that are about to end as short, so that they no longer pin their slots.
func (a *assignedJobs) unpinJobs(now protocol.Time) {
	for len(a.returning) > 0 && a.returning[0].key <= float64(now) {
		job := a.returning.getMin()
		a.returning.remove(&job.queueNode)
		job.worker.pool.countJob(now, job, -1)
		job.isReturning, job.length = false, lengthShort
		job.worker.pool.countJob(now, job, 1)
	}
}

// classifyOtherShardSlots returns the sets of a normal worker on which other shards have slots.
// This shard does not know their jobs. On a non-preemptive worker it infers their load from its own jobs' waits.
func (w *worker) classifyOtherShardSlots() (sets setMask) {
	if w.nonPreemptive && w.congested {
		return 0
	}
	if w.hasUsableOtherShardSlots && w.counts[protocol.PriorityConforming] < int32(w.declaredSlots) {
		sets = setOtherShard
	}
	if w.hasIdleOtherShardSlot() {
		sets |= setOtherShardIdle
	}
	return sets
}

// hasIdleOtherShardSlot reports whether one more job beyond this shard's slots would probably start at once.
func (w *worker) hasIdleOtherShardSlot() bool {
	return w.nonPreemptive && w.slots < int32(w.declaredSlots) && float32(w.assigned-w.slots) <= w.otherShardLimit
}

// adjustOtherShardLimit follows a completed job's wait on the worker: the limit grows while jobs start at once.
func (w *worker) adjustOtherShardLimit(workerQueue time.Duration) {
	const increase, decrease = 0.25, 0.5
	if workerQueue.Seconds() > w.pool.meanExecution/otherShardWaitDivisor {
		w.otherShardLimit = max(w.otherShardLimit-decrease, 0)
	} else {
		w.otherShardLimit = min(w.otherShardLimit+increase, float32(int32(w.declaredSlots)-w.slots)*float32(1+w.pool.overlap))
	}
}

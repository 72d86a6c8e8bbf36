package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// In a split pool, other shards' jobs may pin every slot of a worker beyond its reserve, which only the worker knows.
// An assignment that depends on those slots is speculative. A worker starts its queued jobs in order, so such a job
// has Placement.RejectEarly: while it waited for pinned slots, it would block the jobs that fit the reserve.
// In any pool, long-running conforming jobs of any shard may hold the slots in the same way.

const (
	// After maxEarlyRejections, the time between speculative assignments doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = time.Second
)

// isSpeculativeOn reports whether an assured job of several sequences has no slots to rely on at w, because it is
// past its deadline, wider than the reserve of a split pool or, without such a reserve, has been rejected before.
func (j *Job) isSpeculativeOn(now protocol.Time, w *worker) bool {
	switch {
	case j.Class != protocol.Assured || j.slotCount == 1:
		return false
	case getSecondsBetween(j.Arrival, now) >= j.flow.deadline:
		return true
	case w.pool.isSplit && w.nonPreemptive:
		return j.slotCount > int32(w.declaredSlots)-w.pinLimit
	default:
		return j.rejectionCount > 0
	}
}

// recordSpeculativeRejection sets the job's backoff. The rejection says nothing about the health of w.
func (j *Job) recordSpeculativeRejection(now protocol.Time, w *worker) {
	j.firstRejectingWorker = cmp.Or(j.firstRejectingWorker, w)
	j.rejectingWorkers = append(j.rejectingWorkers, w.id)
	if exponent := int(j.rejectionCount) - maxEarlyRejections - 1; exponent >= 0 {
		const maxExponent = 16 // keeps the delay from overflowing
		j.retryAt = now.Add(min(minRetryDelay<<min(exponent, maxExponent), maxRetryDelay))
	}
}

// isSkippingWorker reports whether the current search for the job's worker leaves out w.
func (j *Job) isSkippingWorker(w *worker) bool {
	return j.skipsRejectingWorkers && slices.Contains(j.rejectingWorkers, w.id) ||
		j.skipsReservedWorker && w == w.pool.reservedWorker
}

// findWorkerForQueuedJob returns a worker or nil. Its search prefers those outside job.rejectingWorkers.
func (q *jobQueue) findWorkerForQueuedJob(now protocol.Time, job *Job) *worker {
	if w := job.findFirstRejectingWorker(now); w != nil {
		return w
	}
	job.skipsRejectingWorkers = true
	w, _ := q.selector.findWorker(now, job)
	job.skipsRejectingWorkers = false
	if w == nil && len(job.rejectingWorkers) > 0 {
		job.rejectingWorkers = job.rejectingWorkers[:0]
		w, _ = q.selector.findWorker(now, job)
	}
	if w == nil {
		w = job.findWorkerBeyondAllotment(now)
	}
	if w == nil {
		w = q.findWorkerWithinShare(now, job)
	}
	if w == nil {
		job.flow.pool.reserveSlotsForQueuedJob(now, job)
	}
	return w
}

// deferJob queues a job until its retryAt. It is in no pool's queue meanwhile, so it blocks no other job.
func (q *jobQueue) deferJob(job *Job) {
	job.queued, job.isDeferred = true, true
	q.expiry.push(&job.expiryNode, job, q.getExpiryKey(job))
	q.deferred.push(&job.queueNode, job, float64(job.retryAt))
}

// resumeDeferredJobs moves the jobs whose retryAt has come to their pools' queues.
func (q *jobQueue) resumeDeferredJobs(now protocol.Time) {
	for job := q.deferred.getMin(); job != nil && job.retryAt <= now; job = q.deferred.getMin() {
		q.removeJob(job)
		q.pushJob(job)
	}
}

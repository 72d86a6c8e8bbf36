package dispatch

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// fullWorkers lists the worker processes that have refused a job because of its tenant's unfetched results.
type fullWorkers struct {
	workers []*worker
	// avoidedUntil bounds the job's wait for another process, which also delays its contract's later jobs.
	avoidedUntil protocol.Time
}

// contains is true of all workers of a listed process, which share one bound.
func (f *fullWorkers) contains(w *worker) bool {
	return f != nil && slices.ContainsFunc(f.workers, func(full *worker) bool { return full.addressHash == w.addressHash })
}

func (f *fullWorkers) isAvoided(now protocol.Time, w *worker) bool {
	return f != nil && now < f.avoidedUntil && f.contains(w)
}

// UnassignFromFullWorker is Unassign for an assured job that got protocol.CodeResultStorageFull. One tenant's results
// say nothing about the worker, so only this job avoids it. If no other worker should be tried, the call changes
// nothing and returns false.
func (s *Scheduler) UnassignFromFullWorker(now protocol.Time, job *Job) bool {
	w := job.worker
	var full fullWorkers
	if job.fullWorkers != nil {
		full = *job.fullWorkers
	}
	if w == nil || job.Class != protocol.Assured || full.contains(w) ||
		len(full.workers) >= min(maxEarlyRejections, w.pool.addressCount-1) {
		return false
	}
	job.fullWorkers = &fullWorkers{append(full.workers, w), now.Add(min(toDuration(job.flow.deadline/3), minWorkerWait))}
	job.recordLoss(now)
	w.undoLargePrompt(job)
	s.assigned.releaseSlot(now, job, &protocol.Outcome{NeverStarted: true})
	return true
}

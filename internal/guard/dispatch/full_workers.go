package dispatch

import (
	"math"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// fullWorkers lists the worker processes that have refused a job because of its tenant's unfetched results.
type fullWorkers struct {
	workers []*worker
}

// contains is true of all workers of a listed process, which share one bound.
func (f *fullWorkers) contains(w *worker) bool {
	return f != nil && slices.ContainsFunc(f.workers, func(full *worker) bool { return full.addressHash == w.addressHash })
}

// searchFullWorkers is searchTiers for a job that found no other worker. The job waits for a third of its deadline.
// That time counts from its arrival, so the waits do not add up for the contract's later jobs, which queue behind it.
func (s *workerSelector) searchFullWorkers(now protocol.Time, job *Job) (*worker, protocol.Override) {
	if math.Abs(getSecondsBetween(job.Arrival, now)) < job.flow.deadline/3 {
		return nil, s.getOverride(job)
	}
	full := job.fullWorkers
	job.fullWorkers = nil
	defer func() { job.fullWorkers = full }()
	return s.searchTiers(now, job)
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
	job.fullWorkers = &fullWorkers{append(full.workers, w)}
	job.recordLoss(now)
	w.undoLargePrompt(job)
	s.assigned.releaseSlot(now, job, &protocol.Outcome{NeverStarted: true})
	return true
}

package dispatch

import "github.com/floorguard/floorguard/internal/protocol"

// Prefetch reads one field in each of the job's cache lines. The caller keeps the meaningless result,
// so that the compiler keeps the loads.
func (j *Job) Prefetch() uint64 {
	return uint64(j.Index) + uint64(j.Arrival) + uint64(j.Proposal.Median) + uint64(j.assignedAt) + uint64(j.startsBy)
}

// PrefetchWorker is Job.Prefetch for the state of a worker, which may be unknown.
func (s *Scheduler) PrefetchWorker(id protocol.WorkerID) uint64 {
	if w := s.lookUpWorker(id); w != nil {
		return uint64(w.assigned) + uint64(w.dueAt) + uint64(w.totals.free)
	}
	return 0
}

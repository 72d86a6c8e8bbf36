package dispatch

import (
	"unsafe"

	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// The methods in this file decide nothing. They start to load what a later call will need.

// PrefetchSubmit loads what Submit reads for a job with these features and this proposal.
func (s *Scheduler) PrefetchSubmit(features *protocol.Features, proposal *protocol.Proposal) {
	if p := s.inventory.poolsByModel.get(features.Model); p != nil {
		prefetch.Value(p.flowsByTenant.get(features.Tenant))
	}
	for _, id := range &proposal.Workers {
		if w := s.inventory.lookUpWorker(id); w != nil {
			w.prefetchChoice()
		}
	}
}

// prefetchChoice loads what the choice of w and an assignment to it read. A new timer is only written.
func (w *worker) prefetchChoice() {
	prefetch.Value((*[unsafe.Offsetof(w.timers)]byte)(unsafe.Pointer(w)))
}

// PrefetchFinish loads what Finish reads for job.
func (j *Job) PrefetchFinish() {
	if j.worker != nil {
		prefetch.Value((*[unsafe.Offsetof(j.worker.spreadTenants)]byte)(unsafe.Pointer(j.worker)))
		prefetch.Value(j.flow)
	}
}

// prefetchSamples loads the workers that the next sampleWorker draws, if its job has the same
// subset and tier as this one.
func (s *workerSelector) prefetchSamples(job *Job, tier setMask) {
	p, random := job.flow.pool, s.random
	for index := range 2 {
		p.workers[p.sets.findNext(tier, p.drawPosition(job.subset, index, random.Uint64()))].prefetchChoice()
	}
}

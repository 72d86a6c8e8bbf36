package shard

import (
	"cmp"
	"container/list"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// maxFallbackQueueTime keeps P4: a ticket that has lost its worker and is not running resolves within 5 s.
const maxFallbackQueueTime = 3 * time.Second

// fallbackScheduler keeps the floors after a fault of the real scheduler, and shares no logic with it. It refuses
// new best-effort jobs, and places the others in order of queueing, round-robin on the live workers with a free slot.
type fallbackScheduler struct {
	catalog         *catalog.Catalog
	pools           []*fallbackPool // in order of model
	queued          map[*dispatch.Job]*list.Element
	assigned        map[*dispatch.Job]protocol.WorkerID // only assured jobs, which preempt the others
	usedSlots       map[protocol.WorkerID]uint64        // in sequences, which may exceed the slots
	learnerFallback bool
}

type fallbackPool struct {
	model   protocol.ModelID
	queue   list.List // of *dispatch.Job
	workers []*catalog.Worker
	cursor  int // in workers
}

func newFallbackScheduler() *fallbackScheduler {
	return &fallbackScheduler{
		queued:    map[*dispatch.Job]*list.Element{},
		assigned:  map[*dispatch.Job]protocol.WorkerID{},
		usedSlots: map[protocol.WorkerID]uint64{},
	}
}

func (s *fallbackScheduler) getPool(model protocol.ModelID) *fallbackPool {
	index, isFound := slices.BinarySearchFunc(s.pools, model, func(pool *fallbackPool, model protocol.ModelID) int {
		return cmp.Compare(pool.model, model)
	})
	if !isFound {
		s.pools = slices.Insert(s.pools, index, &fallbackPool{model: model})
	}
	return s.pools[index]
}

func (s *fallbackScheduler) SetCatalog(_ protocol.Time, next *catalog.Catalog) {
	s.catalog = next
	for _, pool := range s.pools {
		pool.workers = pool.workers[:0]
	}
	for worker := range next.Workers.All() {
		if worker.CountsAsCapacity() && worker.Liveness == catalog.Live {
			pool := s.getPool(worker.ModelID)
			pool.workers = append(pool.workers, worker)
		}
	}
}

func getSequenceCount(job *dispatch.Job) uint64 { return uint64(job.Features.Size.GetSequences()) }

// placeJob returns the zero Placement if no worker has enough free slots.
func (s *fallbackScheduler) placeJob(pool *fallbackPool, job *dispatch.Job) dispatch.Placement {
	for range pool.workers {
		pool.cursor = (pool.cursor + 1) % len(pool.workers)
		worker := pool.workers[pool.cursor]
		// A job of more sequences than the worker has slots takes them all.
		if used := s.usedSlots[worker.ID]; used > 0 && used+getSequenceCount(job) > uint64(worker.Slots) {
			continue
		}
		priority := protocol.PriorityConforming
		if job.Class == protocol.BestEffort {
			priority = protocol.PriorityBestEffort
		}
		return s.Restore(0, job, worker.ID, priority)
	}
	return dispatch.Placement{}
}

func (s *fallbackScheduler) Submit(now protocol.Time, job *dispatch.Job) dispatch.SubmitResult {
	if job.Class == protocol.BestEffort {
		return dispatch.SubmitResult{ShedFor: shedInterval, Override: protocol.OverrideFallback}
	}
	result := dispatch.SubmitResult{Admitted: true, Override: protocol.OverrideFallback}
	if pool := s.getPool(job.Features.Model); pool.queue.Len() == 0 {
		result.Placement = s.placeJob(pool, job)
	}
	if result.Placement.Worker == 0 {
		s.Enqueue(now, job)
	}
	return result
}

func (s *fallbackScheduler) Restore(
	_ protocol.Time,
	job *dispatch.Job,
	id protocol.WorkerID,
	priority protocol.Priority,
) dispatch.Placement {
	if job.Class == protocol.Assured {
		s.assigned[job] = id
		s.usedSlots[id] += getSequenceCount(job)
	}
	return dispatch.Placement{
		Worker: id, Priority: priority, Preempt: job.Class == protocol.Assured, MaxWait: maxFallbackQueueTime,
	}
}

func (s *fallbackScheduler) Enqueue(_ protocol.Time, job *dispatch.Job) {
	s.queued[job] = s.getPool(job.Features.Model).queue.PushBack(job)
}

func (s *fallbackScheduler) Withdraw(_ protocol.Time, job *dispatch.Job) {
	if element := s.queued[job]; element != nil {
		s.getPool(job.Features.Model).queue.Remove(element)
		delete(s.queued, job)
	}
}

func (s *fallbackScheduler) Unassign(_ protocol.Time, job *dispatch.Job, _ bool) {
	if id, isAssigned := s.assigned[job]; isAssigned {
		s.usedSlots[id] -= getSequenceCount(job)
		delete(s.assigned, job)
	}
}

func (s *fallbackScheduler) Finish(now protocol.Time, job *dispatch.Job, _ *protocol.Outcome) {
	s.Withdraw(now, job)
	s.Unassign(now, job, false)
}

func (p *fallbackPool) getFirstJob() *dispatch.Job {
	if p.queue.Len() == 0 {
		return nil
	}
	job, _ := p.queue.Front().Value.(*dispatch.Job)
	return job
}

func (s *fallbackScheduler) Next(now protocol.Time) (*dispatch.Job, dispatch.Placement) {
	for _, pool := range s.pools {
		job := pool.getFirstJob()
		if job == nil {
			continue
		}
		placement := s.placeJob(pool, job)
		if placement.Worker != 0 {
			s.Withdraw(now, job)
			return job, placement
		}
	}
	return nil, dispatch.Placement{}
}

func (s *fallbackScheduler) NextExpired(now protocol.Time) (*dispatch.Job, protocol.Code) {
	timeout := min(s.catalog.Settings.QueueTimeout, maxFallbackQueueTime)
	for _, pool := range s.pools {
		if job := pool.getFirstJob(); job != nil && now.Sub(job.Arrival) >= timeout {
			s.Withdraw(now, job)
			return job, protocol.CodeTimeout
		}
	}
	return nil, protocol.CodeNone
}

func (s *fallbackScheduler) SetFallback(fallback bool)      { s.learnerFallback = fallback }
func (s *fallbackScheduler) GetLearnerMode() (bool, string) { return s.learnerFallback, "" }

// The fallbackScheduler measures nothing.

func (*fallbackScheduler) ClearSuspicion(protocol.Time, protocol.WorkerID, protocol.Incarnation) {}
func (*fallbackScheduler) SuspectWorker(protocol.Time, protocol.WorkerID, protocol.Incarnation)  {}

func (*fallbackScheduler) UnassignFromFullWorker(protocol.Time, *dispatch.Job) bool { return false }

func (*fallbackScheduler) PrefetchSubmit(*protocol.Features, *protocol.Proposal) {}
func (*fallbackScheduler) CountUnscheduled(protocol.Features, protocol.Time)     {}
func (*fallbackScheduler) Tick(protocol.Time)                                    {}
func (*fallbackScheduler) TakeFeed(protocol.Time) protocol.Feed                  { return protocol.Feed{} }
func (*fallbackScheduler) GetDemand() []protocol.Demand                          { return nil }
func (*fallbackScheduler) GetWorkerStates() []dispatch.WorkerState               { return nil }

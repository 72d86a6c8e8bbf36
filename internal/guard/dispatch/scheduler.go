// Package dispatch is the shard leader's scheduler.
package dispatch

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/catalog"
	"github.com/floorguard/floorguard/internal/protocol"
)

// Job is an open ticket. It must not be copied after Submit, Restore or Enqueue.
type Job struct {
	Index      int32 // the caller's own
	Gateway    protocol.Incarnation
	Features   protocol.Features
	Class      protocol.Class
	Conforming bool
	Arrival    protocol.Time
	Proposal   protocol.Proposal

	worker protocol.WorkerID
	queued bool
}

// Placement is where and how a job runs.
type Placement struct {
	Worker                protocol.WorkerID
	Priority              protocol.Priority
	Preempt               bool
	PreemptAfter, MaxWait time.Duration
}

// Verdict answers Submit.
type Verdict struct {
	Admitted  bool      // always true for an assured job
	Placement Placement // Worker is 0 while the job is queued
	Override  protocol.Override
	ShedFor   time.Duration // with a refusal
}

// WorkerState is this shard's view of a worker.
type WorkerState struct {
	Worker   protocol.WorkerID
	Assigned uint32
	Reason   string // why the worker gets no new jobs; empty if it does
}

// Config configures a Scheduler.
type Config struct {
	Shard protocol.ShardID
	Seed  uint64
}

// Scheduler places jobs on workers. It is not safe for concurrent use.
type Scheduler struct {
	catalog  *catalog.Catalog
	assigned map[protocol.WorkerID]uint32
	queue    []*Job
	cursor   int
}

// New returns a Scheduler, which needs SetCatalog before any other call.
func New(Config) *Scheduler { return &Scheduler{assigned: map[protocol.WorkerID]uint32{}} }

// SetCatalog updates workers, contracts and settings.
func (s *Scheduler) SetCatalog(_ protocol.Time, c *catalog.Catalog) { s.catalog = c }

func (s *Scheduler) placeJob(job *Job) Placement {
	for range s.catalog.Workers {
		s.cursor = (s.cursor + 1) % len(s.catalog.Workers)
		worker := &s.catalog.Workers[s.cursor]
		if worker.ModelID == job.Features.Model && worker.CountsAsCapacity() && s.assigned[worker.ID] < worker.Slots {
			s.assigned[worker.ID]++
			job.worker = worker.ID
			if job.Class == protocol.Assured {
				return Placement{Worker: worker.ID}
			}
			return Placement{Worker: worker.ID, Priority: protocol.PriorityBestEffort}
		}
	}
	return Placement{}
}

// Submit decides a new request. A refused job is forgotten.
func (s *Scheduler) Submit(now protocol.Time, job *Job) Verdict {
	placement := s.placeJob(job)
	if placement.Worker == 0 {
		if job.Class != protocol.Assured {
			return Verdict{}
		}
		s.Enqueue(now, job)
	}
	return Verdict{Admitted: true, Placement: placement}
}

// Restore records an assigned ticket found after an election.
func (s *Scheduler) Restore(_ protocol.Time, job *Job, worker protocol.WorkerID, _ protocol.Priority) {
	job.worker = worker
	s.assigned[worker]++
}

// Enqueue queues an admitted job that the scheduler does not hold.
func (s *Scheduler) Enqueue(_ protocol.Time, job *Job) {
	job.queued = true
	s.queue = append(s.queue, job)
}

// Withdraw removes a job from the queue, if it is queued.
func (s *Scheduler) Withdraw(_ protocol.Time, job *Job) {
	if job.queued {
		job.queued = false
		s.queue = slices.DeleteFunc(s.queue, func(other *Job) bool { return other == job })
	}
}

// Unassign frees the slot of a job that never started.
func (s *Scheduler) Unassign(_ protocol.Time, job *Job, _ bool) {
	if job.worker != 0 {
		s.assigned[job.worker]--
		job.worker = 0
	}
}

// SuspectWorker records that a gateway cannot reach the worker.
func (s *Scheduler) SuspectWorker(protocol.Time, protocol.WorkerID) {}

// Finish forgets a job, in any state.
func (s *Scheduler) Finish(now protocol.Time, job *Job, _ *protocol.Outcome) {
	s.Withdraw(now, job)
	s.Unassign(now, job, false)
}

// Next returns the next queued job that can be placed, or nil.
func (s *Scheduler) Next(now protocol.Time) (*Job, Placement) {
	for _, job := range s.queue {
		if placement := s.placeJob(job); placement.Worker != 0 {
			s.Withdraw(now, job)
			return job, placement
		}
	}
	return nil, Placement{}
}

// NextExpired returns a queued job that must fail, or nil.
func (s *Scheduler) NextExpired(now protocol.Time) (*Job, protocol.Code) {
	if len(s.queue) == 0 || now.Sub(s.queue[0].Arrival) < s.catalog.Settings.QueueTimeout {
		return nil, protocol.CodeNone
	}
	job := s.queue[0]
	s.Withdraw(now, job)
	return job, protocol.CodeTimeout
}

// Tick runs the timers.
func (s *Scheduler) Tick(protocol.Time) {}

// SetFallback sets the logged learner mode, after an election.
func (s *Scheduler) SetFallback(bool) {}

// GetLearnerMode reports whether the baseline policy is in charge, and why.
func (s *Scheduler) GetLearnerMode() (fallback bool, reason string) { return true, "no_proposals" }

// TakeFeed returns the events since the previous call.
func (s *Scheduler) TakeFeed(protocol.Time) protocol.Feed { return protocol.Feed{} }

// GetDemand returns the slots that this shard could fill.
func (s *Scheduler) GetDemand() []protocol.Demand { return nil }

// GetWorkerStates returns this shard's view of each worker.
func (s *Scheduler) GetWorkerStates() []WorkerState { return nil }

package shard

import (
	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	// jobsPerBlock jobs are allocated together.
	jobsPerBlock = 256
	// maxFinishedJobs is the most jobs whose cache misses overlap in one call of the scheduler.
	maxFinishedJobs = 32
)

// Scheduler is the part of dispatch.Scheduler that the leader uses. It is not trusted: see containment.go.
type Scheduler interface {
	SetCatalog(now protocol.Time, next *catalog.Catalog)
	PrefetchSubmit(features *protocol.Features, proposal *protocol.Proposal)
	Submit(now protocol.Time, job *dispatch.Job) dispatch.SubmitResult
	Restore(now protocol.Time, job *dispatch.Job, worker protocol.WorkerID, priority protocol.Priority) dispatch.Placement
	Enqueue(now protocol.Time, job *dispatch.Job)
	Withdraw(now protocol.Time, job *dispatch.Job)
	Unassign(now protocol.Time, job *dispatch.Job, suspectWorker bool)
	UnassignFromFullWorker(now protocol.Time, job *dispatch.Job) bool
	SuspectWorker(now protocol.Time, worker protocol.WorkerID, gateway protocol.Incarnation)
	ClearSuspicion(now protocol.Time, worker protocol.WorkerID, gateway protocol.Incarnation)
	Finish(now protocol.Time, job *dispatch.Job, outcome *protocol.Outcome)
	Next(now protocol.Time) (*dispatch.Job, dispatch.Placement)
	NextExpired(now protocol.Time) (*dispatch.Job, protocol.Code)
	Tick(now protocol.Time)
	CountUnscheduled(features protocol.Features, arrival protocol.Time)
	SetFallback(fallback bool)
	GetLearnerMode() (fallback bool, reason string)
	TakeFeed(now protocol.Time) protocol.Feed
	GetDemand() []protocol.Demand
	GetWorkerStates() []dispatch.WorkerState
}

// isolatedScheduler is one Scheduler and all the memory that it may use, so that the leader can
// abandon it during a call.
type isolatedScheduler struct {
	scheduler Scheduler
	now       protocol.Time // of the current step
	freeJobs  []*dispatch.Job

	queue blockQueue // It also separates the cache lines that a block changes from those below.

	state    callState
	finished []finishedJob // wait for the next call or block
	// isOverlapping is set between beginOverlap and endOverlap. Finished jobs then wait for a block.
	isOverlapping bool
}

type finishedJob struct {
	job     *dispatch.Job
	outcome protocol.Outcome
}

// call and a block are the only ways to the scheduler and to the jobs that it has. use must change nothing
// but those and its caller's local variables, because it may outlive the step.
func (s *isolatedScheduler) call(use func(scheduler Scheduler, now protocol.Time)) {
	callNumber := s.state.enter()
	s.waitForBlocks(s.queue.publishedCount.Load())
	if len(s.finished) > 0 {
		s.finishJobs(s.finished)
		s.finished = s.finished[:0]
	}
	use(s.scheduler, s.now)
	s.state.exit(callNumber)
}

// deferFinish ends a job before the next call, and then frees it.
func (s *isolatedScheduler) deferFinish(job *dispatch.Job, outcome *protocol.Outcome) {
	s.finished = append(s.finished, finishedJob{job, *outcome})
	if len(s.finished) >= maxFinishedJobs && !s.isOverlapping {
		s.call(func(Scheduler, protocol.Time) {})
	}
}

func (s *isolatedScheduler) finishJobs(finished []finishedJob) {
	for index := range finished {
		finished[index].job.PrefetchFinish()
	}
	for index := range finished {
		next := &finished[index]
		s.scheduler.Finish(s.now, next.job, &next.outcome)
		s.freeJob(next.job)
	}
}

// allocateJob returns a zeroed job. No block may be running on another goroutine.
func (s *isolatedScheduler) allocateJob() *dispatch.Job {
	if len(s.freeJobs) == 0 {
		s.freeJobs = appendJobBlock(s.freeJobs)
	}
	last := len(s.freeJobs) - 1
	job := s.freeJobs[last]
	s.freeJobs = s.freeJobs[:last]
	*job = dispatch.Job{}
	return job
}

func (s *isolatedScheduler) freeJob(job *dispatch.Job) { s.freeJobs = append(s.freeJobs, job) }

func appendJobBlock(jobs []*dispatch.Job) []*dispatch.Job {
	block := new([jobsPerBlock]dispatch.Job)
	for index := range block {
		jobs = append(jobs, &block[index])
	}
	return jobs
}

// SchedulerReader reads a leader's scheduler between steps. A call in which the scheduler fails returns the zero value.
type SchedulerReader struct {
	supervisor *supervisor
	feed       protocol.Feed // of the last step
}

// GetFeed returns the last step's events for the learner. They are valid until the next step.
func (r *SchedulerReader) GetFeed() protocol.Feed { return r.feed }

// GetDemand returns the demand to report to the control leader.
func (r *SchedulerReader) GetDemand() []protocol.Demand {
	return readScheduler(r.supervisor, Scheduler.GetDemand)
}

// GetWorkerStates returns the scheduler's state of each worker.
func (r *SchedulerReader) GetWorkerStates() []dispatch.WorkerState {
	return readScheduler(r.supervisor, Scheduler.GetWorkerStates)
}

func readScheduler[T any](s *supervisor, read func(Scheduler) T) T {
	var result, zero T
	isolated := s.isolated
	fault := s.containFaults(func() {
		isolated.call(func(scheduler Scheduler, _ protocol.Time) { result = read(scheduler) })
	})
	if fault != nil {
		return zero
	}
	return result
}

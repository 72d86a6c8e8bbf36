package shard

import (
	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/base/taskqueue"
	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// jobsPerTask balances the cost of handing over a task against the leader's wait for its last one.
	jobsPerTask = 32
	// jobsPerBlock jobs are allocated together.
	jobsPerBlock = 256
)

// deferredScheduler makes the frequent calls of the scheduler as tasks, which another core may run while the leader
// works on the ledger. The order of all calls depends only on the leader's input, so a step stays deterministic.
//
// A task uses only the scheduler, the jobs and its arguments. The leader uses those only after it has waited for the task.
type deferredScheduler struct {
	scheduler *dispatch.Scheduler
	tasks     *taskqueue.Queue
	now       protocol.Time // of the current step
	hasTicked bool          // in the current step

	freeJobs []*dispatch.Job
	// ends are the current step's finished jobs, of which the first endsInTasks are in tasks.
	ends        []jobEnd
	endsInTasks int
}

type jobEnd struct {
	job     *dispatch.Job
	outcome *protocol.Outcome
}

// placedJob is a job that has left the scheduler's queue.
type placedJob struct {
	job       *dispatch.Job
	placement dispatch.Placement
}

// beginStep requires that no task is unfinished.
func (d *deferredScheduler) beginStep(now protocol.Time) {
	d.now = now
	d.hasTicked = false
	d.ends = d.ends[:0]
	d.endsInTasks = 0
}

// acquire returns the scheduler, after all deferred calls. It and the jobs may be used until the next deferred call.
func (d *deferredScheduler) acquire() *dispatch.Scheduler {
	d.flushEnds()
	d.tasks.WaitForAll()
	return d.scheduler
}

// allocateJob returns a job that unfinished tasks may still use, so only a later task, or a caller of acquire, may initialize it.
func (d *deferredScheduler) allocateJob() *dispatch.Job {
	if len(d.freeJobs) == 0 {
		d.freeJobs = appendJobBlock(d.freeJobs)
	}
	last := len(d.freeJobs) - 1
	job := d.freeJobs[last]
	d.freeJobs = d.freeJobs[:last]
	return job
}

func appendJobBlock(jobs []*dispatch.Job) []*dispatch.Job {
	block := new([jobsPerBlock]dispatch.Job)
	for index := range block {
		jobs = append(jobs, &block[index])
	}
	return jobs
}

func (d *deferredScheduler) freeJob(job *dispatch.Job) { d.freeJobs = append(d.freeJobs, job) }

// deferFinish defers Scheduler.Finish, and frees the job. outcome must not change during the step.
func (d *deferredScheduler) deferFinish(job *dispatch.Job, outcome *protocol.Outcome) {
	d.freeJob(job)
	d.ends = append(d.ends, jobEnd{job, outcome})
	if len(d.ends)-d.endsInTasks == jobsPerTask {
		d.flushEnds()
	}
}

func (d *deferredScheduler) flushEnds() {
	if scheduler, now, ends := d.scheduler, d.now, d.ends[d.endsInTasks:]; len(ends) > 0 {
		d.endsInTasks = len(d.ends)
		d.tasks.Add(func() { finishJobs(scheduler, now, ends) })
	}
}

// deferTick defers the step's one call of Scheduler.Tick, unless it has done so.
func (d *deferredScheduler) deferTick() {
	if scheduler, now := d.scheduler, d.now; !d.hasTicked {
		d.flushEnds()
		d.hasTicked = true
		d.tasks.Add(func() { scheduler.Tick(now) })
	}
}

// deferDrain sets placed to the queued jobs that can start now. It returns the argument for tasks.Wait.
func (d *deferredScheduler) deferDrain(placed *[]placedJob) (taskCount uint64) {
	d.flushEnds()
	scheduler, now := d.scheduler, d.now
	return d.tasks.Add(func() {
		jobs := (*placed)[:0]
		for job, placement := scheduler.Next(now); job != nil; job, placement = scheduler.Next(now) {
			jobs = append(jobs, placedJob{job, placement})
		}
		*placed = jobs
	})
}

// deferSubmit sets verdicts[i] to the result of Scheduler.Submit for candidates[i], if that has a job. It returns the argument for tasks.Wait.
func (d *deferredScheduler) deferSubmit(candidates []candidate, verdicts []dispatch.Verdict) (taskCount uint64) {
	d.flushEnds()
	scheduler, now := d.scheduler, d.now
	return d.tasks.Add(func() { submitJobs(scheduler, now, candidates, verdicts) })
}

// In finishJobs and submitJobs, each loop loads what the next one reads, so that the cache misses of all jobs overlap.

func finishJobs(scheduler *dispatch.Scheduler, now protocol.Time, ends []jobEnd) {
	for _, end := range ends {
		prefetch.Value(end.job)
		prefetch.Value(end.outcome)
	}
	for _, end := range ends {
		end.job.PrefetchFinish()
	}
	for _, end := range ends {
		scheduler.Finish(now, end.job, end.outcome)
	}
}

func submitJobs(scheduler *dispatch.Scheduler, now protocol.Time, candidates []candidate, verdicts []dispatch.Verdict) {
	prefetch.Slice(verdicts)
	for index := range candidates {
		prefetch.Value(candidates[index].attempt)
		prefetch.Value(candidates[index].proposal)
	}
	for index := range candidates {
		if next := &candidates[index]; next.job != nil {
			job, attempt := next.job, next.attempt
			*job = dispatch.Job{}
			job.Gateway, job.Class, job.Conforming, job.Arrival, job.Proposal = next.gateway, next.class, next.isConforming, attempt.Arrival, *next.proposal
			job.Features = newFeatures(attempt.Tenant, attempt.Model, attempt.Size, attempt.Stream, next.contract)
			scheduler.PrefetchSubmit(&job.Features, &job.Proposal)
		}
	}
	for index := range candidates {
		if job := candidates[index].job; job != nil {
			verdicts[index] = scheduler.Submit(now, job)
		}
	}
}

package core

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// CompleteAndReserveSlot is Complete and then ReserveSlot, without a queued job taking the slot in between.
func (h *Host) CompleteAndReserveSlot(now protocol.Time, job *Job, completion Completion) {
	job.Worker.usedSlots++
	h.Complete(now, job, completion)
}

// sharedWaitDivisor sets the part of its MaxWait for which a conforming job may wait beside another's prompt.
// The rest is for the batches that a server still runs after the cancellation.
const sharedWaitDivisor = 8

// PreemptPrompt is for a running job whose prompt takes the executor's time from all slots. It preempts the job
// if that has delayed a conforming job with a shorter prompt, whose deadline is still open.
func (h *Host) PreemptPrompt(now protocol.Time, reading *Job) {
	worker := reading.Worker
	if worker.CancelDelay < 0 || reading.Assignment.Priority == protocol.PriorityConforming {
		return
	}
	for _, list := range [...]*jobList{
		&worker.queued[protocol.PriorityConforming], &worker.queued[protocol.PriorityBorrowed],
		&worker.running[protocol.PriorityConforming], &worker.running[protocol.PriorityBorrowed],
	} {
		for job := list.first; job != nil; job = job.next {
			isProtected := job.Assignment.Deadline != 0 && job.outcome.FirstToken == 0 &&
				reading.mayYieldTo(now, &job.Assignment) &&
				job.Size.GetMinPromptTokens() < reading.Size.PromptTokens
			if isProtected && now.Sub(max(job.arrival, reading.start)) >= job.Assignment.MaxWait/sharedWaitDivisor {
				h.cancelJob(now, reading, protocol.CodePreempted)
				return
			}
		}
	}
}

// SetPreparing says whether the executor has yet to send a running job's generation. Until then it can stop any job.
func (h *Host) SetPreparing(now protocol.Time, job *Job, isPreparing bool) {
	job.isPreparing = isPreparing
	h.scheduleJobs(now, job.Worker)
}

// BeginPreparing is Host.SetPreparing with true, for use within Executor.Start.
func (j *Job) BeginPreparing() { j.isPreparing = true }

package core

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A completion is billed once it is reported, so one that no client is waiting for is reported only when its result is
// in the store. Meanwhile the job has phaseStoring: its slots are free, also at the leader, and it can still fail.

// findWaitingClient returns the session of a client that will fetch the job's result at once, or nil.
func (j *Job) findWaitingClient() *Session {
	for _, target := range j.attachments {
		if !j.isOrphan && !target.session.isClosed() && !slices.Contains(j.unawaited, target) {
			return target.session
		}
	}
	return nil
}

// finishCompletion retains a completed job's output, and reports it now or once it is stored.
func (h *Host) finishCompletion(now protocol.Time, job *Job, body []byte) {
	h.setFinalOutcome(now, job)
	finished := h.retainOutput(job, body)
	h.store.removeOverdue(h.OldestResultWindow)
	finished.session = job.findWaitingClient()
	isUnawaited := finished.session == nil && !job.dependsOnItsGateway()
	if isUnawaited && h.store.location != "" {
		finished.storingJob = job
	}
	if isUnawaited || h.stopping {
		h.store.queueWrite(finished)
	}
	if finished.storingJob == nil {
		h.reportCompletion(now, job, finished)
		return
	}
	job.phase, job.stream = phaseStoring, finished
	job.Worker.storing.pushBack(job)
	for _, session := range append(slices.Clip(job.stopWaiters), h.GuardSession) {
		if session != nil {
			h.sendStopReply(session, job.newStopReply(job.getOpenState()))
		}
	}
}

func (h *Host) reportCompletion(now protocol.Time, job *Job, finished *output) {
	h.Counters.Outcomes[protocol.CodeNone]++
	finished.uncommittedSince = now
	h.store.startRetention(now, finished, h.limits.ResultRetention)
	h.publishState(now, job, protocol.JobFinished, nil, finished)
	h.recycleJob(job)
}

func (h *Host) reportStoredCompletion(now protocol.Time, job *Job) {
	job.Worker.storing.remove(job)
	job.stream.storingJob = nil
	h.reportCompletion(now, job, job.stream)
}

// reportAwaitedCompletion ends the wait for the store if a client now waits for the job.
func (h *Host) reportAwaitedCompletion(now protocol.Time, job *Job) (isReported bool) {
	if job.phase != phaseStoring || job.findWaitingClient() == nil {
		return false
	}
	h.reportStoredCompletion(now, job)
	return true
}

// cancelStoringJob leaves the outcome to Advance, because the callers of cancelJob still use the job.
func (h *Host) cancelStoringJob(now protocol.Time, job *Job, cause protocol.Code) {
	job.Worker.storing.remove(job)
	h.store.remove(job.stream)
	job.phase, job.outcome.Cause = phaseAwaitingAcks, cause
	job.stream, job.deadline = nil, now
	h.timers.Schedule(&job.timer, now)
}

// getOpenState returns the answer to a Stop for a started job that has no final outcome.
func (j *Job) getOpenState() (protocol.JobState, protocol.Outcome) {
	if j.phase == phaseStoring {
		return protocol.JobSlotsFreed, j.outcome
	}
	return protocol.JobRunning, protocol.Outcome{}
}

// markUnawaited notes that the client of target will not fetch the result.
func (h *Host) markUnawaited(target attachment) {
	if job := h.attached[target]; job != nil && !slices.Contains(job.unawaited, target) {
		job.unawaited = append(job.unawaited, target)
	}
}

package core

import (
	"fmt"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/resultcache"
)

// Tokens is an executor's count for a job so far.
type Tokens struct {
	Prompt, Completion uint32
	// Cached is the part of Prompt that the server found in its prefix cache.
	Cached uint32
	// IsEstimated says that a count is a lower bound, and not the model server's own.
	IsEstimated bool
}

// Completion is an executor's statement that a job has stopped.
type Completion struct {
	Tokens Tokens
	// FirstToken is the time from the start to the first token, or 0 if Executor.CountTokens did not show it.
	FirstToken time.Duration
	Failed     bool
	// BackendStatus is a model server's own 4xx status or 503; it implies Failed.
	BackendStatus uint16
	// IsUnsent, with a BackendStatus, says that the server received no byte of the request, so the request ID stays
	// free. No status proves that: SGLang aborts a running request with 503, and a proxy answers a reset with it.
	IsUnsent bool
	// RetryAfter is the server's hint, or 0.
	RetryAfter time.Duration
	// IsOutputTooLarge says that the executor stopped at Limits.MaxOutputBytes; it implies Failed.
	IsOutputTooLarge bool
	// IsInvalidOutput, with Failed, says that the output itself is the failure, and not the server.
	IsInvalidOutput bool
	// IsWrongModel, with Failed, says that another model generated the output, so that no part of it is billed.
	IsWrongModel bool
	// Body is the response of a unary job or, after a failure, {"error": {...}} or nil.
	// The Host retains one that is longer than protocol.OutputBlockBytes, and copies any other.
	Body []byte
}

// Complete frees the slot of a job whose executor has stopped, and publishes the
// outcome if there is none yet. After a cancellation only completion.Tokens and IsWrongModel count.
func (h *Host) Complete(now protocol.Time, job *Job, completion Completion) {
	worker, outcome := job.Worker, &job.outcome
	var body []byte
	if !completion.Failed && completion.BackendStatus == 0 && !completion.IsOutputTooLarge {
		h.appendEvents(now, job, nil, false) // It sends heldEvents.
	}
	h.pushWaitingEvents(now, job)
	if job.phase == phaseRunning {
		worker.running[job.Assignment.Priority].remove(job)
		switch {
		case completion.IsOutputTooLarge || len(completion.Body) > h.limits.MaxOutputBytes:
			outcome.Cause = protocol.CodeOutputTooLarge
		case completion.IsInvalidOutput:
			outcome.Cause = protocol.CodeInvalidOutput
			body = completion.Body
		case completion.BackendStatus != 0:
			outcome.Cause = protocol.CodeWorkerError
			outcome.BackendStatus = completion.BackendStatus
			outcome.NeverStarted = completion.IsUnsent && job.stream == nil && len(job.heldEvents) == 0
			job.retryAfter = completion.RetryAfter
			body = completion.Body
		case completion.Failed:
			outcome.Cause = protocol.CodeWorkerError
			body = completion.Body
		case job.isAbandonedWithoutContent():
			outcome.Cause = protocol.CodeCancelled
		default:
			body = completion.Body
			worker.durations.train(job.getMaxTokensPerSlot(), now.Sub(job.start))
			tokenCount, _ := worker.executor.CountTokens(now, job)
			worker.tokenTimes.train(
				job.Size.PromptTokens,
				tokenCount/job.getParallelism(),
				completion.FirstToken,
				now.Sub(job.start),
			)
		}
	} else {
		worker.cancelling.remove(job)
	}
	worker.countSlots(job, -1)
	worker.setExtraSlots(job, 0, 0)
	worker.prompts.remove(now, job, false)
	if job == worker.promptJob {
		worker.promptJob = nil
	}
	job.setTokens(completion.Tokens)
	job.delivery.isWrongModel = completion.IsWrongModel
	isAsking := outcome.Cause == protocol.CodeOutputTooLarge && job.pendingAckCount > 0
	if job.isEndedByOutput() && job.phase != phaseAborted && !isAsking {
		job.requestDeliveredBytes(now, body)
	}
	switch {
	case job.phase == phaseAborted:
		h.recycleJob(job)
	case outcome.Cause == protocol.CodeNone:
		h.finishCompletion(now, job, body)
	case job.awaitsAcks():
		job.phase = phaseAwaitingAcks
		job.deadline = job.getAckDeadline(now)
		h.timers.Schedule(&job.timer, job.deadline)
	default:
		h.finishJob(now, job, body)
		h.recycleJob(job)
	}
	h.scheduleJobs(now, worker)
}

// cancelJob asks the executor to stop a started job. The first cause is final.
// The outcome waits for Complete, because the leader counts the slot as free from then on.
func (h *Host) cancelJob(now protocol.Time, job *Job, cause protocol.Code) {
	if job.phase == phaseStoring {
		h.cancelStoringJob(now, job, cause)
	}
	if job.phase != phaseRunning {
		return
	}
	h.pushWaitingEvents(now, job)
	job.Worker.running[job.Assignment.Priority].remove(job)
	job.Worker.cancelling.pushBack(job)
	job.phase, job.outcome.Cause = phaseCancelling, cause
	h.limitOutcomeWait(job, max(now, job.delivery.marginStart), job.deadline)
	job.Worker.executor.Cancel(now, job)
}

// abortJob is cancelJob with an immediate outcome, for causes that cannot wait for the executor.
func (h *Host) abortJob(now protocol.Time, job *Job, cause protocol.Code) {
	h.cancelJob(now, job, cause)
	switch job.phase {
	case phaseCancelling:
		job.phase = phaseAborted
		h.finishJob(now, job, nil)
	case phaseAwaitingAcks:
		h.finishAwaitingJob(now, job)
	default:
	}
}

func (h *Host) setFinalOutcome(now protocol.Time, job *Job) {
	outcome := &job.outcome
	outcome.Execution = now.Sub(job.start)
	outcome.Billed = job.isBilled() && !job.delivery.isWrongModel
	outcome.IsKeyless = outcome.Cause == protocol.CodeNone && job.dependsOnItsGateway()
	if outcome.Billed && job.isEndedByOutput() {
		job.excludeUndeliveredTokens()
	}
	outcome.Estimated = outcome.Estimated && outcome.Billed
}

// finishJob caches and publishes the failure of a started job. body is an error object or nil.
func (h *Host) finishJob(now protocol.Time, job *Job, body []byte) {
	outcome := &job.outcome
	h.setFinalOutcome(now, job)
	h.Counters.Outcomes[outcome.Cause]++
	if stored := h.store.outputs[job.getKey()]; stored != nil && stored.MatchesTicket(job.Tenant, job.window) {
		h.store.remove(stored)
	}
	job.stream = nil
	if outcome.Cause == protocol.CodeOutputTooLarge {
		body = newErrorBody(outcome.Cause, "invalid_request_error", fmt.Sprintf(
			"the output exceeds the worker's --max-output-bytes of %d; ask for fewer tokens, choices or inputs",
			h.limits.MaxOutputBytes))
	}
	h.store.cache.Put(now, job.getKey(), &resultcache.Result{Assignment: job.Assignment.ID, Outcome: *outcome,
		Tenant: job.Tenant, Window: job.window,
		Output: body[:min(len(body), protocol.OutputBlockBytes)], Expiry: now.Add(h.limits.ResultRetention)})
	h.publishState(now, job, protocol.JobFinished, body, nil)
}

// retainOutput keeps a completion's stream or, if it has none, its body.
func (h *Host) retainOutput(job *Job, body []byte) *output {
	finished := job.stream
	if finished == nil {
		finished = h.store.add(job.getKey(), job.Tenant, job.window)
		finished.setBody(body)
	}
	finished.Assignment = job.Assignment.ID
	finished.Outcome = job.outcome
	finished.isAwaited, finished.bestEffortKind = job.isAwaited, job.bestEffortKind
	h.store.retain(finished)
	return finished
}

// refuseJob fails a new job whose tenant has no room for another result. Unlike a rejection, this ends the ticket.
func (h *Host) refuseJob(now protocol.Time, job *Job) {
	job.outcome = protocol.Outcome{Cause: protocol.CodeResultStorageFull, NeverStarted: true}
	h.Counters.Outcomes[job.outcome.Cause]++
	body := newErrorBody(job.outcome.Cause, "rate_limit_error", fmt.Sprintf(
		"this tenant's %d bytes of unfetched results fill its share of what is free of the worker's "+
			"--max-unfetched-bytes of %d; fetch them with GET /v1/requests/{request_id}, or retry later",
		h.store.tenantBytes[job.Tenant], h.limits.MaxUnfetchedBytes))
	h.publishState(now, job, protocol.JobFinished, body, nil)
	h.recycleJob(job)
}

// newErrorBody requires ASCII arguments, for which Go's quoting is JSON's.
func newErrorBody(cause protocol.Code, errorType, message string) []byte {
	return fmt.Appendf(nil, `{"error":{"message":%q,"type":%q,"param":null,"code":%q}}`, message, errorType, cause)
}

// rejectJob ends a queued job, which then never starts.
func (h *Host) rejectJob(now protocol.Time, job *Job) {
	h.dequeueJob(job)
	job.outcome = protocol.Outcome{NeverStarted: true, WorkerQueue: now.Sub(job.arrival)}
	h.Counters.Rejected++
	h.publishState(now, job, protocol.JobRejected, nil, nil)
	h.recycleJob(job)
}

// publishState records a job's final state in the start check and sends it to every waiting session.
// A failure may have an errorBody, and a completion has an output.
func (h *Host) publishState(now protocol.Time, job *Job, state protocol.JobState, errorBody []byte, finished *output) {
	h.timers.Cancel(&job.timer)
	h.openJobs--
	entry, _ := job.Worker.getStartCheck(job.Shard).Claim(job.Assignment.ID)
	entry.Job = nil
	entry.State = state
	entry.Outcome = job.outcome
	if job.outcome.FirstToken > 0 {
		entry.FirstTokenAt = job.start.Add(job.outcome.FirstToken)
	}
	hasPushedResponse := false
	for _, target := range job.attachments {
		delete(h.attached, target)
		result := protocol.Result{State: state, Outcome: job.outcome, RetryAfter: job.retryAfter, Body: errorBody}
		hasPushedResponse = h.sendOutcome(target, result, finished) || hasPushedResponse
	}
	reply := job.newStopReply(state, job.outcome)
	reply.FirstTokenAge = getFirstTokenAge(now, entry)
	for _, session := range job.stopWaiters {
		h.sendStopReply(session, reply)
	}
	if job.reportsOutcome && hasPushedResponse && h.GuardSession != nil {
		h.sendStopReply(h.GuardSession, reply)
	}
}

func (j *Job) newStopReply(state protocol.JobState, outcome protocol.Outcome) protocol.StopReply {
	return protocol.StopReply{Shard: j.Shard, Ticket: j.Ticket, Assignment: j.Assignment.ID,
		Incarnation: j.Worker.Incarnation, State: state, Outcome: outcome}
}

func (h *Host) sendResult(target attachment, result protocol.Result) {
	h.result = result
	h.result.Handle = target.handle
	target.session.send(protocol.FrameResult, &h.result)
}

func (h *Host) sendStopReply(session *Session, reply protocol.StopReply) {
	h.stopReply = reply
	session.send(protocol.FrameStopReply, &h.stopReply)
}

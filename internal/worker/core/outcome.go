package core

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/resultcache"
)

// Tokens is an executor's count for a job so far.
type Tokens struct {
	Prompt, Completion uint32
	// IsEstimated says that a count is a lower bound, and not the model server's own.
	IsEstimated bool
}

// Completion is an executor's statement that a job has stopped.
type Completion struct {
	Tokens Tokens
	// FirstToken is the time from the start to the first token, or 0 if Executor.CountTokens did not show it.
	FirstToken time.Duration
	Failed     bool
	// BackendStatus is a model server's own 4xx status, or 503 with IsRefused; it implies Failed.
	BackendStatus uint16
	// IsRefused, with BackendStatus 429 or 503, says that the server did not start the request,
	// so the request ID stays free. RetryAfter is the server's hint, or 0.
	IsRefused  bool
	RetryAfter time.Duration
	// IsOutputTooLarge says that the executor stopped at Limits.MaxOutputBytes; it implies Failed.
	IsOutputTooLarge bool
	// Body is the response of a unary job or, with BackendStatus, {"error": {...}}.
	Body []byte
}

// Emit appends whole server-sent events with generated content to a started job's stream.
// Output after a cancellation is dropped.
func (h *Host) Emit(now protocol.Time, job *Job, events []byte, tokens Tokens) {
	h.appendEvents(now, job, events, true)
	if job.phase == phaseRunning {
		job.outcome.PromptTokens = tokens.Prompt
		job.outcome.CompletionTokens = tokens.Completion
		job.outcome.Estimated = tokens.IsEstimated
	}
}

// EmitMetadata is Emit for events without generated content, such as a comment, a role or
// the usage. They are no first token, and make no cancellation billable.
func (h *Host) EmitMetadata(now protocol.Time, job *Job, events []byte) {
	h.appendEvents(now, job, events, false)
}

func (h *Host) appendEvents(now protocol.Time, job *Job, events []byte, isContent bool) {
	if job.phase != phaseRunning || len(events) == 0 {
		return
	}
	offset := len(job.buffer)
	if offset+len(events) > h.limits.MaxOutputBytes {
		h.cancelJob(now, job, protocol.CodeWorkerError)
		return
	}
	if isContent && !job.hasContent {
		job.hasContent = true
		job.outcome.FirstToken = now.Sub(job.start)
	}
	job.buffer = append(job.buffer, events...)
	for _, target := range job.attachments {
		job.chunkSent = h.sendChunk(target, offset, events, job.hasContent) || job.chunkSent
	}
}

// Complete frees the slot of a job whose executor has stopped, and publishes the
// outcome if there is none yet. After a cancellation only completion.Tokens counts.
func (h *Host) Complete(now protocol.Time, job *Job, completion Completion) {
	worker, outcome := job.Worker, &job.outcome
	var body []byte
	if job.phase == phaseRunning {
		worker.running[job.Assignment.Priority].remove(job)
		switch {
		case completion.IsOutputTooLarge || len(completion.Body) > h.limits.MaxOutputBytes:
			outcome.Cause = protocol.CodeWorkerError
		case completion.BackendStatus != 0:
			outcome.Cause = protocol.CodeWorkerError
			outcome.BackendStatus = completion.BackendStatus
			outcome.NeverStarted = completion.IsRefused && len(job.buffer) == 0
			job.retryAfter = completion.RetryAfter
			body = completion.Body
		case completion.Failed:
			outcome.Cause = protocol.CodeWorkerError
		default:
			outcome.Billed, body = true, completion.Body
			worker.durations.train(job.getMaxTokensPerSlot(), now.Sub(job.start))
			tokenCount, _ := worker.executor.CountTokens(now, job)
			worker.tokenTimes.train(job.Size.PromptTokens, tokenCount/uint32(job.SlotCount), completion.FirstToken, now.Sub(job.start))
		}
	} else {
		worker.cancelling.remove(job)
	}
	if job.phase != phaseAborted {
		outcome.PromptTokens = completion.Tokens.Prompt
		outcome.CompletionTokens = completion.Tokens.Completion
		outcome.Estimated = completion.Tokens.IsEstimated
		h.finishJob(now, job, body)
	}
	worker.usedSlots -= job.SlotCount
	h.recycleJob(job)
	h.scheduleJobs(now, worker)
}

// cancelJob asks the executor to stop a started job. The first cause is final.
// The outcome waits for Complete, because the leader counts the slot as free from then on.
func (h *Host) cancelJob(now protocol.Time, job *Job, cause protocol.Code) {
	if job.phase != phaseRunning {
		return
	}
	job.Worker.running[job.Assignment.Priority].remove(job)
	job.Worker.cancelling.pushBack(job)
	job.phase, job.outcome.Cause = phaseCancelling, cause
	job.Worker.executor.Cancel(now, job)
}

// abortJob is cancelJob with an immediate outcome, for causes that cannot wait for the executor.
func (h *Host) abortJob(now protocol.Time, job *Job, cause protocol.Code) {
	h.cancelJob(now, job, cause)
	if job.phase == phaseCancelling {
		job.phase = phaseAborted
		h.finishJob(now, job, nil)
	}
}

// finishJob caches and publishes the outcome of a started job.
func (h *Host) finishJob(now protocol.Time, job *Job, body []byte) {
	job.outcome.Execution = now.Sub(job.start)
	job.outcome.Estimated = job.outcome.Estimated && job.outcome.Billed
	h.Counters.Outcomes[job.outcome.Cause]++
	cached := resultcache.Result{Assignment: job.Assignment.ID, Outcome: job.outcome, Output: body}
	if len(job.buffer) > 0 {
		cached.Stream, cached.Output = true, job.buffer
	}
	h.cache.Put(now, resultcache.Key{Shard: job.Shard, Ticket: job.Ticket}, &cached)
	h.publishState(job, protocol.JobFinished, body)
}

// rejectJob ends a queued job, which then never starts.
func (h *Host) rejectJob(now protocol.Time, job *Job) {
	h.dequeueJob(job)
	job.outcome = protocol.Outcome{NeverStarted: true, WorkerQueue: now.Sub(job.arrival)}
	h.Counters.Rejected++
	h.publishState(job, protocol.JobRejected, nil)
	h.recycleJob(job)
}

// publishState records a job's final state in the start check and sends it to every waiting session.
func (h *Host) publishState(job *Job, state protocol.JobState, body []byte) {
	h.timers.Cancel(&job.timer)
	h.openJobs--
	entry, _ := job.Worker.getStartCheck(job.Shard).Claim(job.Assignment.ID)
	entry.Job = nil
	entry.State = state
	entry.Outcome = job.outcome
	for _, target := range job.attachments {
		delete(h.attached, target)
		h.sendResult(target, protocol.Result{State: state, Outcome: job.outcome, RetryAfter: job.retryAfter, Body: body})
	}
	for _, session := range job.stopWaiters {
		h.sendStopReply(session, protocol.StopReply{Shard: job.Shard, Ticket: job.Ticket, Assignment: job.Assignment.ID,
			State: state, Outcome: job.outcome})
	}
}

// sendChunk reports whether it sent generated content.
func (h *Host) sendChunk(target attachment, offset int, events []byte, hasContent bool) bool {
	if len(events) == 0 || target.session.isClosed() {
		return false
	}
	h.chunk = protocol.Chunk{Handle: target.handle, Offset: uint64(offset), HasContent: hasContent, Data: events}
	target.session.send(protocol.FrameChunk, &h.chunk)
	return hasContent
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

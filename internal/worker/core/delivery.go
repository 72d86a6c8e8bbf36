package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/resultcache"
)

// ackTimeout bounds how long a cancellation's outcome waits for a gateway to say whether it delivered
// content. Without an answer the request is not billed.
const ackTimeout = 500 * time.Millisecond

// Emit appends whole server-sent events with generated content to a started job's stream.
// Output after a cancellation is dropped.
func (h *Host) Emit(now protocol.Time, job *Job, events []byte, tokens Tokens) {
	h.appendEvents(now, job, events, true)
	if job.phase == phaseRunning {
		job.setTokens(tokens)
		job.recordContent(tokens)
	}
}

// EmitMetadata is Emit for events without generated content, such as a comment, a role or
// the usage. They are no first token, and make no cancellation billable. Up to one block of them waits for the
// first token or the completion, because any event makes a gateway send status 200.
func (h *Host) EmitMetadata(now protocol.Time, job *Job, events []byte) {
	if job.stream == nil && len(job.heldEvents)+len(events) <= min(protocol.OutputBlockBytes, h.limits.MaxOutputBytes) {
		job.heldEvents = append(job.heldEvents, events...)
	} else {
		h.appendEvents(now, job, events, false)
	}
}

func (h *Host) appendEvents(now protocol.Time, job *Job, events []byte, isContent bool) {
	if len(job.heldEvents) > 0 {
		events, job.heldEvents = append(job.heldEvents, events...), nil
	}
	if job.phase != phaseRunning || len(events) == 0 {
		return
	}
	if job.stream == nil {
		job.stream = h.store.add(job.getKey(), job.Tenant, job.window)
		job.stream.Stream = true
		job.stream.job = job
	}
	stream := job.stream
	offset := stream.GetLength()
	if offset+len(events) > h.limits.MaxOutputBytes {
		h.pushWaitingEvents(now, job)
		job.requestDeliveredBytes(now, nil) // The timeout may precede the executor's stop.
		h.cancelJob(now, job, protocol.CodeOutputTooLarge)
		return
	}
	if isContent && stream.contentEnd > 0 && now > job.delivery.marginStart {
		job.delivery.hasReachedTimeout = true
		h.pushWaitingEvents(now, job)
		job.requestDeliveredBytes(now, nil) // An executor that does not stop within the margin leaves no time to ask.
		h.cancelJob(now, job, protocol.CodeTimeout)
		return
	}
	hasPushedContent := stream.contentEnd > 0
	stream.AppendEvents(events)
	if isContent && stream.contentEnd == 0 {
		stream.contentEnd = stream.GetLength()
		job.outcome.FirstToken = now.Sub(job.start)
	}
	h.queueEvents(now, job, events, hasPushedContent)
}

// pushEvents sends the stream's range at offset, or only the stream's length if the gateway must read the range.
func (h *Host) pushEvents(target attachment, stream *output, offset uint64, events []byte) {
	if !target.session.canPush(len(events)) {
		events = nil
	}
	h.sendChunk(target, stream.newChunk(protocol.ChunkPushed, offset, events))
}

// HandleRead answers with one Chunk.
func (h *Host) HandleRead(now protocol.Time, session *Session, read *protocol.Read) {
	found := h.store.findForRead(now, session, read)
	if found == nil && h.LoadsMissingResults && !read.IsOriginalWorker {
		h.deferRead(now, session, read)
	} else {
		h.answerRead(session, read, found, false)
	}
}

// answerRead takes the result of findForRead. mayExist says that a missing output may be in the store.
func (h *Host) answerRead(session *Session, read *protocol.Read, found *output, mayExist bool) {
	chunk := protocol.Chunk{Kind: protocol.ChunkExpired}
	switch {
	case found == nil && (h.byIncarnation[read.Worker] == nil || mayExist):
		chunk.Kind = protocol.ChunkWrongWorker
	case found == nil:
	case found.job != nil && !found.job.acceptsClients(): // A cancellation's bill depends on no later Chunk.
	case found.job == nil && found.Outcome.Cause != protocol.CodeNone && found.Outcome.BackendStatus == 0:
	case h.RefusesTransfers && found.GetLength() > protocol.OutputBlockBytes:
		chunk.Kind = protocol.ChunkWrongWorker
	default:
		chunk = found.newChunk(protocol.ChunkRead, read.Offset, h.store.readRange(found, read))
		if read.IsFirst && found.job == nil {
			h.Counters.Replayed++
		}
	}
	h.sendChunk(attachment{session, read.Handle}, chunk)
}

// HandleAcks applies a gateway's statements about outputs.
func (h *Host) HandleAcks(now protocol.Time, session *Session, acks *protocol.Acks) {
	h.applyAcks(now, session, acks.Acks)
	answered := h.store.outputs[resultcache.Key{Shard: acks.Answered.Shard, Ticket: acks.Answered.Ticket}]
	if answered == nil || answered.job == nil {
		return
	}
	job := answered.job
	job.pendingAckCount--
	if (job.phase == phaseAwaitingAcks || job.delivery.isExecutorOverdue) && !job.awaitsAcks() {
		h.abortJob(now, job, protocol.CodeTimeout) // The job keeps its first cause.
	}
}

func (h *Host) applyAcks(now protocol.Time, session *Session, acks []protocol.Ack) {
	h.store.prefetchOutputs(acks)
	for index := range acks {
		ack := &acks[index]
		stored := h.store.outputs[resultcache.Key{Shard: ack.Shard, Ticket: ack.Ticket}]
		if stored == nil || !stored.MatchesTicket(ack.Tenant, ack.Window) {
			continue
		}
		if job := cmp.Or(stored.job, stored.storingJob); job != nil {
			job.updateRecipients(ack)
		}
		h.store.acknowledge(now, session, stored, ack)
	}
}

// cancelForClient cancels a running job. Only gateways know what reached a client, so for StopCancel it asks
// those that may have written content without saying so yet.
func (h *Host) cancelForClient(now protocol.Time, job *Job, reason protocol.StopReason) {
	if reason == protocol.StopCancelUnbilled && job.hasKeyedDuplicate { // It may have attached since the Stop was sent.
		reason = protocol.StopCancel
	}
	job.stopReason = reason
	h.pushWaitingEvents(now, job)
	if reason == protocol.StopCancel && job.stream != nil && job.stream.contentEnd > 0 && !job.hasDeliveredContent() {
		for _, target := range job.attachments {
			if !target.session.isClosed() {
				job.pendingAckCount++
				target.session.send(protocol.FrameAckRequest, &protocol.AckRequest{Shard: job.Shard, Ticket: job.Ticket})
			}
		}
	}
	h.cancelJob(now, job, protocol.CodeCancelled)
}

func (j *Job) updateRecipients(ack *protocol.Ack) {
	if ack.HasDeliveredContent {
		j.delivery.byteCount = max(j.delivery.byteCount, ack.DeliveredBytes)
	}
	index := slices.Index(j.recipients, ack.Recipient)
	if ack.HasDeliveredContent && index < 0 {
		j.recipients = append(j.recipients, ack.Recipient)
	} else if ack.IsContentLost && index >= 0 {
		j.recipients = slices.Delete(j.recipients, index, index+1)
	}
}

func (j *Job) hasDeliveredContent() bool { return len(j.recipients) > 0 }

func (j *Job) awaitsAcks() bool {
	return j.pendingAckCount > 0 && (!j.hasDeliveredContent() || j.isEndedByOutput())
}

func (j *Job) isBilled() bool {
	return j.outcome.Cause == protocol.CodeNone || j.stopReason == protocol.StopCancelBilled ||
		(j.stopReason == protocol.StopCancel || j.isEndedByOutput()) && j.hasDeliveredContent()
}

func (h *Host) finishAwaitingJob(now protocol.Time, job *Job) {
	h.finishJob(now, job, job.delivery.errorBody)
	h.recycleJob(job)
}

// sendOutcome ends the replies to a Dispatch with a finished job's outcome, and its response if that is small.
func (h *Host) sendOutcome(target attachment, result protocol.Result, finished *output) (hasPushedResponse bool) {
	switch {
	case finished == nil || result.Outcome.Cause != protocol.CodeNone:
	case !finished.Stream && target.session.canPush(finished.GetLength()):
		result.Body = finished.Output
		hasPushedResponse = !target.session.isClosed()
	default:
		result.OutputBytes = uint64(finished.GetLength())
	}
	h.sendResult(target, result)
	return hasPushedResponse
}

func (h *Host) sendChunk(target attachment, chunk protocol.Chunk) {
	h.chunk = chunk
	h.chunk.Handle = target.handle
	target.session.send(protocol.FrameChunk, &h.chunk)
	h.chunk.Data = nil
}

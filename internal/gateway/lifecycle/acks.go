package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Acks wait for a link's next Dispatch, up to this count, this much of the worker's memory, and this time.
const (
	maxWaitingAcks     = 256
	maxWaitingAckBytes = 4 * protocol.OutputBlockBytes
	maxAckDelay        = 2 * time.Second
)

// ackQueue holds the Acks of one link.
type ackQueue struct {
	acks        []protocol.Ack
	outputBytes uint64
	// foundAt is when a link tick first found any of them, or 0.
	foundAt time.Duration
	// isDue says that the Acks are sent alone if no Dispatch takes them before the next link tick.
	isDue bool
}

func (q *ackQueue) add(ack protocol.Ack, outputBytes uint64) {
	q.acks = append(q.acks, ack)
	q.outputBytes += outputBytes
	q.isDue = q.isDue || ack.HasDeliveredContent || ack.IsContentLost ||
		len(q.acks) >= maxWaitingAcks || q.outputBytes >= maxWaitingAckBytes
}

// isFlushDue must be called at each link tick.
func (q *ackQueue) isFlushDue(now time.Duration) bool {
	if len(q.acks) > 0 && q.foundAt == 0 {
		q.foundAt = now
	}
	return q.isDue || q.foundAt != 0 && now-q.foundAt >= maxAckDelay
}

// take empties the queue. The result is valid until the next add.
func (q *ackQueue) take() []protocol.Ack {
	acks := q.acks
	*q = ackQueue{acks: acks[:0]}
	return acks
}

func (m *Machine) flushAcks() { m.Workers.links.flushAllAcks() }

// HandleAckRequest answers a worker that needs the waiting Acks now.
func (w *WorkerClient) HandleAckRequest(now time.Duration, link *Link, request *protocol.AckRequest) {
	if named := w.findCall(now, link, request.Handle); named != nil && named.HasDeliveredContent {
		named.acknowledgeContent()
	}
	if request.Ticket == 0 {
		w.links.flushAcks(link)
	} else if link.connected {
		w.output.SendToWorker(link, protocol.FrameAcks, &protocol.Acks{Answered: *request, Acks: link.acks.take()})
	}
}

// acknowledgeContent tells the worker that the request's running stream is billable, and how much of it.
func (r *Request) acknowledgeContent() {
	if r.call.link != nil {
		r.call.link.acks.add(r.newContentAck(true), 0)
	}
}

func (r *Request) newContentAck(isDelivered bool) protocol.Ack {
	return protocol.Ack{
		Shard:               r.Shard,
		Ticket:              r.Status.Decision,
		Tenant:              r.Attempt.Tenant,
		Window:              r.Status.Window,
		HasDeliveredContent: isDelivered,
		DeliveredBytes:      r.StreamedBytes,
		IsContentLost:       !isDelivered,
		Recipient:           r.getRecipient(),
	}
}

// getRecipient returns the request's ID on a worker. A handle is unique only within one gateway.
func (r *Request) getRecipient() uint64 { return r.Attempt.Handle<<32 ^ uint64(r.Attempt.Arrival) }

// announceDeparture tells the worker that the client has left, after the Acks that say what it received.
func (w *WorkerClient) announceDeparture(request *Request) {
	call := &request.call
	if request.hasDeparted() && call.handle != 0 && call.assignment != 0 {
		w.links.flushAcks(call.link)
		w.output.SendToWorker(call.link, protocol.FrameDetach,
			&protocol.Detach{Handle: call.handle, KeepsReplies: true, Reason: request.stop})
	} else if request.abandoned && call.handle != 0 && call.assignment != 0 {
		w.output.SendToWorker(call.link, protocol.FrameDetach, &protocol.Detach{Handle: call.handle, AwaitsRetry: true})
	}
}

// hasDeparted reports whether the request no longer keeps another client from cancelling its ticket.
func (r *Request) hasDeparted() bool {
	return r.stop != protocol.StopNone || r.abandoned && r.Attempt.Stream
}

// RetractContent reports that the client left before any generated content reached it. Machine.Abandon must follow.
func (r *Request) RetractContent() {
	r.HasDeliveredContent = false
	r.hasRetractedContent = true
	if r.call.link != nil {
		r.call.link.acks.add(r.newContentAck(false), 0)
	}
}

// DeferredAck tells the leader what became of a finished request's result, and then its worker what it may release.
type DeferredAck struct {
	ack         protocol.Ack
	link        *Link // may be nil
	outputBytes uint64
	session     *session
	settlement  settlement
	isKeyless   bool
	writeIndex  int // in settlementQueue.writing
}

func (r *Request) newFinalAck() DeferredAck {
	ack := protocol.Ack{Shard: r.Shard, Ticket: r.Status.Decision, Tenant: r.Attempt.Tenant, Window: r.Status.Window,
		IsFetched: r.releasesOutput(), HasRead: r.hasRead}
	ack.IsCommitted = !ack.IsFetched && r.Status.State == protocol.StateClosed && r.call.hasReportedCompletion()
	if ack.HasRead {
		ack.Recipient = r.getRecipient()
	}
	return DeferredAck{ack: ack, link: r.lastLink, outputBytes: r.OutputBytes + uint64(len(r.Response)),
		session: r.session, settlement: r.getSettlement(), isKeyless: r.isKeyless()}
}

// DeferAck is for an Output.Finish that only buffers the response. If isDeferred, the worker keeps
// the output until the caller passes the Ack to WorkerClient.QueueDeferredAck.
func (r *Request) DeferAck() (deferred DeferredAck, isDeferred bool) {
	deferred = r.newFinalAck()
	r.isAckDeferred = deferred.ack.IsFetched
	if r.isAckDeferred && deferred.settlement != settlementNone {
		r.session.settlements.beginWrite(&deferred)
	}
	return deferred, r.isAckDeferred
}

// QueueDeferredAck takes the result of DeferAck. The worker releases the output only if all of it isWritten. The
// ticket is settled either way, because a client that stops reading may have all but the last byte.
func (w *WorkerClient) QueueDeferredAck(deferred DeferredAck, isWritten bool) {
	deferred.ack.IsFetched, deferred.ack.IsCommitted = isWritten, !isWritten
	if deferred.settlement != settlementNone {
		deferred.session.settlements.endWrite(&deferred)
	}
	w.queueFinalAck(deferred)
}

func (w *WorkerClient) queueFinalAck(final DeferredAck) {
	if final.settlement == settlementNone {
		w.sendFinalAck(&final)
	} else {
		final.session.settlements.add(final)
		if final.session.settlements.isDue {
			w.nextTick = min(w.nextTick, w.now+busyTickInterval)
		}
	}
}

func (w *WorkerClient) sendFinalAck(final *DeferredAck) {
	link := final.link
	if link != nil && link.closed {
		link = w.links.byName[link.name]
	}
	if link != nil && (final.ack.IsFetched || final.ack.HasRead || final.ack.IsCommitted) {
		link.acks.add(final.ack, final.outputBytes)
	}
}

// releasesOutput reports whether the worker retains an output for the finished request that no client needs any more.
func (r *Request) releasesOutput() bool {
	switch {
	case r.Status.State != protocol.StateClosed:
		return false
	case r.Status.Outcome.Cause != protocol.CodeNone: // The ticket may have failed although its job completed.
		return r.call.hasReportedCompletion()
	case r.Status.IsCredited:
		return true
	case r.Async:
		return false
	case r.abandoned: // An error, and the head of a response that was cut, give the client the request ID.
		return r.Attempt.GeneratedID && !r.isEvicted && r.StreamedBytes == 0
	default:
		return r.HasOutput && r.EndReason == EndAnswered
	}
}

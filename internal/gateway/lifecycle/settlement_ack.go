package lifecycle

import "github.com/floorguard/floorguard/internal/net/protocol"

// DeferredAck tells the leader what became of a finished request's result, and then its worker what it may release.
type DeferredAck struct {
	ack         protocol.Ack
	link        *Link // may be nil
	outputBytes uint64
	queue       *settlementQueue
	settlement  settlement
	isKeyless   bool
	// hasEarlierOutput says that a part of the output was written before Output.Finish.
	hasEarlierOutput bool
	writeIndex       int             // in settlementQueue.writing
	failureReport    *protocol.Watch // with settlementUnavailable
}

// WriteResult says how much of the output of an Output.Finish reached the client's connection.
type WriteResult uint8

// The results.
const (
	WroteAll WriteResult = iota
	WrotePart
	WroteNothing
)

// describe sets a zero d to the last Ack of a finished request.
func (d *DeferredAck) describe(r *Request) {
	ack := &d.ack
	ack.Shard, ack.Ticket, ack.Tenant, ack.Window = r.Shard, r.Status.Decision, r.Attempt.Tenant, r.Status.Window
	ack.IsFetched, ack.HasRead = r.releasesOutput(), r.Delivery.hasSentRead()
	ack.IsCommitted = !ack.IsFetched && r.Status.State == protocol.StateClosed && r.call.hasReportedCompletion()
	if ack.HasRead {
		ack.Recipient = r.getRecipient()
	}
	d.link, d.outputBytes = r.settlement.lastLink, r.Delivery.OutputBytes+uint64(len(r.Delivery.Response))
	d.queue, d.settlement, d.isKeyless = &r.owner.settlements, r.getSettlement(), r.isKeyless()
	d.hasEarlierOutput = r.Delivery.StreamedBytes > 0
	if d.settlement == settlementUnavailable {
		d.failureReport = new(newVerification(r, protocol.ReadUnavailable))
	}
}

// DeferAck is for an Output.Finish that only buffers the response. If isDeferred, the worker keeps
// the output until the caller passes the Ack to WorkerClient.QueueDeferredAck.
func (r *Request) DeferAck() (deferred DeferredAck, isDeferred bool) {
	deferred.describe(r)
	r.settlement.isAckDeferred = deferred.ack.IsFetched
	if r.settlement.isAckDeferred && deferred.settlement != settlementNone {
		deferred.queue.beginWrite(&deferred)
	}
	return deferred, r.settlement.isAckDeferred
}

// QueueDeferredAck takes the result of DeferAck. The worker releases the output only if all of it was written. Any part
// settles the ticket, because a client that stops reading may have all but the last byte.
func (w *WorkerClient) QueueDeferredAck(deferred DeferredAck, result WriteResult) {
	if deferred.settlement != settlementNone {
		deferred.queue.endWrite(&deferred)
	}
	isReleased := result == WroteAll
	if result == WroteNothing && !deferred.hasEarlierOutput && deferred.settlement == settlementDelivered {
		deferred.settlement = settlementNone // The client can ask again.
		if deferred.isKeyless {
			deferred.settlement, isReleased = settlementUndelivered, true
		}
	}
	deferred.ack.IsFetched, deferred.ack.IsCommitted = isReleased, !isReleased
	deferred.queue.add(&deferred)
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
	case r.client.isAbandoned(): // An error, and the head of a response that was cut, give the client the request ID.
		return r.Attempt.GeneratedID && !r.client.isEvicted() && r.Delivery.StreamedBytes == 0
	default:
		return r.Delivery.HasOutput && r.EndReason == EndAnswered
	}
}

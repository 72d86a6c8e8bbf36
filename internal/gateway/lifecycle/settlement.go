package lifecycle

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A completed ticket is unsettled, and its bill can be credited, until the leader learns what became of its result.

// settlement is what a finished request tells the leader about an unsettled ticket.
type settlement uint8

const (
	settlementNone        settlement = iota
	settlementDelivered              // see protocol.ShardRequest.Delivered
	settlementUndelivered            // see protocol.ShardRequest.Undelivered
	settlementUnavailable            // a protocol.Watch with ReadUnavailable, whose answer no request waits for
)

// settlementQueue has a session's settlements until they are committed. Only then may a worker release their
// results: a tenant could otherwise evict a result that it has received, and claim it as lost.
type settlementQueue struct {
	*environment
	workers *WorkerClient

	acks []DeferredAck
	// sentCount of them are in the unacknowledged batches of this generation, and lastBatchCount in the latest batch.
	sentCount, lastBatchCount int
	// isDue makes the next tick send a batch. Otherwise the settlements wait for one, at most for a heartbeat.
	isDue bool
	// barrier is the latest protocol.ShardReply.Barrier of this generation, and echoedBarrier the latest in a batch.
	barrier, echoedBarrier uint64
	// delivering is the unsent part of the protocol.ShardRequest.Delivering that precedes the echo of listedBarrier.
	delivering    []protocol.DecisionID
	listedBarrier uint64
	// writing has the tickets of the responses that are being written, and 0 at each of freeWriteIndexes.
	writing          []protocol.DecisionID
	freeWriteIndexes []int
	// leaseStart is when the latest acknowledged batch was sent; see protocol.SessionLease. unbrokenLeaseStart is
	// the first leaseStart since that lease last expired.
	leaseStart, unbrokenLeaseStart time.Duration
}

// settlementState is what a request needs to settle its ticket.
type settlementState struct {
	// leaseStart is that of the shard at the last Update.
	leaseStart time.Duration
	// readFailure is what phaseVerifying reports. verifyAt, unless 0, is when it repeats that.
	readFailure protocol.ReadFailure
	verifyAt    time.Duration
	// hasUnloggedFailure says that the request got no result, and that no leader has answered its report of that.
	hasUnloggedFailure bool
	// lastLink is the latest link that carried a call.
	lastLink *Link
	// isAckDeferred says that DeferAck has taken the request's last Ack.
	isAckDeferred bool
}

// recordLink makes link the one for the request's last Ack.
func (s *settlementState) recordLink(link *Link) { s.lastLink = link }

func newSettlementQueue(env *environment, workers *WorkerClient) settlementQueue {
	return settlementQueue{environment: env, workers: workers}
}

func (r *Request) setSettlementState(update *protocol.Update) {
	r.Status.IsUnsettled, r.Status.IsCredited = update.IsUnsettled, update.IsCredited
	r.settlement.leaseStart = r.owner.settlements.leaseStart
}

// getSettlement states what a finished request has written. The leader credits a keyless ticket without a statement.
func (r *Request) getSettlement() settlement {
	switch {
	case !r.Status.IsUnsettled || r.Async:
		return settlementNone
	case !r.client.isAbandoned() && r.Delivery.HasOutput && r.EndReason == EndAnswered:
		return settlementDelivered
	case r.client.isAbandoned() && (r.Delivery.HasDeliveredContent || r.Delivery.StreamedBytes > 0 && !r.Attempt.Stream):
		return settlementDelivered
	case r.client.isAbandoned() && r.isKeyless() && !r.client.isEvicted():
		return settlementUndelivered
	case r.settlement.hasUnloggedFailure:
		return settlementUnavailable
	default:
		return settlementNone
	}
}

// mayBeCredited reports whether the leader may have taken this gateway for dead since it sent the request's Status.
func (r *Request) mayBeCredited(now time.Duration) bool {
	q, leaseStart := &r.owner.settlements, r.settlement.leaseStart
	return r.Status.IsUnsettled && !r.Async && (now-leaseStart > protocol.DeliveryLease ||
		now-q.leaseStart > protocol.SessionLease || leaseStart < q.unbrokenLeaseStart)
}

// getUnbrokenLeaseTime returns for how long a leader has acknowledged the shard's batches without a gap.
func (q *settlementQueue) getUnbrokenLeaseTime() time.Duration {
	if q.now-q.leaseStart > protocol.SessionLease {
		return 0
	}
	return q.now - q.unbrokenLeaseStart
}

// addFinishedRequest follows Output.Finish.
func (q *settlementQueue) addFinishedRequest(request *Request) {
	if !request.settlement.isAckDeferred {
		var final DeferredAck
		final.describe(request)
		q.add(&final)
	}
}

// add sends the Ack to its worker, after the commit of its settlement if it has one.
func (q *settlementQueue) add(final *DeferredAck) {
	if final.settlement == settlementNone {
		q.sendAck(final)
		return
	}
	q.acks = append(q.acks, *final)
	if q.isDue = q.isDue || final.isKeyless || final.outputBytes >= protocol.OutputBlockBytes; q.isDue {
		q.scheduleTick(q.now + busyTickInterval)
	}
}

func (q *settlementQueue) sendAck(final *DeferredAck) {
	if final.link != nil && (final.ack.IsFetched || final.ack.HasRead || final.ack.IsCommitted) {
		q.workers.queueAck(final.link, final.ack, final.outputBytes)
	}
}

func (q *settlementQueue) hasUncommitted() bool { return len(q.acks) > 0 }

// hasWork reports whether a settlement is uncommitted, an echo is due, or a response is being written.
func (q *settlementQueue) hasWork() bool {
	return q.hasUncommitted() || q.isEchoDue() || len(q.writing) > len(q.freeWriteIndexes)
}

func (q *settlementQueue) getLastBatchCount() int { return q.lastBatchCount }

func (q *settlementQueue) isBatchDue() bool { return q.isDue }

func (q *settlementQueue) recordBarrier(barrier uint64) { q.barrier = max(q.barrier, barrier) }

func (q *settlementQueue) endGeneration() {
	q.sentCount, q.barrier, q.listedBarrier, q.echoedBarrier, q.delivering = 0, 0, 0, 0, nil
}

func (q *settlementQueue) beginWrite(deferred *DeferredAck) {
	if last := len(q.freeWriteIndexes) - 1; last >= 0 {
		deferred.writeIndex, q.freeWriteIndexes = q.freeWriteIndexes[last], q.freeWriteIndexes[:last]
	} else {
		deferred.writeIndex, q.writing = len(q.writing), append(q.writing, 0)
	}
	q.writing[deferred.writeIndex] = deferred.ack.Ticket
}

func (q *settlementQueue) endWrite(deferred *DeferredAck) {
	q.writing[deferred.writeIndex], q.freeWriteIndexes = 0, append(q.freeWriteIndexes, deferred.writeIndex)
}

func (q *settlementQueue) isEchoDue() bool { return q.echoedBarrier < q.barrier }

// mayDeliver reports whether the unfinished request may still give its client the result of an unsettled ticket.
func (r *Request) mayDeliver() bool {
	return r.Status.IsUnsettled && !r.Async &&
		(r.phase != phaseVerifying || r.settlement.readFailure == protocol.ReadFailureNone)
}

// listDelivering returns the sorted tickets whose results are being read or written.
func (q *settlementQueue) listDelivering(requests *requestList) []protocol.DecisionID {
	tickets := slices.DeleteFunc(slices.Clone(q.writing), func(id protocol.DecisionID) bool { return id == 0 })
	for request := range requests.all {
		if request.mayDeliver() {
			tickets = append(tickets, request.Status.Decision)
		}
	}
	slices.Sort(tickets)
	return slices.Compact(tickets)
}

// echoBarrier sets the Delivering and Barrier of batch, which must already have its settlements.
func (q *settlementQueue) echoBarrier(batch *protocol.ShardRequest, room *int, requests *requestList) {
	if q.isEchoDue() && q.listedBarrier == q.echoedBarrier {
		q.delivering, q.listedBarrier = q.listDelivering(requests), q.barrier
	}
	batch.Delivering = takeItems(&q.delivering, room)
	if !q.isDue && len(q.delivering) == 0 {
		q.echoedBarrier = q.listedBarrier
	}
	batch.Barrier = q.echoedBarrier
}

// addToBatch moves up to *room unsent settlements to batch, which must already have its Watches.
func (q *settlementQueue) addToBatch(batch *protocol.ShardRequest, room *int) {
	count := min(len(q.acks)-q.sentCount, *room)
	batch.Delivered, batch.Undelivered = batch.Delivered[:0], batch.Undelivered[:0]
	batch.Watches = slices.Clip(batch.Watches) // The unsent ones follow them in memory.
	for index := range count {
		switch next := &q.acks[q.sentCount+index]; next.settlement {
		case settlementDelivered:
			batch.Delivered = append(batch.Delivered, next.ack.Ticket)
		case settlementUndelivered:
			batch.Undelivered = append(batch.Undelivered, next.ack.Ticket)
		default:
			batch.Watches = append(batch.Watches, *next.failureReport)
		}
	}
	*room, q.lastBatchCount = *room-count, count
	q.sentCount += count
	q.isDue = q.sentCount < len(q.acks)
}

// commit takes the acknowledgement of the first count settlements, and of a batch that was sent at sentAt.
func (q *settlementQueue) commit(count int, sentAt time.Duration) {
	if q.now-q.leaseStart > protocol.SessionLease {
		q.unbrokenLeaseStart = sentAt
	}
	q.leaseStart = sentAt
	for index := range count {
		q.sendAck(&q.acks[index])
	}
	q.acks, q.sentCount = slices.Delete(q.acks, 0, count), q.sentCount-count
	if count > 0 && q.refusesRequests {
		q.workers.flushAcks()
	}
}

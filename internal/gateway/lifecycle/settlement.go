package lifecycle

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A completed ticket is unsettled, and its bill can be credited, until the leader learns what became of its result.

// verificationInterval is the time from a leader's answer that a credit is pending to the next question.
const verificationInterval = 50 * time.Millisecond

// settlement is what a finished request tells the leader about an unsettled ticket.
type settlement uint8

const (
	settlementNone        settlement = iota
	settlementDelivered              // see protocol.ShardRequest.Delivered
	settlementUndelivered            // see protocol.ShardRequest.Undelivered
)

// settlementQueue has a session's settlements until they are committed. Only then may a worker release their
// results: a tenant could otherwise evict a result that it has received, and claim it as lost.
type settlementQueue struct {
	acks []DeferredAck
	// sentCount of them are in the unacknowledged batches of this epoch.
	sentCount int
	// isDue makes the next tick send a batch. Otherwise the settlements wait for one, at most for a heartbeat.
	isDue bool
	// barrier is the latest protocol.ShardReply.Barrier of this epoch, and echoedBarrier the latest in a batch.
	barrier, echoedBarrier uint64
	// delivering is the unsent part of the protocol.ShardRequest.Delivering that precedes the echo of listedBarrier.
	delivering    []protocol.DecisionID
	listedBarrier uint64
	// writing has the tickets of the responses that are being written, and 0 at each of freeWriteIndexes.
	writing          []protocol.DecisionID
	freeWriteIndexes []int
}

// isKeyless reports whether the client waits for the output, and has no request ID with which to ask again.
func (r *Request) isKeyless() bool { return r.Attempt.GeneratedID && !r.Async }

func (r *Request) setSettlementState(update *protocol.Update) {
	r.Status.IsUnsettled, r.Status.IsCredited = update.IsUnsettled, update.IsCredited
	r.leaseStart = r.session.leaseStart
}

func (r *Request) getSettlement() settlement {
	switch {
	case !r.Status.IsUnsettled || r.Async:
		return settlementNone
	case !r.abandoned && r.HasOutput && r.EndReason == EndAnswered:
		return settlementDelivered
	case r.abandoned && (r.HasDeliveredContent || r.StreamedBytes > 0 && !r.Attempt.Stream):
		return settlementDelivered
	case r.abandoned && r.isKeyless() && !r.isEvicted:
		return settlementUndelivered
	default:
		return settlementNone
	}
}

func (q *settlementQueue) add(ack DeferredAck) {
	q.acks = append(q.acks, ack)
	q.isDue = q.isDue || ack.isKeyless || ack.outputBytes >= protocol.OutputBlockBytes
}

func (q *settlementQueue) startEpoch() {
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
	return r.Status.IsUnsettled && !r.Async && (r.phase != phaseVerifying || r.readFailure == protocol.ReadFailureNone)
}

// listDelivering returns the sorted tickets whose results are being read or written.
func (s *session) listDelivering() []protocol.DecisionID {
	tickets := slices.DeleteFunc(slices.Clone(s.settlements.writing), func(id protocol.DecisionID) bool { return id == 0 })
	for request := s.first; request != nil; request = request.next {
		if request.mayDeliver() {
			tickets = append(tickets, request.Status.Decision)
		}
	}
	slices.Sort(tickets)
	return slices.Compact(tickets)
}

// echoBarrier sets the Delivering and Barrier of batch, which must already have its settlements.
func (s *session) echoBarrier(batch *protocol.ShardRequest, room *int) {
	q := &s.settlements
	if q.isEchoDue() && q.listedBarrier == q.echoedBarrier {
		q.delivering, q.listedBarrier = s.listDelivering(), q.barrier
	}
	batch.Delivering = takeItems(&q.delivering, room)
	if !q.isDue && len(q.delivering) == 0 {
		q.echoedBarrier = q.listedBarrier
	}
	batch.Barrier = q.echoedBarrier
}

// addToBatch moves up to *room unsent settlements to batch, and returns their count.
func (q *settlementQueue) addToBatch(batch *protocol.ShardRequest, room *int) int {
	count := min(len(q.acks)-q.sentCount, *room)
	batch.Delivered, batch.Undelivered = batch.Delivered[:0], batch.Undelivered[:0]
	for index := range count {
		if next := &q.acks[q.sentCount+index]; next.settlement == settlementDelivered {
			batch.Delivered = append(batch.Delivered, next.ack.Ticket)
		} else {
			batch.Undelivered = append(batch.Undelivered, next.ack.Ticket)
		}
	}
	*room -= count
	q.sentCount += count
	q.isDue = q.sentCount < len(q.acks)
	return count
}

// commitSettlements takes the batches that a reply acknowledges, at least one.
func (m *Machine) commitSettlements(s *session, batches []unacknowledgedBatch) {
	sentAt := batches[len(batches)-1].monotonicSentAt
	if m.now-s.leaseStart > protocol.SessionLease {
		s.unbrokenLeaseStart = sentAt
	}
	s.leaseStart = sentAt
	count, queue := 0, &s.settlements
	for index := range batches {
		count += batches[index].settlementCount
	}
	for index := range count {
		m.Workers.sendFinalAck(&queue.acks[index])
	}
	queue.acks, queue.sentCount = slices.Delete(queue.acks, 0, count), queue.sentCount-count
	if count > 0 && m.refusesRequests {
		m.flushAcks()
	}
}

// mayBeCredited reports whether the leader may have taken this gateway for dead since it sent the request's Status.
func (e *environment) mayBeCredited(request *Request) bool {
	s := request.session
	return request.Status.IsUnsettled && !request.Async && (e.now-request.leaseStart > protocol.DeliveryLease ||
		e.now-s.leaseStart > protocol.SessionLease || request.leaseStart < s.unbrokenLeaseStart)
}

// MayHaveUnreadDisconnect reports whether the request is keyless, has had no output, and was open during a pause of
// this process. Output to a client that left meanwhile would be billed.
func (m *Machine) MayHaveUnreadDisconnect(request *Request) bool {
	return request.ReceivedAt < m.lastPause.last && request.isKeyless() && request.StreamedBytes == 0
}

// postponeAnswer reports whether the request of an unsettled ticket must wait before it is answered.
func (m *Machine) postponeAnswer(request *Request) bool {
	switch {
	case !request.Status.IsUnsettled || request.abandoned || request.phase == phaseVerifying:
		return false
	case request.phase == phaseFetching && request.IsOutputUnavailable:
		m.verifyStatus(request, protocol.ReadUnavailable)
	case request.phase == phaseFetching && !request.HasOutput:
		m.verifyStatus(request, protocol.ReadAbsent)
	case request.HasOutput && m.mayBeCredited(request):
		m.verifyStatus(request, protocol.ReadFailureNone)
	case m.MayHaveUnreadDisconnect(request) && !m.output.ConfirmClient(request):
		m.Workers.endCall(request)
		request.phase = phaseConfirmingClient
		m.addWaiting(request)
	default:
		return false
	}
	return true
}

// verifyStatus asks the leader whether the request's closed ticket is credited, after it has learned of failure.
func (m *Machine) verifyStatus(request *Request, failure protocol.ReadFailure) {
	m.Workers.endCall(request)
	request.phase, request.readFailure, request.verifyAt = phaseVerifying, failure, 0
	m.setDecisionDeadline(request, 0)
	if failure == protocol.ReadFailureNone && !request.isRepeatable() {
		request.deadline = m.now + m.catalog.Settings.RequestTimeout
	}
	m.addWaiting(request)
	m.sendVerification(request)
}

func (m *Machine) sendVerification(request *Request) {
	enqueue(m, request.session, &request.session.pending.watches, protocol.Watch{Handle: request.Attempt.Handle,
		Ticket: request.Status.Decision, Key: request.getKey(), ReadFailure: request.readFailure})
}

// handleVerification takes the answer to sendVerification. It is not StateClosed after request_id_retention.
func (m *Machine) handleVerification(request *Request, update *protocol.Update) {
	if request.readFailure != protocol.ReadFailureNone && update.IsCreditPending {
		request.verifyAt = m.now + verificationInterval
		if m.now-request.ReceivedAt < m.catalog.Settings.RequestTimeout+protocol.DeliveryTimeout {
			m.setDecisionDeadline(request, 0)
		}
		return
	}
	request.setSettlementState(update)
	if request.readFailure != protocol.ReadFailureNone {
		m.finishRequest(request, EndAnswered)
		return
	}
	request.phase = phaseConfirmingClient
	m.Workers.collectOutput(request)
}

// tickVerification tells the client to ask again if the leader does not answer.
func (m *Machine) tickVerification(request *Request) {
	if m.now >= request.deadline && m.uptime >= request.minExpiryUptime {
		request.HasOutput, request.IsOutputUnavailable, request.Response = false, true, nil
		m.finishRequest(request, EndAnswered)
	} else if request.verifyAt != 0 && m.now >= request.verifyAt {
		request.verifyAt = 0
		m.sendVerification(request)
	}
}

func (m *Machine) isSettled() bool {
	return !slices.ContainsFunc(m.sessions, func(s *session) bool { return len(s.settlements.acks) > 0 })
}

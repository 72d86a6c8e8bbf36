package shard

import (
	"cmp"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/requestid"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

const (
	// settlementSweepPeriod is sweepPeriod for the unsettled tickets.
	settlementSweepPeriod = time.Second
	// expiryMargin allows for the time from a completion, at which its worker's retention starts, to its commit.
	expiryMargin = time.Second
	// lastReadMargin lets a read that began just before its request ID expired report its failure.
	lastReadMargin = 3 * time.Minute
)

// resultHolder is the latest registration of a worker's name, which may have the results of the earlier ones.
type resultHolder struct {
	id        protocol.WorkerID // 0 if the catalog has none
	retention time.Duration
	isLost    bool
	// foundAt is when this leader first found that registration.
	foundAt time.Duration
	// workersVersion is settler.workersVersion at the last search.
	workersVersion uint64
}

// settler ends each unsettled ticket with its delivery, its expiry or a credit.
//
// Invariant: a bill stands only after a confirmed delivery, or after a retention in which a client could ask for the
// result and none was told that it is unavailable. Every other ticket is credited, also without a gateway's report.
//
// Invariant: only a fault, or a client that has left before any output, causes a credit. A worker cannot evict a
// result before its delivery is committed, a gateway delivers only within its leases, and a result that a client can
// read by its request ID is credited only after a barrier.
type settler struct {
	step     *stepState
	ledger   *ledger.Ledger
	log      *logWriter
	sessions *sessionTable
	evictor  *evictor
	outages  *outageTracker

	// holders is by the worker of a ticket. workersVersion counts the changes of the catalog's workers.
	holders        map[protocol.WorkerID]resultHolder
	workersVersion uint64
	sweepIndex     int
	// barriers has the tickets whose credits are pending. It may have settled ones until the end of a sweep.
	barriers map[protocol.DecisionID]barrier
	// echoes has each gateway's last echo while there are barriers. It outlives the gateway's session.
	echoes map[protocol.Incarnation]uint64
	// announcedBarrier is sessionTable.barrier at the last wakeGateways.
	announcedBarrier uint64
	keyless          keylessChecks
}

// hasRoom reports whether the account that a best-effort attempt is billed to may have another unsettled ticket.
func (s *settler) hasRoom(attempt *protocol.Attempt) bool {
	if s.ledger.HasUnsettledRoomForAll() {
		return true
	}
	account, found := s.ledger.FindAccount(attempt.Tenant, cmp.Or(attempt.Adapter, attempt.Model))
	return !found || s.ledger.HasUnsettledRoom(account)
}

// handleSettlements applies a batch's statements about the responses that have ended.
func (s *settler) handleSettlements(from *session, request *Request) {
	if len(request.Delivered) > 0 {
		confirmed := appendZero(&s.log.deliveries)
		confirmed.Tickets = request.Delivered
		s.log.append(confirmed)
	}
	for _, id := range request.Undelivered {
		s.log.needsCommit = true
		if unsettled := s.ledger.FindUnsettled(id); unsettled != nil && unsettled.Gateway == from.reply.Gateway {
			s.creditTicket(unsettled, protocol.CodeCancelled)
		}
	}
	for _, id := range request.Delivering {
		s.blockBarrier(id)
		s.keyless.cancelCheck(id)
	}
	if len(s.barriers) > 0 && from.synchronized {
		s.echoes[from.reply.Gateway] = from.echoedBarrier
	}
}

// handleReadFailure takes a Watch whose gateway got no result for its client.
func (s *settler) handleReadFailure(from *session, watch *protocol.Watch) {
	switch unsettled := s.ledger.FindUnsettled(watch.Ticket); {
	case unsettled == nil:
	case watch.ReadFailure == protocol.ReadUnavailable && !s.isUnavailableTooLong(unsettled):
		if !unsettled.IsUnavailable {
			s.logDelivery(record.DeliveryUnavailable, watch.Ticket)
		}
	case s.mayHaveExpired(unsettled):
		s.logDelivery(record.DeliveryExpired, watch.Ticket)
	case unsettled.Gateway != from.reply.Gateway && !s.advanceBarrier(watch.Ticket):
		if unsettled.FirstUnavailableAt == 0 { // A later leader must not let the ticket expire.
			s.logDelivery(record.DeliveryUnavailable, watch.Ticket)
		}
	default:
		s.creditTicket(unsettled, protocol.CodeWorkerLost)
	}
}

// isUnavailableTooLong reports whether the result's retention has passed since a client first failed to get it.
func (s *settler) isUnavailableTooLong(unsettled *ledger.Unsettled) bool {
	return unsettled.FirstUnavailableAt != 0 &&
		s.step.getAge(unsettled.FirstUnavailableAt) > max(s.findHolder(unsettled.Worker).retention, protocol.DeliveryTimeout)
}

// mayHaveExpired reports whether the client could have fetched the result for its whole retention, which
// restarts after an outage.
func (s *settler) mayHaveExpired(unsettled *ledger.Unsettled) bool {
	worker := s.step.catalog.GetWorker(unsettled.Worker)
	return worker != nil && unsettled.FirstUnavailableAt == 0 &&
		min(s.step.getAge(unsettled.CompletedAt), s.outages.getTimeSinceOutage(unsettled.Ticket)) >=
			worker.ResultRetention-expiryMargin
}

// describeClosed sets update to the state of a closed ticket. isRead says that a new request will read its result,
// which no credit for an earlier failure may then overtake.
func (s *settler) describeClosed(update *protocol.Update, closed *requestid.Entry, isRead bool) {
	describeClosed(update, closed)
	unsettled := s.ledger.FindUnsettled(closed.Ticket)
	update.IsUnsettled = unsettled != nil
	update.IsCreditPending = unsettled != nil && s.hasBarrier(closed.Ticket)
	if !isRead || unsettled == nil {
		return
	}
	s.renewBarrier(closed.Ticket)
	if unsettled.Gateway != 0 {
		s.logDelivery(record.DeliveryRequested, closed.Ticket)
	}
}

func (s *settler) logDelivery(state record.DeliveryState, tickets ...protocol.DecisionID) {
	s.log.append(&record.Delivery{State: state, Tickets: tickets})
}

func (s *settler) creditTicket(unsettled *ledger.Unsettled, cause protocol.Code) {
	s.log.append(new(unsettled.NewCredit(cause)))
	s.evictor.evictIfFull()
}

// sweepTickets reviews the share of the unsettled tickets that is due after step. It goes from the last to the
// first, so the ticket that replaces a removed one has already been reviewed, or is new.
func (s *settler) sweepTickets(step time.Duration) {
	count := s.ledger.GetUnsettledCount()
	dueCount := min(int(int64(min(count, maxSweptTickets))*int64(step)/int64(settlementSweepPeriod))+1, count)
	var expired []protocol.DecisionID
	for ; dueCount > 0; dueCount-- {
		s.sweepIndex = min(s.sweepIndex, s.ledger.GetUnsettledCount()) - 1
		if s.sweepIndex < 0 {
			s.sweepIndex = s.ledger.GetUnsettledCount() - 1
			s.removeSettledBarriers()
			s.keyless.beginSweep(s.ledger, s.sessions, s.step.elapsed)
		}
		unsettled := s.ledger.GetUnsettled(s.sweepIndex)
		if cause, isExpired := s.reviewTicket(unsettled); cause != protocol.CodeNone {
			s.creditTicket(unsettled, cause)
		} else if isExpired {
			expired = append(expired, unsettled.Ticket)
		}
	}
	if len(expired) > 0 {
		s.logDelivery(record.DeliveryExpired, expired...)
	}
	s.wakeGateways()
}

// reviewTicket returns the cause of a credit that is due, or else whether the ticket settles without a delivery.
func (s *settler) reviewTicket(unsettled *ledger.Unsettled) (cause protocol.Code, isExpired bool) {
	if unsettled.Gateway != 0 {
		if s.isAbandonedByGateway(unsettled) {
			return protocol.CodeGatewayLost, false
		}
		return protocol.CodeNone, false
	}
	if unsettled.FirstUnavailableAt != 0 { // A later read delays the credit only through the barrier.
		if (s.isUnavailableTooLong(unsettled) || s.hasBarrier(unsettled.Ticket)) && s.advanceBarrier(unsettled.Ticket) {
			return protocol.CodeWorkerLost, false
		}
		return protocol.CodeNone, false
	}
	holder, sinceOutage := s.findHolder(unsettled.Worker), s.outages.getTimeSinceOutage(unsettled.Ticket)
	retention, age := max(holder.retention, protocol.DeliveryTimeout), s.step.getAge(unsettled.CompletedAt)
	// The retention does not run while no client could fetch the result.
	// It restarts after an outage, and so covers whatever remains of the worker's.
	if holder.isLost || age > retention && sinceOutage <= retention {
		// A step of cluster time counts as an outage. It advances the watermark, so lastReadMargin restarts too.
		return protocol.CodeNone, sinceOutage > lastReadMargin &&
			unsettled.CompletedAt.Add(lastReadMargin).Window() < s.step.catalog.GetRetentionWatermark(s.step.now)
	}
	return protocol.CodeNone, min(age, s.step.elapsed-holder.foundAt) > retention
}

func (s *settler) findHolder(id protocol.WorkerID) resultHolder {
	holder := s.holders[id]
	if holder.workersVersion == s.workersVersion {
		return holder
	}
	if worker := s.step.catalog.FindWorkerOrSuccessor(id); worker == nil {
		holder = resultHolder{isLost: true}
	} else {
		if worker.ID != holder.id {
			holder.id, holder.foundAt = worker.ID, s.step.elapsed
		}
		holder.retention, holder.isLost = worker.ResultRetention, worker.Liveness == catalog.Lost
	}
	holder.workersVersion = s.workersVersion
	s.holders[id] = holder
	return holder
}

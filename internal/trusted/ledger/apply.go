package ledger

import (
	"errors"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// The reasons why a record is void.
var (
	ErrFloorDenied         = errors.New("decision refuses or demotes an in-floor request")
	ErrReservationExceeded = errors.New("assured admission exceeds the reservation")
	ErrLeaseExpired        = errors.New("decision is made after the reservation lease ended")
	ErrCapacityExceeded    = errors.New("reservations exceed their floors or the live capacity")
	ErrLookupIncomplete    = errors.New("decision rests on a lookup that missed an evicted generation of request IDs")
	ErrRequestIDTaken      = errors.New("request ID is already admitted, or below the prune watermark")
	ErrNotOwner            = errors.New("new request must be decided by, or first pass, another owner of its tenant")
	ErrTicketNotOpen       = errors.New("ticket is unknown or already has an outcome")
	ErrTicketSettled       = errors.New("ticket has no completion, or is already delivered, expired or credited")
	ErrMayHaveStarted      = errors.New("record treats a ticket that may have started as never started")
	ErrInvalidRecord       = errors.New("record is inconsistent or out of sequence")
)

// Apply applies a record of the current entry, or returns why it is void.
func (l *Ledger) Apply(next record.Record) error {
	switch next := next.(type) {
	case *record.Gateway:
		l.applyGateway(next)
	case *record.Decision:
		return l.applyDecision(next)
	case *record.Assign:
		return l.applyAssign(next)
	case *record.Unassign:
		return l.applyUnassign(next)
	case *record.Attach:
		ticket := l.FindTicket(next.Ticket)
		if ticket == nil {
			return ErrTicketNotOpen
		}
		ticket.Shared = true
	case *record.Cancel:
		ticket := l.FindTicket(next.Ticket)
		if ticket == nil {
			return ErrTicketNotOpen
		}
		ticket.IsCancelRequested = true
	case *record.Outcome:
		return l.applyOutcome(next)
	case *record.Delivery:
		return l.applyDelivery(next)
	case *record.Credit:
		return l.applyCredit(next)
	case *record.Counts:
		return l.applyCounts(next)
	case *record.Plans:
		return l.applyPlans(next)
	case *record.Evict:
		l.applyEvict(next)
	case *record.LearnerMode:
		l.LearnerFallback = next.Fallback
	}
	return nil
}

func (l *Ledger) applyGateway(next *record.Gateway) {
	l.gateway = l.RecordGatewayContact(next.Incarnation)
	l.gateway.ForgetDecided(next.DecidedBelow)
}

func (l *Ledger) applyDecision(decision *record.Decision) error {
	attempt := &decision.Attempt
	if l.gateway == nil || decision.ID != l.LastDecision+1 || decision.Class > protocol.Assured ||
		!l.AcceptsArrival(attempt.Arrival) {
		return ErrInvalidRecord
	}
	if l.Time > l.LeaseUntil {
		return ErrLeaseExpired
	}
	if !l.IsLookupComplete() {
		return ErrLookupIncomplete
	}
	// A refusal for the request ID is not a new request, so it uses no floor.
	if decision.Cause != protocol.CodeRequestIDConflict && decision.Cause != protocol.CodeRequestIDExpired {
		if err := l.applyNewRequest(decision); err != nil {
			return err
		}
	}
	l.LastDecision = decision.ID
	l.gateway.HighestHandle = max(l.gateway.HighestHandle, attempt.Handle)
	l.gateway.Decided = append(l.gateway.Decided, Decided{Handle: attempt.Handle, ID: decision.ID, Cause: decision.Cause})
	return nil
}

func (l *Ledger) applyNewRequest(decision *record.Decision) error {
	attempt := &decision.Attempt
	embedded := requestid.GetAttemptWindow(attempt)
	if !l.FindAttemptRoute(attempt, embedded).IsLocal {
		return ErrNotOwner
	}
	status := l.GetFloorStatus(attempt)
	if err := checkEntitlement(&status, decision.Cause, decision.Class); err != nil {
		return err
	}
	if decision.Cause == protocol.CodeNone {
		key := protocol.NewRequestKey(attempt.Tenant, attempt.RequestID)
		if l.isRequestIDTaken(key, embedded) {
			return ErrRequestIDTaken
		}
		if status.Contract == nil {
			status.Account = l.EnsureAccount(attempt.Tenant, attempt.Model)
		}
		embedded = l.getStoredWindow(attempt, embedded)
		l.recordEmbeddedWindow(status.Account, embedded)
		var estimate int64
		if status.Entitlement == Reserved && status.Contract.IsTokenFloor() {
			estimate = status.Cost
		}
		l.AdmitTicket(&Ticket{
			ID: decision.ID, Key: key, BodyHash: attempt.BodyHash, Arrival: attempt.Arrival, EmbeddedWindow: embedded,
			Gateway: l.gateway.Incarnation, Handle: attempt.Handle, Account: status.Account, Size: attempt.Size,
			Class: decision.Class, Conforming: decision.Conforming, Stream: attempt.Stream, Adapter: attempt.Adapter,
			IsMetered: attempt.IsMetered,
			Estimate:  estimate,
		})
	}
	l.countRequest(&status, attempt)
	return nil
}

func (l *Ledger) applyAssign(assign *record.Assign) error {
	ticket := l.FindTicket(assign.Ticket)
	switch {
	case ticket == nil:
		return ErrTicketNotOpen
	case ticket.Assignment != 0:
		return ErrMayHaveStarted
	case assign.Assignment != l.LastAssignment+1 || assign.Worker == 0:
		return ErrInvalidRecord
	}
	l.LastAssignment = assign.Assignment
	ticket.Assignment = assign.Assignment
	ticket.Worker = assign.Worker
	ticket.Priority = assign.Priority
	return nil
}

func (l *Ledger) applyUnassign(unassign *record.Unassign) error {
	ticket := l.FindTicket(unassign.Ticket)
	switch {
	case ticket == nil:
		return ErrTicketNotOpen
	case ticket.Assignment == 0:
		return ErrInvalidRecord
	case ticket.Shared && !unassign.Fenced:
		return ErrMayHaveStarted
	}
	ticket.Assignment, ticket.Worker = 0, 0
	return nil
}

func (l *Ledger) applyOutcome(next *record.Outcome) error {
	index, open := l.FindTicketIndex(next.Ticket)
	if !open {
		return ErrTicketNotOpen
	}
	ticket, outcome := &l.GetTickets()[index], &next.Outcome
	assigned, completed := ticket.Assignment != 0, outcome.Cause == protocol.CodeNone
	isPartialStream := ticket.Stream && outcome.Cause.MayBillDeliveredPart() && !l.predatesVersion7
	billable := assigned && (completed || outcome.Cause == protocol.CodeCancelled || isPartialStream)
	switch {
	case assigned && outcome.NeverStarted:
		return ErrMayHaveStarted
	case !assigned && !outcome.NeverStarted, completed && !outcome.Billed, outcome.Billed && !billable:
		return ErrInvalidRecord
	}
	billed := l.EnsureBilledAccount(ticket)
	account := &l.GetAccounts()[billed]
	account.Usage[ticket.Class].Add(outcome)
	isRefunded := l.ClusterVersion > 0 && outcome.IsInvalidRequest()
	if ticket.Estimate != 0 && (outcome.Billed || assigned && outcome.Cause == protocol.CodeCancelled || isRefunded) {
		l.settleTicket(ticket, outcome)
	}
	closed := requestid.Entry{
		Key:              ticket.Key,
		Ticket:           ticket.ID,
		BodyHash:         ticket.BodyHash,
		Window:           ticket.Arrival.Window(),
		EmbeddedWindow:   ticket.EmbeddedWindow,
		Worker:           ticket.Worker,
		PromptTokens:     outcome.PromptTokens,
		CompletionTokens: outcome.CompletionTokens,
		BackendStatus:    outcome.BackendStatus,
		Model:            account.Model,
		Class:            ticket.Class,
		Cause:            outcome.Cause,
		NeverStarted:     outcome.NeverStarted,
		Billed:           outcome.Billed,
		Estimated:        outcome.Estimated,
		Stream:           ticket.Stream,
	}
	l.GetClosedTickets().Put(&closed)
	if completed && !l.predatesVersion7 {
		l.addUnsettled(ticket, Unsettled{Entry: closed, Account: billed, CachedTokens: outcome.CachedTokens}, next.IsKeyless)
	}
	if outcome.FreesRequestID() && !l.omitsFreedTickets {
		closed.Key = protocol.NewFreedTicketKey(ticket.Key.Tenant(), ticket.ID)
		l.GetClosedTickets().Put(&closed)
	}
	l.MeterOutcome(ticket, outcome)
	l.RemoveTicket(index)
	return nil
}

func (l *Ledger) applyCounts(next *record.Counts) error {
	if l.gateway == nil || !l.gateway.IsNextCounts(&next.Counts) {
		return ErrInvalidRecord
	}
	l.gateway.CountedParts++
	if !next.Partial {
		l.gateway.CountedThrough, l.gateway.CountedParts = next.Through, 0
	}
	return nil
}

package ledger

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// The reasons why a record is void.
var (
	ErrFloorDenied         = errors.New("decision refuses or demotes an in-floor request")
	ErrReservationExceeded = errors.New("assured admission exceeds the reservation")
	ErrLeaseExpired        = errors.New("decision is made after the reservation lease ended")
	ErrRequestIDTaken      = errors.New("request ID is already admitted, or below the prune watermark")
	ErrTicketNotOpen       = errors.New("ticket is unknown or already has an outcome")
	ErrMayHaveStarted      = errors.New("record treats a ticket that may have started as never started")
	ErrInvalidRecord       = errors.New("record is inconsistent or out of sequence")
)

// gatewayRetention is how long a silent gateway's resends are recognized.
const gatewayRetention = time.Hour

// Begin starts an entry.
func (l *Ledger) Begin(header record.Header) {
	if header.Time.Window()/60 > l.Time.Window()/60 {
		maps.DeleteFunc(l.gateways, func(_ protocol.Incarnation, gateway *Gateway) bool {
			return header.Time.Sub(gateway.LastSeen) > gatewayRetention
		})
	}
	l.Time = max(l.Time, header.Time)
	l.LeaseUntil = header.LeaseUntil
	l.gateway = nil
}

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
	case *record.Outcome:
		return l.applyOutcome(next)
	case *record.Counts:
		return l.applyCounts(next)
	case *record.Plans:
		if next.Version <= l.PlansVersion {
			return ErrInvalidRecord
		}
		l.PlansVersion = next.Version
		l.setPlans(next.Plans)
	case *record.Evict:
		l.applyEvict(next)
	case *record.LearnerMode:
		l.LearnerFallback = next.Fallback
	}
	return nil
}

// FindTicket returns an open ticket, or nil.
func (l *Ledger) FindTicket(id protocol.DecisionID) *Ticket {
	if slot, found := l.FindSlot(id); found {
		return &l.tickets[slot]
	}
	return nil
}

func (l *Ledger) applyGateway(next *record.Gateway) {
	gateway := l.gateways[next.Incarnation]
	if gateway == nil {
		gateway = &Gateway{Incarnation: next.Incarnation}
		l.gateways[next.Incarnation] = gateway
	}
	gateway.LastSeen, gateway.DecidedBelow = l.Time, max(gateway.DecidedBelow, next.DecidedBelow)
	confirmedCount := 0
	for confirmedCount < len(gateway.Decided) && gateway.Decided[confirmedCount].Handle < gateway.DecidedBelow {
		confirmedCount++
	}
	if 2*confirmedCount >= len(gateway.Decided) { // Reuse the array, if that moves no more than it drops.
		gateway.Decided = slices.Delete(gateway.Decided, 0, confirmedCount)
	} else {
		gateway.Decided = gateway.Decided[confirmedCount:]
	}
	l.gateway = gateway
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
	standing := l.GetStanding(attempt)
	if err := checkEntitlement(standing.Entitlement, decision.Cause, decision.Class); err != nil {
		return err
	}
	if decision.Cause == protocol.CodeNone {
		key := protocol.NewRequestKey(attempt.Tenant, attempt.RequestID)
		embedded := requestid.ParseEmbeddedWindow(attempt.RequestID)
		_, open := l.FindSlotByKey(key)
		if closed := l.closed.Get(
			key,
		); open || closed != nil && closed.IsTaken() ||
			embedded != 0 && embedded <= l.PruneThrough {
			return ErrRequestIDTaken
		}
		if standing.Contract == nil {
			standing.Account = l.ensureAccount(attempt.Tenant, attempt.Model)
		}
		l.insertTicket(
			&Ticket{ID: decision.ID, Key: key, BodyHash: attempt.BodyHash, Arrival: attempt.Arrival, EmbeddedWindow: embedded,
				Gateway: l.gateway.Incarnation, Handle: attempt.Handle, Account: standing.Account, Size: attempt.Size,
				Class: decision.Class, Conforming: decision.Conforming, Stream: attempt.Stream},
		)
	}
	l.countRequest(&standing)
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
	slot, open := l.FindSlot(next.Ticket)
	if !open {
		return ErrTicketNotOpen
	}
	ticket, outcome := &l.tickets[slot], &next.Outcome
	assigned, completed := ticket.Assignment != 0, outcome.Cause == protocol.CodeNone
	billable := assigned && (completed || outcome.Cause == protocol.CodeCancelled)
	switch {
	case assigned && outcome.NeverStarted:
		return ErrMayHaveStarted
	case !assigned && !outcome.NeverStarted, completed && !outcome.Billed, outcome.Billed && !billable:
		return ErrInvalidRecord
	}
	account := &l.accounts[ticket.Account]
	account.Usage[ticket.Class].Add(outcome)
	l.closed.Put(
		&requestid.Entry{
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
		},
	)
	l.removeTicket(slot)
	return nil
}

// IsNextCounts reports whether counts is neither logged already nor out of order.
func (g *Gateway) IsNextCounts(counts *protocol.Counts) bool {
	return counts.From > g.CountedThrough && counts.Through >= counts.From && counts.Part == g.CountedParts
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

func (l *Ledger) applyEvict(evict *record.Evict) {
	evicted := l.closed
	l.closed, l.spare = l.spare, nil
	if l.closed == nil {
		l.closed = requestid.NewTable(evicted.Len())
	}
	l.Generation, l.PruneThrough = l.Generation+1, max(l.PruneThrough, evict.PruneThrough)
	if l.OnEvict != nil {
		l.OnEvict(l.Generation, evicted, l.PruneThrough)
	}
}

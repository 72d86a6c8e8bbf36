package shard

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

func describeRefusal(update *protocol.Update, attempt *protocol.Attempt, id protocol.DecisionID, cause protocol.Code) {
	update.State = protocol.StateRefused
	update.Decision = id
	update.Outcome.Cause = cause
	update.Window = attempt.Arrival.Window()
	update.Model = attempt.Model
}

// describeTicket sets the fields that an open and a closed ticket have.
func describeTicket(update *protocol.Update, open *ticket, state *ledger.Ticket) {
	update.Decision = state.ID
	update.Window = state.Arrival.Window()
	update.Worker = state.Worker
	update.Class = state.Class
	update.Model, update.Adapter = open.model, state.Adapter
	update.Stream = state.Stream
}

func describeClosed(update *protocol.Update, closed *requestid.Entry) {
	update.State = protocol.StateClosed
	update.Decision = closed.Ticket
	update.Window = closed.Window
	update.Class = closed.Class
	update.Model = closed.Model
	update.Stream = closed.Stream
	update.Worker, update.Outcome = closed.Worker, closed.GetOutcome()
	update.IsCredited = closed.IsCredited
}

// notifier tells gateways the state of a ticket.
type notifier struct {
	step     *stepState
	sessions *sessionTable
	tickets  *ticketTable
	workers  *workerTable
}

func (n *notifier) describeOpen(update *protocol.Update, open *ticket) {
	state := n.tickets.getState(open)
	describeTicket(update, open, state)
	update.State = protocol.StateQueued
	if state.Assignment != 0 {
		update.State = protocol.StateAssigned
		update.Assignment = open.placement.ToAssignment(
			state.Assignment,
			n.workers.get(state.Worker).watermark,
			max(n.step.getTimeLeft(state), time.Millisecond),
		)
	}
}

func (n *notifier) notifyHolders(open *ticket) {
	for _, holder := range open.holders {
		if holder.isReachable() {
			n.describeOpen(n.sessions.addUpdate(holder.session, holder.handle), open)
		}
	}
}

// notifyOutcome must precede the Outcome record, which frees the ticket in the ledger.
func (n *notifier) notifyOutcome(open *ticket, outcome *protocol.Outcome) {
	for _, holder := range open.holders {
		if holder.isReachable() {
			update, state := n.sessions.addUpdate(holder.session, holder.handle), n.tickets.getState(open)
			describeTicket(update, open, state)
			update.State, update.Outcome = protocol.StateClosed, *outcome
			update.IsUnsettled = outcome.Cause == protocol.CodeNone
			if state.Class == protocol.Assured {
				update.LoggedLatency = max(outcome.GetLatency(state.Arrival, n.step.now), time.Microsecond)
				update.Conforming = state.Conforming
			}
		}
	}
}

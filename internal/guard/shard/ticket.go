package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/guard/ledger"
	"github.com/floorguard/floorguard/internal/guard/record"
	"github.com/floorguard/floorguard/internal/protocol"
)

// ticketsPerBlock keeps consecutive slots adjacent in memory, for the sweep.
const ticketsPerBlock = 256

// ticket is the leader's volatile state for the ledger slot job.Index.
type ticket struct {
	job         dispatch.Job
	queued      bool     // the scheduler has it in a queue
	holders     []holder // in firstHolder while there is at most one
	firstHolder [1]holder
	// heldAt is the last time that the sweep saw a holder.
	heldAt     time.Duration
	stopReason protocol.StopReason

	// The fields below describe the current assignment.
	placement      dispatch.Placement
	list           *assignmentList
	previous, next *ticket
	assignment     protocol.AssignmentID
	probe          probeState
}

// assignmentList is one worker's open assignments, in ID order.
type assignmentList struct {
	first, last *ticket
	watermark   protocol.AssignmentID // of first
	lost        bool                  // the worker is lost
}

func (l *Leader) getState(open *ticket) *ledger.Ticket { return &l.ledger.Tickets()[open.job.Index] }

func (l *Leader) getTimeLeft(state *ledger.Ticket) time.Duration {
	return l.catalog.Settings.RequestTimeout - l.ledger.Time.Sub(state.Arrival)
}

func (l *Leader) findTicket(id protocol.DecisionID) *ticket {
	if slot, open := l.ledger.FindSlot(id); open {
		return l.tickets[slot]
	}
	return nil
}

func (l *Leader) resetTicket(slot int32) *ticket {
	for int(slot) >= len(l.tickets) {
		block := make([]ticket, ticketsPerBlock)
		for index := range block {
			l.tickets = append(l.tickets, &block[index])
		}
	}
	reused := l.tickets[slot]
	*reused = ticket{}
	reused.job.Index, reused.holders, reused.heldAt = slot, reused.firstHolder[:0], l.elapsed
	return reused
}

// restoreTickets rebuilds the volatile state after an election. An unassigned
// ticket enters the queue only when a gateway holds it again.
func (l *Leader) restoreTickets() {
	var assigned []*ticket
	for slot, state := range l.ledger.Tickets() {
		restored := l.resetTicket(int32(slot))
		if state.ID == 0 {
			continue
		}
		account := &l.ledger.Accounts()[state.Account]
		restored.job = dispatch.Job{Index: int32(slot), Gateway: state.Gateway, Class: state.Class, Conforming: state.Conforming, Arrival: state.Arrival,
			Features: newFeatures(account.Tenant, account.Model, state.Size, state.Stream, l.ledger.GetContract(state.Account, state.Arrival.Window()))}
		if restored.assignment = state.Assignment; state.Assignment != 0 {
			restored.placement = dispatch.Placement{Worker: state.Worker, Priority: state.Priority, Preempt: state.Priority == protocol.PriorityConforming}
			assigned = append(assigned, restored)
		}
	}
	slices.SortFunc(assigned, func(a, b *ticket) int { return cmp.Compare(a.assignment, b.assignment) })
	for _, restored := range assigned {
		l.linkAssignment(restored)
		l.scheduler.Restore(l.ledger.Time, &restored.job, restored.placement.Worker, restored.placement.Priority)
	}
}

func (l *Leader) linkAssignment(open *ticket) {
	if missing := int(open.placement.Worker) + 1 - len(l.assignments); missing > 0 {
		l.assignments = append(l.assignments, make([]*assignmentList, missing)...)
	}
	list := l.assignments[open.placement.Worker]
	if list == nil {
		list = &assignmentList{lost: l.catalog.IsWorkerLost(open.placement.Worker)}
		l.assignments[open.placement.Worker] = list
	}
	if open.list, open.previous, open.next = list, list.last, nil; list.last == nil {
		list.first, list.watermark = open, open.assignment
	} else {
		list.last.next = open
	}
	list.last = open
}

func unlinkAssignment(open *ticket) {
	if open.list == nil {
		return
	}
	if open.previous == nil {
		if open.list.first = open.next; open.next != nil {
			open.list.watermark = open.next.assignment
		}
	} else {
		open.previous.next = open.next
	}
	if open.next == nil {
		open.list.last = open.previous
	} else {
		open.next.previous = open.previous
	}
	open.list, open.assignment, open.probe = nil, 0, probeState{}
}

func (l *Leader) drainQueue() {
	for job, placement := l.scheduler.Next(l.ledger.Time); job != nil; job, placement = l.scheduler.Next(l.ledger.Time) {
		l.assignTicket(l.tickets[job.Index], placement)
	}
}

func (l *Leader) assignTicket(open *ticket, placement dispatch.Placement) {
	open.queued, open.assignment, open.placement = false, l.ledger.LastAssignment+1, placement
	l.output.assign = record.Assign{Ticket: l.getState(open).ID, Assignment: open.assignment, Worker: placement.Worker, Priority: placement.Priority}
	l.log(&l.output.assign)
	l.linkAssignment(open)
	l.notifyHolders(open)
}

// unassignTicket undoes an assignment that is proven never to have started.
func (l *Leader) unassignTicket(open *ticket, fenced bool) {
	l.log(&record.Unassign{Ticket: l.getState(open).ID, Fenced: fenced})
	l.scheduler.Unassign(l.ledger.Time, &open.job, !fenced)
	unlinkAssignment(open)
	l.notifyHolders(open)
	l.reviewTicket(open)
}

func (l *Leader) notifyHolders(open *ticket) {
	for _, holder := range open.holders {
		if holder.isReachable() {
			l.describeOpen(l.addUpdate(holder.session, holder.handle), open)
		}
	}
}

// failTicket closes a ticket without a worker's outcome.
func (l *Leader) failTicket(open *ticket, cause protocol.Code) {
	l.closeTicket(open, &protocol.Outcome{Cause: cause, NeverStarted: open.assignment == 0})
}

func (l *Leader) closeTicket(open *ticket, outcome *protocol.Outcome) {
	for _, holder := range open.holders {
		if holder.isReachable() {
			update := l.addUpdate(holder.session, holder.handle)
			l.describeOpen(update, open)
			update.State, update.Outcome = protocol.StateClosed, *outcome
		}
	}
	l.output.outcome = record.Outcome{Ticket: l.getState(open).ID, Outcome: *outcome}
	l.log(&l.output.outcome)
	l.scheduler.Finish(l.ledger.Time, &open.job, &l.output.outcome.Outcome)
	unlinkAssignment(open)
	if l.ledger.ClosedTickets().Len() >= l.config.GenerationSize {
		l.evictRequestIDs()
	}
}

// finishTicket closes a ticket with a worker's outcome, which it first makes
// consistent with the billing rule.
func (l *Leader) finishTicket(open *ticket, outcome protocol.Outcome) {
	switch outcome.NeverStarted = false; outcome.Cause {
	case protocol.CodeNone:
		outcome.Billed = true
	case protocol.CodeCancelled:
	case protocol.CodePreempted, protocol.CodeTimeout, protocol.CodeWorkerLost:
		outcome.Billed = false
	default:
		outcome.Cause, outcome.Billed = protocol.CodeWorkerError, false
	}
	l.closeTicket(open, &outcome)
}

func (l *Leader) handleReport(from *session, report *protocol.Report) {
	open := l.findTicket(report.Ticket)
	if open == nil || open.assignment == 0 || open.assignment != report.Assignment {
		return
	}
	state := l.getState(open)
	switch {
	case report.Kind == protocol.ReportFinished:
		l.finishTicket(open, report.Outcome)
	case report.Kind == protocol.ReportRejected:
		l.unassignTicket(open, true)
	case report.Kind == protocol.ReportUndelivered && !state.Shared && state.Gateway == from.reply.Gateway && state.Handle == report.Handle:
		l.unassignTicket(open, false)
	default:
		l.scheduler.SuspectWorker(l.ledger.Time, state.Worker)
		open.probe.required = true
		l.reviewTicket(open)
	}
}

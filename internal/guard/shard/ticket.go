package shard

import (
	"time"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

func (l *Leader) getState(open *ticket) *ledger.Ticket { return &l.ledger.GetTickets()[open.index] }

func (l *Leader) getTimeLeft(state *ledger.Ticket) time.Duration {
	return l.catalog.Settings.RequestTimeout - l.ledger.Time.Sub(state.Arrival)
}

func (l *Leader) findTicket(id protocol.DecisionID) *ticket {
	if index, open := l.ledger.FindTicketIndex(id); open {
		return l.tickets.get(index)
	}
	return nil
}

// assignQueuedTickets logs an assignment for each queued ticket that the scheduler can place now.
func (l *Leader) assignQueuedTickets() {
	for {
		var job *dispatch.Job
		var placement dispatch.Placement
		l.scheduler.call(func(scheduler Scheduler, now protocol.Time) { job, placement = scheduler.Next(now) })
		if job == nil {
			return
		}
		l.assignTicket(l.getQueuedTicket(job), &placement)
	}
}

// failExpiredTickets closes each queued ticket that the scheduler gives up.
func (l *Leader) failExpiredTickets() {
	for {
		var job *dispatch.Job
		var cause protocol.Code
		l.scheduler.call(func(scheduler Scheduler, now protocol.Time) { job, cause = scheduler.NextExpired(now) })
		if job == nil {
			return
		}
		open := l.getQueuedTicket(job)
		l.checkExpiry(open, cause)
		l.failTicket(open, cause)
	}
}

func (l *Leader) assignTicket(open *ticket, placement *dispatch.Placement) {
	l.checkPlacement(open, placement)
	open.queued = false
	open.assignment = l.ledger.LastAssignment + 1
	open.placement = *placement
	assign := appendZero(&l.log.assigns)
	*assign = record.Assign{
		Ticket:     l.getState(open).ID,
		Assignment: open.assignment,
		Worker:     placement.Worker,
		Priority:   placement.Priority,
	}
	l.log.append(assign)
	l.workers.addAssignment(placement.Worker, open.assignment)
	l.notifyHolders(open)
}

// unassignTicket queues a ticket again whose assignment is proven never to have started.
func (l *Leader) unassignTicket(open *ticket, fenced bool) {
	l.undoAssignment(open, fenced)
	l.notifyHolders(open)
	l.reviewTicket(open)
}

func (l *Leader) undoAssignment(open *ticket, fenced bool) {
	// The scheduler goes first, so that its fault cannot separate this record from an Outcome that follows.
	l.scheduler.call(func(scheduler Scheduler, now protocol.Time) { scheduler.Unassign(now, open.job, !fenced) })
	l.log.append(&record.Unassign{Ticket: l.getState(open).ID, Fenced: fenced})
	open.clearAssignment()
}

func (l *Leader) notifyHolders(open *ticket) {
	for _, holder := range open.holders {
		if holder.isReachable() {
			l.describeOpen(l.sessions.addUpdate(holder.session, holder.handle), open)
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
			update := l.sessions.addUpdate(holder.session, holder.handle)
			describeTicket(update, open, l.getState(open))
			update.State, update.Outcome = protocol.StateClosed, *outcome
		}
	}
	logged := appendZero(&l.log.outcomes)
	logged.Ticket, logged.Outcome = l.getState(open).ID, *outcome
	l.log.append(logged)
	l.scheduler.deferFinish(open.job, outcome)
	open.queued = false
	open.clearAssignment()
	if l.ledger.GetClosedTickets().Len() >= l.config.GenerationSize {
		l.evictRequestIDs()
	}
}

// finishTicket closes a ticket with a worker's outcome, which it first makes
// consistent with the billing rule.
func (l *Leader) finishTicket(open *ticket, outcome protocol.Outcome) {
	// A job that was refused did not start, and the worker has fenced its assignment.
	outcome.NeverStarted = outcome.NeverStarted &&
		(outcome.Cause == protocol.CodeWorkerError || outcome.Cause == protocol.CodeResultStorageFull)
	if outcome.NeverStarted && outcome.Cause == protocol.CodeWorkerError {
		l.undoAssignment(open, true)
	} else if outcome.NeverStarted { // One tenant's results say nothing about the worker, so the scheduler is not told.
		l.log.append(&record.Unassign{Ticket: l.getState(open).ID, Fenced: true})
	}
	switch outcome.Cause {
	case protocol.CodeNone:
		outcome.Billed = true
	case protocol.CodeCancelled:
	case protocol.CodePreempted, protocol.CodeTimeout, protocol.CodeWorkerLost, protocol.CodeOutputTooLarge,
		protocol.CodeResultStorageFull:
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
	switch report.Kind {
	case protocol.ReportFinished:
		from.recordDelivery(open.model)
		l.finishTicket(open, report.Outcome)
	case protocol.ReportRejected:
		from.recordDelivery(open.model)
		l.unassignTicket(open, true)
	default:
		l.handleFailureReport(from, report, open)
	}
}

// handleFailureReport handles an assignment whose worker the gateway could not reach.
func (l *Leader) handleFailureReport(from *session, report *protocol.Report, open *ticket) {
	state, clearedWorkers := l.getState(open), l.recordFailure(from, open)
	isOnlyHolder := !state.Shared && state.Gateway == from.reply.Gateway && state.Handle == report.Handle
	if report.Kind == protocol.ReportUndelivered && isOnlyHolder {
		l.unassignTicket(open, false)
	} else {
		worker := state.Worker
		l.scheduler.call(func(scheduler Scheduler, now protocol.Time) { scheduler.SuspectWorker(now, worker) })
		open.stop.required = true
		l.reviewTicket(open)
	}
	l.clearSuspicions(clearedWorkers)
}

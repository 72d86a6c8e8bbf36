package shard

import (
	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// assigner logs the assignments and the outcome of each open ticket, and keeps the scheduler consistent with them.
type assigner struct {
	step      *stepState
	ledger    *ledger.Ledger
	log       *logWriter
	scheduler *isolatedScheduler
	tickets   *ticketTable
	workers   *workerTable
	evictor   *evictor
	notifier  *notifier
	outputs   *outputEstimator
}

// assignQueuedTickets logs an assignment for each queued ticket that the scheduler can place now.
func (a *assigner) assignQueuedTickets() {
	for {
		var job *dispatch.Job
		var placement dispatch.Placement
		a.scheduler.call(func(scheduler Scheduler, now protocol.Time) { job, placement = scheduler.Next(now) })
		if job == nil {
			return
		}
		a.assignTicket(a.getQueuedTicket(job), &placement)
	}
}

// failExpiredTickets closes each queued ticket that the scheduler gives up.
func (a *assigner) failExpiredTickets() {
	for {
		var job *dispatch.Job
		var cause protocol.Code
		a.scheduler.call(func(scheduler Scheduler, now protocol.Time) { job, cause = scheduler.NextExpired(now) })
		if job == nil {
			return
		}
		open := a.getQueuedTicket(job)
		a.checkExpiry(open, cause)
		a.failTicket(open, cause)
	}
}

func (a *assigner) assignTicket(open *ticket, placement *dispatch.Placement) {
	a.checkPlacement(open, placement)
	open.queued = false
	open.assignment = a.ledger.LastAssignment + 1
	open.placement = *placement
	assign := appendZero(&a.log.assigns)
	*assign = record.Assign{
		Ticket:     a.tickets.getState(open).ID,
		Assignment: open.assignment,
		Worker:     placement.Worker,
		Priority:   placement.Priority,
	}
	a.log.append(assign)
	a.workers.addAssignment(placement.Worker, open.assignment)
	a.notifier.notifyHolders(open)
}

func (a *assigner) undoAssignment(open *ticket, fenced bool) {
	// The scheduler goes first, so that its fault cannot separate this record from an Outcome that follows.
	a.scheduler.call(func(scheduler Scheduler, now protocol.Time) { scheduler.Unassign(now, open.job, !fenced) })
	a.log.append(&record.Unassign{Ticket: a.tickets.getState(open).ID, Fenced: fenced})
	open.clearAssignment()
}

// failTicket closes a ticket without a worker's outcome.
func (a *assigner) failTicket(open *ticket, cause protocol.Code) {
	a.closeTicket(open, &protocol.Outcome{Cause: cause, NeverStarted: open.assignment == 0})
}

func (a *assigner) closeTicket(open *ticket, outcome *protocol.Outcome) {
	if outcome.FreesRequestID() && a.tickets.getState(open).IsCancelRequested {
		// The DELETE came first, so a retry must not run the request.
		outcome.Cause, outcome.BackendStatus = protocol.CodeCancelled, 0
	}
	a.step.excludeSteps(outcome, a.tickets.getState(open).Arrival)
	logged := appendZero(&a.log.outcomes)
	logged.IsKeyless, outcome.IsKeyless = outcome.IsKeyless, false
	a.notifier.notifyOutcome(open, outcome)
	a.outputs.removeTicket(open, outcome)
	logged.Ticket, logged.Outcome = a.tickets.getState(open).ID, *outcome
	a.log.append(logged)
	a.scheduler.deferFinish(open.job, outcome)
	open.queued = false
	open.clearAssignment()
	a.evictor.evictIfFull()
}

// finishTicket closes a ticket with a worker's outcome, which it first makes
// consistent with the billing rule.
func (a *assigner) finishTicket(open *ticket, outcome protocol.Outcome) {
	// A job that was refused did not start, and the worker has fenced its assignment.
	outcome.NeverStarted = outcome.NeverStarted &&
		(outcome.Cause == protocol.CodeWorkerError || outcome.Cause == protocol.CodeResultStorageFull)
	if outcome.NeverStarted && outcome.Cause == protocol.CodeWorkerError {
		a.undoAssignment(open, true)
	} else if outcome.NeverStarted { // One tenant's results say nothing about the worker, so the scheduler is not told.
		a.log.append(&record.Unassign{Ticket: a.tickets.getState(open).ID, Fenced: true})
	}
	switch outcome.Cause {
	case protocol.CodeNone:
		outcome.Billed = true
	case protocol.CodeCancelled:
	case protocol.CodeOutputTooLarge, protocol.CodeInvalidOutput, protocol.CodeTimeout:
		outcome.Billed = outcome.Billed && a.tickets.getState(open).Stream
	case protocol.CodePreempted, protocol.CodeWorkerLost, protocol.CodeResultStorageFull, protocol.CodeGatewayLost:
		outcome.Billed = false
	default:
		outcome.Cause, outcome.Billed = protocol.CodeWorkerError, false
	}
	a.closeTicket(open, &outcome)
}

package shard

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// reportHandler applies what gateways and workers report about assignments.
type reportHandler struct {
	step      *stepState
	scheduler *isolatedScheduler
	tickets   *ticketTable
	workers   *workerTable
	notifier  *notifier
	assigner  *assigner
	reviewer  *reviewer
}

func (h *reportHandler) handleReport(from *session, report *protocol.Report) {
	open := h.tickets.find(report.Ticket)
	if open == nil || open.assignment == 0 || open.assignment != report.Assignment {
		return
	}
	switch report.Kind {
	case protocol.ReportFinished:
		from.recordDelivery(open.model)
		h.finishOrRequeueTicket(open, &report.Outcome)
	case protocol.ReportRejected:
		from.recordDelivery(open.model)
		h.unassignTicket(open, true)
	case protocol.ReportReached:
		from.recordDelivery(open.model)
	default:
		h.handleFailureReport(from, report, open)
	}
}

// handleFailureReport handles an assignment whose worker the gateway could not reach.
func (h *reportHandler) handleFailureReport(from *session, report *protocol.Report, open *ticket) {
	state := h.tickets.getState(open)
	clearedWorkers := from.recordFailure(open.model, state, h.step.elapsed)
	if index := open.findHolder(from, report.Handle); index >= 0 {
		open.holders[index].hasReportedContent = report.Outcome.FirstContentTime != 0
	}
	isOnlyHolder := !state.Shared && state.Gateway == from.reply.Gateway && state.Handle == report.Handle
	if report.Kind == protocol.ReportUndelivered && isOnlyHolder {
		h.unassignTicket(open, false)
	} else {
		worker, gateway := state.Worker, from.reply.Gateway
		h.scheduler.call(func(scheduler Scheduler, now protocol.Time) { scheduler.SuspectWorker(now, worker, gateway) })
		open.stop.required = true
		h.reviewer.reviewAfterHolderEvent(open)
	}
	h.clearSuspicions(clearedWorkers, from.reply.Gateway)
}

func (h *reportHandler) clearSuspicions(workers []protocol.WorkerID, gateway protocol.Incarnation) {
	for _, worker := range workers {
		h.scheduler.call(func(scheduler Scheduler, now protocol.Time) { scheduler.ClearSuspicion(now, worker, gateway) })
	}
}

// handleStopReply takes a worker's statement about one of its own assignments.
func (h *reportHandler) handleStopReply(reply *protocol.StopReply) {
	open := h.tickets.find(reply.Ticket)
	if open == nil || open.assignment == 0 || open.assignment != reply.Assignment ||
		!h.workers.get(h.tickets.getState(open).Worker).hasIncarnation(reply.Incarnation) {
		return
	}
	state := reply.State
	open.stop.needsProbe = false
	if state == protocol.JobFinished && open.stop.isOnlyProbed() && !reply.Outcome.NeverStarted &&
		h.step.getMarginTimeLeft(h.tickets.getState(open)) == 0 {
		// Only the slots are freed. The gateway may still report the outcome, with its FirstContentTime.
		state = protocol.JobSlotsFreed
	}
	switch state {
	case protocol.JobFinished:
		open.recordWorkerReport()
		outcome := reply.Outcome
		if reply.FirstTokenAge > 0 { // A gateway that passed the token on later says so in its Counts.
			outcome.FirstContentTime = h.step.catalog.Clocks.SubtractAge(h.step.now, reply.FirstTokenAge)
		}
		h.finishOrRequeueTicket(open, &outcome)
	case protocol.JobRejected:
		h.unassignTicket(open, true)
	case protocol.JobSlotsFreed: // The ticket keeps its assignment. Each later Finish of its job has no effect.
		job, outcome := open.job, reply.Outcome
		h.scheduler.call(func(scheduler Scheduler, now protocol.Time) { scheduler.Finish(now, job, &outcome) })
		fallthrough
	case protocol.JobRunning:
		open.stop.unanswered = max(open.stop.unanswered-1, 0) // The next Stop takes the same route.
	case protocol.JobExpired, protocol.JobWrongWorker: // Neither proves anything; the worker's lease decides.
	}
}

// unassignTicket queues a ticket again whose assignment is proven never to have started.
func (h *reportHandler) unassignTicket(open *ticket, fenced bool) {
	h.assigner.undoAssignment(open, fenced)
	h.notifier.notifyHolders(open)
	h.reviewer.reviewTicket(open)
}

// finishOrRequeueTicket takes a worker's outcome. A ticket that a full worker has refused, and so fenced, may try
// another worker. That needs cluster version 1: earlier gateways keep the refusal's body as the response.
func (h *reportHandler) finishOrRequeueTicket(open *ticket, outcome *protocol.Outcome) {
	if outcome.Cause == protocol.CodeResultStorageFull && outcome.NeverStarted && h.step.catalog.ClusterVersion >= 1 {
		job, isUnassigned := open.job, false
		h.scheduler.call(func(scheduler Scheduler, now protocol.Time) {
			isUnassigned = scheduler.UnassignFromFullWorker(now, job)
		})
		if isUnassigned {
			h.unassignTicket(open, true)
			return
		}
	}
	h.assigner.finishTicket(open, *outcome)
}

package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// ticketsPerBlock keeps consecutive slots adjacent in memory, for the sweep.
const ticketsPerBlock = 256

// ticket is the leader's volatile state for a ledger slot.
type ticket struct {
	job       *dispatch.Job      // see deferredScheduler for when it may be used
	placement dispatch.Placement // of the current assignment
	supervision
}

// supervision is the part of a ticket that the sweep reads.
type supervision struct {
	slot        int32
	model       protocol.ModelID
	queued      bool // the scheduler has it in a queue
	stopReason  protocol.StopReason
	holders     []holder // in firstHolder while there is at most one
	firstHolder [1]holder
	// heldAt is the last time that the sweep saw a holder.
	heldAt time.Duration
	// assignment is the current assignment, or 0.
	assignment protocol.AssignmentID
	probe      probeState
}

// workerState is what the leader knows of a worker's assignments. It is meaningless while watermark is 0, which says that none is open.
type workerState struct {
	// watermark is at most the lowest open assignment. It lags by up to two passes of the sweep,
	// which costs far less than an ordered list of each worker's tickets.
	watermark protocol.AssignmentID
	// lowestSeen is the lowest assignment that was made, or found open, during the current pass; 0 if none.
	lowestSeen protocol.AssignmentID
	isLost     bool
}

func (w *workerState) recordOpen(id protocol.AssignmentID) {
	w.lowestSeen = min(w.lowestSeen-1, id-1) + 1 // 0 wraps to the highest value.
}

func (l *Leader) getTicket(slot int32) *ticket {
	return &l.ticketBlocks[uint32(slot)/ticketsPerBlock][uint32(slot)%ticketsPerBlock]
}

func (l *Leader) getState(open *ticket) *ledger.Ticket { return &l.ledger.GetTickets()[open.slot] }

func (l *Leader) getTimeLeft(state *ledger.Ticket) time.Duration {
	return l.catalog.Settings.RequestTimeout - l.ledger.Time.Sub(state.Arrival)
}

func (l *Leader) findTicket(id protocol.DecisionID) *ticket {
	if slot, open := l.ledger.FindSlot(id); open {
		return l.getTicket(slot)
	}
	return nil
}

func (l *Leader) growTickets(slotCount int) {
	for slotCount > ticketsPerBlock*len(l.ticketBlocks) {
		l.ticketBlocks = append(l.ticketBlocks, new([ticketsPerBlock]ticket))
	}
}

func (l *Leader) resetTicket(slot int32, job *dispatch.Job, model protocol.ModelID) *ticket {
	l.growTickets(int(slot) + 1)
	reused := l.getTicket(slot)
	*reused = ticket{}
	reused.slot = slot
	reused.job = job
	reused.model = model
	reused.holders = reused.firstHolder[:0]
	reused.heldAt = l.elapsed
	return reused
}

// markQueued lets the leader find the ticket when its job leaves the queue. The scheduler never reads Job.Index.
func (t *ticket) markQueued() { t.queued, t.job.Index = true, t.slot }

// restoreTickets rebuilds the volatile state after an election. An unassigned
// ticket enters the queue only when a gateway holds it again.
func (l *Leader) restoreTickets() {
	var assigned []*ticket
	l.growTickets(len(l.ledger.GetTickets()))
	for slot, state := range l.ledger.GetTickets() {
		if state.ID == 0 {
			continue
		}
		account := &l.ledger.GetAccounts()[state.Account]
		restored := l.resetTicket(int32(slot), l.scheduling.allocateJob(), account.Model)
		*restored.job = dispatch.Job{
			Gateway:    state.Gateway,
			Class:      state.Class,
			Conforming: state.Conforming,
			Arrival:    state.Arrival,
			Features: newFeatures(
				account.Tenant,
				account.Model,
				state.Size,
				state.Stream,
				l.ledger.GetContract(state.Account, state.Arrival.Window()),
			),
		}
		restored.assignment = state.Assignment
		if state.Assignment != 0 {
			restored.placement = dispatch.Placement{
				Worker:   state.Worker,
				Priority: state.Priority,
				Preempt:  state.Priority == protocol.PriorityConforming,
			}
			assigned = append(assigned, restored)
		}
	}
	slices.SortFunc(assigned, func(a, b *ticket) int { return cmp.Compare(a.assignment, b.assignment) })
	for _, restored := range assigned {
		l.trackWorker(restored)
		l.scheduling.acquire().Restore(l.ledger.Time, restored.job, restored.placement.Worker, restored.placement.Priority)
	}
}

// trackWorker records an assignment, which must be higher than all earlier ones.
func (l *Leader) trackWorker(open *ticket) {
	id := open.placement.Worker
	if missing := int(id) + 1 - len(l.workers); missing > 0 {
		l.workers = append(l.workers, make([]workerState, missing)...)
	}
	worker := &l.workers[id]
	worker.recordOpen(open.assignment)
	if worker.watermark == 0 {
		worker.watermark, worker.isLost = open.assignment, l.catalog.IsWorkerLost(id)
	}
}

func (t *ticket) clearAssignment() { t.assignment, t.probe = 0, probeState{} }

// assignPlacedJobs waits for the task from deferDrain, and logs its result. No ticket may have changed since that call.
func (l *Leader) assignPlacedJobs(drainTask uint64) {
	l.scheduling.tasks.Wait(drainTask)
	for index := range l.section.placed {
		placed := &l.section.placed[index]
		l.assignTicket(l.getTicket(placed.job.Index), &placed.placement)
	}
}

func (l *Leader) assignTicket(open *ticket, placement *dispatch.Placement) {
	open.queued, open.assignment, open.placement = false, l.ledger.LastAssignment+1, *placement
	assign := appendZero(&l.output.assigns)
	*assign = record.Assign{
		Ticket:     l.getState(open).ID,
		Assignment: open.assignment,
		Worker:     placement.Worker,
		Priority:   placement.Priority,
	}
	l.log(assign)
	l.trackWorker(open)
	l.notifyHolders(open)
}

// unassignTicket queues a ticket again whose assignment is proven never to have started.
func (l *Leader) unassignTicket(open *ticket, fenced bool) {
	l.undoAssignment(open, fenced)
	l.notifyHolders(open)
	l.reviewTicket(open)
}

func (l *Leader) undoAssignment(open *ticket, fenced bool) {
	l.log(&record.Unassign{Ticket: l.getState(open).ID, Fenced: fenced})
	l.scheduling.acquire().Unassign(l.ledger.Time, open.job, !fenced)
	open.clearAssignment()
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
			describeTicket(update, open, l.getState(open))
			update.State, update.Outcome = protocol.StateClosed, *outcome
		}
	}
	logged := appendZero(&l.output.outcomes)
	logged.Ticket, logged.Outcome = l.getState(open).ID, *outcome
	l.log(logged)
	l.scheduling.deferFinish(open.job, &logged.Outcome)
	open.clearAssignment()
	if l.ledger.ClosedTickets().Len() >= l.config.GenerationSize {
		l.evictRequestIDs()
	}
}

// finishTicket closes a ticket with a worker's outcome, which it first makes
// consistent with the billing rule.
func (l *Leader) finishTicket(open *ticket, outcome protocol.Outcome) {
	// A model server that refused the request did not start it, and the worker has fenced the assignment.
	outcome.NeverStarted = outcome.NeverStarted && outcome.Cause == protocol.CodeWorkerError
	if outcome.NeverStarted {
		l.undoAssignment(open, true)
	}
	switch outcome.Cause {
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
		l.scheduling.acquire().SuspectWorker(l.ledger.Time, state.Worker)
		open.probe.required = true
		l.reviewTicket(open)
	}
}

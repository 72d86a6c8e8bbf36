package shard

import (
	"cmp"
	"slices"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// restorer rebuilds the tickets and the scheduler's jobs from the ledger.
type restorer struct {
	step      *stepState
	ledger    *ledger.Ledger
	scheduler *isolatedScheduler
	tickets   *ticketTable
	workers   *workerTable
}

// restoreTickets rebuilds the tickets from the ledger.
// An unassigned one enters the queue only when a gateway holds it again.
func (r *restorer) restoreTickets() {
	r.tickets.grow(len(r.ledger.GetTickets()))
	for index, state := range r.ledger.GetTickets() {
		if state.ID == 0 {
			continue
		}
		restored := r.restoreTicket(int32(index))
		if state.Assignment != 0 {
			r.restoreAssignment(restored)
			r.workers.grow(state.Worker)
			r.workers.get(state.Worker).recordOpen(state.Assignment)
		}
	}
	r.workers.raiseWatermarks()
}

// restoreTicket returns the ticket at an index of the ledger, without a job or an assignment.
func (r *restorer) restoreTicket(index int32) *ticket {
	state := &r.ledger.GetTickets()[index]
	restored := r.tickets.reset(index, r.ledger.GetAccounts()[state.Account].Model, r.step.elapsed)
	if state.IsCancelRequested {
		restored.requestCancellation(protocol.StopCancel)
	}
	return restored
}

func (r *restorer) restoreAssignment(open *ticket) {
	state := r.tickets.getState(open)
	open.assignment = state.Assignment
	open.hasImpliedHolder = true
	open.placement = dispatch.Placement{Worker: state.Worker, Priority: state.Priority}
}

// restoreJobs gives a new scheduler a job for each open ticket. The sweep queues the unassigned ones again.
func (r *restorer) restoreJobs() {
	var assigned []*ticket
	for index, state := range r.ledger.GetTickets() {
		if state.ID == 0 {
			continue
		}
		open := r.tickets.get(int32(index))
		r.restoreJob(open)
		if open.assignment != 0 {
			assigned = append(assigned, open)
		}
	}
	slices.SortFunc(assigned, func(a, b *ticket) int { return cmp.Compare(a.assignment, b.assignment) })
	for _, open := range assigned {
		r.restorePlacement(open)
	}
}

// restoreJob gives a ticket a job that the scheduler does not have yet.
func (r *restorer) restoreJob(open *ticket) {
	state := r.tickets.getState(open)
	account := &r.ledger.GetAccounts()[state.Account]
	contract := r.ledger.GetContract(state.Account, state.Arrival.Window())
	open.queued = false
	open.job = r.scheduler.allocateJob()
	open.job.Gateway = state.Gateway
	open.job.Class = state.Class
	open.job.Conforming = state.Conforming
	open.job.Arrival = r.step.shiftTime(state.Arrival)
	open.job.Features = newFeatures(account.Tenant, account.Model, state.Size, state.Stream, contract)
}

// restorePlacement tells the scheduler where an assigned ticket runs. A gateway may still dispatch it, so it needs
// its budgets, which follow from the contract and the logged priority.
func (r *restorer) restorePlacement(open *ticket) {
	job, worker, priority := open.job, open.placement.Worker, open.placement.Priority
	var placement dispatch.Placement
	r.scheduler.call(func(scheduler Scheduler, now protocol.Time) {
		placement = scheduler.Restore(now, job, worker, priority)
	})
	placement.Worker, placement.Priority = worker, priority
	open.placement = placement
}

func (r *restorer) restoreLearnerMode() {
	isFallback := r.ledger.LearnerFallback
	r.scheduler.call(func(scheduler Scheduler, _ protocol.Time) { scheduler.SetFallback(isFallback) })
}

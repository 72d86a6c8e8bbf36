package shard

import (
	"cmp"
	"slices"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// restoreTickets rebuilds the tickets from the ledger.
// An unassigned one enters the queue only when a gateway holds it again.
func (l *Leader) restoreTickets() {
	l.tickets.grow(len(l.ledger.GetTickets()))
	for index, state := range l.ledger.GetTickets() {
		if state.ID == 0 {
			continue
		}
		restored := l.restoreTicket(int32(index))
		if state.Assignment != 0 {
			l.restoreAssignment(restored)
			l.workers.grow(state.Worker)
			l.workers[state.Worker].recordOpen(state.Assignment)
		}
	}
	l.workers.raiseWatermarks()
}

// restoreTicket returns the ticket at an index of the ledger, without a job or an assignment.
func (l *Leader) restoreTicket(index int32) *ticket {
	account := l.ledger.GetTickets()[index].Account
	return l.tickets.reset(index, l.ledger.GetAccounts()[account].Model, l.elapsed)
}

func (l *Leader) restoreAssignment(open *ticket) {
	state := l.getState(open)
	open.assignment = state.Assignment
	open.hasImpliedHolder = true
	open.placement = dispatch.Placement{
		Worker:   state.Worker,
		Priority: state.Priority,
		Preempt:  state.Priority == protocol.PriorityConforming,
	}
}

// restoreJobs gives a new scheduler a job for each open ticket. The sweep queues the unassigned ones again.
func (l *Leader) restoreJobs() {
	var assigned []*ticket
	for index, state := range l.ledger.GetTickets() {
		if state.ID == 0 {
			continue
		}
		open := l.tickets.get(int32(index))
		l.restoreJob(open)
		if open.assignment != 0 {
			assigned = append(assigned, open)
		}
	}
	slices.SortFunc(assigned, func(a, b *ticket) int { return cmp.Compare(a.assignment, b.assignment) })
	for _, open := range assigned {
		l.restorePlacement(open)
	}
}

// restoreJob gives a ticket a job that the scheduler does not have yet.
func (l *Leader) restoreJob(open *ticket) {
	state := l.getState(open)
	account := &l.ledger.GetAccounts()[state.Account]
	contract := l.ledger.GetContract(state.Account, state.Arrival.Window())
	open.queued = false
	open.job = l.scheduler.allocateJob()
	open.job.Gateway = state.Gateway
	open.job.Class = state.Class
	open.job.Conforming = state.Conforming
	open.job.Arrival = state.Arrival
	open.job.Features = newFeatures(account.Tenant, account.Model, state.Size, state.Stream, contract)
}

// restorePlacement tells the scheduler where an assigned ticket runs.
func (l *Leader) restorePlacement(open *ticket) {
	job := open.job
	worker := open.placement.Worker
	priority := open.placement.Priority
	l.scheduler.call(func(scheduler Scheduler, now protocol.Time) { scheduler.Restore(now, job, worker, priority) })
}

func (l *Leader) restoreLearnerMode() {
	isFallback := l.ledger.LearnerFallback
	l.scheduler.call(func(scheduler Scheduler, _ protocol.Time) { scheduler.SetFallback(isFallback) })
}

package shard

import (
	"cmp"
	"slices"

	"github.com/floorguard/floorguard/internal/guard/dispatch"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// restoreTickets rebuilds the tickets from the ledger. An unassigned one enters the queue only when a gateway holds it again.
func (l *Leader) restoreTickets() {
	l.tickets.grow(len(l.ledger.GetTickets()))
	for index, state := range l.ledger.GetTickets() {
		if state.ID == 0 {
			continue
		}
		restored := l.tickets.reset(int32(index), l.ledger.GetAccounts()[state.Account].Model, l.elapsed)
		if state.Assignment != 0 {
			restored.assignment = state.Assignment
			restored.placement = dispatch.Placement{
				Worker:   state.Worker,
				Priority: state.Priority,
				Preempt:  state.Priority == protocol.PriorityConforming,
			}
			l.workers.grow(state.Worker)
			l.workers[state.Worker].recordOpen(state.Assignment)
		}
	}
	l.workers.raiseWatermarks()
}

// restoreJobs gives a new scheduler a job for each open ticket. The sweep queues the unassigned ones again.
func (l *Leader) restoreJobs() {
	var assigned []*ticket
	for index, state := range l.ledger.GetTickets() {
		if state.ID == 0 {
			continue
		}
		account := &l.ledger.GetAccounts()[state.Account]
		contract := l.ledger.GetContract(state.Account, state.Arrival.Window())
		open := l.tickets.get(int32(index))
		open.queued = false
		open.job = l.scheduler.allocateJob()
		*open.job = dispatch.Job{
			Gateway:    state.Gateway,
			Class:      state.Class,
			Conforming: state.Conforming,
			Arrival:    state.Arrival,
			Features:   newFeatures(account.Tenant, account.Model, state.Size, state.Stream, contract),
		}
		if open.assignment != 0 {
			assigned = append(assigned, open)
		}
	}
	slices.SortFunc(assigned, func(a, b *ticket) int { return cmp.Compare(a.assignment, b.assignment) })
	for _, open := range assigned {
		l.scheduler.call(func(scheduler Scheduler, now protocol.Time) {
			scheduler.Restore(now, open.job, open.placement.Worker, open.placement.Priority)
		})
	}
}

package shard

import "github.com/floorguard/floorguard/internal/prefetch"

// A request touches about 40 cache lines that are not in the cache. Before each batch, report or attempt, the leader
// therefore starts to load those of later ones, one pointer further for each that is nearer. This changes no state.

func (l *Leader) prefetchRequests(later []*Request) {
	if len(later) > 3 {
		prefetch.Value(later[3])
	}
	if len(later) > 2 {
		prefetch.Value(l.sessions[later[2].Gateway])
		prefetch.Value(l.ledger.FindGateway(later[2].Gateway))
	}
	if len(later) > 1 {
		if next := l.sessions[later[1].Gateway]; next != nil {
			// These are the updates that appendZero does not prefetch.
			updates := next.reply.Updates[len(next.reply.Updates):cap(next.reply.Updates)]
			for index := range min(len(updates), appendPrefetchDistance+1) {
				prefetch.Value(&updates[index])
			}
		}
		if gateway := l.ledger.FindGateway(later[1].Gateway); gateway != nil && len(gateway.Decided) > 0 {
			prefetch.Value(&gateway.Decided[0])
			prefetch.Value(&gateway.Decided[len(gateway.Decided)-1])
		}
	}
}

func (l *Leader) prefetchReports(batch *Batch) {
	later := batch.reports[batch.nextReport:]
	if len(later) > 8 {
		prefetch.Value(later[8])
	}
	if len(later) > 6 {
		l.ledger.PrefetchSlot(later[6].Ticket)
	}
	if len(later) > 4 {
		if slot, found := l.ledger.PrefetchTicket(later[4].Ticket); found {
			prefetch.Value(l.getTicket(slot))
		}
	}
	if len(later) > 2 {
		if slot, found := l.ledger.FindSlot(later[2].Ticket); found {
			l.ledger.PrefetchKey(&l.ledger.GetTickets()[slot].Key)
			l.getTicket(slot).job.PrefetchFinish()
		}
	}
}

func (l *Leader) prefetchAttempts(batch *Batch) {
	if later := batch.nextAttempt + 3; later < len(batch.attempts) {
		prefetch.Value(batch.attempts[later].Attempt)
		l.admitter.PrefetchKey(&batch.attempts[later].key)
	}
	if later := batch.nextAttempt + 1; later < len(batch.attempts) {
		attempt := &batch.attempts[later]
		if length := len(attempt.RequestID); length > 0 {
			prefetch.Value(&attempt.RequestID[0])
			prefetch.Value(&attempt.RequestID[length-1])
		}
		l.ledger.PrefetchKeyChain(&attempt.key)
		l.ledger.PrefetchAccount(attempt.Tenant, attempt.Model)
		l.scheduler.PrefetchSubmit(&batch.Features[later], &batch.Proposals[later])
	}
}

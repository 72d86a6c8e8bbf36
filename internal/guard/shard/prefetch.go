package shard

import (
	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A request touches about 40 cache lines that are not in the cache. Before each batch, report or attempt, the leader
// therefore starts to load those of later ones, one pointer further for each that is nearer. This changes no state.

func (l *Leader) prefetchRequests(later []*Request) {
	if len(later) > 3 {
		prefetch.Value(later[3])
	}
	if len(later) > 2 {
		prefetch.Value(l.sessions.byGateway[later[2].Gateway])
		prefetch.Value(l.ledger.FindGateway(later[2].Gateway))
	}
	if len(later) > 1 {
		if next := l.sessions.byGateway[later[1].Gateway]; next != nil {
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

func (l *Leader) prefetchWatches(later []protocol.Watch) {
	if len(later) > 8 {
		l.ledger.PrefetchTicketIndex(later[8].Ticket)
	}
	if len(later) > 4 {
		if index, found := l.ledger.PrefetchTicket(later[4].Ticket); found {
			prefetch.Value(&l.tickets.get(index).supervision)
		}
	}
}

func getReportTicket(report *protocol.Report) protocol.DecisionID { return report.Ticket }

func getStopReplyTicket(reply *protocol.StopReply) protocol.DecisionID { return reply.Ticket }

func prefetchOutcomes[T any](l *Leader, later []*T, getTicket func(*T) protocol.DecisionID) {
	if len(later) > 16 {
		prefetch.Value(later[16])
	}
	if len(later) > 12 {
		l.ledger.PrefetchTicketIndex(getTicket(later[12]))
	}
	if len(later) > 8 {
		if index, found := l.ledger.PrefetchTicket(getTicket(later[8])); found {
			prefetch.Value(l.tickets.get(index))
		}
	}
	if len(later) > 4 {
		if index, found := l.ledger.FindTicketIndex(getTicket(later[4])); found {
			l.ledger.PrefetchOutcome(index)
			prefetch.Value(l.tickets.get(index).job)
		}
	}
}

func (l *Leader) prefetchAttempts(later []keyedAttempt) {
	if len(later) > 8 {
		prefetch.Value(later[8].Attempt)
		l.ledger.PrefetchKey(&later[8].key)
	}
	if len(later) > 4 {
		attempt := &later[4]
		prefetch.Slice(attempt.RequestID)
		l.ledger.PrefetchKeyChain(&attempt.key)
		l.ledger.PrefetchAccount(attempt.Tenant, attempt.Model)
	}
}

// maxPrefetchedAttempts is the most attempts of one request whose memory is loaded together.
const maxPrefetchedAttempts = 32

// prefetchAdmissions loads what admitting batch.Features[start:end] takes: tickets and the scheduler's state.
func (l *Leader) prefetchAdmissions(batch *Batch, start, end int) {
	end = min(end, start+maxPrefetchedAttempts)
	if start == end {
		return
	}
	for _, index := range l.ledger.PrefetchNextTickets(end - start) {
		prefetch.Value(l.tickets.get(index))
	}
	features, proposals := batch.Features[start:end], batch.Proposals[start:end]
	prefetch.Slice(features)
	prefetch.Slice(proposals)
	l.scheduler.call(func(scheduler Scheduler, _ protocol.Time) {
		for index := range features {
			scheduler.PrefetchSubmit(&features[index], &proposals[index])
		}
	})
}

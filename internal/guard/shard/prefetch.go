package shard

import (
	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// A request touches about 40 cache lines that are not in the cache. Before each batch, report or attempt, the leader
// therefore starts to load those of later ones, one pointer further for each that is nearer. This changes no state.

// prefetcher loads the memory of later items of a step into the cache.
type prefetcher struct {
	ledger    *ledger.Ledger
	scheduler *isolatedScheduler
	sessions  *sessionTable
	tickets   *ticketTable
	workers   *workerTable
}

func (p *prefetcher) prefetchRequests(later []*Request) {
	if len(later) > 3 {
		prefetch.Value(later[3])
	}
	if len(later) > 2 {
		prefetch.Slice(later[2].Delivered)
		prefetch.Value(p.sessions.byGateway[later[2].Gateway])
		prefetch.Value(p.ledger.FindGateway(later[2].Gateway))
	}
	if len(later) > 1 {
		p.ledger.PrefetchUnsettled(later[1].Delivered)
		if next := p.sessions.byGateway[later[1].Gateway]; next != nil {
			// These are the updates that appendZero does not prefetch.
			updates := next.reply.Updates[len(next.reply.Updates):cap(next.reply.Updates)]
			for index := range min(len(updates), appendPrefetchDistance+1) {
				prefetch.Value(&updates[index])
			}
		}
		if gateway := p.ledger.FindGateway(later[1].Gateway); gateway != nil && len(gateway.Decided) > 0 {
			prefetch.Value(&gateway.Decided[0])
			prefetch.Value(&gateway.Decided[len(gateway.Decided)-1])
		}
	}
}

func (p *prefetcher) prefetchWatches(later []protocol.Watch) {
	if len(later) > 8 {
		p.ledger.PrefetchTicketIndex(later[8].Ticket)
	}
	if len(later) > 4 {
		if index, found := p.ledger.PrefetchTicket(later[4].Ticket); found {
			prefetch.Value(&p.tickets.get(index).supervision)
		}
	}
}

func getReportTicket(report *protocol.Report) protocol.DecisionID { return report.Ticket }

func getStopReplyTicket(reply *protocol.StopReply) protocol.DecisionID { return reply.Ticket }

func prefetchOutcomes[T any](p *prefetcher, later []*T, getTicket func(*T) protocol.DecisionID) {
	if len(later) > 16 {
		prefetch.Value(later[16])
	}
	if len(later) > 12 {
		p.ledger.PrefetchTicketIndex(getTicket(later[12]))
	}
	if len(later) > 8 {
		if index, found := p.ledger.PrefetchTicket(getTicket(later[8])); found {
			prefetch.Value(p.tickets.get(index))
		}
	}
	if len(later) > 4 {
		if index, found := p.ledger.FindTicketIndex(getTicket(later[4])); found {
			p.ledger.PrefetchOutcome(index)
			if !p.scheduler.isOverlapping { // Otherwise another core reads it.
				prefetch.Value(p.tickets.get(index).job)
			}
		}
	}
}

func (p *prefetcher) prefetchAttempts(later []keyedAttempt) {
	if len(later) > 8 {
		prefetch.Value(later[8].Attempt)
		p.ledger.PrefetchKey(&later[8].key)
	}
	if len(later) > 4 {
		attempt := &later[4]
		prefetch.Slice(attempt.RequestID)
		p.ledger.PrefetchKeyChain(&attempt.key)
		p.ledger.PrefetchAccount(attempt.Tenant, attempt.Model)
	}
}

// maxPrefetchedAttempts is the most attempts of one request whose memory is loaded together.
const maxPrefetchedAttempts = 32

// prefetchAdmissions loads what admitting batch.Features[start:end] takes: tickets and the scheduler's state.
func (p *prefetcher) prefetchAdmissions(batch *Batch, start, end int) {
	end = min(end, start+maxPrefetchedAttempts)
	if start == end {
		return
	}
	for _, index := range p.ledger.PrefetchNextTickets(end - start) {
		prefetch.Value(p.tickets.get(index))
	}
	features, proposals := batch.Features[start:end], batch.Proposals[start:end]
	if p.scheduler.isOverlapping { // Each block does the rest.
		prefetch.Slice(proposals)
		return
	}
	prefetch.Slice(features)
	for index := range proposals {
		p.workers.prefetchState(proposals[index].Workers[0])
	}
	p.scheduler.call(func(scheduler Scheduler, _ protocol.Time) {
		for index := range features {
			scheduler.PrefetchSubmit(&features[index], &proposals[index])
		}
	})
}

package shard

import "github.com/floorguard/floorguard/internal/protocol"

// prefetcher holds the buffers of prefetchRequest.
type prefetcher struct {
	tickets []*ticket
	keys    []protocol.RequestKey
	sum     uint64 // keeps the compiler from dropping the loads
}

// prefetchRequest reads, and does not change, what the request's reports and attempts will need.
// Each loop follows one pointer further, so that its cache misses overlap.
func (l *Leader) prefetchRequest(request *Request, batch *Batch) {
	p, states := &l.prefetcher, l.ledger.Tickets()
	p.tickets, p.keys = p.tickets[:0], append(p.keys[:0], batch.attemptKeys[batch.nextAttempt:][:len(request.Attempts)]...)
	var sum uint64
	for index := range request.Reports {
		if slot, open := l.ledger.FindSlot(request.Reports[index].Ticket); open {
			p.tickets, p.keys = append(p.tickets, l.tickets[slot]), append(p.keys, states[slot].Key)
			sum += uint64(states[slot].Class)
		}
	}
	for _, open := range p.tickets {
		sum += open.job.Prefetch() + open.firstHolder[0].handle + uint64(open.assignment) + uint64(open.probe.nextAt)
	}
	l.ledger.PrefetchKeys(p.keys)
	for _, open := range p.tickets {
		if open.list != nil {
			sum += uint64(open.list.watermark) + l.scheduler.PrefetchWorker(open.placement.Worker)
		}
		if open.previous != nil {
			sum += uint64(open.previous.assignment)
		}
		if open.next != nil {
			sum += uint64(open.next.assignment)
		}
	}
	for index := range request.Attempts {
		sum += l.scheduler.PrefetchWorker(batch.Proposals[batch.nextAttempt+index].Workers[0])
	}
	p.sum += sum
}

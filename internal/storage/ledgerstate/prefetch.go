package ledgerstate

import (
	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// The methods in this file decide nothing. They start to load what later records will need. Each
// follows one pointer from what an earlier one has loaded (journal/guard-throughput.md).

// Prefetch loads the state that applying records reads.
func (s *State) Prefetch(records []record.Record) {
	keys, indexes := s.prefetchKeys[:0], s.prefetchIndexes[:0]
	for _, next := range records {
		switch next := next.(type) {
		case *record.Decision:
			keys = append(keys, protocol.NewRequestKey(next.Attempt.Tenant, next.Attempt.RequestID))
			s.PrefetchKey(&keys[len(keys)-1])
			s.PrefetchAccount(next.Attempt.Tenant, next.Attempt.Model)
		case *record.Outcome:
			s.PrefetchTicketIndex(next.Ticket)
		case *record.Delivery:
			s.PrefetchUnsettled(next.Tickets)
		}
	}
	for _, next := range records {
		if outcome, isOutcome := next.(*record.Outcome); isOutcome {
			if index, found := s.PrefetchTicket(outcome.Ticket); found {
				indexes = append(indexes, index)
			}
		}
	}
	for index := range keys {
		s.PrefetchKeyChain(&keys[index])
	}
	for _, index := range indexes {
		s.PrefetchOutcome(index)
	}
	s.prefetchKeys, s.prefetchIndexes = keys, indexes
}

// PrefetchUnsettled loads the unsettled tickets that most probably have the first of ids.
func (s *State) PrefetchUnsettled(ids []protocol.DecisionID) {
	const maxCount = 64
	for _, id := range ids[:min(len(ids), maxCount)] {
		if index := *s.unsettledByID.getHead(uint64(id)); index != noIndex {
			prefetch.Value(s.unsettled.get(index))
			prefetch.Value(&s.unsettledByID.next[index])
		}
	}
}

// PrefetchAccount loads the start of the first account that FindAccount compares.
func (s *State) PrefetchAccount(tenant protocol.TenantID, model protocol.ModelID) {
	if index := *s.accountsByKey.getHead(hashAccount(tenant, model)); index != noIndex {
		prefetch.Value(&s.accounts[index].Tenant)
	}
}

// PrefetchTicketIndex loads what PrefetchTicket reads.
func (s *State) PrefetchTicketIndex(id protocol.DecisionID) {
	prefetch.Value(s.ticketsByID.getHead(uint64(id)))
}

// PrefetchTicket loads, and returns, the index that most probably holds a ticket.
func (s *State) PrefetchTicket(id protocol.DecisionID) (int32, bool) {
	index := *s.ticketsByID.getHead(uint64(id))
	s.prefetchChainedTicket(index)
	return index, index != noIndex
}

// PrefetchNextTickets loads, and returns, the free indexes that the next count tickets take.
func (s *State) PrefetchNextTickets(count int) []int32 {
	indexes := s.freeIndexes[max(len(s.freeIndexes)-count, 0):]
	for _, index := range indexes {
		s.prefetchChainedTicket(index)
	}
	return indexes
}

// PrefetchOutcome follows PrefetchTicket, and loads what closing the ticket changes.
func (s *State) PrefetchOutcome(index int32) {
	ticket := &s.tickets[index]
	s.PrefetchKey(&ticket.Key)
	prefetch.Value(s.unsettledByID.getHead(uint64(ticket.ID)))
	account := &s.accounts[ticket.Account]
	prefetch.Value(&account.Model)
	prefetch.Value(&account.Usage[ticket.Class])
}

// PrefetchKey loads the index entries of a request ID.
func (s *State) PrefetchKey(key *protocol.RequestKey) {
	hash := requestid.HashKey(key)
	s.closed.Prefetch(hash)
	for _, table := range s.retained {
		table.Prefetch(hash)
	}
	prefetch.Value(s.ticketsByKey.getHead(hash))
}

// PrefetchKeyChain follows PrefetchKey, and loads the first ticket that FindTicketIndexByKey compares.
func (s *State) PrefetchKeyChain(key *protocol.RequestKey) {
	s.prefetchChainedTicket(*s.ticketsByKey.getHead(requestid.HashKey(key)))
}

func (s *State) prefetchChainedTicket(index int32) {
	if index != noIndex {
		prefetch.Value(&s.tickets[index])
		prefetch.Value(&s.ticketsByID.next[index])
		prefetch.Value(&s.ticketsByKey.next[index])
	}
}

package ledger

import (
	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// The methods in this file decide nothing. They start to load what later records will need. Each
// follows one pointer from what an earlier one has loaded (journal/guard-throughput.md).

// Prefetch loads the state that applying records reads.
func (l *Ledger) Prefetch(records []record.Record) {
	keys, slots := l.prefetchKeys[:0], l.prefetchSlots[:0]
	for _, next := range records {
		switch next := next.(type) {
		case *record.Decision:
			keys = append(keys, protocol.NewRequestKey(next.Attempt.Tenant, next.Attempt.RequestID))
			l.PrefetchKey(&keys[len(keys)-1])
			l.PrefetchAccount(next.Attempt.Tenant, next.Attempt.Model)
		case *record.Outcome:
			l.PrefetchSlot(next.Ticket)
		}
	}
	for _, next := range records {
		if outcome, isOutcome := next.(*record.Outcome); isOutcome {
			if slot, found := l.PrefetchTicket(outcome.Ticket); found {
				slots = append(slots, slot)
			}
		}
	}
	for index := range keys {
		l.PrefetchKeyChain(&keys[index])
	}
	for _, slot := range slots {
		l.PrefetchOutcome(slot)
	}
	l.prefetchKeys, l.prefetchSlots = keys, slots
}

// PrefetchAccount loads the start of the first account that FindAccount compares.
func (l *Ledger) PrefetchAccount(tenant protocol.TenantID, model protocol.ModelID) {
	if index := *l.accountsByKey.getHead(hashAccount(tenant, model)); index != noSlot {
		prefetch.Value(&l.accounts[index].contracts)
	}
}

// PrefetchSlot loads what PrefetchTicket reads.
func (l *Ledger) PrefetchSlot(id protocol.DecisionID) {
	prefetch.Value(l.slotsByID.getHead(uint64(id)))
}

// PrefetchTicket loads, and returns, the slot that most probably holds a ticket.
func (l *Ledger) PrefetchTicket(id protocol.DecisionID) (int32, bool) {
	slot := *l.slotsByID.getHead(uint64(id))
	l.prefetchChainedTicket(slot)
	return slot, slot != noSlot
}

// PrefetchNextSlots loads, and returns, the free slots that the next count tickets take.
func (l *Ledger) PrefetchNextSlots(count int) []int32 {
	slots := l.freeSlots[max(len(l.freeSlots)-count, 0):]
	for _, slot := range slots {
		l.prefetchChainedTicket(slot)
	}
	return slots
}

// PrefetchOutcome follows PrefetchTicket, and loads what closing the ticket changes.
func (l *Ledger) PrefetchOutcome(slot int32) {
	ticket := &l.tickets[slot]
	l.PrefetchKey(&ticket.Key)
	account := &l.accounts[ticket.Account]
	prefetch.Value(&account.Model)
	prefetch.Value(&account.Usage[ticket.Class])
}

// PrefetchKey loads the index entries of a request ID.
func (l *Ledger) PrefetchKey(key *protocol.RequestKey) {
	hash := requestid.HashKey(key)
	l.closed.Prefetch(hash)
	prefetch.Value(l.slotsByKey.getHead(hash))
}

// PrefetchKeyChain follows PrefetchKey, and loads the first ticket that FindSlotByKey compares.
func (l *Ledger) PrefetchKeyChain(key *protocol.RequestKey) {
	l.prefetchChainedTicket(*l.slotsByKey.getHead(requestid.HashKey(key)))
}

func (l *Ledger) prefetchChainedTicket(slot int32) {
	if slot != noSlot {
		prefetch.Value(&l.tickets[slot])
		prefetch.Value(&l.slotsByID.next[slot])
		prefetch.Value(&l.slotsByKey.next[slot])
	}
}

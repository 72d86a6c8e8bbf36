package ledger

import (
	"github.com/floorguard/floorguard/internal/guard/record"
	"github.com/floorguard/floorguard/internal/protocol"
	"github.com/floorguard/floorguard/internal/requestid"
)

// The methods in this file decide nothing. They read what later records will need, in loops so
// short that the cache misses overlap (journal/guard-throughput.md).

// Prefetch loads the state that applying records reads.
func (l *Ledger) Prefetch(records []record.Record) {
	keys := l.prefetchKeys[:0]
	for _, next := range records {
		switch next := next.(type) {
		case *record.Decision:
			keys = append(keys, protocol.NewRequestKey(next.Attempt.Tenant, next.Attempt.RequestID))
		case *record.Outcome:
			if slot, open := l.FindSlot(next.Ticket); open {
				keys = append(keys, l.tickets[slot].Key)
				l.prefetchSum += uint64(l.tickets[slot].Class)
			}
		}
	}
	l.PrefetchKeys(keys)
	l.prefetchKeys = keys
}

// PrefetchKeys loads the index entries of request IDs.
func (l *Ledger) PrefetchKeys(keys []protocol.RequestKey) {
	sum := l.closed.Prefetch(keys)
	for _, key := range keys {
		if slot := *l.slotsByKey.getHead(requestid.HashKey(key)); slot != noSlot {
			sum += uint64(l.tickets[slot].Key[0]) + uint64(l.slotsByKey.next[slot])
		}
	}
	l.prefetchSum += sum
}

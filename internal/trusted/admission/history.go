package admission

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// Prior is the latest ticket of a request ID: open, closed or none.
type Prior struct {
	Open   *ledger.Ticket
	Slot   int32 // of Open
	Closed *requestid.Entry
}

func (p Prior) getBodyHash() (bodyHash uint64, taken bool) {
	switch {
	case p.Open != nil:
		return p.Open.BodyHash, true
	case p.Closed != nil:
		return p.Closed.BodyHash, p.Closed.IsTaken()
	}
	return 0, false
}

// History joins the request IDs in memory with an earlier lookup in the archive.
// It retains each evicted generation until a lookup has covered it, so no ID
// falls between the two.
type History struct {
	ledger  *ledger.Ledger
	evicted []*requestid.Table // the last is the ledger's Generation
}

func (h *History) retainEvicted(_ uint64, table *requestid.Table, _ protocol.Window) {
	h.evicted = append(h.evicted, table)
}

// Advance takes the generation that the next lookups covered. It reports false if
// they, with what is in memory, leave a generation out; they must not be used then.
func (h *History) Advance(covered uint64) bool {
	uncovered := h.ledger.Generation - min(covered, h.ledger.Generation)
	if uncovered > uint64(len(h.evicted)) {
		return false
	}
	if len(h.evicted) > int(uncovered) {
		h.ledger.RecycleTable(h.evicted[0])
	}
	h.evicted = slices.Delete(h.evicted, 0, len(h.evicted)-int(uncovered))
	return true
}

// PrefetchKey starts to load what FindPrior reads. It decides nothing.
func (h *History) PrefetchKey(key *protocol.RequestKey) {
	h.ledger.PrefetchKey(key)
	for _, table := range h.evicted {
		table.Prefetch(requestid.HashKey(key))
	}
}

// FindPrior returns the latest ticket of a request ID, given its entry in the archive.
func (h *History) FindPrior(key protocol.RequestKey, archived *requestid.Entry) Prior {
	if slot, open := h.ledger.FindSlotByKey(key); open {
		return Prior{Open: &h.ledger.GetTickets()[slot], Slot: slot}
	}
	entry := h.ledger.ClosedTickets().Get(key)
	for index := len(h.evicted) - 1; entry == nil && index >= 0; index-- {
		entry = h.evicted[index].Get(key)
	}
	if entry == nil && archived.Ticket != 0 {
		entry = archived
	}
	return Prior{Closed: entry}
}

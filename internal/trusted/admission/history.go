package admission

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// Prior is the latest ticket of a request ID: open, closed or none.
type Prior struct {
	Open   *ledger.Ticket
	Index  int32 // of Open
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

// FindPrior returns the latest ticket of a request ID, given its entry in the archive. The result is
// valid only if the ledger reports IsLookupComplete.
func (a *Admitter) FindPrior(key protocol.RequestKey, archived *requestid.Entry) Prior {
	if index, open := a.ledger.FindTicketIndexByKey(key); open {
		return Prior{Open: &a.ledger.GetTickets()[index], Index: index}
	}
	entry := a.ledger.FindClosedTicket(key)
	if entry == nil && archived.Ticket != 0 && !a.ledger.IsSkipped(archived.Ticket) {
		entry = archived
	}
	if entry != nil && a.isPrunedOnFormerOwner(entry) {
		return Prior{}
	}
	return Prior{Closed: entry}
}

// isPrunedOnFormerOwner reports whether entry is below the prune watermark, and a later owner may so have reused its
// request ID. Such an entry stays in memory until its generation is released.
func (a *Admitter) isPrunedOnFormerOwner(entry *requestid.Entry) bool {
	return max(entry.Window, entry.EmbeddedWindow) <= a.ledger.PruneThrough &&
		a.ledger.Ownerships.IsFormerOwner(entry.Key.Tenant(), a.ledger.Shard)
}

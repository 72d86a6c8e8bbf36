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
	if entry == nil && archived.Ticket != 0 {
		entry = archived
	}
	return Prior{Closed: entry}
}

package ledger

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// A request ID moves from an open ticket to the closed tickets, and then with its generation to the archive on disk.
// The leader looks IDs up in the archive before a step, and each entry says which generations that covered.
//
// Invariant: a generation stays in memory until an entry's lookup has covered it.

// IsLookupComplete reports whether the current entry's lookup and the generations in memory leave none out.
func (l *Ledger) IsLookupComplete() bool { return l.archiveGeneration >= l.GetReleasedGeneration() }

// releaseCovered drops the generations that the current entry's lookup covered.
func (l *Ledger) releaseCovered() {
	released := l.ReleaseGenerations(l.archiveGeneration)
	if released != nil && l.OnEvict == nil {
		l.RecycleTable(released)
	}
}

func (l *Ledger) isRequestIDTaken(key protocol.RequestKey, embedded protocol.Window) bool {
	_, isOpen := l.FindTicketIndexByKey(key)
	closed := l.FindClosedTicket(key)
	return isOpen || closed != nil && closed.IsTaken() || embedded != 0 && embedded <= l.PruneThrough
}

// getStoredWindow returns the creation time to store with an admitted request ID. An opaque one keeps a time with which
// it would be admitted anyway, so that a gateway that does not yet know of the tenant's option finds it.
func (l *Ledger) getStoredWindow(attempt *protocol.Attempt, created protocol.Window) protocol.Window {
	if attempt.OpaqueID {
		if window := requestid.ParseEmbeddedWindow(attempt.RequestID); window <= l.Time.Add(requestid.MaxLead).Window() {
			return window
		}
	}
	return created
}

func (l *Ledger) applyEvict(evict *record.Evict) {
	evicted := l.EvictClosedTickets()
	l.PruneThrough = max(l.PruneThrough, evict.PruneThrough)
	if l.OnEvict != nil {
		l.OnEvict(l.Generation, evicted, l.PruneThrough)
	}
	if l.hasOldRules {
		l.releaseCovered()
	}
}

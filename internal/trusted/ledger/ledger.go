// Package ledger has the rules that every record of a shard's log must pass. Each replica, and an
// offline replay, applies the same records and reaches the same state. A record that would break
// a promise is void: it changes nothing. No rule depends on scheduling or on the learner.
package ledger

import (
	"math"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/ledgerstate"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

const (
	// gatewayRetention is how long a silent gateway's resends are recognized.
	gatewayRetention = time.Hour
	// gatewayExpiryWindows is the count of windows between two searches for silent gateways.
	gatewayExpiryWindows = 60
)

// The rows of the ledger's tables.
type (
	// Ticket is an admitted request that has no outcome yet.
	Ticket = ledgerstate.Ticket
	// Unsettled is a completed ticket whose result no client is known to have.
	Unsettled = ledgerstate.Unsettled
	// Balance is the state of a token floor.
	Balance = ledgerstate.Balance
	// Gateway makes a gateway's resent attempts and counts take effect once.
	Gateway = ledgerstate.Gateway
	// Decided is a decision that its gateway may not have received.
	Decided = ledgerstate.Decided
)

// Ledger is one shard's state. Callers read it, and change it only through Begin and Apply.
type Ledger struct {
	ledgerstate.State
	// OnEvict, if set, receives each evicted generation of request IDs, and must not change it.
	OnEvict func(generation uint64, table *requestid.Table, pruneThrough protocol.Window)

	// The fields below belong to the current entry.
	hasOldRules       bool
	omitsFreedTickets bool
	predatesVersion7  bool
	archiveGeneration uint64
	gateway           *Gateway // of its latest Gateway record
}

// New returns an empty ledger.
func New() *Ledger { return &Ledger{State: ledgerstate.New()} }

// Restore builds a ledger from an encoded snapshot.
func Restore(data []byte) (*Ledger, error) {
	state, err := ledgerstate.Restore(data)
	if err != nil {
		return nil, err
	}
	return &Ledger{State: state}, nil
}

// Clone returns an independent copy, without OnEvict, between two entries.
func (l *Ledger) Clone() *Ledger { return &Ledger{State: l.State.Clone()} }

// Begin starts an entry.
func (l *Ledger) Begin(header record.Header) {
	if header.Time.Sub(l.Time) > gatewayRetention/2 && !header.PredatesVersion7 { // The clock may have stepped.
		l.RenewGateways(header.Time)
	} else if header.Time.Window()/gatewayExpiryWindows > l.Time.Window()/gatewayExpiryWindows {
		l.RemoveGateways(header.Time.Add(-gatewayRetention))
		l.RemoveIdleMeters()
	}
	l.ClusterVersion = max(l.ClusterVersion, header.ClusterVersion)
	l.Time = max(l.Time, header.Time)
	l.LeaseUntil = header.LeaseUntil
	// A restore from copied data skips the IDs that the lost entries may have used.
	l.SkipDecisions(header.LastDecision)
	l.LastAssignment = max(l.LastAssignment, header.LastAssignment)
	l.gateway = nil
	l.hasOldRules = header.HasOldRules
	l.omitsFreedTickets = header.OmitsFreedTickets
	l.predatesVersion7 = header.PredatesVersion7
	l.archiveGeneration = header.ArchiveGeneration
	if l.hasOldRules {
		l.archiveGeneration = math.MaxUint64
		l.OldRulesTime = l.Time
	}
	l.releaseCovered()
}

// Package admission decides what a request is: a duplicate, a refusal, assured
// or best-effort. It reads the request ID history and the contract, and neither
// worker load nor the learner. Whether a best-effort request finds room is the
// scheduler's decision.
package admission

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// MaxRequestIDLead is how far ahead of cluster time a timestamped request ID may be.
const MaxRequestIDLead = time.Hour

// Verdict is the decision on one attempt.
type Verdict struct {
	// Duplicate is set when the request ID has a ticket with the same body; nothing else is then set.
	Duplicate  bool
	Cause      protocol.Code // a refusal, unless CodeNone
	Class      protocol.Class
	Conforming bool
	Standing   ledger.Standing
}

// Admitter decides attempts against a leader's working ledger.
type Admitter struct {
	History
	// Retention is request_id_retention.
	Retention time.Duration
	// buckets is indexed by account. A new leader starts with full buckets, which can only
	// mark more requests as conforming.
	buckets []bucket
	// unlogged counts, by account and window, the verdicts that the ledger has yet to count. unloggedAccounts lists those with any.
	unlogged         [][ledger.WindowCount]uint32
	unloggedAccounts []uint32
}

// New returns an Admitter that owns the OnEvict hook of working.
func New(working *ledger.Ledger) *Admitter {
	admitter := &Admitter{History: History{ledger: working}}
	working.OnEvict = admitter.retainEvicted
	return admitter
}

// Decide classifies an attempt whose request ID has the given history. Attempts with different request IDs
// may be decided before any of them is logged. The caller then logs all, in that order, and calls ClearUnlogged.
func (a *Admitter) Decide(attempt *protocol.Attempt, prior Prior) Verdict {
	if bodyHash, taken := prior.getBodyHash(); taken {
		if bodyHash != attempt.BodyHash {
			return Verdict{Cause: protocol.CodeRequestIDConflict}
		}
		return Verdict{Duplicate: true}
	}
	if embedded := requestid.ParseEmbeddedWindow(attempt.RequestID); embedded != 0 &&
		(embedded <= a.GetPruneWatermark() || embedded > a.ledger.Time.Add(MaxRequestIDLead).Window()) {
		return Verdict{Cause: protocol.CodeRequestIDExpired}
	}
	verdict := Verdict{Standing: a.ledger.GetStanding(attempt)}
	if verdict.Standing.Entitlement != ledger.NoFloor {
		verdict.Standing.Advance(a.countUnlogged(&verdict.Standing))
	}
	switch verdict.Standing.Entitlement {
	case ledger.Reserved:
		verdict.Class, verdict.Conforming = protocol.Assured, a.takeToken(&verdict.Standing, attempt.Arrival)
	case ledger.Shortfall:
		verdict.Cause = protocol.CodeCapacityShortfall
	case ledger.NoFloor, ledger.AboveFloor:
	}
	return verdict
}

// countUnlogged counts a request, and returns how many unlogged ones of its contract and window precede it.
func (a *Admitter) countUnlogged(standing *ledger.Standing) uint32 {
	for int(standing.Account) >= len(a.buckets) {
		a.buckets = append(a.buckets, bucket{})
		a.unlogged = append(a.unlogged, [ledger.WindowCount]uint32{})
	}
	count := &a.unlogged[standing.Account][uint64(standing.Counts.Window)%ledger.WindowCount]
	*count++
	if *count == 1 {
		a.unloggedAccounts = append(a.unloggedAccounts, standing.Account)
	}
	return *count - 1
}

// ClearUnlogged says that the ledger has been given every verdict so far.
func (a *Admitter) ClearUnlogged() {
	for _, account := range a.unloggedAccounts {
		clear(a.unlogged[account][:])
	}
	a.unloggedAccounts = a.unloggedAccounts[:0]
}

// GetPruneWatermark returns the latest window that lies wholly outside the retention period.
func (a *Admitter) GetPruneWatermark() protocol.Window {
	return max(a.ledger.PruneThrough, a.ledger.Time.Add(-a.Retention).Window()-1)
}

// takeToken applies the contract's token bucket, with rate floor_rps and depth burst.
func (a *Admitter) takeToken(standing *ledger.Standing, arrival protocol.Time) bool {
	interval := int64(time.Second) / int64(standing.Contract.FloorRPS)
	return a.buckets[standing.Account].takeToken(
		int64(arrival)*int64(time.Microsecond),
		interval,
		int64(standing.Contract.Burst),
	)
}

// Package admission decides what a request is: a duplicate, a refusal, assured
// or best-effort. It reads the request ID history and the contract, and neither
// worker load nor the learner. Whether a best-effort request finds room is the
// scheduler's decision.
package admission

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/requestid"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// Result is the decision on one attempt.
type Result struct {
	// Duplicate is set when the request ID has a ticket with the same body; nothing else is then set.
	Duplicate bool
	// IsRedirected is set when this shard must not decide the request. Only NextOwner, which may be nil, is then set.
	IsRedirected bool
	NextOwner    *catalog.Owner
	Cause        protocol.Code // a refusal, unless CodeNone
	Class        protocol.Class
	Conforming   bool
	FloorStatus  ledger.FloorStatus
}

// Admitter decides attempts against a leader's working ledger.
type Admitter struct {
	ledger *ledger.Ledger
	// Retention is request_id_retention.
	Retention time.Duration
	// EarliestTime and LatestTime are the catalog's bounds of the present time, which differ after a clock step.
	EarliestTime, LatestTime protocol.Time
	// buckets is indexed by account. A new leader starts with full buckets, which can only
	// mark more requests as conforming.
	buckets []bucket
}

// New returns an Admitter that reads working.
func New(working *ledger.Ledger) *Admitter { return &Admitter{ledger: working} }

// Decide classifies an attempt whose request ID has the given history. The caller logs
// the decision before the next call.
func (a *Admitter) Decide(attempt *protocol.Attempt, prior Prior) Result {
	if bodyHash, taken := prior.getBodyHash(); taken {
		if bodyHash != attempt.BodyHash {
			return Result{Cause: protocol.CodeRequestIDConflict}
		}
		return Result{Duplicate: true}
	}
	embedded := requestid.GetAttemptWindow(attempt)
	if embedded != 0 && (embedded <= a.GetPruneWatermark() ||
		embedded > max(a.ledger.Time, a.LatestTime).Add(requestid.MaxLead).Window()) {
		return Result{Cause: protocol.CodeRequestIDExpired}
	}
	if route := a.ledger.FindAttemptRoute(attempt, embedded); !route.IsLocal {
		return Result{IsRedirected: true, NextOwner: route.Next}
	}
	result := Result{FloorStatus: a.ledger.GetFloorStatus(attempt)}
	switch result.FloorStatus.Entitlement {
	case ledger.Reserved:
		result.Class = protocol.Assured // A token floor's burst is part of its balance.
		result.Conforming = result.FloorStatus.Contract.IsTokenFloor() || a.takeToken(&result.FloorStatus, attempt.Arrival)
	case ledger.Shortfall:
		result.Cause = protocol.CodeCapacityShortfall
	case ledger.NoFloor, ledger.AboveFloor, ledger.AboveConcurrency:
		if result.FloorStatus.IsRejected() {
			result.Cause = protocol.CodeOverloaded
		}
	}
	return result
}

// GetPruneWatermark returns the latest window that lies wholly outside the retention period.
func (a *Admitter) GetPruneWatermark() protocol.Window {
	return max(a.ledger.PruneThrough, min(a.ledger.Time, a.EarliestTime).Add(-a.Retention).Window()-1)
}

// takeToken applies the contract's token bucket, with rate floor_rps and depth burst.
func (a *Admitter) takeToken(status *ledger.FloorStatus, arrival protocol.Time) bool {
	for int(status.Account) >= len(a.buckets) {
		a.buckets = append(a.buckets, bucket{})
	}
	interval := int64(time.Second) / int64(status.Contract.FloorRPS)
	return a.buckets[status.Account].takeToken(
		int64(arrival)*int64(time.Microsecond),
		interval,
		int64(status.Contract.Burst),
	)
}

package shard

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/ledgerstate"
)

// The ledger has the counts of a tenant's limits, so a new leader continues from them. The limits themselves are in the
// catalog, and no rule of the ledger needs them: it voids the refusal of an in-floor request, whatever the cause.

var emptyMeter ledgerstate.Meter

// findReachedLimit returns the limit that refuses a request which is not in-floor. Of several, it is the last to end.
func (d *decider) findReachedLimit(attempt *protocol.Attempt) (reached protocol.ReachedLimit) {
	if !attempt.IsMetered {
		return reached
	}
	tenant, meter := d.step.catalog.GetTenant(attempt.Tenant), d.ledger.FindMeter(attempt.Tenant)
	if tenant == nil {
		return reached
	} else if meter == nil {
		meter = &emptyMeter
	}
	limits, window := tenant.Limits, attempt.Arrival.Window()
	former := d.ledger.SumFormerLoads(&attempt.Redirect)
	if limits.TokensPerMinute != 0 {
		reached = checkTokenLimit(meter, limits.TokensPerMinute, d.ledger.Time.Window(),
			d.outputs.sumOpenTokens(attempt.Tenant)+former.Tokens)
	}
	switch {
	case reached.Until != 0:
	case limits.RequestsPerSecond != 0 &&
		uint64(meter.CountRequests(window)+former.Requests)+sumRequestFloors(d.ledger.Plans, attempt) >=
			uint64(limits.RequestsPerSecond):
		return protocol.ReachedLimit{Kind: protocol.LimitRequests, Until: window + 1}
	case limits.MaxConcurrency != 0 && meter.OpenCount+former.OpenCount >= limits.MaxConcurrency:
		return protocol.ReachedLimit{Kind: protocol.LimitConcurrency}
	}
	return reached
}

// sumRequestFloors returns the part of requests_per_second that in-floor requests may yet take, or have taken.
func sumRequestFloors(plans catalog.Plans, attempt *protocol.Attempt) (sum uint64) {
	contracts := plans.FindPlan(attempt.Arrival.Window()).FindContracts(attempt.Tenant)
	for index := range contracts {
		sum += uint64(contracts[index].FloorRPS)
	}
	return sum
}

// checkTokenLimit ignores the new request's size, so that small requests cannot starve a large one.
func checkTokenLimit(meter *ledgerstate.Meter, limit uint64, now protocol.Window, otherTokens uint64,
) protocol.ReachedLimit {
	var billed uint64
	recent := meter.ListRecentWindows(now)
	for index := len(recent) - 1; index >= 0; index-- {
		if billed += recent[index].Tokens; billed >= limit {
			return protocol.ReachedLimit{Kind: protocol.LimitTokens, Until: recent[index].Window + ledgerstate.MeterWindowCount}
		}
	}
	if billed+meter.OpenTokens+otherTokens >= limit {
		return protocol.ReachedLimit{Kind: protocol.LimitTokens}
	}
	return protocol.ReachedLimit{}
}

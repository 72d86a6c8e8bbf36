package audit

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit/coverage"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// moveOverlap bounds the distance from a move of a window that gateways count on the other shard:
// their catalogs are up to a second old.
const moveOverlap protocol.Window = 1

// timeline has each contract and each tenant's shard in every window. Its size is that of their changes.
type timeline struct {
	contracts map[protocol.TenantID][]contractHistory
	// shards has each tenant's latest shard, and periods those of the tenants that have moved, in order.
	shards  map[protocol.TenantID]protocol.ShardID
	periods map[protocol.TenantID][]shardPeriod
	// gaps are the windows whose changes are lost.
	gaps []coverage.Range
	// lastTime is the highest time of the control log's entries.
	lastTime protocol.Time
}

type contractHistory struct {
	model    protocol.ModelID
	versions []contractVersion // in order
}

// contractVersion applies from one window until the next version's. It has the lowest reservation of each window.
type contractVersion struct {
	from protocol.Window
	// contract is zero while there is none.
	contract catalog.Contract
}

// shardPeriod is a range of windows in which gateways send a tenant's counts to a shard.
type shardPeriod struct {
	shard protocol.ShardID
	coverage.Range
}

func newTimeline() *timeline {
	return &timeline{contracts: map[protocol.TenantID][]contractHistory{},
		shards: map[protocol.TenantID]protocol.ShardID{}, periods: map[protocol.TenantID][]shardPeriod{}}
}

func (t *timeline) clone() *timeline {
	result := &timeline{contracts: maps.Clone(t.contracts), shards: maps.Clone(t.shards), periods: maps.Clone(t.periods),
		gaps: slices.Clone(t.gaps), lastTime: t.lastTime}
	for tenant, histories := range result.contracts {
		histories = slices.Clone(histories)
		for index := range histories {
			histories[index].versions = slices.Clone(histories[index].versions)
		}
		result.contracts[tenant] = histories
	}
	return result
}

// addTenants takes the tenants of a change in window now.
func (t *timeline) addTenants(now protocol.Window, tenants []catalog.Tenant) {
	for index := range tenants {
		tenant := &tenants[index]
		if shard, isKnown := t.shards[tenant.ID]; isKnown && shard != tenant.Shard {
			periods := slices.Clone(t.listShardPeriods(tenant.ID))
			periods[len(periods)-1].Last = now + moveOverlap
			t.periods[tenant.ID] = append(periods,
				shardPeriod{tenant.Shard, coverage.Range{First: now - moveOverlap, Last: maxTime.Window()}})
		}
		t.shards[tenant.ID] = tenant.Shard
	}
}

// addMissedBoundaries precedes addPlans. A contract starts and ends at its own times, also if an outage has kept the
// control group from logging their plans. previous is the catalog before the change in window now.
func (t *timeline) addMissedBoundaries(now protocol.Window, previous *catalog.Catalog) {
	setVersion := func(contract *catalog.Contract, next contractVersion) {
		history := t.getOrCreateHistory(contractKey{contract.Tenant, contract.Model})
		history.versions = append(history.versions[:history.countVersions(next.from-1)], next)
	}
	if latest := previous.Plans.GetLatest(); latest.GetSums().FirstEnd < now {
		for index := range latest.Contracts {
			if contract := &latest.Contracts[index]; contract.EndsAt != 0 && contract.EndsAt < now {
				setVersion(contract, contractVersion{from: contract.EndsAt})
			}
		}
	}
	for index := range previous.FutureContracts {
		if contract := &previous.FutureContracts[index]; contract.StartsAt < now {
			setVersion(contract, contractVersion{contract.StartsAt, *contract})
			setVersion(contract, contractVersion{from: min(cmp.Or(contract.EndsAt, now), now)})
		}
	}
}

// addPlans takes a change in window now that replaces the plans before with after.
func (t *timeline) addPlans(now protocol.Window, before, after catalog.Plans) {
	windows := []protocol.Window{now, now + 1}
	for _, plan := range slices.Concat(before, after) {
		windows = append(windows, max(plan.From, now))
	}
	slices.Sort(windows)
	windows = slices.Compact(windows)
	changed := map[contractKey]bool{}
	for _, window := range windows {
		for earlier, later := range after.FindPlan(window).Changes(before.FindPlan(window)) {
			contract := cmp.Or(earlier, later)
			changed[contractKey{contract.Tenant, contract.Model}] = true
		}
	}
	for key := range changed {
		t.getOrCreateHistory(key).replaceFrom(key.tenant, windows, after)
	}
}

func (t *timeline) findHistory(key contractKey) *contractHistory {
	histories := t.contracts[key.tenant]
	for index := range histories {
		if histories[index].model == key.model {
			return &histories[index]
		}
	}
	return nil
}

func (t *timeline) getOrCreateHistory(key contractKey) *contractHistory {
	if t.findHistory(key) == nil {
		t.contracts[key.tenant] = append(t.contracts[key.tenant], contractHistory{model: key.model})
	}
	return t.findHistory(key)
}

// replaceFrom replaces the versions from the first of windows on with the contracts of plans in those windows.
func (h *contractHistory) replaceFrom(tenant protocol.TenantID, windows []protocol.Window, plans catalog.Plans) {
	var previous catalog.Contract
	if found, _ := h.findContract(windows[0]); found != nil {
		previous = *found
	}
	h.versions = h.versions[:h.countVersions(windows[0]-1)]
	for _, window := range windows {
		next := contractVersion{from: window}
		if found := plans.FindPlan(window).FindContract(tenant, h.model); found != nil {
			if next.contract = *found; window == windows[0] && previous.Model != 0 {
				next.contract.SetReservedRate(min(found.GetReservedRate(), previous.GetReservedRate()))
			}
		}
		if last := len(h.versions) - 1; last < 0 || h.versions[last].contract != next.contract {
			h.versions = append(h.versions, next)
		}
	}
}

// countVersions returns the count of versions that start in window or earlier.
func (h *contractHistory) countVersions(window protocol.Window) int {
	return sort.Search(len(h.versions), func(index int) bool { return h.versions[index].from > window })
}

// findContract returns the contract in window or nil, and the first window of the next version. h may be nil.
func (h *contractHistory) findContract(window protocol.Window) (contract *catalog.Contract, end protocol.Window) {
	end = maxTime.Window()
	if h == nil {
		return nil, end
	}
	count := h.countVersions(window)
	if count < len(h.versions) {
		end = h.versions[count].from
	}
	if count > 0 && h.versions[count-1].contract.Model != 0 {
		contract = &h.versions[count-1].contract
	}
	return contract, end
}

func (t *timeline) listShardPeriods(tenant protocol.TenantID) []shardPeriod {
	if shard, isKnown := t.shards[tenant]; isKnown && t.periods[tenant] == nil {
		return []shardPeriod{{shard, coverage.Range{First: minTime.Window(), Last: maxTime.Window()}}}
	}
	return t.periods[tenant]
}

// isNearMove reports whether tenant moved within retainedWindowCount of window, so that two shards can count it.
func (t *timeline) isNearMove(tenant protocol.TenantID, window protocol.Window) bool {
	return slices.ContainsFunc(t.periods[tenant], func(period shardPeriod) bool {
		return window >= period.Last-retainedWindowCount-2*moveOverlap && window <= period.Last+retainedWindowCount
	})
}

// isFormerShard reports whether another shard than that of group has all of a moved tenant's admissions in window.
func (t *timeline) isFormerShard(group uint32, tenant protocol.TenantID, window protocol.Window) bool {
	return !t.isNearMove(tenant, window) && slices.ContainsFunc(t.periods[tenant], func(period shardPeriod) bool {
		return period.First <= window && window <= period.Last && period.shard.Group() != group
	})
}

// isKnown reports whether the control log has every change that affects window.
func (t *timeline) isKnown(window protocol.Window) bool {
	return window <= t.lastTime.Window() &&
		!slices.ContainsFunc(t.gaps, func(gap coverage.Range) bool { return gap.First <= window && window <= gap.Last })
}

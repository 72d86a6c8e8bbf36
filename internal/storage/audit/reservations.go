package audit

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
)

// maxClockSkew is how far the clocks of two groups may differ. A shorter overlap of two
// shards' plans is no evidence that they were in use at once.
const maxClockSkew = 500 * time.Millisecond

type rates catalog.ModelRates

func (r rates) raiseTo(other rates) {
	for model, rate := range other {
		r[model] = r[model].Max(rate)
	}
}

// planVersion is one version of the control group's plans.
type planVersion struct {
	plans catalog.Plans
	// owners has only the tenants and ownerships of the catalog that introduced the version.
	owners     catalog.Catalog
	replacedAt protocol.Time
	// capacity is the highest live capacity while the version was current.
	capacity rates
}

type planVersions map[uint64]*planVersion

func (v planVersions) getLeaseLimit(number uint64) protocol.Time {
	if version := v[number]; version != nil {
		return version.replacedAt.Add(catalog.ReservationLease)
	}
	return maxTime
}

// checkControl checks, at each change, that the reservations fit the capacity of the live workers.
func (r *replayer) checkControl() planVersions {
	versions := planVersions{}
	current := &catalog.Catalog{}
	latest := &planVersion{capacity: rates{}}
	for _, change := range r.log.control.changes {
		current = current.Apply(change.Change)
		if change.PlansVersion != 0 {
			latest.replacedAt = change.Time
			latest = &planVersion{plans: current.Plans, replacedAt: maxTime, capacity: rates{}}
			latest.owners = catalog.Catalog{Tenants: current.Tenants, Ownerships: current.Ownerships}
			versions[change.PlansVersion] = latest
		}
		capacity := rates{}
		for worker := range current.Workers.All() {
			if worker.CountsAsCapacity() {
				capacity[worker.ModelID] = capacity[worker.ModelID].Add(worker.GetCapacity())
			}
		}
		latest.capacity.raiseTo(capacity)
		for _, model := range current.Models {
			if model.GetCapacity() != capacity[model.ID] {
				r.reportViolation(
					protocol.ControlGroup,
					"entry %d: model %q states a live capacity of %v, but its workers have %v",
					change.index,
					model.Name,
					model.GetCapacity(),
					capacity[model.ID],
				)
			}
		}
		for _, plan := range current.Plans[max(current.Plans.FindIndex(change.Time.Window()), 0):] {
			if err := r.checkCapacity(plan.Contracts, capacity); err != nil {
				r.reportViolation(protocol.ControlGroup, "entry %d: from window %d: %v", change.index, plan.From, err)
			}
		}
	}
	return versions
}

func (r *replayer) checkCapacity(contracts []catalog.Contract, capacity rates) error {
	reserved := catalog.ModelRates{}
	for _, contract := range contracts {
		reserved.Add(contract.Model, contract.GetReservation())
	}
	for _, model := range slices.Sorted(maps.Keys(reserved)) {
		if !reserved[model].Fits(capacity[model]) {
			return fmt.Errorf(
				"reservations of %v exceed the live capacity of model %q, %v",
				reserved[model],
				r.log.control.getModelName(model),
				capacity[model],
			)
		}
	}
	return nil
}

// selectContracts returns the contracts in window of the tenants that shard owns in a state up to maxState.
func (v *planVersion) selectContracts(
	window protocol.Window,
	shard protocol.ShardID,
	maxState catalog.OwnerState,
) []catalog.Contract {
	return slices.DeleteFunc(slices.Clone(v.plans.FindPlan(window).Contracts), func(contract catalog.Contract) bool {
		tenant := v.owners.GetTenant(contract.Tenant)
		return tenant == nil || !v.owners.HasOwner(tenant, shard, maxState)
	})
}

// removeSharedContracts keeps the lower reservation of a contract that both shards of a move have. Only one uses it.
func removeSharedContracts(contracts []catalog.Contract) []catalog.Contract {
	slices.SortFunc(contracts, func(a, b catalog.Contract) int {
		return cmp.Or(catalog.CompareContracts(a, b), cmp.Compare(a.GetReservedRate(), b.GetReservedRate()))
	})
	return slices.CompactFunc(contracts, func(a, b catalog.Contract) bool { return catalog.CompareContracts(a, b) == 0 })
}

// checkShardPlans checks that plans, which logged gave a shard, are its part of the control group's.
func (r *replayer) checkShardPlans(shard protocol.ShardID, logged *record.Plans, plans catalog.Plans) error {
	version := r.versions[logged.Version]
	if version == nil {
		return fmt.Errorf("the control log has no plans version %d", logged.Version)
	}
	expected := version.owners.Ownerships
	if !reflect.DeepEqual(logged.Ownerships, expected) || len(expected) > 0 && logged.Shard != shard {
		return fmt.Errorf("the owners of moved tenants differ from plans version %d of the control log", logged.Version)
	}
	for _, plan := range slices.Concat(plans, version.plans) {
		if !slices.Equal(
			plans.FindPlan(plan.From).Contracts,
			version.selectContracts(plan.From, shard, catalog.OwnerSealed),
		) {
			return fmt.Errorf(
				"the contracts from window %d differ from plans version %d of the control log",
				plan.From,
				logged.Version,
			)
		}
	}
	return nil
}

// planUse is the time from when a shard logged a version of the plans until its last decision under it.
type planUse struct {
	shard       protocol.ShardID
	version     uint64
	first, last protocol.Time
}

// checkConcurrentPlans checks that shards that count against different versions at once
// reserve, together, no more than the highest capacity that backed any of those versions.
func (r *replayer) checkConcurrentPlans(uses []planUse) {
	slices.SortStableFunc(uses, func(a, b planUse) int { return cmp.Compare(a.first, b.first) })
	var active []planUse
	for _, started := range uses {
		if started.last == 0 || r.versions[started.version] == nil {
			continue
		}
		active = append(slices.DeleteFunc(active, func(use planUse) bool {
			return use.shard == started.shard || use.last.Add(-maxClockSkew) < started.first
		}), started)
		var contracts []catalog.Contract
		capacity := rates{}
		for _, use := range active {
			contracts = append(
				contracts,
				r.versions[use.version].selectContracts(started.first.Window(), use.shard, catalog.OwnerActive)...)
			for number := min(use.version, started.version); number <= max(use.version, started.version); number++ {
				if version := r.versions[number]; version != nil {
					capacity.raiseTo(version.capacity)
				}
			}
		}
		if err := r.checkCapacity(removeSharedContracts(contracts), capacity); err != nil && len(active) > 1 {
			r.reportViolation(
				started.shard.Group(),
				"plans version %d at %s, with the other shards' plans: %v",
				started.version,
				formatTime(started.first),
				err,
			)
		}
	}
}

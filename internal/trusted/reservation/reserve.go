// Package reservation is the arithmetic that backs floors with live capacity (P1, P2, P3), and the check
// that every control replica makes of its result.
package reservation

import (
	"cmp"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// GetOldestWindow returns a window before which no shard accepts an attempt any more.
func GetOldestWindow(now protocol.Time) protocol.Window {
	return now.Add(-protocol.MaxAttemptAge - catalog.ReservationLease).Window()
}

// getUsablePlans returns the plans that a shard may still count against.
func getUsablePlans(current *catalog.Catalog) catalog.Plans {
	return current.Plans[max(current.Plans.FindIndex(GetOldestWindow(current.Time)), 0):]
}

// Partition names the contracts of one model on one shard. Those of the tenant that is moving, which either of two
// shards may use, are on catalog.MovingShard. A move starts and ends only while no decrease is pending.
type Partition struct {
	Model protocol.ModelID
	Shard protocol.ShardID
}

// SumByPartition returns the sums of one rate of the contracts.
func SumByPartition(
	current *catalog.Catalog,
	contracts []catalog.Contract,
	getRates func(*catalog.Contract) catalog.Rates,
) map[Partition]catalog.Rates {
	sums := map[Partition]catalog.Rates{}
	moving := current.Ownerships.FindMoving()
	for index := range contracts {
		contract := &contracts[index]
		shard := current.GetTenant(contract.Tenant).Shard
		if moving != nil && moving.Tenant == contract.Tenant {
			shard = catalog.MovingShard
		}
		partition := Partition{contract.Model, shard}
		sums[partition] = sums[partition].Add(getRates(contract))
	}
	return sums
}

func sumReservations(current *catalog.Catalog, contracts []catalog.Contract) map[Partition]catalog.Rates {
	return SumByPartition(current, contracts, (*catalog.Contract).GetReservation)
}

// Reserve completes change, the successor of published, with each model's capacity and each contract's
// reservation, so a decrease is in the same change as the loss of capacity. change.PendingDecreases must have
// the earlier ones that continue; Reserve adds the new ones.
func Reserve(published *catalog.Catalog, change *catalog.Change) {
	next := published.Apply(change)
	models := sumCapacity(next)
	capacity := catalog.ModelRates{}
	for _, model := range models {
		capacity[model.ID] = model.GetCapacity()
	}
	plans := slices.Clone(getUsablePlans(next))
	isChanged := change.PlansVersion != 0 || len(change.Ownerships) > 0
	for index := range plans {
		plan := &plans[index]
		unsettled := listUnsettledModels(published, plan, capacity)
		reserved := plan.WithContracts(
			reservePlan(
				published.Plans.FindPlan(plan.From).SelectModels(unsettled),
				next,
				capacity,
				plan.SelectModels(unsettled),
			),
		)
		isChanged = isChanged || !catalog.IsSameList(reserved.Contracts, plan.Contracts)
		*plan = reserved
	}
	if isChanged {
		setPlans(published, next, change, plans)
	}
	setModels(published, change, models, plans)
}

// listUnsettledModels returns the models of plan whose reservations need a visit of each contract. Those of the others
// are their whole floors, which fit, or the checked shares of a shortfall that has not changed since published.
func listUnsettledModels(
	published *catalog.Catalog,
	plan *catalog.Plan,
	capacity catalog.ModelRates,
) map[protocol.ModelID]bool {
	isChecked := published.ChecksReservations && len(published.PendingDecreases) == 0 &&
		catalog.IsSameList(plan.Contracts, published.Plans.FindPlan(plan.From).Contracts)
	unsettled, planSums := map[protocol.ModelID]bool{}, plan.GetSums()
	for model, sums := range planSums.Models {
		isUnchanged := isChecked && published.GetModel(model).GetCapacity() == capacity[model]
		if planSums.HasExcess || sums.Reserved != sums.Floor.ScaleToFit(capacity[model]) ||
			sums.Reserved != sums.Floor && !isUnchanged {
			unsettled[model] = true
		}
	}
	return unsettled
}

// sumChanges returns the reservations of both plans, in the models that have a difference.
func sumChanges(current *catalog.Catalog, previous, plan *catalog.Plan) (before, after map[Partition]catalog.Rates) {
	models := plan.ListChangedModels(previous)
	return sumReservations(current, previous.SelectModels(models).Contracts),
		sumReservations(current, plan.SelectModels(models).Contracts)
}

// sumCapacity returns every model with its live capacity, and without its sums of contracts.
func sumCapacity(current *catalog.Catalog) []catalog.Model {
	models := make([]catalog.Model, len(current.Models))
	for index, model := range current.Models {
		models[index] = catalog.Model{ID: model.ID, Name: model.Name}
	}
	for worker := range current.Workers.All() {
		if worker.CountsAsCapacity() {
			model := &models[current.FindModelIndex(worker.ModelID)]
			model.LiveWorkers++
			model.LiveSlots += uint64(worker.Slots)
			model.LiveCapacityRPS += uint64(worker.CapacityRPS)
			model.LiveCapacityTokens += uint64(worker.CapacityTokens)
		}
	}
	return models
}

// reservePlan returns the plan's contracts with their pro rata reservations. A model's
// increases wait while they, with what shards may still be using, exceed its capacity.
func reservePlan(published *catalog.Plan, next *catalog.Catalog, capacity catalog.ModelRates, plan *catalog.Plan,
) []catalog.Contract {
	contracts := slices.Clone(plan.Contracts)
	type group struct {
		model        protocol.ModelID
		isTokenFloor bool
	}
	groups, floorSums := map[group][]*catalog.Contract{}, catalog.SumFloors(contracts)
	for index := range contracts {
		key := group{contracts[index].Model, contracts[index].IsTokenFloor()}
		groups[key] = append(groups[key], &contracts[index])
	}
	for key, members := range groups {
		backed := floorSums[key.model].ScaleToFit(capacity[key.model])
		apportion(members, floorSums[key.model].Get(members[0]), backed.Get(members[0]))
	}
	usable := sumReservations(next, contracts)
	for partition, sum := range sumReservations(next, published.Contracts) {
		usable[partition] = usable[partition].SelectLarger(sum, capacity[partition.Model])
	}
	for _, decrease := range next.PendingDecreases {
		partition := Partition{decrease.Model, decrease.Shard}
		usable[partition] = usable[partition].SelectLarger(decrease.Reserved, capacity[partition.Model])
	}
	totals := catalog.ModelRates{}
	for partition, sum := range usable {
		totals.Add(partition.Model, sum)
	}
	for index := range contracts {
		contract := &contracts[index]
		if !totals[contract.Model].Fits(capacity[contract.Model]) {
			contract.SetReservedRate(min(contract.GetReservedRate(), plan.Contracts[index].GetReservedRate()))
		}
	}
	return contracts
}

// apportion divides backed, at most floorSum, among contracts of one unit by the largest remainder method.
func apportion(contracts []*catalog.Contract, floorSum, backed uint64) {
	unassigned := backed
	for _, contract := range contracts {
		contract.SetReservedRate(uint32(uint64(contract.GetFloorRate()) * backed / floorSum))
		unassigned -= uint64(contract.GetReservedRate())
	}
	slices.SortStableFunc(contracts, func(a, b *catalog.Contract) int {
		return cmp.Compare(uint64(b.GetFloorRate())*backed%floorSum, uint64(a.GetFloorRate())*backed%floorSum)
	})
	for _, contract := range contracts[:unassigned] {
		contract.SetReservedRate(contract.GetReservedRate() + 1)
	}
}

// setPlans puts plans into change, with a pending decrease for each partition whose reservations they lower.
func setPlans(published, next *catalog.Catalog, change *catalog.Change, plans catalog.Plans) {
	change.PlansVersion, change.Plans = max(change.PlansVersion, published.PlansVersion+1), plans
	var added []catalog.PendingDecrease
	for _, plan := range plans {
		before, after := sumChanges(next, published.Plans.FindPlan(plan.From), &plan)
		for partition, sum := range before {
			if sum.Exceeds(after[partition]) {
				added = append(added, catalog.PendingDecrease{Shard: partition.Shard, Model: partition.Model, Reserved: sum,
					PlansVersion: change.PlansVersion, Until: published.GetLeaseEnd(partition.Shard)})
			}
		}
	}
	slices.SortFunc(added, func(a, b catalog.PendingDecrease) int { // The order of a map is random.
		return cmp.Or(cmp.Compare(a.Model, b.Model), cmp.Compare(a.Shard, b.Shard),
			cmp.Compare(a.Reserved.Requests, b.Reserved.Requests), cmp.Compare(a.Reserved.Tokens, b.Reserved.Tokens))
	})
	change.PendingDecreases = slices.Concat(change.PendingDecreases, added)
}

// setModels adds the sums of the current plan to models, and puts the changed ones into change.
func setModels(published *catalog.Catalog, change *catalog.Change, models []catalog.Model, plans catalog.Plans) {
	next := catalog.Catalog{Models: models}
	for id, sums := range plans.FindPlan(change.Time.Window()).GetSums().Models {
		model := next.GetModel(id)
		model.FloorSumRPS, model.FloorSumTokens = sums.Floor.Requests, sums.Floor.Tokens
		model.ReservedRPS, model.ReservedTokens = sums.Reserved.Requests, sums.Reserved.Tokens
	}
	change.Models = slices.DeleteFunc(models, func(model catalog.Model) bool {
		previous := published.GetModel(model.ID)
		return previous != nil && *previous == model
	})
}

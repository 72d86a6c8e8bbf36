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
	getRate func(catalog.Contract) uint32,
) map[Partition]uint64 {
	sums := map[Partition]uint64{}
	moving := current.Ownerships.FindMoving()
	for _, contract := range contracts {
		shard := current.GetTenant(contract.Tenant).Shard
		if moving != nil && moving.Tenant == contract.Tenant {
			shard = catalog.MovingShard
		}
		sums[Partition{contract.Model, shard}] += uint64(getRate(contract))
	}
	return sums
}

// GetFloor returns a contract's floor.
func GetFloor(contract catalog.Contract) uint32 { return contract.FloorRPS }

func getReservation(contract catalog.Contract) uint32 { return contract.ReservedRPS }

// Reserve completes change, the successor of published, with each model's capacity and each contract's
// reservation, so a decrease is in the same change as the loss of capacity. change.PendingDecreases must have
// the earlier ones that continue; Reserve adds the new ones.
func Reserve(published *catalog.Catalog, change *catalog.Change) {
	next := published.Apply(change)
	models := sumCapacity(next)
	plans := slices.Clone(getUsablePlans(next))
	isChanged := change.PlansVersion != 0 || len(change.Ownerships) > 0
	for index := range plans {
		contracts := reservePlan(published, next, models, &plans[index])
		isChanged = isChanged || !slices.Equal(contracts, plans[index].Contracts)
		plans[index].Contracts = contracts
	}
	if isChanged {
		setPlans(published, next, change, plans)
	}
	setModels(published, change, models, plans)
}

// sumCapacity returns every model with its live capacity, and without its sums of contracts.
func sumCapacity(current *catalog.Catalog) []catalog.Model {
	models := make([]catalog.Model, len(current.Models))
	for index, model := range current.Models {
		models[index] = catalog.Model{ID: model.ID, Name: model.Name}
	}
	for index := range current.Workers {
		if worker := &current.Workers[index]; worker.CountsAsCapacity() {
			model := &models[current.FindModelIndex(worker.ModelID)]
			model.LiveWorkers++
			model.LiveSlots += uint64(worker.Slots)
			model.LiveCapacityRPS += uint64(worker.CapacityRPS)
		}
	}
	return models
}

// reservePlan returns the plan's contracts with their pro rata reservations. A model's
// increases wait while they, with what shards may still be using, exceed its capacity.
func reservePlan(published, next *catalog.Catalog, models []catalog.Model, plan *catalog.Plan) []catalog.Contract {
	contracts := slices.Clone(plan.Contracts)
	byModel := make([][]*catalog.Contract, len(models))
	for index := range contracts {
		model := next.FindModelIndex(contracts[index].Model)
		byModel[model] = append(byModel[model], &contracts[index])
	}
	for index, model := range models {
		apportion(byModel[index], model.LiveCapacityRPS)
	}
	usable := SumByPartition(next, contracts, getReservation)
	for partition, sum := range SumByPartition(next, published.Plans.FindPlan(plan.From).Contracts, getReservation) {
		usable[partition] = max(usable[partition], sum)
	}
	for _, decrease := range next.PendingDecreases {
		partition := Partition{decrease.Model, decrease.Shard}
		usable[partition] = max(usable[partition], decrease.ReservedRPS)
	}
	totals := modelRates{}
	for partition, sum := range usable {
		totals[partition.Model] += sum
	}
	for index := range contracts {
		contract := &contracts[index]
		if totals[contract.Model] > models[next.FindModelIndex(contract.Model)].LiveCapacityRPS {
			contract.ReservedRPS = min(contract.ReservedRPS, plan.Contracts[index].ReservedRPS)
		}
	}
	return contracts
}

// apportion sets reservations to the floors or, in a shortfall, divides capacity
// among them by the largest remainder method.
func apportion(contracts []*catalog.Contract, capacityRPS uint64) {
	var floorSum uint64
	for _, contract := range contracts {
		contract.ReservedRPS = contract.FloorRPS
		floorSum += uint64(contract.FloorRPS)
	}
	if floorSum <= capacityRPS {
		return
	}
	unassigned := capacityRPS
	for _, contract := range contracts {
		contract.ReservedRPS = uint32(uint64(contract.FloorRPS) * capacityRPS / floorSum)
		unassigned -= uint64(contract.ReservedRPS)
	}
	slices.SortStableFunc(contracts, func(a, b *catalog.Contract) int {
		return cmp.Compare(uint64(b.FloorRPS)*capacityRPS%floorSum, uint64(a.FloorRPS)*capacityRPS%floorSum)
	})
	for _, contract := range contracts[:unassigned] {
		contract.ReservedRPS++
	}
}

// setPlans puts plans into change, with a pending decrease for each partition whose reservations they lower.
func setPlans(published, next *catalog.Catalog, change *catalog.Change, plans catalog.Plans) {
	change.PlansVersion, change.Plans = max(change.PlansVersion, published.PlansVersion+1), plans
	var added []catalog.PendingDecrease
	for _, plan := range plans {
		after := SumByPartition(next, plan.Contracts, getReservation)
		for partition, sum := range SumByPartition(next, published.Plans.FindPlan(plan.From).Contracts, getReservation) {
			if after[partition] < sum {
				added = append(added, catalog.PendingDecrease{Shard: partition.Shard, Model: partition.Model, ReservedRPS: sum,
					PlansVersion: change.PlansVersion, Until: published.GetLeaseEnd(partition.Shard)})
			}
		}
	}
	slices.SortFunc(added, func(a, b catalog.PendingDecrease) int { // The order of a map is random.
		return cmp.Or(cmp.Compare(a.Model, b.Model), cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.ReservedRPS, b.ReservedRPS))
	})
	change.PendingDecreases = slices.Concat(change.PendingDecreases, added)
}

// setModels adds the sums of the current plan to models, and puts the changed ones into change.
func setModels(published *catalog.Catalog, change *catalog.Change, models []catalog.Model, plans catalog.Plans) {
	next := catalog.Catalog{Models: models}
	for _, contract := range plans.FindPlan(change.Time.Window()).Contracts {
		model := next.GetModel(contract.Model)
		model.FloorSumRPS += uint64(contract.FloorRPS)
		model.ReservedRPS += uint64(contract.ReservedRPS)
	}
	change.Models = slices.DeleteFunc(models, func(model catalog.Model) bool {
		previous := published.GetModel(model.ID)
		return previous != nil && *previous == model
	})
}

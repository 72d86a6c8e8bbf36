package control

import (
	"cmp"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// updateReservations recomputes each model's capacity and each contract's
// reservation, so a decrease is in the same change as the capacity loss.
func (l *Leader) updateReservations(change *catalog.Change, leaseLimits []catalog.Hold) {
	next := l.catalog.Apply(change)
	models := sumCapacity(next)
	holds := slices.DeleteFunc(slices.Clone(l.catalog.Holds), func(hold catalog.Hold) bool {
		if hold.IsLeaseLimit() {
			return hold.Until.Sub(change.Time) < minLimitedLease || slices.Contains(leaseLimits, hold)
		}
		return l.reports[hold.Shard].PlansVersion >= hold.PlansVersion || change.Time > hold.Until
	})
	change.Holds = slices.Concat(holds, leaseLimits)

	first := max(next.Plans.FindIndex(getOldestWindow(change.Time)), 0)
	plans, changed := slices.Clone(next.Plans[first:]), change.PlansVersion != 0
	for index := range plans {
		plan := &plans[index]
		published := sumByShard(next, l.catalog.Plans.At(plan.From).Contracts, getReservation)
		contracts := reservePlan(next, models, plan.Contracts, published, holds)
		changed = changed || !slices.Equal(contracts, plan.Contracts)
		plan.Contracts = contracts
		change.Holds = appendHolds(change.Holds, published, sumByShard(next, contracts, getReservation), l.catalog)
	}
	if changed {
		change.PlansVersion, change.Plans = l.catalog.PlansVersion+1, plans
	}
	for _, contract := range plans.At(change.Time.Window()).Contracts {
		models[contract.Model-1].FloorSumRPS += uint64(contract.FloorRPS)
		models[contract.Model-1].ReservedRPS += uint64(contract.ReservedRPS)
	}
	change.Models = slices.DeleteFunc(models, func(model catalog.Model) bool {
		previous := l.catalog.GetModel(model.ID)
		return previous != nil && *previous == model
	})
}

// sumCapacity returns every model with its live capacity, and without its sums of contracts.
func sumCapacity(current *catalog.Catalog) []catalog.Model {
	models := make([]catalog.Model, len(current.Models))
	for index, model := range current.Models {
		models[index] = catalog.Model{ID: model.ID, Name: model.Name}
	}
	for index := range current.Workers {
		if worker := &current.Workers[index]; worker.CountsAsCapacity() {
			model := &models[worker.ModelID-1]
			model.LiveWorkers++
			model.LiveSlots += uint64(worker.Slots)
			model.LiveCapacityRPS += uint64(worker.CapacityRPS)
		}
	}
	return models
}

// shardSums holds sums of rates by model index, then by shard.
type shardSums [][]uint64

func getFloor(contract catalog.Contract) uint32 { return contract.FloorRPS }

func getReservation(contract catalog.Contract) uint32 { return contract.ReservedRPS }

func sumByShard(
	current *catalog.Catalog,
	contracts []catalog.Contract,
	getRate func(catalog.Contract) uint32,
) shardSums {
	sums := make(shardSums, len(current.Models))
	for index := range sums {
		sums[index] = make([]uint64, len(current.Shards))
	}
	for _, contract := range contracts {
		sums[contract.Model-1][current.GetTenant(contract.Tenant).Shard] += uint64(getRate(contract))
	}
	return sums
}

// reservePlan returns the contracts with their pro rata reservations. A model's
// increases wait while they, with what shards may still be using, exceed its capacity.
func reservePlan(current *catalog.Catalog, models []catalog.Model, previous []catalog.Contract, published shardSums,
	holds []catalog.Hold) []catalog.Contract {
	contracts := slices.Clone(previous)
	byModel := make([][]*catalog.Contract, len(models))
	for index := range contracts {
		byModel[contracts[index].Model-1] = append(byModel[contracts[index].Model-1], &contracts[index])
	}
	for index, model := range models {
		apportion(byModel[index], model.LiveCapacityRPS)
	}
	usable := sumByShard(current, contracts, getReservation)
	for _, hold := range holds {
		usable[hold.Model-1][hold.Shard] = max(usable[hold.Model-1][hold.Shard], hold.ReservedRPS)
	}
	totals := make([]uint64, len(models))
	for index := range models {
		for shard, sum := range usable[index] {
			totals[index] += max(sum, published[index][shard])
		}
	}
	for index := range contracts {
		if contract := &contracts[index]; totals[contract.Model-1] > models[contract.Model-1].LiveCapacityRPS {
			contract.ReservedRPS = min(contract.ReservedRPS, previous[index].ReservedRPS)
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

// appendHolds adds a hold for each sum that is lower than in the published catalog.
func appendHolds(holds []catalog.Hold, before, after shardSums, published *catalog.Catalog) []catalog.Hold {
	for model := range before {
		for shard, sum := range before[model] {
			if after[model][shard] < sum {
				holds = append(
					holds,
					catalog.Hold{Shard: protocol.ShardID(shard), Model: protocol.ModelID(model + 1), ReservedRPS: sum,
						PlansVersion: published.PlansVersion + 1, Until: published.GetLeaseEnd(protocol.ShardID(shard))},
				)
			}
		}
	}
	return holds
}

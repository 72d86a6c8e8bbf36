package reservation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// The ways in which a change can be wrong.
var (
	ErrWrongCapacity = errors.New("a model's capacity is not the sum of its live workers")
	ErrOvercommit    = errors.New("reservations exceed live capacity")
	ErrWrongShare    = errors.New("a reservation is not its floor's share of live capacity")
	ErrEarlyRelease  = errors.New("a decrease frees capacity that its shard may still use")
)

// Apply is how every control replica applies a committed change. If the change's reservations are wrong,
// Apply corrects change, and also returns why. Voiding it would stop the leases, and so every floor.
func Apply(published *catalog.Catalog, change *catalog.Change) (next *catalog.Catalog, violation error) {
	next = published.Apply(change)
	if !next.ChecksReservations {
		return next, nil
	}
	violation = check(published, next)
	if violation == nil {
		return next, nil
	}
	correct(published, next, change)
	return published.Apply(change), violation
}

// modelRates has a rate in requests/s for each model.
type modelRates map[protocol.ModelID]uint64

func sumLiveCapacity(current *catalog.Catalog) modelRates {
	capacity := modelRates{}
	for index := range current.Workers {
		if worker := &current.Workers[index]; worker.CountsAsCapacity() {
			capacity[worker.ModelID] += uint64(worker.CapacityRPS)
		}
	}
	return capacity
}

// getMinimums returns each contract's pro rata share of capacity, rounded down and at most its floor.
func getMinimums(contracts []catalog.Contract, capacity modelRates) []uint32 {
	floors := modelRates{}
	for _, contract := range contracts {
		floors[contract.Model] += uint64(contract.FloorRPS)
	}
	minimums := make([]uint32, len(contracts))
	for index, contract := range contracts {
		floorSum := max(floors[contract.Model], 1)
		minimums[index] = uint32(uint64(contract.FloorRPS) * min(capacity[contract.Model], floorSum) / floorSum)
	}
	return minimums
}

func check(published, next *catalog.Catalog) error {
	capacity := sumLiveCapacity(next)
	for _, model := range next.Models {
		if model.LiveCapacityRPS != capacity[model.ID] {
			return fmt.Errorf("%w: %+v, with %d requests/s live", ErrWrongCapacity, model, capacity[model.ID])
		}
	}
	for _, plan := range getUsablePlans(next) {
		err := cmp.Or(checkShares(published, next, &plan, capacity), checkTransfers(published, next, &plan, capacity))
		if err != nil {
			return fmt.Errorf("plan from window %d: %w", plan.From, err)
		}
	}
	return nil
}

// checkShares checks that each contract has its share of capacity, unless its increase waits for a pending decrease.
func checkShares(published, next *catalog.Catalog, plan *catalog.Plan, capacity modelRates) error {
	reserved, minimums := modelRates{}, getMinimums(plan.Contracts, capacity)
	for index, contract := range plan.Contracts {
		reserved[contract.Model] += uint64(contract.ReservedRPS)
		if reserved[contract.Model] > capacity[contract.Model] {
			return fmt.Errorf("%w: model %d has %d requests/s", ErrOvercommit, contract.Model, capacity[contract.Model])
		}
		isPending := func(decrease catalog.PendingDecrease) bool {
			return decrease.Model == contract.Model && !decrease.IsLeaseLimit()
		}
		lowest := minimums[index]
		if slices.ContainsFunc(next.PendingDecreases, isPending) {
			lowest = min(lowest, findReservation(published.Plans.FindPlan(plan.From), &contract))
		}
		if contract.ReservedRPS < lowest || contract.ReservedRPS > min(minimums[index]+1, contract.FloorRPS) {
			return fmt.Errorf("%w: %+v, whose share is %d", ErrWrongShare, contract, minimums[index])
		}
	}
	return nil
}

// checkTransfers checks that no shard gets capacity that another one may still count against.
func checkTransfers(published, next *catalog.Catalog, plan *catalog.Plan, capacity modelRates) error {
	before := SumByPartition(next, published.Plans.FindPlan(plan.From).Contracts, getReservation)
	after := SumByPartition(next, plan.Contracts, getReservation)
	usable, isRaised := modelRates{}, map[protocol.ModelID]bool{}
	shards := append(slices.Clip(next.Shards), catalog.Shard{ID: catalog.MovingShard})
	for _, model := range next.Models {
		for _, shard := range shards {
			partition := Partition{model.ID, shard.ID}
			mayUse, isPending := max(before[partition], after[partition]), false
			for _, decrease := range next.PendingDecreases {
				switch {
				case decrease.Model != model.ID || decrease.Shard != shard.ID:
				case decrease.PlansVersion <= published.PlansVersion:
					mayUse = max(mayUse, decrease.ReservedRPS)
				case decrease.ReservedRPS >= before[partition] && decrease.Until >= published.GetLeaseEnd(shard.ID):
					isPending = true
				}
			}
			if after[partition] < before[partition] && !isPending {
				return fmt.Errorf("%w: %+v", ErrEarlyRelease, partition)
			}
			usable[model.ID] += mayUse
			isRaised[model.ID] = isRaised[model.ID] || after[partition] > before[partition]
		}
		if isRaised[model.ID] && len(next.Shards) > 1 && usable[model.ID] > capacity[model.ID] {
			return fmt.Errorf("%w: shards may use %d requests/s of model %d", ErrOvercommit, usable[model.ID], model.ID)
		}
	}
	return nil
}

// correct gives each contract its minimum share. If that raises one shard's reservations too early, none rises.
func correct(published, next *catalog.Catalog, change *catalog.Change) {
	capacity := sumLiveCapacity(next)
	plans := slices.Clone(getUsablePlans(next))
	for index := range plans {
		plan := &plans[index]
		plan.Contracts = slices.Clone(plan.Contracts)
		for index, minimum := range getMinimums(plan.Contracts, capacity) {
			plan.Contracts[index].ReservedRPS = minimum
		}
	}
	change.PendingDecreases = slices.DeleteFunc(
		slices.Clone(change.PendingDecreases),
		func(decrease catalog.PendingDecrease) bool {
			return decrease.PlansVersion > published.PlansVersion
		},
	)
	candidate := *change
	setPlans(published, next, &candidate, plans)
	raised := published.Apply(&candidate)
	for _, plan := range plans {
		if checkTransfers(published, raised, &plan, capacity) != nil {
			revokeIncreases(published.Plans.FindPlan(plan.From), plan.Contracts)
		}
	}
	setPlans(published, next, change, plans)
	models := sumCapacity(next)
	for index := range models {
		models[index].LiveCapacityRPS = capacity[models[index].ID]
	}
	setModels(published, change, models, plans)
}

func revokeIncreases(published *catalog.Plan, contracts []catalog.Contract) {
	for index := range contracts {
		contracts[index].ReservedRPS = min(contracts[index].ReservedRPS, findReservation(published, &contracts[index]))
	}
}

// findReservation returns what plan reserves for a contract's tenant and model.
func findReservation(plan *catalog.Plan, contract *catalog.Contract) uint32 {
	if found := plan.FindContract(contract.Tenant, contract.Model); found != nil {
		return found.ReservedRPS
	}
	return 0
}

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

// sumLiveCapacity adds the changes of the workers to the sums of published, if those were checked.
func sumLiveCapacity(published, next *catalog.Catalog) catalog.ModelRates {
	if !published.ChecksReservations {
		published = new(catalog.Catalog)
	}
	capacity := catalog.ModelRates{}
	for _, model := range published.Models {
		capacity[model.ID] = model.GetCapacity()
	}
	for before, after := range next.Workers.Changes(published.Workers) {
		if before != nil && before.CountsAsCapacity() {
			removed := before.GetCapacity() // Negation wraps, and the sum wraps back.
			capacity.Add(before.ModelID, catalog.Rates{Requests: -removed.Requests, Tokens: -removed.Tokens})
		}
		if after != nil && after.CountsAsCapacity() {
			capacity.Add(after.ModelID, after.GetCapacity())
		}
	}
	return capacity
}

// getMinimums returns each contract's pro rata share of capacity, rounded down and at most its floor.
func getMinimums(contracts []catalog.Contract, capacity catalog.ModelRates) []uint32 {
	floors, minimums := catalog.SumFloors(contracts), make([]uint32, len(contracts))
	for index := range contracts {
		contract := &contracts[index]
		backed := floors[contract.Model].ScaleToFit(capacity[contract.Model]).Get(contract)
		minimums[index] = uint32(uint64(contract.GetFloorRate()) * backed / max(floors[contract.Model].Get(contract), 1))
	}
	return minimums
}

func check(published, next *catalog.Catalog) error {
	capacity := sumLiveCapacity(published, next)
	for _, model := range next.Models {
		if model.GetCapacity() != capacity[model.ID] {
			return fmt.Errorf("%w: %+v, with %v live", ErrWrongCapacity, model, capacity[model.ID])
		}
	}
	for _, plan := range getUsablePlans(next) {
		unsettled := plan.SelectModels(listUnsettledModels(published, &plan, capacity))
		err := cmp.Or(checkShares(published, next, unsettled, capacity), checkTransfers(published, next, &plan, capacity))
		if err != nil {
			return fmt.Errorf("plan from window %d: %w", plan.From, err)
		}
	}
	return nil
}

// checkShares checks that each contract has its share of capacity, unless its increase waits for a pending decrease.
func checkShares(published, next *catalog.Catalog, plan *catalog.Plan, capacity catalog.ModelRates) error {
	reserved, minimums := catalog.ModelRates{}, getMinimums(plan.Contracts, capacity)
	for index, contract := range plan.Contracts {
		if !reserved.Add(contract.Model, contract.GetReservation()).Fits(capacity[contract.Model]) {
			return fmt.Errorf("%w: model %d has %v", ErrOvercommit, contract.Model, capacity[contract.Model])
		}
		isPending := func(decrease catalog.PendingDecrease) bool {
			return decrease.Model == contract.Model && !decrease.IsLeaseLimit()
		}
		lowest := minimums[index]
		if slices.ContainsFunc(next.PendingDecreases, isPending) {
			lowest = min(lowest, findReservation(published.Plans.FindPlan(plan.From), &contract))
		}
		if rate := contract.GetReservedRate(); rate < lowest || rate > minimums[index]+1 ||
			contract.GetReservation().Exceeds(contract.GetFloor()) {
			return fmt.Errorf("%w: %+v, whose share is %d", ErrWrongShare, contract, minimums[index])
		}
	}
	return nil
}

// checkTransfers checks that no shard gets capacity that another one may still count against.
func checkTransfers(published, next *catalog.Catalog, plan *catalog.Plan, capacity catalog.ModelRates) error {
	before, after := sumChanges(next, published.Plans.FindPlan(plan.From), plan)
	usable, isRaised := catalog.ModelRates{}, map[protocol.ModelID]bool{}
	shards := append(slices.Clip(next.Shards), catalog.Shard{ID: catalog.MovingShard})
	for _, model := range next.Models {
		for _, shard := range shards {
			partition := Partition{model.ID, shard.ID}
			mayUse, isPending := before[partition].SelectLarger(after[partition], capacity[model.ID]), false
			for _, decrease := range next.PendingDecreases {
				switch {
				case decrease.Model != model.ID || decrease.Shard != shard.ID:
				case decrease.PlansVersion <= published.PlansVersion:
					mayUse = mayUse.SelectLarger(decrease.Reserved, capacity[model.ID])
				case !before[partition].Exceeds(decrease.Reserved) && decrease.Until >= published.GetLeaseEnd(shard.ID):
					isPending = true
				}
			}
			if before[partition].Exceeds(after[partition]) && !isPending {
				return fmt.Errorf("%w: %+v", ErrEarlyRelease, partition)
			}
			usable.Add(model.ID, mayUse)
			isRaised[model.ID] = isRaised[model.ID] || after[partition].Exceeds(before[partition])
		}
		if isRaised[model.ID] && len(next.Shards) > 1 && !usable[model.ID].Fits(capacity[model.ID]) {
			return fmt.Errorf("%w: shards may use %v of model %d", ErrOvercommit, usable[model.ID], model.ID)
		}
	}
	return nil
}

// correct gives each contract its minimum share. If that raises one shard's reservations too early, none rises.
func correct(published, next *catalog.Catalog, change *catalog.Change) {
	capacity := sumLiveCapacity(new(catalog.Catalog), next)
	plans := slices.Clone(getUsablePlans(next))
	for index := range plans {
		plan := &plans[index]
		plan.Contracts = slices.Clone(plan.Contracts)
		for index, minimum := range getMinimums(plan.Contracts, capacity) {
			plan.Contracts[index].SetReservedRate(minimum)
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
	for index, model := range models {
		models[index].LiveCapacityRPS = capacity[model.ID].Requests
		models[index].LiveCapacityTokens = capacity[model.ID].Tokens
	}
	setModels(published, change, models, plans)
}

func revokeIncreases(published *catalog.Plan, contracts []catalog.Contract) {
	for index := range contracts {
		contract := &contracts[index]
		contract.SetReservedRate(min(contract.GetReservedRate(), findReservation(published, contract)))
	}
}

// findReservation returns what plan reserves for a contract's tenant and model, in its unit.
func findReservation(plan *catalog.Plan, contract *catalog.Contract) uint32 {
	if found := plan.FindContract(contract.Tenant, contract.Model); found != nil {
		return uint32(found.GetReservation().Get(contract))
	}
	return 0
}

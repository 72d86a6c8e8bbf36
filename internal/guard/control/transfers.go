package control

import (
	"errors"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/trusted/reservation"
)

// A reservation that rises may need capacity that another shard gives up. If that donor never acknowledges,
// the capacity is free only when its lease ends, which must be before the plan begins. A plan begins
// within maxPlanDelay of its commit, which is no longer than a lease. The commit therefore waits,
// and the changes before it carry a lease limit for each donor.
const (
	// RetryInterval is the time after which a command that failed with ErrDeferred is submitted again.
	RetryInterval = 50 * time.Millisecond
	// maxPlanDelay is the longest time from the commit of a plan to its first window.
	maxPlanDelay = 2 * time.Second
	// transferMargin is the least time from the end of a donor's lease to the plan's first window. It
	// covers the step that raises the reservation, a control election, and the shards' next steps.
	transferMargin = 400 * time.Millisecond
	// minLimitedLease is the remaining lease at which a limit is removed, whether or not its plan was committed.
	minLimitedLease = maxPlanDelay - transferMargin - 4*RetryInterval
)

// ErrDeferred means that a command changed nothing yet, and must be submitted again after RetryInterval.
var ErrDeferred = errors.New("the change waits for other shards")

// schedulePlan delays the plan that a command added to change until no shard can use capacity that it
// needs. If the plan then begins too late to be committed now, it returns ErrDeferred and the lease limits to log.
func schedulePlan(current *catalog.Catalog, change *catalog.Change) (limits []catalog.PendingDecrease, err error) {
	if change.PlansVersion == 0 || catalog.IsSameList(change.Plans, current.Plans) || len(current.Shards) == 1 {
		return nil, nil
	}
	current = RemoveBoundaryPlans(current, change.Time)
	if isIncreasePending(current) { // This change's decreases would apply to all plans, and delay that increase.
		return nil, ErrDeferred
	}
	next := current.Apply(change)
	previous := current.Plans.GetLatest()
	plan := *change.Plans.GetLatest()
	if lowersMovingFloor(current, &plan) {
		return nil, ErrDeferred
	}
	isRaised := map[protocol.ModelID]bool{}
	for model, sums := range previous.GetSums().Models { // In a shortfall, any decrease raises the others.
		isRaised[model] = sums.Floor.Exceeds(sums.Reserved) && plan.GetSums().Models[model] != nil
	}
	for before, after := range plan.Changes(previous) {
		if after != nil && (before == nil || after.GetFloor().Exceeds(before.GetReservation())) {
			isRaised[after.Model] = true
		}
	}
	var usedUntil protocol.Time
	for _, decrease := range current.PendingDecreases {
		if isRaised[decrease.Model] && !decrease.IsLeaseLimit() {
			usedUntil = max(usedUntil, decrease.Until)
		}
	}
	changedModels := plan.ListChangedModels(previous)
	before := reservation.SumByPartition(
		next,
		previous.SelectModels(changedModels).Contracts,
		(*catalog.Contract).GetFloor,
	)
	after := reservation.SumByPartition(next, plan.SelectModels(changedModels).Contracts, (*catalog.Contract).GetFloor)
	for _, model := range next.Models {
		for _, shard := range next.Shards {
			partition := reservation.Partition{Model: model.ID, Shard: shard.ID}
			if isRaised[model.ID] && before[partition].Exceeds(after[partition]) {
				limits = append(limits, catalog.PendingDecrease{Shard: shard.ID, Model: model.ID})
				usedUntil = max(usedUntil, current.GetLeaseEnd(shard.ID))
			}
		}
	}
	plan.From = max(plan.From, (usedUntil.Add(transferMargin)-1).Window()+1)
	if plan.From.Start().Sub(change.Time) > maxPlanDelay {
		for index := range limits {
			limits[index].Until = plan.From.Start().Add(-transferMargin)
		}
		return limits, ErrDeferred
	}
	change.Plans = appendPlan(current.Plans, plan)
	return nil, nil
}

// isIncreasePending reports whether the latest plan has a floor that capacity covers, but that waits for a decrease.
func isIncreasePending(current *catalog.Catalog) bool {
	for model, sums := range current.Plans.GetLatest().GetSums().Models {
		if sums.Floor.Exceeds(sums.Reserved) && sums.Floor.Fits(current.GetModel(model).GetCapacity()) {
			return true
		}
	}
	return false
}

// appendPlan returns a copy of plans in which plan is the last, and replaces one with the same first window.
func appendPlan(plans catalog.Plans, plan catalog.Plan) catalog.Plans {
	return append(
		slices.DeleteFunc(slices.Clone(plans), func(other catalog.Plan) bool { return other.From == plan.From }),
		plan,
	)
}

package control

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/trusted/reservation"
)

// A boundary is a window in which a contract starts or ends. Its plan is committed earlier than that of a command, so
// a command's plan can precede some. The command then sees the catalog without those, and they are built again.

// boundaryLead is how long before a start or an end its plan is committed. A shard that lacks the plan has lost
// its lease before the first arrival of that window, and so has one that must release capacity for it.
const boundaryLead = catalog.ReservationLease + protocol.MaxAttemptLead + time.Second

// findNextBoundary returns the first window after the latest plan's in which a contract starts or ends.
func findNextBoundary(current *catalog.Catalog) protocol.Window {
	latest := current.Plans.GetLatest()
	boundary := latest.GetSums().FirstEnd
	for index := range current.FutureContracts {
		boundary = min(boundary, current.FutureContracts[index].StartsAt)
	}
	return max(boundary, latest.From)
}

// findLastBoundary returns the last window up to limit in which one of contracts starts or ends, or 0.
func findLastBoundary(contracts []catalog.Contract, limit protocol.Window) (last protocol.Window) {
	for index := range contracts {
		for _, boundary := range [...]protocol.Window{contracts[index].StartsAt, contracts[index].EndsAt} {
			if boundary <= limit {
				last = max(last, boundary)
			}
		}
	}
	return last
}

// addBoundaryPlans adds a plan to change for each start and end within boundaryLead. Of those that have passed in an
// outage, it builds only the ones that a shard can still use.
func addBoundaryPlans(current *catalog.Catalog, change *catalog.Change) {
	next := catalog.Catalog{Plans: current.Plans, FutureContracts: current.FutureContracts}
	if change.PlansVersion != 0 {
		next.Plans = change.Plans
	}
	if change.ReplacesFutureContracts {
		next.FutureContracts = change.FutureContracts
	}
	for {
		from := findNextBoundary(&next)
		// A published plan keeps its window without a boundary too, so that its decreases are found.
		if index := current.Plans.FindIndex(next.Plans.GetLatest().From) + 1; index < len(current.Plans) {
			from = min(from, current.Plans[index].From)
		}
		if from > change.Time.Add(boundaryLead).Window() {
			return
		}
		contracts := next.ListContracts()
		from = max(from, findLastBoundary(contracts, reservation.GetOldestWindow(change.Time)))
		plan, future := buildPlan(current.Plans.FindPlan(from), contracts, from)
		next.Plans, next.FutureContracts = appendPlan(next.Plans, plan), future
		change.PlansVersion, change.Plans = max(change.PlansVersion, current.PlansVersion+1), next.Plans
		change.ReplacesFutureContracts, change.FutureContracts = true, future
	}
}

// RemoveBoundaryPlans returns current without the plans that begin later than that of a command at time now can.
// Their contracts are future ones again.
func RemoveBoundaryPlans(current *catalog.Catalog, now protocol.Time) *catalog.Catalog {
	keptCount := current.Plans.FindIndex(now.Add(maxPlanDelay).Window()) + 1
	if keptCount == len(current.Plans) || keptCount == 0 {
		return current
	}
	var started []catalog.Contract
	for index := keptCount; index < len(current.Plans); index++ {
		for before, after := range current.Plans[index].Changes(&current.Plans[index-1]) {
			if before == nil {
				started = append(started, *after)
				started[len(started)-1].SetReservedRate(0)
			}
		}
	}
	slices.SortFunc(started, catalog.CompareContracts)
	result := *current
	result.Plans = slices.Clip(current.Plans[:keptCount])
	result.FutureContracts = (&catalog.Plan{Contracts: current.FutureContracts}).WithContracts(started).Contracts
	return &result
}

// PrecedeBoundaryPlans runs a command that changes contracts on the result of RemoveBoundaryPlans.
func PrecedeBoundaryPlans(command Command) Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		base := RemoveBoundaryPlans(current, change.Time)
		err := command(base, change)
		if base != current && change.PlansVersion != 0 && !change.ReplacesFutureContracts {
			change.ReplacesFutureContracts, change.FutureContracts = true, base.FutureContracts
		}
		return err
	}
}

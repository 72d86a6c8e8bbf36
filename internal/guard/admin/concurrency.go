package admin

import (
	"fmt"
	"math"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// countUnprotectedSlots returns the part of the contract's MaxConcurrency in which its requests could be preempted.
// Its slot share, rounded up, is always accepted: its floor needs that even if the floors take every slot.
func countUnprotectedSlots(budget *catalog.SlotBudget, contract *catalog.Contract) uint32 {
	accepted := max(budget.GetConcurrency(contract), uint32(math.Ceil(budget.GetShare(contract))))
	return contract.MaxConcurrency - min(contract.MaxConcurrency, accepted)
}

// checkConcurrency refuses a change that creates or raises a max_concurrency beyond its contract's protected slots.
// In a shortfall the model's usual slots are unknown.
func checkConcurrency(before, after *catalog.Catalog) error {
	previous, peak := control.BuildPeakPlan(before, catalog.NoWindow), control.BuildPeakPlan(after, catalog.NoWindow)
	floorSums := catalog.SumFloors(peak.Contracts)
	for _, model := range after.Models {
		if !floorSums[model.ID].Fits(model.GetCapacity()) {
			continue
		}
		previousBudget := catalog.NewSlotBudget(&model, previous.Contracts)
		budget := catalog.NewSlotBudget(&model, peak.Contracts)
		for index := range peak.Contracts {
			contract := &peak.Contracts[index]
			if contract.Model != model.ID {
				continue
			}
			var previousCount uint32
			if found := previous.FindContract(contract.Tenant, contract.Model); found != nil {
				previousCount = countUnprotectedSlots(&previousBudget, found)
			}
			if count := countUnprotectedSlots(&budget, contract); count > previousCount {
				return fmt.Errorf("tenant %q, model %q: max_concurrency is %d, but the other contracts leave it %d of the "+
					"%d slots; lower it, apply that contract again without it, or add workers",
					after.GetTenant(contract.Tenant).Name, model.Name, contract.MaxConcurrency,
					contract.MaxConcurrency-count, model.LiveSlots)
			}
		}
	}
	return nil
}

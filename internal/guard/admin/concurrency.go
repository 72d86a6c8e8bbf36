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
func checkConcurrency(before, after *catalog.Catalog) error {
	return control.CheckPeriods(before, after, func(model *catalog.Model, earlier, later []catalog.Contract) error {
		previous := catalog.Plan{Contracts: earlier}
		previousBudget, budget := catalog.NewSlotBudget(model, earlier), catalog.NewSlotBudget(model, later)
		for index := range later {
			contract := &later[index]
			count := countUnprotectedSlots(&budget, contract)
			if count == 0 {
				continue
			}
			if found := previous.FindContract(contract.Tenant, contract.Model); found == nil ||
				count > countUnprotectedSlots(&previousBudget, found) {
				return fmt.Errorf("tenant %q, model %q: max_concurrency is %d, but the other contracts leave it %d of the "+
					"%d slots; lower it, apply that contract again without it, or add workers",
					after.GetTenant(contract.Tenant).Name, model.Name, contract.MaxConcurrency,
					contract.MaxConcurrency-count, model.LiveSlots)
			}
		}
		return nil
	})
}

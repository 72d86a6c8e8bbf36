package admin

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// burstLoad compares the conforming requests that can be due within interval with those that can start in it.
type burstLoad struct {
	interval             time.Duration
	dueCount, startCount int64
}

func (l burstLoad) getExcess() int64 { return l.dueCount - l.startCount }

// findWorstBurstLoad returns the load with the largest excess when all contracts of model burst at once, or the
// zero value if none has one. Declared capacity is a lower bound on the workers' rate, so it allows
// control.DeadlineHeadroom.
func findWorstBurstLoad(model catalog.Model, plan *catalog.Plan) (worst burstLoad) {
	contracts := make([]*catalog.Contract, 0, len(plan.Contracts))
	var floorSum float64
	for index := range plan.Contracts {
		if contract := &plan.Contracts[index]; contract.Model == model.ID {
			contracts = append(contracts, contract)
			floorSum += float64(model.EstimateRPS(contract.GetFloor()))
		}
	}
	slices.SortFunc(contracts, func(a, b *catalog.Contract) int { return cmp.Compare(a.Deadline, b.Deadline) })
	capacityRPS := control.DeadlineHeadroom * max(float64(model.LiveCapacityRPS), floorSum)
	var dueCount, dueRPS float64
	var interval time.Duration
	for _, contract := range contracts {
		dueCount += dueRPS*(contract.Deadline-interval).Seconds() + float64(contract.Burst)
		dueRPS, interval = dueRPS+float64(model.EstimateRPS(contract.GetFloor())), contract.Deadline
		load := burstLoad{interval, int64(dueCount), int64(float64(model.LiveSlots) + capacityRPS*interval.Seconds())}
		if load.getExcess() > worst.getExcess() {
			worst = load
		}
	}
	return worst
}

// checkBursts refuses a change that creates or raises an excess.
func checkBursts(before, after *catalog.Catalog) error {
	return control.CheckPeriods(before, after, func(model *catalog.Model, earlier, later []catalog.Contract) error {
		load := findWorstBurstLoad(*model, &catalog.Plan{Contracts: later})
		if load.getExcess() > 0 &&
			load.getExcess() > findWorstBurstLoad(*model, &catalog.Plan{Contracts: earlier}).getExcess() {
			return fmt.Errorf("model %q: if all contracts burst at once, %d conforming requests can be due within %d ms, "+
				"and at most %d can start; set a lower burst or a longer deadline_ms, or add workers",
				model.Name, load.dueCount, load.interval.Milliseconds(), load.startCount)
		}
		return nil
	})
}

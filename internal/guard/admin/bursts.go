package admin

import (
	"fmt"
	"time"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// burstLoad compares the conforming requests that can be due within deadline with those that can end in it.
type burstLoad struct {
	deadline           time.Duration
	dueCount, endCount int64
}

func (l burstLoad) getExcess() int64 { return l.dueCount - l.endCount }

// findWorstBurstLoad returns the load with the largest excess when all contracts of model burst at once, or the
// zero value if none has one.
func findWorstBurstLoad(model catalog.Model, plan *catalog.Plan) (worst burstLoad) {
	capacity := catalog.BurstCapacity{SlotCount: model.LiveSlots, RPS: model.LiveCapacityRPS}
	for deadline, dueCount := range capacity.CountDueRequests(&model, plan.Contracts) {
		load := burstLoad{deadline, dueCount, capacity.CountTimelyRequests(deadline)}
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
				"and at most %d can end in time; set a lower burst or a longer deadline_ms, or add workers",
				model.Name, load.dueCount, load.deadline.Milliseconds(), load.endCount)
		}
		return nil
	})
}

package control

import (
	"cmp"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/trusted/reservation"
)

// Projection is the capacity and the reservations that a plan would have on a subset of the live workers.
type Projection struct {
	// Models has the indexes of Catalog.Models.
	Models    []catalog.Model
	Contracts []catalog.Contract
}

// WorkerFilter selects workers.
type WorkerFilter func(*catalog.Worker) bool

// Project computes the reservations of plan without the excluded workers, by the function that computes the real ones.
func Project(current *catalog.Catalog, plan *catalog.Plan, isExcluded WorkerFilter) Projection {
	projected := *current
	var excluded []protocol.WorkerID
	for worker := range current.Workers.All() {
		if worker.CountsAsCapacity() && isExcluded(worker) {
			excluded = append(excluded, worker.ID)
		}
	}
	projected.Workers = current.Apply(&catalog.Change{RemovedWorkers: excluded}).Workers
	// Without earlier reservations, no increase waits for a shard's acknowledgement.
	unreserved := *plan
	unreserved.From, unreserved.Contracts = current.Time.Window(), slices.Clone(plan.Contracts)
	for index := range unreserved.Contracts {
		unreserved.Contracts[index].SetReservedRate(0)
	}
	projected.Plans, projected.PendingDecreases = catalog.Plans{unreserved}, nil
	change := catalog.Change{Time: current.Time}
	reservation.Reserve(&projected, &change)
	result := projected.Apply(&change)
	return Projection{Models: result.Models, Contracts: result.Plans.GetLatest().Contracts}
}

// findLargerShortfall returns the first model of p with a shortfall, and with higher floors or less capacity than in
// baseline, or nil.
func (p Projection) findLargerShortfall(baseline Projection) *catalog.Model {
	earlier := catalog.Catalog{Models: baseline.Models}
	for index := range p.Models {
		model := &p.Models[index]
		previous := cmp.Or(earlier.GetModel(model.ID), new(catalog.Model))
		if model.GetShortfallRPS() > 0 &&
			(model.GetFloorSum().Exceeds(previous.GetFloorSum()) || previous.GetCapacity().Exceeds(model.GetCapacity())) {
			return model
		}
	}
	return nil
}

// BuildPeakPlan returns each model's contracts at the time of its highest floors, from the latest plan to lastWindow.
func BuildPeakPlan(current *catalog.Catalog, lastWindow protocol.Window) *catalog.Plan {
	latest := current.Plans.GetLatest()
	if len(current.FutureContracts) == 0 {
		return latest
	}
	type step struct {
		window    protocol.Window
		model     protocol.ModelID
		changeRPS int64
	}
	var steps []step
	contracts := current.ListContracts()
	for index := range contracts {
		contract := &contracts[index]
		rps := int64(current.GetModel(contract.Model).EstimateRPS(contract.GetFloor()))
		steps = append(steps, step{max(contract.StartsAt, latest.From), contract.Model, rps},
			step{cmp.Or(contract.EndsAt, catalog.NoWindow), contract.Model, -rps})
	}
	slices.SortFunc(steps, func(a, b step) int {
		return cmp.Or(cmp.Compare(a.window, b.window), cmp.Compare(a.changeRPS, b.changeRPS))
	})
	sums, peaks := map[protocol.ModelID]int64{}, map[protocol.ModelID]step{}
	for _, next := range steps {
		sums[next.model] += next.changeRPS
		if next.changeRPS = sums[next.model]; next.window <= lastWindow && next.changeRPS > peaks[next.model].changeRPS {
			peaks[next.model] = next
		}
	}
	return &catalog.Plan{Contracts: slices.DeleteFunc(contracts, func(contract catalog.Contract) bool {
		return !contract.IsInForce(peaks[contract.Model].window)
	})}
}

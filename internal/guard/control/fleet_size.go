package control

import (
	"math"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	// DeadlineHeadroom is the least ratio of capacity to floors at which P7 holds.
	DeadlineHeadroom = 1.25
	// provisioningLead is how long before its start a contract counts toward the desired workers.
	provisioningLead = time.Hour
	// trafficToleranceDivisor is the part by which a model's traffic may differ from the catalog's.
	trafficToleranceDivisor = 20
)

// updateTraffic logs the sums of the shards' traffic, so that every guard has them, also after an election.
func (l *Leader) updateTraffic(change *catalog.Change) {
	if !l.hasNewTraffic {
		return
	}
	l.hasNewTraffic = false
	sums := map[protocol.ModelID]protocol.Traffic{}
	for _, shard := range l.catalog.Shards {
		reported, found := l.traffic[shard.ID]
		if !found && change.Elapsed-l.leadingSince < 3*reportTimeout {
			return
		}
		for _, traffic := range reported {
			sum := sums[traffic.Model]
			sums[traffic.Model] = protocol.Traffic{Rate: sum.Rate + traffic.Rate, Slots: sum.Slots + traffic.Slots}
		}
	}
	isDifferent := func(a, b uint64) bool { return max(a, b)-min(a, b) > min(a, b)/trafficToleranceDivisor }
	for _, model := range l.catalog.Models {
		sum, logged := sums[model.ID], l.catalog.GetTraffic(model.ID)
		if sum.Model = model.ID; isDifferent(sum.Rate, logged.Rate) || isDifferent(sum.Slots, logged.Slots) {
			change.Traffic = append(change.Traffic, sum)
		}
	}
}

// fleet sums some workers of one model.
type fleet struct {
	workerCount, slotCount uint64
	capacity               catalog.Rates
	zones                  map[string]bool
}

func (f *fleet) addWorker(worker *catalog.Worker) {
	f.workerCount++
	f.slotCount += uint64(worker.Slots)
	f.capacity = f.capacity.Add(worker.GetCapacity())
	if f.zones == nil {
		f.zones = map[string]bool{}
	}
	if worker.Zone != "" {
		f.zones[worker.Zone] = true
	}
}

// computeSize returns the count of workers of the fleet's mean size that serves floors and traffic.
func (f *fleet) computeSize(floors catalog.Rates, traffic protocol.Traffic, survival catalog.Survival) uint64 {
	if f.workerCount == 0 { // The size of a worker is unknown until one registers.
		return min(floors.Requests+floors.Tokens+traffic.Rate, 1)
	}
	countWorkers := func(required float64, total uint64) float64 {
		if total == 0 {
			return 0
		}
		return DeadlineHeadroom * required * float64(f.workerCount) / float64(total)
	}
	size := math.Ceil(countWorkers(float64(floors.Requests), f.capacity.Requests) +
		countWorkers(float64(floors.Tokens), f.capacity.Tokens))
	if survival == catalog.SurvivalZone || survival == catalog.SurvivalUnset && len(f.zones) > 1 {
		size += math.Ceil(size / float64(max(len(f.zones), 2)-1)) // the largest zone of an even spread
	}
	return uint64(math.Ceil(max(size,
		countWorkers(float64(traffic.Rate)/protocol.TrafficScale, f.capacity.Requests),
		countWorkers(float64(traffic.Slots)/protocol.TrafficScale, f.slotCount))))
}

// computeSizeForBursts returns the count of workers of the fleet's mean size on which apply accepts the simultaneous
// bursts of contracts.
func (f *fleet) computeSizeForBursts(model *catalog.Model, contracts []catalog.Contract) (size uint64) {
	capacity := catalog.BurstCapacity{SlotCount: f.slotCount, RPS: f.capacity.Requests}
	for deadline, dueCount := range capacity.CountDueRequests(model, contracts) {
		timelyCount := max(capacity.CountTimelyRequests(deadline), 1)
		size = max(size, uint64(math.Ceil(float64(dueCount)*float64(f.workerCount)/float64(timelyCount))))
	}
	return size
}

// ComputeDesiredWorkers returns, for each model, the count of workers that has DeadlineHeadroom over its recent
// traffic, and over its floors after the loss of a zone if that must be survived. It also serves their bursts.
func ComputeDesiredWorkers(current *catalog.Catalog) map[protocol.ModelID]uint64 {
	live, known := make([]fleet, len(current.Models)), make([]fleet, len(current.Models))
	for worker := range current.Workers.All() {
		if model := current.FindModelIndex(worker.ModelID); model >= 0 && worker.CountsAsCapacity() {
			live[model].addWorker(worker)
		} else if model >= 0 {
			known[model].addWorker(worker)
		}
	}
	contracts := BuildPeakPlan(current, current.Time.Add(provisioningLead).Window()).Contracts
	floorSums, contractsByModel := catalog.SumFloors(contracts), catalog.GroupByModel(contracts)
	counts := make(map[protocol.ModelID]uint64, len(current.Models))
	for index, model := range current.Models {
		sample := &live[index]
		if sample.workerCount == 0 {
			sample = &known[index]
		}
		counts[model.ID] = max(sample.computeSizeForBursts(&model, contractsByModel[model.ID]),
			sample.computeSize(floorSums[model.ID].Max(model.GetFloorSum()), current.GetTraffic(model.ID), current.Survival))
	}
	return counts
}

package control

import (
	"maps"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// MergeSuspects applies the health changes in demands, which are nil for a shard that is down, to
// the model's suspects in current. It returns the new entry, or nothing if it is unchanged.
func MergeSuspects(current *catalog.Catalog, model protocol.ModelID, demands []*protocol.Demand) []catalog.Suspects {
	var previous catalog.Suspects
	if index := slices.IndexFunc(current.Suspects, func(s catalog.Suspects) bool { return s.Model == model }); index >= 0 {
		previous = current.Suspects[index]
	}
	healthByWorker, hasTrials := map[protocol.WorkerID]protocol.HealthState{}, false
	applyChanges := func(entries []protocol.WorkerHealthState) {
		for _, entry := range entries {
			healthByWorker[entry.Worker] = entry.State
		}
	}
	applyChanges(previous.Workers)
	for _, demand := range demands {
		if demand != nil {
			applyChanges(demand.HealthChanges)
			hasTrials = hasTrials || demand.CanRunTrials
		}
	}
	next := catalog.Suspects{Model: model}
	for _, id := range slices.Sorted(maps.Keys(healthByWorker)) {
		worker := current.GetWorker(id)
		if healthByWorker[id] != protocol.HealthNormal && worker != nil &&
			worker.CountsAsCapacity() {
			next.Workers = append(next.Workers, protocol.WorkerHealthState{Worker: id, State: healthByWorker[id]})
			next.HasTrials = hasTrials
		}
	}
	if next.HasTrials == previous.HasTrials && slices.Equal(next.Workers, previous.Workers) {
		return nil
	}
	return []catalog.Suspects{next}
}

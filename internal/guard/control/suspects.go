package control

import (
	"maps"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// MergeVerdicts applies the verdicts in demands, which are nil for a shard that is down, to
// the model's suspects in current. It returns the new entry, or nothing if it is unchanged.
func MergeVerdicts(current *catalog.Catalog, model protocol.ModelID, demands []*protocol.Demand) []catalog.Suspects {
	var previous catalog.Suspects
	if index := slices.IndexFunc(current.Suspects, func(s catalog.Suspects) bool { return s.Model == model }); index >= 0 {
		previous = current.Suspects[index]
	}
	verdicts, isProbed := map[protocol.WorkerID]protocol.Verdict{}, false
	addVerdicts := func(entries []protocol.WorkerVerdict) {
		for _, entry := range entries {
			verdicts[entry.Worker] = entry.Verdict
		}
	}
	addVerdicts(previous.Workers)
	for _, demand := range demands {
		if demand != nil {
			addVerdicts(demand.Verdicts)
			isProbed = isProbed || demand.CanProbe
		}
	}
	next := catalog.Suspects{Model: model}
	for _, id := range slices.Sorted(maps.Keys(verdicts)) {
		if worker := current.GetWorker(
			id,
		); verdicts[id] != protocol.VerdictNormal && worker != nil &&
			worker.CountsAsCapacity() {
			next.Workers = append(next.Workers, protocol.WorkerVerdict{Worker: id, Verdict: verdicts[id]})
			next.IsProbed = isProbed
		}
	}
	if next.IsProbed == previous.IsProbed && slices.Equal(next.Workers, previous.Workers) {
		return nil
	}
	return []catalog.Suspects{next}
}

package control

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/catalog"
	"github.com/floorguard/floorguard/internal/protocol"
)

// reportTimeout is the silence after which a shard's slots go to the others.
const reportTimeout = time.Second

// updateAllotments divides each model's slots: first by assured demand, then the
// rest by best-effort demand, with a small part by reservations for idle floors.
func (l *Leader) updateAllotments(change *catalog.Change) {
	current := l.catalog
	if len(current.Shards) < 2 || change.Elapsed-l.leadingSince < StepInterval {
		return
	}
	reserved := sumByShard(current, current.Plans.At(change.Time.Window()).Contracts)
	for index, model := range current.Models {
		assured, claims := make([]float64, len(current.Shards)), make([]float64, len(current.Shards))
		spare, claimSum := float64(model.LiveSlots), 0.0
		for shard := range current.Shards {
			report, found := l.reports[protocol.ShardID(shard)]
			if !found || change.Elapsed-report.receivedAt > reportTimeout {
				continue
			}
			claims[shard] = 1 + float64(reserved[index][shard]*model.LiveSlots)/float64(10*max(model.LiveCapacityRPS, 1))
			for _, demand := range report.Demand {
				if demand.Model == model.ID {
					assured[shard] = float64(demand.Assured)
					claims[shard] += float64(demand.BestEffort)
				}
			}
			spare, claimSum = spare-assured[shard], claimSum+claims[shard]
		}
		weights := make([]uint32, len(current.Shards))
		for shard := range weights {
			weights[shard] = 1 + uint32(assured[shard]+max(spare, 0)*claims[shard]/max(claimSum, 1))
		}
		if !slices.ContainsFunc(current.Allotments, func(allotment catalog.Allotment) bool {
			return allotment.Model == model.ID && slices.Equal(allotment.Weights, weights)
		}) {
			change.Allotments = append(change.Allotments, catalog.Allotment{Model: model.ID, Weights: weights})
		}
	}
}

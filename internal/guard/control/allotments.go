package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	// reportTimeout is the silence after which a shard's slots go to the others.
	reportTimeout = time.Second
	// weightsPerSlot is the resolution of catalog.Allotment.Weights.
	weightsPerSlot = 16
	// bestEffortDivisor gives best-effort jobs the same part of the slots ahead of borrowed jobs as one scheduler does.
	bestEffortDivisor = 16
	// toleranceDivisor is the part of its slots that a shard may lack before any boundary moves.
	toleranceDivisor = 50
	// urgentDemandFactor is the ratio of required to allotted slots above which exceedsAllotment holds.
	urgentDemandFactor = 1.25
)

// updateAllotments follows the shards' reports.
func (l *Leader) updateAllotments(change *catalog.Change) {
	current := l.catalog
	// A new leader does not treat a shard that has not reported yet as failed.
	if len(current.Shards) < 2 || len(l.reports) < len(current.Shards) && change.Elapsed-l.leadingSince < reportTimeout {
		return
	}
	for _, model := range current.Models {
		demands := make([]*protocol.Demand, len(current.Shards))
		for shard := range demands {
			if report, found := l.reports[protocol.ShardID(shard)]; found && change.Elapsed-report.receivedAt <= reportTimeout {
				demands[shard] = new(protocol.Demand)
				isOfModel := func(demand protocol.Demand) bool { return demand.Model == model.ID }
				if index := slices.IndexFunc(report.Demand, isOfModel); index >= 0 {
					demands[shard] = &report.Demand[index]
				}
			}
		}
		change.Suspects = append(change.Suspects, MergeSuspects(current, model.ID, demands)...)
		change.HeldSlots = append(change.HeldSlots, MergeHeldSlots(current, model.ID, demands)...)
		previous := excludeRemovedShards(current, l.findWeights(model.ID), demands)
		if weights := AllotSlots(model.LiveSlots, previous, demands); weights != nil {
			change.Allotments = append(change.Allotments, catalog.Allotment{Model: model.ID, Weights: weights})
		}
	}
}

func (l *Leader) findWeights(model protocol.ModelID) []uint32 {
	for _, allotment := range l.catalog.Allotments {
		if allotment.Model == model {
			return allotment.Weights
		}
	}
	return nil
}

// exceedsAllotment reports whether a shard requires a quarter more slots than it has.
func (l *Leader) exceedsAllotment(report *protocol.ShardReport) bool {
	return slices.ContainsFunc(report.Demand, func(demand protocol.Demand) bool {
		weights := l.findWeights(demand.Model)
		return int(report.Shard) < len(weights) &&
			float64(demand.Required) > urgentDemandFactor*float64(weights[report.Shard])/weightsPerSlot+1
	})
}

// claim is one shard's demand for slots, to be met in proportion to weight.
type claim struct {
	shard         int
	slots, weight float64
}

// division is a model's slots as they are being divided.
type division struct {
	allotted  []float64 // by shard
	remaining float64
}

// fill divides up to limit slots by weighted max-min fairness, and deducts them from the claims.
func (d *division) fill(claims []claim, limit float64) {
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Compare(a.slots/a.weight, b.slots/b.weight) })
	var weightSum float64
	for _, c := range claims {
		weightSum += c.weight
	}
	limit = min(limit, d.remaining)
	for index := range claims {
		c := &claims[index]
		granted := max(min(c.slots, limit*c.weight/max(weightSum, c.weight)), 0)
		c.slots = c.slots - granted
		limit = limit - granted
		weightSum = weightSum - c.weight
		d.allotted[c.shard], d.remaining = d.allotted[c.shard]+granted, d.remaining-granted
	}
}

// AllotSlots divides slotCount slots in the order in which one scheduler would serve
// the demands, which are by shard and nil for a shard that is down. It returns the new
// weights, or nil if current is close enough: on a worker that changes hands, the new
// owner does not know the jobs that are running. See journal/allotments.md.
func AllotSlots(slotCount uint64, current []uint32, demands []*protocol.Demand) []uint32 {
	var required, borrowed, bestEffort []claim
	total := float64(slotCount)
	for shard, demand := range demands {
		if demand == nil {
			continue
		}
		weight := float64(demand.Reserve) + 1
		required = append(required, claim{shard, float64(demand.Required), weight})
		borrowed = append(borrowed, claim{shard, float64(demand.Borrowed), weight})
		for _, group := range demand.BestEffort {
			bestEffort = append(bestEffort, claim{shard, float64(group.Slots), float64(max(group.Weight, 1))})
		}
	}
	if len(required) == 0 || slotCount == 0 {
		return nil
	}
	d := division{allotted: make([]float64, len(demands)), remaining: total}
	d.fill(required, total)
	d.fill(bestEffort, total/bestEffortDivisor)
	d.fill(borrowed, total)
	d.fill(bestEffort, total)
	demanded := slices.Clone(d.allotted)

	// Idle slots are slack, for a rise in the present load or in the use of the floors.
	var slack []claim
	for shard, demand := range demands {
		if demand != nil {
			slack = append(
				slack,
				claim{shard, total, max(demanded[shard], float64(demand.Reserve)) + total/float64(8*len(demands))},
			)
		}
	}
	d.fill(slack, total)
	weights := make([]uint32, len(demands))
	for shard, slots := range d.allotted {
		weights[shard] = uint32(slots*weightsPerSlot + 0.5)
	}
	if len(current) != len(weights) {
		return weights
	}
	for shard := range demanded {
		demanded[shard] = (demanded[shard] + d.allotted[shard]) / 2
	}
	if isCovered(current, demanded, total) {
		return nil
	}
	return weights
}

func sumWeights(weights []uint32) (sum float64) {
	for _, weight := range weights {
		sum += float64(weight)
	}
	return sum
}

// isCovered reports whether weights give each shard about its minimum of slotCount slots.
func isCovered(weights []uint32, minimum []float64, slotCount float64) bool {
	weightSum := sumWeights(weights)
	for shard, weight := range weights {
		if slotCount*float64(weight)/max(weightSum, 1) < minimum[shard]-minimum[shard]/toleranceDivisor-0.5 {
			return false
		}
	}
	return true
}

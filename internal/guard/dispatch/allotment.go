package dispatch

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/protocol"
)

const (
	// conformingMeanGain is applied to pool.conformingMean at each refreshInterval.
	conformingMeanGain = 0.25
	// backlogMemory is how long after a refusal a tenant counts as backlogged.
	backlogMemory = 300 * time.Millisecond
)

// layout says which of a pool's workers this shard and each gateway use.
type layout struct {
	// slotOrder numbers all slotCount slots of the pool in an order that every shard
	// computes alike. allotted is the part of it with this shard's allottedSlots.
	slotOrder, allotted      []*worker
	slotCount, allottedSlots int64
	// minRangeLength is the least subset.length.
	minRangeLength int
	addressCount   int
}

// rebuildPools lays out each pool's workers, with no slots allotted.
func (s *Scheduler) rebuildPools() {
	for _, p := range s.pools {
		for _, w := range p.workers {
			w.position, w.sets, w.slots = -1, 0, 0
			p.refreshWorker(w)
		}
		p.workers = p.workers[:0]
	}
	for _, w := range s.workers {
		if w.countsAsCapacity && w.declaredSlots > 0 {
			w.pool.workers = append(w.pool.workers, w)
		}
	}
	for _, p := range s.pools {
		p.layOutWorkers(max(len(s.catalog.Shards), 1))
	}
}

// layOutWorkers orders the workers by address, so that a range of positions needs few connections.
func (p *pool) layOutWorkers(shardCount int) {
	slices.SortFunc(p.workers, func(a, b *worker) int {
		return cmp.Or(cmp.Compare(a.addressHash, b.addressHash), cmp.Compare(a.id, b.id))
	})
	p.sets, p.layout = newWorkerSets(len(p.workers)), layout{slotOrder: p.workers, minRangeLength: max(minRangeLength, minRangeLengthPerShard*shardCount)}
	if shardCount > 1 {
		// Hashing spreads the workers of one machine over the shards.
		p.slotOrder = slices.Clone(p.workers)
		slices.SortFunc(p.slotOrder, func(a, b *worker) int { return cmp.Compare(mixBits(uint64(a.id)), mixBits(uint64(b.id))) })
	}
	capacityRPS := 0.0
	for position, w := range p.workers {
		w.position = int32(position)
		if position == 0 || w.addressHash != p.workers[position-1].addressHash {
			p.addressCount++
		}
		p.slotCount, capacityRPS = p.slotCount+int64(w.declaredSlots), capacityRPS+float64(w.capacityRPS)
	}
	if capacityRPS > 0 {
		p.nominal = float64(p.slotCount) / capacityRPS
	}
}

// getAllottedRange returns this shard's part of the model's slots, within [0, 1].
func (s *Scheduler) getAllottedRange(model protocol.ModelID) (from, to float64) {
	var total float64
	for _, allotment := range s.catalog.Allotments {
		if allotment.Model != model {
			continue
		}
		for shard, weight := range allotment.Weights {
			total += float64(weight)
			if shard < int(s.config.Shard) {
				from = total
			}
			if shard <= int(s.config.Shard) {
				to = total
			}
		}
	}
	if total == 0 {
		from, to = float64(s.config.Shard), float64(s.config.Shard)+1
		total = max(float64(len(s.catalog.Shards)), to)
	}
	return from / total, to / total
}

// allotSlots sets each worker.slots to its count in a range of slotOrder. Shards thus
// own whole workers except at the boundaries, and a change of weights moves only the
// boundaries. An empty range shares one slot, so that every shard makes progress.
func (p *pool) allotSlots(fromFraction, toFraction float64) {
	from := min(int64(math.Round(fromFraction*float64(p.slotCount))), p.slotCount-1)
	to := max(int64(math.Round(toFraction*float64(p.slotCount))), from+1)
	p.allotted, p.allottedSlots, p.drained = p.allotted[:0], 0, false
	var start int64
	for _, w := range p.slotOrder {
		end := start + int64(w.declaredSlots)
		slots := max(min(end, to)-max(start, from), 0)
		if start = end; int32(slots) != w.slots {
			w.slots = int32(slots)
			p.refreshWorker(w)
		}
		if slots > 0 {
			p.allotted, p.allottedSlots = append(p.allotted, w), p.allottedSlots+slots
		}
	}
}

// GetDemand returns, for each model, the slots that this shard could fill.
func (s *Scheduler) GetDemand() []protocol.Demand {
	demands := make([]protocol.Demand, 0, len(s.pools))
	for _, p := range s.pools {
		if len(p.flows) > 0 {
			demands = append(demands, p.getDemand(s.tickedAt))
		}
	}
	return demands
}

func (p *pool) getDemand(now protocol.Time) protocol.Demand {
	getCount := func(priority protocol.Priority) int32 { return p.counts[priority] + p.queuedCounts[priority] }
	demand := protocol.Demand{Model: p.model, Borrowed: uint32(getCount(protocol.PriorityBorrowed)), BestEffort: p.listClaims(now)}
	// Fluctuations go to other shards' workers. A larger step is reported at once.
	deviation := math.Sqrt(p.conformingMean)
	required := max(p.conformingMean, float64(getCount(protocol.PriorityConforming)-p.totals.stranded)-3*deviation) + deviation/2
	required /= 1 + p.overlap // A job in transit holds no slot.
	for _, w := range p.allotted {
		if w.rigid {
			// No job could be preempted there, so the slots must be allotted before a step in load.
			required, demand.IsPinned = float64(p.reserve), demand.IsPinned || w.longCount > 0
		}
	}
	failedSlots := uint32(p.allottedSlots - int64(p.totals.slots))
	demand.Required, demand.Reserve = min(uint32(math.Ceil(required)), uint32(p.reserve))+failedSlots, uint32(p.reserve)+failedSlots
	return demand
}

// listClaims groups the best-effort tenants by powers of two of their demand for each unit of weight.
func (p *pool) listClaims(now protocol.Time) (claims []protocol.Claim) {
	const classesBelowOneSlot = 4
	var slots, weights [65]float64
	for _, f := range p.flows {
		held, queued := float64(f.counts[protocol.PriorityBestEffort]), float64(f.queuedCounts[protocol.PriorityBestEffort])
		demand := max(f.usage, held/2) / (1 + p.overlap)
		if queued > 0 || f.refusedAt != 0 && now.Sub(f.refusedAt) < backlogMemory {
			// Gateways shed the rest of its demand unseen, so it may double with each allotment.
			demand = 2*max(f.usage, held) + queued + 1
		}
		if demand > 0 {
			class := bits.Len64(uint64(demand / f.weight * (1 << classesBelowOneSlot)))
			slots[class], weights[class] = slots[class]+demand, weights[class]+f.weight
		}
	}
	for class, weight := range weights {
		if rounded := uint64(math.Round(slots[class])); rounded > 0 {
			claims = append(claims, protocol.Claim{Slots: rounded, Weight: uint64(weight)})
		}
	}
	return claims
}

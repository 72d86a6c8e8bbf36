package dispatch

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// backlogMemory is how long after a refusal a tenant counts as backlogged.
	backlogMemory = 300 * time.Millisecond
	// With several shards, layout.stripeCount is maxStripedPartCount divided by the count of workers,
	// from 1 to maxStripeCount.
	maxStripedPartCount, maxStripeCount = 1024, 8
)

// layout says which of a pool's workers this shard and each gateway use.
type layout struct {
	// slotOrder numbers all slotCount slots of the pool in an order that every shard
	// computes alike. allotted is the part of it with this shard's allottedSlots.
	slotOrder, allotted      []*worker
	slotCount, allottedSlots int64
	// stripeCount is how many times the numbering passes through slotOrder, taking an equal part of each worker's slots.
	// With one stripe, shards own whole workers. With several, each has a part of every worker, so that no shard can fill
	// one with long jobs, and a contract spreads over all machines. A large pool has one, which keeps each shard's packets
	// and cache lines on few workers.
	stripeCount int64
	// minRangeLength is the least subset.length.
	minRangeLength int
	addressCount   int
	// maxWorkerSlots is the most declared slots of one worker.
	maxWorkerSlots uint32
	// maxLendable is the largest worker.lendable or, unless isSplit, worker.pinLimit.
	maxLendable int32
	// maxReservedSlots is the most slots of one worker that no lent job can pin.
	maxReservedSlots int32
	// reservedWorker has room for the largest slot share; see reserveLargestShare. It is nil without workers.
	reservedWorker *worker
	// isSplit is set if the slots are divided into reserved and lendable ones; see allotSlots.
	isSplit bool
}

// rebuildPools lays out each pool's workers, with no slots allotted.
func (v *inventory) rebuildPools() {
	for _, p := range v.pools {
		for _, w := range p.workers {
			w.position = -1
			w.sets = 0
			w.slots, w.retainedSlots = 0, 0
			p.refreshWorker(w)
		}
		p.workers = p.workers[:0]
	}
	for _, w := range v.workers {
		if w.countsAsCapacity && w.declaredSlots > 0 {
			w.pool.workers = append(w.pool.workers, w)
		}
	}
	for _, p := range v.pools {
		p.layOutWorkers(max(len(v.catalog.Shards), 1))
	}
}

// layOutWorkers orders the workers by address, so that a range of positions needs few connections.
func (p *pool) layOutWorkers(shardCount int) {
	slices.SortFunc(p.workers, func(a, b *worker) int {
		return cmp.Or(cmp.Compare(a.addressHash, b.addressHash), cmp.Compare(a.id, b.id))
	})
	p.sets = newWorkerSets(len(p.workers))
	p.layout = layout{slotOrder: p.workers, minRangeLength: max(minRangeLength, minRangeLengthPerShard*shardCount)}
	p.stripeCount = 1
	if shardCount > 1 {
		p.stripeCount = int64(min(max(maxStripedPartCount/max(len(p.workers), 1), 1), maxStripeCount))
		// Hashing spreads the workers of one machine over the shards.
		p.slotOrder = slices.Clone(p.workers)
		slices.SortFunc(
			p.slotOrder,
			func(a, b *worker) int { return cmp.Compare(mixBits(uint64(a.id)), mixBits(uint64(b.id))) },
		)
	}
	capacityRPS := 0.0
	for position, w := range p.workers {
		w.position = int32(position)
		p.maxWorkerSlots = max(p.maxWorkerSlots, w.declaredSlots)
		if position == 0 || w.addressHash != p.workers[position-1].addressHash {
			p.addressCount++
			w.sibling = w
			w.addressRange.from = w.position
		} else {
			w.sibling = p.workers[position-1]
			w.sibling.sibling = w
			w.addressRange.from = w.sibling.addressRange.from
		}
		p.workers[w.addressRange.from].addressRange.to = w.position + 1
		p.slotCount += int64(w.declaredSlots)
		capacityRPS += float64(w.capacityRPS)
	}
	for _, w := range p.workers {
		w.addressRange = p.workers[w.addressRange.from].addressRange
	}
	if capacityRPS > 0 {
		p.nominal = float64(p.slotCount) / capacityRPS
	}
}

// getWeights returns each shard's part of the model's slots, which sum to 1.
func (v *inventory) getWeights(model protocol.ModelID) []float64 {
	weights := make([]float64, max(len(v.catalog.Shards), int(v.shard)+1))
	for _, allotment := range v.catalog.Allotments {
		if allotment.Model == model {
			for shard, weight := range allotment.Weights[:min(len(allotment.Weights), len(weights))] {
				weights[shard] = float64(weight)
			}
		}
	}
	return normalize(weights)
}

// normalize scales weights to a sum of 1. If all are 0, they become equal.
func normalize(weights []float64) []float64 {
	total := sumFloats(weights)
	for index := range weights {
		weights[index] /= total
		if total == 0 {
			weights[index] = 1 / float64(len(weights))
		}
	}
	return weights
}

func sumFloats(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

// slotRange is the slots from one index of layout.slotOrder up to another.
type slotRange struct{ from, to int64 }

func (r slotRange) countCommon(other slotRange) int32 {
	return int32(max(min(r.to, other.to)-max(r.from, other.from), 0))
}

// growIfEmpty gives an empty range one slot below limit. Another shard has it too, but both make progress.
func (r slotRange) growIfEmpty(limit int64) slotRange {
	from := min(r.from, limit-1)
	return slotRange{from, max(r.to, from+1)}
}

// divide returns the part of r that belongs to shard, by normalized weights.
func (r slotRange) divide(weights []float64, shard protocol.ShardID) slotRange {
	getBoundary := func(index int) int64 {
		return r.from + int64(math.Round(sumFloats(weights[:index])*float64(r.to-r.from)))
	}
	return slotRange{getBoundary(int(shard)), getBoundary(int(shard) + 1)}
}

// allotSlots sets each worker.slots to its count in this shard's ranges of slotOrder.
// A change of weights moves only the boundaries.
//
// With non-preemptive workers, the order begins with a reserved range for each shard's floors. Those depend on
// the contracts alone and hold no pinned job, so a change of weights never hands a pinned slot to a floor.
func (p *pool) allotSlots(weights []float64, shard protocol.ShardID) {
	var reserved, ownReserved slotRange
	p.isSplit = len(weights) > 1 && p.hasNonPreemptive
	if p.isSplit {
		reserves := make([]float64, len(weights))
		for index := range min(len(reserves), len(p.sharesByShard)) {
			reserves[index] = p.sharesByShard[index] * getReserveFactor(sumFloats(p.sharesByShard))
			weights[index] = max(weights[index]-reserves[index]/float64(p.slotCount), 0)
		}
		reserved.to = min(int64(math.Ceil(sumFloats(reserves))), p.slotCount)
		ownReserved, weights = reserved.divide(normalize(reserves), shard), normalize(weights)
		if int(shard) < len(p.sharesByShard) && p.sharesByShard[shard] > 0 {
			ownReserved = ownReserved.growIfEmpty(reserved.to)
		}
	}
	own := slotRange{reserved.to, p.slotCount}.divide(weights, shard)
	if ownReserved.from == ownReserved.to {
		own = own.growIfEmpty(p.slotCount)
	}
	p.allotted = p.allotted[:0]
	p.allottedSlots = 0
	p.maxLendable = 0
	p.maxReservedSlots = 0
	p.drained = false
	for _, w := range p.slotOrder {
		w.slots = 0
		w.lendable = 0
		w.retainedSlots = 0
		w.pinLimit = int32(w.declaredSlots)
		w.hasUsableOtherShardSlots = false
	}
	var slots slotRange
	for stripe := range p.stripeCount {
		for _, w := range p.slotOrder {
			declared := int64(w.declaredSlots)
			slots = slotRange{slots.to, slots.to + declared*(stripe+1)/p.stripeCount - declared*stripe/p.stripeCount}
			w.slots += slots.countCommon(ownReserved) + slots.countCommon(own)
			if w.nonPreemptive && p.isSplit {
				w.lendable += slots.countCommon(own)
				w.pinLimit -= slots.countCommon(reserved)
				w.hasUsableOtherShardSlots = w.hasUsableOtherShardSlots ||
					slots.countCommon(reserved) > slots.countCommon(ownReserved)
			}
		}
	}
	if p.hasNonPreemptive && !p.isSplit {
		p.spreadReserve()
	}
	p.reserveLargestShare()
	for _, w := range p.slotOrder {
		if w.nonPreemptive {
			p.maxReservedSlots = max(p.maxReservedSlots, int32(w.declaredSlots)-w.pinLimit)
		} else {
			p.maxReservedSlots = max(p.maxReservedSlots, int32(w.declaredSlots))
		}
	}
	p.reserveWidestJob()
	for _, w := range p.slotOrder {
		if !w.nonPreemptive || !p.isSplit {
			w.hasUsableOtherShardSlots = w.slots < int32(w.declaredSlots)
		}
		w.lendable = min(w.lendable, w.pinLimit)
		if p.isSplit {
			p.maxLendable = max(p.maxLendable, w.lendable)
		} else {
			p.maxLendable = max(p.maxLendable, w.pinLimit)
		}
		p.refreshWorker(w)
		if slots := w.slots - w.retainedSlots; slots > 0 {
			p.allotted, p.allottedSlots = append(p.allotted, w), p.allottedSlots+int64(slots)
		}
	}
}

// GetDemand returns, for each model, the slots that this shard could fill.
func (s *Scheduler) GetDemand() []protocol.Demand {
	demands := make([]protocol.Demand, 0, len(s.inventory.pools))
	for _, p := range s.inventory.pools {
		if len(p.flows) == 0 {
			continue
		}
		demand := p.getDemand(s.tickedAt)
		if len(s.inventory.catalog.Shards) > 1 {
			demand.HealthChanges = p.listHealthChanges()
			demand.HeldSlots = s.inventory.listHeldSlots(p)
			demand.CanRunTrials = s.tickedAt.Sub(p.bestEffortAssignedAt) < minTrialInterval
		}
		demands = append(demands, demand)
	}
	return demands
}

func (p *pool) getDemand(now protocol.Time) protocol.Demand {
	getCount := func(priority protocol.Priority) int32 { return p.counts[priority] + p.queuedCounts[priority] }
	demand := protocol.Demand{
		Model:      p.model,
		Borrowed:   uint32(getCount(protocol.PriorityBorrowed)),
		BestEffort: p.listClaims(now),
	}
	// Fluctuations go to other shards' workers. A larger step is reported at once.
	deviation := math.Sqrt(p.conformingMean)
	current := float64(getCount(protocol.PriorityConforming) - p.totals.unavailableConforming)
	required := max(p.conformingMean, current-reserveDeviations*deviation) + deviation/2
	required /= 1 + p.overlap // A job in transit holds no slot.
	if p.isSplit {
		required = float64(p.reserve) // no job could be preempted, so the slots must be allotted before a step in load
	}
	failedSlots := uint32(p.allottedSlots - int64(p.totals.slots))
	demand.Required = min(uint32(math.Ceil(required)), uint32(p.reserve)) + failedSlots
	demand.Reserve = uint32(p.reserve) + failedSlots
	return demand
}

// listClaims groups the best-effort tenants by powers of two of their demand for each unit of weight.
func (p *pool) listClaims(now protocol.Time) (claims []protocol.Claim) {
	const classesBelowOneSlot = 4
	var slots, weights [65]float64
	for _, f := range p.flows {
		assigned := float64(f.counts[protocol.PriorityBestEffort])
		queued := float64(f.queuedCounts[protocol.PriorityBestEffort])
		demand := max(f.usage, assigned/2) / (1 + p.overlap)
		if queued > 0 || f.refusedAt != 0 && now.Sub(f.refusedAt) < backlogMemory {
			// Gateways shed the rest of its demand unseen, so it may double with each allotment.
			demand = 2*max(f.usage, assigned) + queued + 1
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

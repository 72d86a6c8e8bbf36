package dispatch

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	// backlogMemory is how long after a refusal a tenant counts as backlogged.
	backlogMemory = 300 * time.Millisecond
	// With several shards and no cells, layout.stripeCount is maxStripedPartCount divided by the count of workers,
	// from 2 to maxStripeCount.
	maxStripedPartCount, maxStripeCount = 2 * catalog.MaxSharedPoolWorkers, 8
	// A rise of the assured load by stepDeviations standard deviations is a step, and no fluctuation.
	stepDeviations = 3
)

// layout says which of a pool's workers this shard and each gateway use.
type layout struct {
	// allotted has the workers with this shard's allottedSlots, and followedSlots sums pool.workers.
	allotted                     []*worker
	allottedSlots, followedSlots int64
	// In a pool without cells, slotOrder numbers all slots in an order that every shard computes alike.
	slotOrder []*worker
	// stripeCount is how many times the numbering passes through slotOrder, taking an equal part of each worker's slots.
	// With several, each shard has a part of every worker, so that none can fill one with long jobs, and a contract
	// spreads over all machines.
	stripeCount int64
	// minRangeLength is the least subset.length.
	minRangeLength int
	addressCount   int
	// maxWorkerSlots is the most declared slots of one worker.
	maxWorkerSlots uint32
	// maxUnreserved is the largest worker.unreserved.
	maxUnreserved int32
	// wideWorker keeps room for jobs of many sequences; see reserveSlots. It is nil without workers.
	wideWorker *worker
}

// updateFollowedWorkers updates v.workers if any pool has isLayoutStale, and returns those that each layout lacks.
func (v *inventory) updateFollowedWorkers() (added map[*pool][]*worker, isAnyStale bool) {
	if !slices.ContainsFunc(v.pools, func(p *pool) bool { return p.isLayoutStale }) {
		return nil, false
	}
	compareIDs := func(a, b *worker) int { return cmp.Compare(a.id, b.id) }
	v.workers = slices.DeleteFunc(mergeWorkers(v.workers, v.newWorkers, compareIDs), func(w *worker) bool {
		w.isInInventory = w.isFollowed
		return !w.isFollowed
	})
	v.newWorkers = nil
	added = map[*pool][]*worker{}
	for _, w := range v.workers {
		if w.position < 0 && w.belongsInLayout() {
			added[w.pool] = append(added[w.pool], w)
		}
	}
	return added, true
}

// mergeWorkers sorts added, and returns it merged with sorted, which it may overwrite.
func mergeWorkers(sorted, added []*worker, compare func(a, b *worker) int) []*worker {
	if len(added) == 0 {
		return sorted
	}
	slices.SortFunc(added, compare)
	merged := make([]*worker, 0, len(sorted)+len(added))
	for _, w := range added {
		index, _ := slices.BinarySearchFunc(sorted, w, compare)
		merged, sorted = append(append(merged, sorted[:index]...), w), sorted[index:]
	}
	return append(merged, sorted...)
}

// layOutWorkers orders the workers by address, so that a range of positions needs few connections. It allots no slots.
func (p *pool) layOutWorkers(added []*worker) {
	p.isLayoutStale = false
	p.workers = slices.DeleteFunc(p.workers, func(w *worker) bool {
		w.position, w.sets, w.slots = -1, 0, 0
		p.refreshWorker(w)
		return !w.belongsInLayout()
	})
	p.workers = mergeWorkers(p.workers, added, func(a, b *worker) int {
		return cmp.Or(cmp.Compare(a.addressHash, b.addressHash), cmp.Compare(a.id, b.id))
	})
	p.sets = newWorkerSets(len(p.workers))
	shardCount := p.scope.shardCount
	followedCells := shardCount * len(p.workers) / int(max(p.workerCount, 1))
	p.layout = layout{slotOrder: p.workers, minRangeLength: max(minRangeLength, minRangeLengthPerShard*followedCells)}
	p.stripeCount = 1
	if shardCount > 1 && !p.scope.hasCells {
		p.stripeCount = int64(min(maxStripedPartCount/max(len(p.workers), 1), maxStripeCount))
		// Hashing spreads the workers of one machine over the shards.
		p.slotOrder = slices.Clone(p.workers)
		slices.SortFunc(
			p.slotOrder,
			func(a, b *worker) int { return cmp.Compare(mixBits(uint64(a.id)), mixBits(uint64(b.id))) },
		)
	}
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
		p.followedSlots += int64(w.declaredSlots)
	}
	for _, w := range p.workers {
		w.addressRange = p.workers[w.addressRange.from].addressRange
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

// allotSlots sets each worker.slots. A shard without any gets one slot, which another shard has too, so that both make
// progress.
func (p *pool) allotSlots(weights []float64, shard protocol.ShardID) {
	if p.scope.hasCells {
		p.allotOwnedWorkers()
	} else {
		p.allotStripes(weights, shard)
	}
	p.allotted, p.allottedSlots, p.drained = p.allotted[:0], 0, false
	for _, w := range p.slotOrder {
		p.refreshWorker(w)
		if w.slots > 0 {
			p.allotted, p.allottedSlots = append(p.allotted, w), p.allottedSlots+int64(w.slots)
		}
	}
}

func (p *pool) allotOwnedWorkers() {
	ownsAny := false
	for _, w := range p.workers {
		if w.slots = 0; w.isOwned {
			w.slots, ownsAny = int32(w.declaredSlots), true
		}
	}
	if !ownsAny && len(p.workers) > 0 {
		p.workers[0].slots = 1
	}
}

// allotStripes gives each worker its count of slots in this shard's range of slotOrder.
func (p *pool) allotStripes(weights []float64, shard protocol.ShardID) {
	getBoundary := func(index int) int64 { return int64(math.Round(sumFloats(weights[:index]) * float64(p.slotCount))) }
	from := min(getBoundary(int(shard)), p.slotCount-1)
	to := max(getBoundary(int(shard)+1), from+1)
	for _, w := range p.slotOrder {
		w.slots = 0
	}
	var start int64
	for stripe := range p.stripeCount {
		for _, w := range p.slotOrder {
			declared := int64(w.declaredSlots)
			end := start + declared*(stripe+1)/p.stripeCount - declared*stripe/p.stripeCount
			w.slots += int32(max(min(end, to)-max(start, from), 0))
			start = end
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
	// Fluctuations go to other shards' workers. A larger step is reported at once.
	deviation := math.Sqrt(p.assuredMean)
	current := float64(p.countAssuredSlots() + p.queuedAssured)
	required := (max(p.assuredMean, current-stepDeviations*deviation) + deviation/2) / (1 + p.overlap)
	failedSlots := uint32(p.allottedSlots - int64(p.totals.slots))
	requiredSlots := min(int32(math.Ceil(required)), p.shardReserve)
	return protocol.Demand{
		Model:      p.model,
		Required:   uint32(requiredSlots) + failedSlots,
		Reserve:    uint32(p.shardReserve) + failedSlots,
		Borrowed:   uint32(min(p.queuedAssured+p.counts[rankOverdue], p.getSpareSlots())),
		BestEffort: p.listClaims(now),
	}
}

// listClaims groups the best-effort tenants by powers of two of their demand for each unit of weight.
func (p *pool) listClaims(now protocol.Time) (claims []protocol.Claim) {
	const classesBelowOneSlot = 4
	var slots, weights [65]float64
	for _, f := range p.flows {
		assigned := float64(f.counts[rankBestEffort])
		queued := float64(f.queuedBestEffort)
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

package dispatch

import (
	"math"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// In a large pool, a shard fills the workers of its cell. Its conforming jobs overflow to a sample of the other
// workers, and it keeps no layout, timers or health for the rest. See journal/worker-cells.md.

const (
	// minOverflowCells is the least size of the sample, in mean cells.
	minOverflowCells = 2
	// overflowReserveFactor times the shard's reserve is the least size too. P7 requires a fifth of all slots to be
	// beyond the floors, so the sample then has room for the whole reserve.
	overflowReserveFactor = 5
)

// poolCapacity sums all of a pool's workers that count as capacity, followed or not.
type poolCapacity struct {
	workerCount, slotCount      int64
	capacityRPS, capacityTokens uint64
	// nonPreemptiveCount counts those with isCountedNonPreemptive.
	nonPreemptiveCount int64
}

// scope selects the workers that a shard follows in one pool.
type scope struct {
	shardCount int
	// hasCells is set if each worker belongs to one cell.
	hasCells bool
	// sampleBits is 0 if the shard follows every worker. Otherwise the sample is one in 2^sampleBits.
	sampleBits int
}

// setCapacity updates the pool's sums after any change of w, and reports whether w has entered or left them.
func (w *worker) setCapacity(countsAsCapacity bool) (changed bool) {
	p := w.pool
	if w.isCountedNonPreemptive {
		p.nonPreemptiveCount--
	}
	w.isCountedNonPreemptive = countsAsCapacity && (w.unaryTokenTime != 0 && p.minDeadline > 0 || w.isCancelTooSlow())
	if w.isCountedNonPreemptive {
		p.nonPreemptiveCount++
	}
	if countsAsCapacity == w.countsAsCapacity {
		return false
	}
	sign := int64(1)
	if !countsAsCapacity {
		sign = -1
	}
	w.countsAsCapacity = countsAsCapacity
	p.workerCount += sign
	p.slotCount += sign * int64(w.declaredSlots)
	p.capacityRPS += uint64(sign * int64(w.capacityRPS))
	p.capacityTokens += uint64(sign * int64(w.capacityTokens))
	if p.capacityRPS > 0 {
		p.nominal = float64(p.slotCount) / float64(p.capacityRPS)
	}
	p.refreshWorker(w)
	return true
}

// computeScope requires current budgets.
func (p *pool) computeScope(shardCount int) scope {
	computed := scope{shardCount: shardCount, hasCells: shardCount > 1 && p.workerCount > catalog.MaxSharedPoolWorkers}
	// All shards must agree on the reserved slots of non-preemptive workers, which depend on the whole pool.
	if !computed.hasCells || p.nonPreemptiveCount > 0 {
		return computed
	}
	reserveFraction := float64(p.shardReserve) / float64(p.slotCount)
	fraction := max(minOverflowCells/float64(shardCount), overflowReserveFactor*reserveFraction)
	if sampleBits := int(-math.Log2(fraction)); sampleBits > 1 { // Half a pool saves too little.
		computed.sampleBits = sampleBits
	}
	return computed
}

// updateScopes follows updateContracts. It visits all workers only if a scope or a shortest deadline has changed.
func (v *inventory) updateScopes() {
	for _, p := range v.pools {
		if p.countedDeadline != p.minDeadline {
			p.countedDeadline, p.isLayoutStale = p.minDeadline, true
			v.visitListedWorkers(p, func(w *worker) { w.setCapacity(w.countsAsCapacity) })
		}
		if next := p.computeScope(max(len(v.catalog.Shards), 1)); next != p.scope {
			p.scope, p.isLayoutStale = next, true
			v.visitListedWorkers(p, v.reviewWorker)
		}
	}
}

func (v *inventory) visitListedWorkers(p *pool, visit func(*worker)) {
	for _, w := range v.workersByID {
		if w != nil && w.isListed && w.pool == p {
			visit(w)
		}
	}
}

// updateCells applies the changes of catalog.WorkerCells.
func (v *inventory) updateCells(previous *catalog.Catalog) {
	for before, after := range v.catalog.WorkerCells.Changes(previous.WorkerCells) {
		if after == nil || before != nil && *before == *after {
			continue
		}
		if w := v.lookUpWorker(after.Worker); w != nil {
			v.reviewWorker(w)
		}
	}
}

// reviewWorker decides whether the shard owns and follows w, and marks the layout as stale if that changes it.
func (v *inventory) reviewWorker(w *worker) {
	p := w.pool
	isOwned := p.scope.hasCells && v.catalog.GetWorkerCell(w.id) == v.shard
	// A shift by 64 bits yields 0.
	isFollowed := w.isListed && (isOwned || hashWorkerForShard(w.id, v.shard)>>(64-p.scope.sampleBits) == 0)
	if isFollowed && !w.isInInventory {
		w.isInInventory, v.newWorkers = true, append(v.newWorkers, w)
	}
	p.isLayoutStale = p.isLayoutStale || isOwned != w.isOwned || isFollowed != w.isFollowed ||
		w.belongsInLayout() != (w.position >= 0)
	w.isOwned, w.isFollowed = isOwned, isFollowed
}

func (w *worker) belongsInLayout() bool { return w.isFollowed && w.countsAsCapacity }

// hashWorkerForShard gives each shard an independent sample.
func hashWorkerForShard(id protocol.WorkerID, shard protocol.ShardID) uint64 {
	hash := mixBits(uint64(id)<<16 | uint64(shard))
	return mixBits(hash ^ hash>>32)
}

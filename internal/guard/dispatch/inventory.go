package dispatch

import (
	"github.com/zeebo/xxh3"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// inventory has the pools, workers and flows, and keeps them in line with the catalog.
type inventory struct {
	shard     protocol.ShardID
	catalog   *catalog.Catalog
	planIndex int

	pools        []*pool
	poolsByModel idTable[protocol.ModelID, pool]
	workers      []*worker // as in catalog.Workers
	// workersByID also holds unlisted workers of restored jobs. It costs a pointer
	// for each past registration, and saves a map lookup for each proposed worker.
	workersByID    []*worker
	workersVersion uint64
	// checkedIndex is the element of workers that checkWorkers checked last.
	checkedIndex int
}

func (v *inventory) applyCatalog(now protocol.Time, next *catalog.Catalog) {
	previous := v.catalog
	v.catalog = next
	tenantsChanged := !previous.Tenants.IsSame(next.Tenants)
	layoutChanged := len(previous.Shards) != len(next.Shards)
	if !previous.Workers.IsSame(next.Workers) && v.updateWorkers(now) {
		layoutChanged = true
	}
	if layoutChanged {
		v.rebuildPools()
	}
	if tenantsChanged {
		v.updateWeights()
	}
	planIndex := max(next.Plans.FindIndex(now.Window()), 0)
	contractsChanged := layoutChanged || tenantsChanged || planIndex != v.planIndex ||
		!catalog.IsSameList(previous.Plans, next.Plans)
	if contractsChanged {
		v.planIndex = planIndex
		v.updateContracts()
	}
	if contractsChanged || !catalog.IsSameList(previous.Allotments, next.Allotments) {
		for _, p := range v.pools {
			p.allotSlots(v.getWeights(p.model), v.shard)
		}
	}
	if layoutChanged || !catalog.IsSameList(previous.Suspects, next.Suspects) {
		v.updateSuspects(now)
	}
	if tenantsChanged || !catalog.IsSameList(previous.HeldSlots, next.HeldSlots) {
		v.updateFormerShardSlots()
	}
	for index := range next.Models {
		v.getPool(next.Models[index].ID).shortfall = next.Models[index].GetShortfallRPS() > 0
	}
}

// getEntry returns the element at index, after growing table to hold it.
func getEntry[T any](table *[]T, index int) *T {
	if index >= len(*table) {
		*table = append(*table, make([]T, index+1-len(*table))...)
	}
	return &(*table)[index]
}

func (v *inventory) getPool(model protocol.ModelID) *pool {
	p := v.poolsByModel.get(model)
	if p == nil {
		p = &pool{
			model:       model,
			overhead:    initialOverhead,
			cost:        newCostModel(),
			failedLinks: map[protocol.Incarnation]map[*worker]*failedLink{},
			subsets:     map[protocol.Incarnation]*subset{},
		}
		v.poolsByModel.put(model, p)
		v.pools = append(v.pools, p)
	}
	return p
}

func (v *inventory) lookUpWorker(id protocol.WorkerID) *worker {
	if int(id) >= len(v.workersByID) {
		return nil
	}
	return v.workersByID[id]
}

// getWorker returns the worker's state, which has no slots until the catalog lists it.
// After a control restore, id may name both a lost worker with open tickets and a listed worker of another model.
func (v *inventory) getWorker(id protocol.WorkerID, model protocol.ModelID) *worker {
	entry := getEntry(&v.workersByID, int(id))
	if *entry != nil && (*entry).pool.model == model {
		return *entry
	}
	w := &worker{workerLoad: workerLoad{id: id, pool: v.getPool(model), position: -1}}
	if *entry == nil || (*entry).catalogVersion == 0 {
		*entry = w
	}
	return w
}

// updateWorkers follows catalog.Workers and reports whether the set that counts as capacity, or its
// preemptive part, changed.
func (v *inventory) updateWorkers(now protocol.Time) (changed bool) {
	v.workersVersion++
	previous := v.workers
	v.workers = make([]*worker, 0, v.catalog.Workers.Len())
	for entry := range v.catalog.Workers.All() {
		w := v.getWorker(entry.ID, entry.ModelID)
		if w.catalogVersion == 0 {
			w.declaredSlots, w.capacityRPS = entry.Slots, entry.CapacityRPS
			w.capacityTokens = entry.CapacityTokens
			w.addressHash = xxh3.HashString(entry.Address)
		}
		v.workers, w.catalogVersion = append(v.workers, w), v.workersVersion
		changed = changed || w.countsAsCapacity != entry.CountsAsCapacity()
		changed = changed || (w.cancelDelay < 0) != (entry.CancelDelay < 0) && entry.UnaryTokenTime != 0
		w.cancelDelay = entry.CancelDelay.Seconds()
		changed = changed || w.position >= 0 && (w.nonPreemptive && !w.pinsOnlyUnary) != w.isCancelTooSlow()
		changed = changed || w.unaryTokenTime != newTokenTime(entry.UnaryTokenTime)
		w.unaryTokenTime = newTokenTime(entry.UnaryTokenTime)
		changed = changed || w.prefillTokenTime != newTokenTime(entry.PrefillTokenTime)
		w.prefillTokenTime = newTokenTime(entry.PrefillTokenTime)
		w.countsAsCapacity = entry.CountsAsCapacity()
		if entry.Liveness != catalog.Live {
			w.setState(now, stateSilent)
		} else if w.state == stateSilent {
			w.setState(now, w.getStateBySpeed())
		}
	}
	for _, w := range previous {
		if w.catalogVersion != v.workersVersion {
			changed = changed || w.countsAsCapacity
			v.workersByID[w.id] = nil
		}
	}
	return changed
}

func (v *inventory) updateWeights() {
	for _, p := range v.pools {
		p.backlogWeight = 0
		for _, f := range p.flows {
			f.weight = v.getWeight(f.tenant)
			if f.queuedBestEffort > 0 {
				p.backlogWeight += f.weight
			}
		}
	}
}

package dispatch

import (
	"cmp"
	"maps"
	"slices"
	"time"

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
	// workers are those with isFollowed, in ID order, and newWorkers those that the next updateFollowedWorkers adds.
	workers, newWorkers []*worker
	// workersByID has every listed worker, and the unlisted workers of restored jobs. It costs a pointer
	// for each past registration, and saves a map lookup for each proposed worker.
	workersByID []*worker
	// checkedIndex is the element of workers that checkWorkers checked last.
	checkedIndex int
}

// applyCatalog costs about the count of changed entities, plus that of the followed workers if a pool has changed.
func (v *inventory) applyCatalog(now protocol.Time, next *catalog.Catalog) {
	previous := v.catalog
	v.catalog = next
	weightsChanged, shardsChanged := v.compareTenants(previous)
	if weightsChanged {
		v.updateWeights()
	}
	shardsChanged = shardsChanged || len(previous.Shards) != len(next.Shards)
	poolsChanged := v.updateWorkers(now, previous)
	hasNewOwners := shardsChanged || !catalog.IsSameList(previous.Ownerships, next.Ownerships)
	dueModels := v.selectDueModels(now, previous, hasNewOwners)
	contractsChanged := poolsChanged || len(dueModels) > 0
	if contractsChanged {
		v.updateContracts(dueModels)
		v.updateScopes()
	}
	v.updateCells(previous)
	added, layoutChanged := v.updateFollowedWorkers()
	allotmentsChanged := !catalog.IsSameList(previous.Allotments, next.Allotments)
	for _, p := range v.pools {
		reserveChanged := p.isLayoutStale || contractsChanged && p.hasNonPreemptive
		if p.isLayoutStale {
			p.layOutWorkers(added[p])
		}
		if reserveChanged {
			p.reserveSlots()
		}
		if reserveChanged || allotmentsChanged && !p.scope.hasCells {
			p.allotSlots(v.getWeights(p.model), v.shard)
		}
		p.drained = p.drained && !contractsChanged
	}
	if layoutChanged || !catalog.IsSameList(previous.Suspects, next.Suspects) {
		v.updateSuspects(now)
	}
	if shardsChanged || !catalog.IsSameList(previous.HeldSlots, next.HeldSlots) {
		v.updateFormerShardSlots()
	}
	for index := range next.Models {
		v.getPool(next.Models[index].ID).shortfall = next.Models[index].GetShortfallRPS() > 0
	}
}

// A pool's terms cost about 0.3 µs for each contract. With largePoolContracts, they follow the changes of scheduled
// plans at most once in each largePoolInterval, which is well below the time until such a plan begins.
const (
	largePoolContracts = 2000
	largePoolInterval  = 250 * time.Millisecond
)

// selectDueModels sets planIndex, and returns the models whose pools need updateContracts now.
func (v *inventory) selectDueModels(
	now protocol.Time,
	previous *catalog.Catalog,
	hasNewOwners bool,
) map[protocol.ModelID]bool {
	before := previous.Plans[v.planIndex:]
	v.planIndex = max(v.catalog.Plans.FindIndex(now.Window()), 0)
	after := v.catalog.Plans[v.planIndex:]
	for _, model := range slices.Sorted(maps.Keys(listChangedModels(before, after))) {
		v.getPool(model).hasNewContracts = true
	}
	hasSameStart := len(before) > 0 && len(after) > 0 && before[0].From == after[0].From
	models := map[protocol.ModelID]bool{}
	for _, p := range v.pools {
		mayWait := hasSameStart && len(p.contracts) >= largePoolContracts && now.Sub(p.termsUpdatedAt) < largePoolInterval
		if hasNewOwners || p.hasNewCapacity || p.hasNewContracts && !mayWait {
			models[p.model], p.hasNewCapacity, p.hasNewContracts, p.termsUpdatedAt = true, false, false, now
		}
	}
	return models
}

// listChangedModels returns the models whose contracts may differ between the plans of previous and those of next.
func listChangedModels(previous, next catalog.Plans) map[protocol.ModelID]bool {
	models := map[protocol.ModelID]bool{}
	getPlan := func(plans catalog.Plans, window protocol.Window) *catalog.Plan {
		if len(plans) > 0 {
			window = max(window, plans[0].From)
		}
		return plans.FindPlan(window)
	}
	var windows []protocol.Window
	for _, plan := range slices.Concat(previous, next) {
		windows = append(windows, plan.From)
	}
	slices.Sort(windows)
	for _, window := range slices.Compact(windows) {
		maps.Copy(models, getPlan(next, window).ListChangedModels(getPlan(previous, window)))
	}
	return models
}

// compareTenants reports whether the weight of a flow, and the shard of a tenant, may differ from those in previous.
func (v *inventory) compareTenants(previous *catalog.Catalog) (weightsChanged, shardsChanged bool) {
	if previous.Tenants.Len() == 0 {
		return !previous.Tenants.IsSame(v.catalog.Tenants), !previous.Tenants.IsSame(v.catalog.Tenants)
	}
	for before, after := range v.catalog.Tenants.Changes(previous.Tenants) {
		if before != nil && after != nil {
			weightsChanged = weightsChanged || before.Weight != after.Weight
			shardsChanged = shardsChanged || before.Shard != after.Shard
			continue
		}
		id := cmp.Or(before, after).ID // A gateway with a newer catalog may have sent its requests.
		weightsChanged = weightsChanged ||
			slices.ContainsFunc(v.pools, func(p *pool) bool { return p.flowsByTenant.get(id) != nil })
	}
	return weightsChanged, shardsChanged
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
			model:         model,
			isLayoutStale: true,
			overhead:      initialOverhead,
			cost:          newCostModel(),
			failedLinks:   map[protocol.Incarnation]map[*worker]*failedLink{},
			subsets:       map[protocol.Incarnation]*subset{},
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
	if *entry == nil || !(*entry).isListed {
		*entry = w
	}
	return w
}

// updateWorkers applies the changes of catalog.Workers, and reports whether any pool's capacity or layout changed.
func (v *inventory) updateWorkers(now protocol.Time, previous *catalog.Catalog) (changed bool) {
	for before, after := range v.catalog.Workers.Changes(previous.Workers) {
		if before != nil && (after == nil || after.ModelID != before.ModelID) {
			w := v.workersByID[before.ID]
			w.pool.hasNewCapacity = w.setCapacity(false) || w.pool.hasNewCapacity
			changed = changed || w.pool.hasNewCapacity
			w.isListed, v.workersByID[w.id] = false, nil
			v.reviewWorker(w)
		}
		if after != nil {
			w := v.getWorker(after.ID, after.ModelID)
			w.pool.hasNewCapacity = w.applyEntry(now, after) || w.pool.hasNewCapacity
			changed = changed || w.pool.hasNewCapacity
			v.reviewWorker(w)
		}
	}
	return changed
}

// applyEntry reports whether the worker's capacity, or what it can cancel, changed.
func (w *worker) applyEntry(now protocol.Time, entry *catalog.Worker) (changed bool) {
	if !w.isListed {
		w.isListed, w.declaredSlots, w.capacityRPS = true, entry.Slots, entry.CapacityRPS
		w.capacityTokens, w.addressHash = entry.CapacityTokens, xxh3.HashString(entry.Address)
	}
	changed = (w.cancelDelay < 0) != (entry.CancelDelay < 0) && entry.UnaryTokenTime != 0 ||
		w.unaryTokenTime != newTokenTime(entry.UnaryTokenTime) || w.prefillTokenTime != newTokenTime(entry.PrefillTokenTime)
	wasCancelTooSlow := w.isCancelTooSlow()
	w.cancelDelay = entry.CancelDelay.Seconds()
	w.unaryTokenTime, w.prefillTokenTime = newTokenTime(entry.UnaryTokenTime), newTokenTime(entry.PrefillTokenTime)
	changed = w.setCapacity(entry.CountsAsCapacity() && w.declaredSlots > 0) || changed ||
		wasCancelTooSlow != w.isCancelTooSlow()
	w.pool.isLayoutStale = w.pool.isLayoutStale || changed && w.isFollowed
	if entry.Liveness != catalog.Live {
		w.setState(now, stateSilent)
	} else if w.state == stateSilent {
		w.setState(now, w.getStateBySpeed())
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

package dispatch

import (
	"github.com/zeebo/xxh3"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// SetCatalog updates the workers, contracts, weights, allotments and settings.
// The first call precedes all other methods.
func (s *Scheduler) SetCatalog(now protocol.Time, next *catalog.Catalog) {
	previous := s.catalog
	s.catalog = next
	tenantsChanged := !catalog.IsSameList(previous.Tenants, next.Tenants)
	layoutChanged := len(previous.Shards) != len(next.Shards)
	if !catalog.IsSameList(previous.Workers, next.Workers) && s.updateWorkers(now) {
		layoutChanged = true
	}
	if layoutChanged {
		s.rebuildPools()
	}
	if tenantsChanged {
		s.updateWeights()
	}
	planIndex := max(next.Plans.FindIndex(now.Window()), 0)
	contractsChanged := layoutChanged || tenantsChanged || planIndex != s.planIndex ||
		!catalog.IsSameList(previous.Plans, next.Plans)
	if contractsChanged {
		s.planIndex = planIndex
		s.updateContracts()
	}
	if contractsChanged || !catalog.IsSameList(previous.Allotments, next.Allotments) {
		for _, p := range s.pools {
			p.allotSlots(s.getWeights(p.model), s.config.Shard)
		}
	}
	if layoutChanged || !catalog.IsSameList(previous.Suspects, next.Suspects) {
		s.updateSuspects(now)
	}
	for index := range next.Models {
		s.getPool(next.Models[index].ID).shortfall = next.Models[index].GetShortfallRPS() > 0
	}
}

// getEntry returns the element at index, after growing table to hold it.
func getEntry[T any](table *[]T, index int) *T {
	if index >= len(*table) {
		*table = append(*table, make([]T, index+1-len(*table))...)
	}
	return &(*table)[index]
}

func (s *Scheduler) getPool(model protocol.ModelID) *pool {
	entry := getEntry(&s.poolsByModel, int(model))
	if *entry == nil {
		*entry = &pool{
			model:    model,
			overhead: initialOverhead,
			cost:     newCostModel(),
			subsets:  map[protocol.Incarnation]*subset{},
		}
		s.pools = append(s.pools, *entry)
	}
	return *entry
}

func (s *Scheduler) lookUpWorker(id protocol.WorkerID) *worker {
	if int(id) >= len(s.workersByID) {
		return nil
	}
	return s.workersByID[id]
}

// getWorker returns the worker's state, which has no slots until the catalog lists it.
func (s *Scheduler) getWorker(id protocol.WorkerID, model protocol.ModelID) *worker {
	entry := getEntry(&s.workersByID, int(id))
	if *entry == nil {
		*entry = &worker{id: id, pool: s.getPool(model), position: -1}
	}
	return *entry
}

// updateWorkers follows catalog.Workers and reports whether the set that counts as capacity, or its
// preemptive part, changed.
func (s *Scheduler) updateWorkers(now protocol.Time) (changed bool) {
	s.workersVersion++
	previous := s.workers
	s.workers = make([]*worker, len(s.catalog.Workers))
	for index := range s.catalog.Workers {
		entry := &s.catalog.Workers[index]
		w := s.getWorker(entry.ID, entry.ModelID)
		if w.catalogVersion == 0 {
			w.declaredSlots, w.capacityRPS = entry.Slots, entry.CapacityRPS
			w.addressHash = xxh3.HashString(entry.Address)
		}
		s.workers[index], w.catalogVersion = w, s.workersVersion
		changed = changed || w.countsAsCapacity != entry.CountsAsCapacity()
		w.cancelDelay = entry.CancelDelay.Seconds()
		changed = changed || w.position >= 0 && w.nonPreemptive != w.isCancelTooSlow()
		changed = changed || w.prefillTokenTime != entry.PrefillTokenTime.Seconds()
		w.prefillTokenTime = entry.PrefillTokenTime.Seconds()
		w.countsAsCapacity = entry.CountsAsCapacity()
		if entry.Liveness != catalog.Live {
			w.setState(now, stateSilent)
		} else if w.state == stateSilent {
			w.setState(now, w.getStateBySpeed())
		}
	}
	for _, w := range previous {
		if w.catalogVersion != s.workersVersion {
			changed = changed || w.countsAsCapacity
			s.workersByID[w.id] = nil
		}
	}
	return changed
}

func (s *Scheduler) updateWeights() {
	for _, p := range s.pools {
		p.backlogWeight = 0
		for tenant, f := range p.flowsByTenant {
			if f == nil {
				continue
			}
			f.weight = s.getWeight(protocol.TenantID(tenant))
			if f.queuedCounts[protocol.PriorityBestEffort] > 0 {
				p.backlogWeight += f.weight
			}
		}
	}
}

// updateContracts derives the slot shares from the current and the scheduled
// plans, so that slots are reserved before a higher floor takes effect.
func (s *Scheduler) updateContracts() {
	for _, p := range s.pools {
		for _, f := range p.contracts {
			f.share = 0
			f.burst = 0
			f.deadline = 0
		}
		p.contracts = p.contracts[:0]
		p.shareSum = 0
		p.sharesByShard = nil
		p.minDeadline = 0
	}
	for _, plan := range s.catalog.Plans[s.planIndex:] {
		shares := map[*pool][]float64{}
		for index := range plan.Contracts {
			contract := &plan.Contracts[index]
			if tenant := s.catalog.GetTenant(contract.Tenant); tenant != nil && contract.FloorRPS > 0 {
				p := s.addContract(contract, tenant)
				byShard := shares[p]
				*getEntry(&byShard, int(tenant.Shard)) += float64(contract.FloorRPS) * p.nominal
				shares[p] = byShard
				share := getEntry(&p.sharesByShard, int(tenant.Shard))
				*share = max(*share, byShard[tenant.Shard])
			}
		}
	}
	for _, p := range s.pools {
		p.updateLimits()
		p.updatePromptLimit()
		p.drained, p.isAllNonPreemptive = false, len(p.workers) > 0
		for _, w := range p.workers {
			w.nonPreemptive = w.isCancelTooSlow()
			p.isAllNonPreemptive = p.isAllNonPreemptive && w.nonPreemptive
		}
	}
}

// addContract adds a contract of tenant, and returns its pool. During a move, both shards serve the contract.
func (s *Scheduler) addContract(contract *catalog.Contract, tenant *catalog.Tenant) *pool {
	// The deadlines of every shard count, because workers pass between shards.
	p := s.getPool(contract.Model)
	deadline := max(contract.Deadline, time.Millisecond).Seconds()
	if p.minDeadline == 0 || deadline < p.minDeadline {
		p.minDeadline = deadline
	}
	if !s.catalog.HasOwner(tenant, s.config.Shard, catalog.OwnerSealing) {
		return p
	}
	f := s.getFlow(&protocol.Features{Tenant: contract.Tenant, Model: contract.Model})
	if f.deadline == 0 {
		p.contracts, f.deadline = append(p.contracts, f), deadline
		f.maxRequestTokens = contract.MaxRequestTokens
	}
	share := max(f.share, float64(contract.FloorRPS)*p.nominal)
	p.shareSum += share - f.share
	f.share = share
	f.burst = max(f.burst, float64(contract.Burst), 1)
	f.deadline = min(f.deadline, deadline)
	return p
}

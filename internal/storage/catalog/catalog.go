// Package catalog is the replicated state of the control group: members, shards,
// tenants, keys, contracts, workers and reservations. A Catalog is immutable, so
// any goroutine may read one; each control log entry is a Change that yields the
// next. Gateways follow the same changes.
package catalog

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A change is encoded in formatVersion plus its cluster version. Version 10 has a field of Worker that is now ignored.
const (
	silencesFormatVersion  = 2
	suspectsFormatVersion  = 3
	restoreFormatVersion   = 4 // adds Restore, Ownerships, ChecksReservations, 8 predecessors and PrefillTokenTime
	fencingFormatVersion   = 5 // adds the fencing tokens, Worker.ResultRetention and Worker.Predecessors
	heldSlotsFormatVersion = 6 // adds HeldSlots, and key IDs of over 32 bits
	tenantIDsFormatVersion = 7 // adds TenantIDsEpoch
	creationsFormatVersion = 8 // adds ShardCreations
	unmergedFormatVersion  = 9 // adds UnmergedShards, and gaps in the tenant and model IDs
	formatVersion          = 11
)

// Change is one control log entry. Each list holds the new values of the
// entities that changed. A snapshot is a Change that lists everything.
type Change struct {
	// ClusterVersion selects the format. The first change with a higher one than the catalog's finalizes an upgrade.
	ClusterVersion codec.ClusterVersion

	Version uint64 // of the catalog that this change yields
	Time    protocol.Time
	// Elapsed is the lease clock: monotonic time during which the group had a leader.
	Elapsed time.Duration
	// RenewedAt is the Elapsed of the latest change that listed every worker with missed heartbeats.
	RenewedAt time.Duration
	// Actor is the admin token that caused the change, or 0.
	Actor        protocol.KeyID
	LastWorkerID protocol.WorkerID

	Settings       []Settings // at most one
	Members        []Member
	Shards         []Shard
	Tenants        []Tenant
	Models         []Model
	Keys           []Key
	Workers        []Worker
	RemovedWorkers []protocol.WorkerID // in ascending order
	Allotments     []Allotment
	// Plans replaces all plans if PlansVersion is not 0. A decoded change can have PlanEdits of the catalog's instead.
	PlansVersion uint64
	Plans        Plans
	PlanEdits    PlanEdits
	// FutureContracts replaces the whole list if ReplacesFutureContracts is set.
	FutureContracts         []Contract
	ReplacesFutureContracts bool
	// FutureEdits, from cluster version 1, can replace those two in a decoded change. It edits the list as one plan.
	FutureEdits PlanEdits
	// PendingDecreases replaces the whole list.
	PendingDecreases []PendingDecrease
	// Silences, in ascending order, change workers that are not in Workers.
	Silences []Silence
	Suspects []Suspects
	// ChecksReservations makes every replica check the reservations of this and all later changes.
	ChecksReservations bool
	// Restore replaces the catalog's if its Epoch is not 0.
	Restore Restore
	// Ownerships change only together with PlansVersion.
	Ownerships Ownerships
	// FencingTokens are appended to the catalog's.
	FencingTokens FencingTokens
	// SubjectTokens replace the catalog's tokens of the same subjects.
	SubjectTokens SubjectTokens
	// HeldSlots replace the catalog's entries of the same models.
	HeldSlots []ModelHeldSlots
	// TenantIDsEpoch replaces the catalog's if it is not 0.
	TenantIDsEpoch protocol.ClusterEpoch
	// ShardCreations omits the shards of epoch 0.
	ShardCreations []ShardCreation
	// UnmergedShards replace the catalog's entries of the same shards.
	UnmergedShards []UnmergedShard
	// ResultStores replaces the whole list, unless it is empty.
	ResultStores []ResultStore
	// RemovedGateways applies before Gateways, of which later elements replace earlier ones.
	Gateways        []protocol.GatewayRegistration
	RemovedGateways []protocol.Incarnation
	// GatewayRegistryStart replaces the catalog's if it is not 0.
	GatewayRegistryStart protocol.Time
	// Traffic replaces the catalog's entries of the same models.
	Traffic []protocol.Traffic
	// Revocations are merged into the catalog's.
	Revocations protocol.Revocations
	// Survival replaces the catalog's unless it is SurvivalUnset.
	Survival Survival
	// Clocks replaces the catalog's if it has a period.
	Clocks Clocks
	// ListedModels replace the catalog's entries of the same IDs.
	ListedModels []ListedModel
	// WorkerCells replace the catalog's entries of the same workers. RemovedWorkers applies afterwards.
	WorkerCells []WorkerCell
	// TimeoutDecrease is set only in a snapshot, and encoded from cluster version 1.
	TimeoutDecrease TimeoutDecrease
	// Checkpoint does not alter the catalog.
	Checkpoint CheckpointPart
}

// Code implements codec.Codable.
func (h *Change) Code(c *codec.Coder) {
	version := codec.BeginFormat(c, formatVersion, &h.ClusterVersion)
	codec.Uint(c, &h.Version)
	codec.Int(c, &h.Time)
	codec.Duration(c, &h.Elapsed)
	codec.Delta(c, &h.RenewedAt, h.Elapsed)
	codec.Uint(c, &h.Actor)
	codec.Uint(c, &h.LastWorkerID)
	codec.Slice(c, &h.Settings)
	codec.Slice(c, &h.Members)
	codec.Slice(c, &h.Shards)
	codec.Slice(c, &h.Tenants)
	codec.Slice(c, &h.Models)
	codec.Slice(c, &h.Keys)
	codec.Slice(c, &h.Workers)
	codec.SliceFunc(c, &h.RemovedWorkers, codec.Uint[protocol.WorkerID])
	codec.Slice(c, &h.Allotments)
	codec.Uint(c, &h.PlansVersion)
	if version >= formatVersion {
		h.Plans.CodeEditsOfNothing(c)
		h.PlanEdits.Code(c)
	} else {
		h.Plans, h.PlanEdits = nil, nil // Only old entries are in that format, and they are only decoded.
		codec.Slice(c, (*[]Plan)(&h.Plans))
	}
	codec.Slice(c, &h.PendingDecreases)
	if version >= silencesFormatVersion {
		codec.Slice(c, &h.Silences)
	} else if c.IsDecoding() {
		h.Silences = nil
	}
	if version >= suspectsFormatVersion {
		codec.Slice(c, &h.Suspects)
	} else if c.IsDecoding() {
		h.Suspects = nil
	}
	if c.IsDecoding() {
		h.Ownerships = nil
	}
	if version >= restoreFormatVersion {
		h.Restore.Code(c)
		hasOwnerships := len(h.Ownerships) > 0
		codec.Flags(c, &h.ChecksReservations, &hasOwnerships)
		if hasOwnerships {
			codec.Slice(c, (*[]Ownership)(&h.Ownerships))
		}
	} else if c.IsDecoding() {
		h.Restore = Restore{}
		h.ChecksReservations = false
	}
	if version >= fencingFormatVersion {
		codec.SliceFunc(c, (*[]uint64)(&h.FencingTokens), codec.Uint[uint64])
		codec.Slice(c, (*[]SubjectToken)(&h.SubjectTokens))
	} else if c.IsDecoding() {
		h.FencingTokens, h.SubjectTokens = nil, nil
	}
	if version >= heldSlotsFormatVersion {
		codec.Slice(c, &h.HeldSlots)
	} else if c.IsDecoding() {
		h.HeldSlots = nil
	}
	if version >= tenantIDsFormatVersion {
		codec.Uint(c, &h.TenantIDsEpoch)
	} else if c.IsDecoding() {
		h.TenantIDsEpoch = 0
	}
	if version >= creationsFormatVersion {
		codec.Slice(c, &h.ShardCreations)
	} else if c.IsDecoding() {
		h.ShardCreations = nil
	}
	if version >= unmergedFormatVersion {
		codec.Slice(c, &h.UnmergedShards)
	} else if c.IsDecoding() {
		h.UnmergedShards = nil
	}
	if version >= formatVersion {
		codec.Slice(c, &h.ResultStores)
		codec.SliceFunc(c, &h.Gateways, protocol.CodeGatewayRegistration)
		codec.SliceFunc(c, &h.RemovedGateways, codec.Fixed64[protocol.Incarnation])
		codec.Int(c, &h.GatewayRegistryStart)
		h.Checkpoint.Code(c)
	} else if c.IsDecoding() {
		h.Checkpoint = CheckpointPart{}
		h.ResultStores = nil
		h.Gateways, h.RemovedGateways, h.GatewayRegistryStart = nil, nil, 0
	}
	if version >= formatVersion {
		h.Clocks.Code(c)
		codec.Uint(c, &h.Survival)
		h.Revocations.Code(c)
		codec.Slice(c, &h.Traffic)
		codec.Flags(c, &h.ReplacesFutureContracts)
		codec.Slice(c, &h.FutureContracts)
		codec.Slice(c, &h.ListedModels)
		codec.Slice(c, &h.WorkerCells)
	} else if c.IsDecoding() {
		h.Clocks = Clocks{}
		h.FutureContracts, h.ReplacesFutureContracts = nil, false
		h.Survival, h.Traffic, h.Revocations = SurvivalUnset, nil, nil
		h.ListedModels, h.WorkerCells = nil, nil
	}
	if h.ClusterVersion >= futureEditsVersion {
		h.FutureEdits.Code(c)
	} else if c.IsDecoding() {
		h.FutureEdits = nil
	}
	if h.ClusterVersion >= correctionsVersion {
		codec.Slice(c, &h.Clocks.Corrections)
	} else if c.IsDecoding() {
		h.Clocks.Corrections = nil
	}
	if h.ClusterVersion >= timeoutDecreaseVersion {
		h.TimeoutDecrease.Code(c)
	} else if c.IsDecoding() {
		h.TimeoutDecrease = TimeoutDecrease{}
	}
}

// Catalog is the control state after some change. The zero value is empty.
// Every list is in ID order.
type Catalog struct {
	ClusterVersion     codec.ClusterVersion
	Version            uint64
	Time               protocol.Time
	Elapsed, RenewedAt time.Duration
	LastWorkerID       protocol.WorkerID

	Settings         Settings
	TimeoutDecrease  TimeoutDecrease
	Members          []Member
	Shards           []Shard
	Tenants          List[Tenant]
	Models           []Model
	Keys             List[Key]
	Workers          List[Worker]
	Allotments       []Allotment
	PlansVersion     uint64
	Plans            Plans
	PendingDecreases []PendingDecrease
	Suspects         []Suspects
	HeldSlots        []ModelHeldSlots
	Restore          Restore
	Ownerships       Ownerships
	FencingTokens    FencingTokens
	SubjectTokens    SubjectTokens
	ShardCreations   []ShardCreation
	UnmergedShards   []UnmergedShard
	Clocks           Clocks
	Survival         Survival
	Revocations      protocol.Revocations
	Traffic          []protocol.Traffic
	ResultStores     []ResultStore
	Gateways         Gateways
	ListedModels     []ListedModel
	WorkerCells      List[WorkerCell]
	// FutureContracts start after the first window of the latest plan. They are in CompareContracts order.
	FutureContracts []Contract
	// GatewayRegistryStart is the time from which gateways register. Those of releases up to 0.3.1 did not.
	GatewayRegistryStart protocol.Time
	// ChecksReservations never returns to false.
	ChecksReservations bool
	// TenantIDsEpoch is the last epoch in which Tenants was found to have the tenant IDs of every shard.
	TenantIDsEpoch protocol.ClusterEpoch

	tenantsByName hashIndex[string, protocol.TenantID]
	modelsByName  map[string]protocol.ModelID
	keysByHash    hashIndex[SecretHash, protocol.KeyID]
	// listedModelsByName has the highest ID of each name.
	listedModelsByName map[string]protocol.ModelID
}

// Apply returns the catalog after change, whose lists it may retain. A list that
// did not change keeps its backing array, which IsSameList detects.
func (c *Catalog) Apply(change *Change) *Catalog { return c.applyChange(change, false) }

// AffectsWorkers reports whether the change alters Catalog.Workers.
func (h *Change) AffectsWorkers() bool {
	return len(h.Workers)+len(h.Silences)+len(h.RemovedWorkers) > 0
}

// ApplyReusingWorkers is Apply for a caller that never reads the Workers of c or of an earlier catalog again.
// It overwrites their silences, which saves a copy of each missed heartbeat's chunk. List.Changes omits those.
func (c *Catalog) ApplyReusingWorkers(change *Change) *Catalog { return c.applyChange(change, true) }

func (c *Catalog) applyChange(change *Change, reusesWorkers bool) *Catalog {
	next := *c
	next.ClusterVersion = max(c.ClusterVersion, change.ClusterVersion)
	next.Version = change.Version
	next.Time = change.Time
	next.LastWorkerID = change.LastWorkerID
	next.Elapsed = change.Elapsed
	next.RenewedAt = change.RenewedAt
	next.PendingDecreases = change.PendingDecreases
	next.FencingTokens = c.FencingTokens.appendTokens(change.FencingTokens)
	next.SubjectTokens = c.SubjectTokens.mergeTokens(change.SubjectTokens)
	next.ChecksReservations = c.ChecksReservations || change.ChecksReservations
	next.TenantIDsEpoch = cmp.Or(change.TenantIDsEpoch, c.TenantIDsEpoch)
	next.Traffic = merge(c.Traffic, change.Traffic, getTrafficModel)
	next.Revocations, _ = c.Revocations.Merge(change.Revocations)
	next.Survival = cmp.Or(change.Survival, c.Survival)
	for _, settings := range change.Settings {
		next.Settings = settings.clampDurations()
	}
	next.TimeoutDecrease = c.getTimeoutDecrease(change, next.Settings.RequestTimeout)
	next.Members = merge(c.Members, change.Members, func(m *Member) uint64 { return m.ID })
	next.Shards = merge(c.Shards, change.Shards, func(s *Shard) uint64 { return uint64(s.ID) })
	next.Tenants = Put(c.Tenants, change.Tenants...)
	next.Models = merge(c.Models, change.Models, func(m *Model) uint64 { return uint64(m.ID) })
	next.Keys = Put(c.Keys, change.Keys...)
	next.Workers = applyWorkers(c.Workers, change, reusesWorkers)
	next.WorkerCells = applyWorkerCells(c.WorkerCells, change)
	next.Allotments = merge(c.Allotments, change.Allotments, func(a *Allotment) uint64 { return uint64(a.Model) })
	next.Suspects = merge(c.Suspects, change.Suspects, func(s *Suspects) uint64 { return uint64(s.Model) })
	next.HeldSlots = merge(c.HeldSlots, change.HeldSlots, func(m *ModelHeldSlots) uint64 { return uint64(m.Model) })
	next.Ownerships = merge(c.Ownerships, change.Ownerships, func(o *Ownership) uint64 { return uint64(o.Tenant) })
	next.ShardCreations = merge(c.ShardCreations, change.ShardCreations,
		func(s *ShardCreation) uint64 { return uint64(s.Shard) })
	next.UnmergedShards = applyUnmergedShards(c.UnmergedShards, change.UnmergedShards)
	next.Gateways = c.Gateways.applyChange(change)
	next.GatewayRegistryStart = cmp.Or(change.GatewayRegistryStart, c.GatewayRegistryStart)
	if len(change.ResultStores) > 0 {
		next.ResultStores = change.ResultStores
	}
	if len(change.Clocks.Periods) > 0 {
		next.Clocks = change.Clocks
	}
	if change.Restore.Epoch != 0 {
		next.Restore = change.Restore
	}
	if change.ReplacesFutureContracts {
		next.FutureContracts = change.FutureContracts
	}
	if len(change.FutureEdits) > 0 { // ResolvePlans reports edits that do not fit.
		next.FutureContracts, _ = change.FutureEdits.applyToList(c.FutureContracts)
	}
	if change.PlansVersion != 0 {
		next.PlansVersion, next.Plans = change.PlansVersion, change.Plans
	}
	if len(change.PlanEdits) > 0 { // Edits that do not fit leave no plan; ResolvePlans reports them.
		next.Plans, _ = change.PlanEdits.Apply(c.Plans)
	}
	if len(change.Tenants) > 0 {
		next.tenantsByName = c.tenantsByName.putAll(listPairs(change.Tenants, func(t *Tenant) (string, protocol.TenantID) {
			return t.Name, t.ID
		}))
	}
	if len(change.Models) > 0 {
		next.modelsByName = buildIndex(next.Models, func(m *Model) (string, protocol.ModelID) { return m.Name, m.ID })
	}
	if len(change.ListedModels) > 0 {
		next.ListedModels = merge(c.ListedModels, change.ListedModels, func(m *ListedModel) uint64 { return uint64(m.ID) })
		next.listedModelsByName = buildIndex(next.ListedModels,
			func(m *ListedModel) (string, protocol.ModelID) { return m.Name, m.ID })
	}
	if len(change.Keys) > 0 {
		next.keysByHash = c.keysByHash.putAll(listPairs(change.Keys, func(k *Key) (SecretHash, protocol.KeyID) {
			return k.Hash, k.ID
		}))
	}
	return &next
}

// ApplyEncoded decodes a Change and applies it.
func (c *Catalog) ApplyEncoded(data []byte) (*Catalog, error) {
	var change Change
	if err := codec.Decode(data, &change); err != nil {
		return nil, err
	}
	if err := c.ResolvePlans(&change); err != nil {
		return nil, err
	}
	return c.Apply(&change), nil
}

// Snapshot returns the Change that turns an empty catalog into this one.
func (c *Catalog) Snapshot() *Change {
	return &Change{
		ClusterVersion:   c.ClusterVersion,
		Version:          c.Version,
		Time:             c.Time,
		Elapsed:          c.Elapsed,
		RenewedAt:        c.RenewedAt,
		LastWorkerID:     c.LastWorkerID,
		Settings:         []Settings{c.Settings},
		TimeoutDecrease:  c.TimeoutDecrease,
		Members:          c.Members,
		Shards:           c.Shards,
		Tenants:          c.Tenants.ToSlice(),
		Models:           c.Models,
		Keys:             c.Keys.ToSlice(),
		Workers:          c.Workers.ToSlice(),
		Allotments:       c.Allotments,
		PlansVersion:     c.PlansVersion,
		Plans:            c.Plans,
		PendingDecreases: c.PendingDecreases,
		Suspects:         c.Suspects,
		HeldSlots:        c.HeldSlots,

		ChecksReservations: c.ChecksReservations,
		Restore:            c.Restore,
		Ownerships:         c.Ownerships,
		FencingTokens:      c.FencingTokens,
		SubjectTokens:      c.SubjectTokens,
		TenantIDsEpoch:     c.TenantIDsEpoch,
		ShardCreations:     c.ShardCreations,
		UnmergedShards:     c.UnmergedShards,
		Clocks:             c.Clocks,
		Survival:           c.Survival,
		Revocations:        c.Revocations,
		Traffic:            c.Traffic,
		ResultStores:       c.ResultStores,
		ListedModels:       c.ListedModels,
		WorkerCells:        c.WorkerCells.ToSlice(),

		FutureContracts:         c.FutureContracts,
		ReplacesFutureContracts: len(c.FutureContracts) > 0,

		Gateways:             c.Gateways,
		GatewayRegistryStart: c.GatewayRegistryStart,
	}
}

// ListMemberAddresses returns the addresses of the members that are not removed.
func (c *Catalog) ListMemberAddresses() (addresses []string) {
	for _, member := range c.Members {
		if !member.Removed {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses
}

// IsSameList reports whether two catalogs share a list, which is then unchanged.
func IsSameList[T any](a, b []T) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }

// merge returns sorted with each of updates replacing or inserted by ID.
func merge[T any](sorted, updates []T, getID func(*T) uint64) []T {
	if len(updates) == 0 {
		return sorted
	}
	merged := slices.Clone(sorted)
	for index := range updates {
		position, found := slices.BinarySearchFunc(merged, getID(&updates[index]), func(element T, id uint64) int {
			return cmp.Compare(getID(&element), id)
		})
		if found {
			merged[position] = updates[index]
		} else {
			merged = slices.Insert(merged, position, updates[index])
		}
	}
	return merged
}

func buildIndex[T any, K comparable, V any](list []T, getPair func(*T) (K, V)) map[K]V {
	return maps.Collect(listPairs(list, getPair))
}

func listPairs[T, K, V any](list []T, getPair func(*T) (K, V)) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for index := range list {
			if !yield(getPair(&list[index])) {
				return
			}
		}
	}
}

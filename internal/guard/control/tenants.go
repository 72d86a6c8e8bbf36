package control

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/trusted/reservation"
)

const (
	// planLead is the least time between a contract change and the window in
	// which it takes effect, for shards and gateways to learn of it.
	planLead = 700 * time.Millisecond
	// MaxContracts limits the contracts of a cluster.
	MaxContracts = 5000
	// MaxFloorRPS limits one contract's floor.
	MaxFloorRPS = 100_000_000
	// maxPlannedContracts limits the contracts over all retained plans.
	maxPlannedContracts = 4 * MaxContracts
)

// TenantSpec is the desired state of one tenant.
type TenantSpec struct {
	Name                  string
	Weight                uint32 // 0 means 1
	RequireIdempotencyKey bool
	OpaqueIdempotencyKeys bool
	Contracts             []ContractSpec
}

// ContractSpec is the desired state of one contract.
type ContractSpec struct {
	Model               string
	FloorRPS            uint32
	Deadline            time.Duration
	Burst               uint32 // 0 means catalog.GetDefaultBurst(FloorRPS)
	MaxRequestBytes     uint32 // 0 means catalog.DefaultMaxRequestBytes
	MaxRequestTokens    uint32
	FloorBytesPerSecond uint32
}

// ApplyTenants creates or updates the tenants and their contracts. With prune it
// deletes the tenants and contracts that specs leaves out, and revokes the keys of
// deleted tenants. If contracts change, the last of the resulting plans says from
// which window.
func ApplyTenants(specs []TenantSpec, prune bool) Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		latest := current.Plans.GetLatest()
		ids, err := putTenants(current, change, specs, prune)
		if err != nil {
			return err
		}
		contracts, err := buildContracts(current, change, specs, ids, prune)
		if err != nil || slices.Equal(contracts, latest.Contracts) {
			return err
		}
		if err := checkCapacity(current.Apply(change), latest.Contracts, contracts); err != nil {
			return err
		}
		from := max(change.Time.Add(planLead).Window()+1, latest.From)
		change.PlansVersion, change.Plans = current.PlansVersion+1, appendPlan(
			current.Plans,
			catalog.Plan{From: from, Contracts: contracts},
		)
		plannedCount := 0
		for _, plan := range change.Plans[max(change.Plans.FindIndex(reservation.GetOldestWindow(change.Time)), 0):] {
			plannedCount += len(plan.Contracts)
		}
		if plannedCount > maxPlannedContracts {
			return errors.New("too many contract changes in the last 8 s; retry shortly")
		}
		return nil
	}
}

// findActiveTenant returns the undeleted tenant with that name, or nil. Request IDs, results and bills belong to a
// tenant's ID, so a name that is created again must get a new one.
func findActiveTenant(current *catalog.Catalog, name string) *catalog.Tenant {
	if tenant := current.FindTenant(name); tenant != nil && !tenant.Deleted {
		return tenant
	}
	return nil
}

// putTenants adds the changed tenants to change and returns the ID of each spec.
func putTenants(
	current *catalog.Catalog,
	change *catalog.Change,
	specs []TenantSpec,
	prune bool,
) ([]protocol.TenantID, error) {
	ids, listed := make([]protocol.TenantID, len(specs)), map[string]bool{}
	lastID := current.GetLastTenantID()
	shards := placeTenants(current, specs)
	for index, spec := range specs {
		if spec.Name == "" || len(spec.Name) > protocol.MaxNameBytes || listed[spec.Name] {
			return nil, fmt.Errorf(
				"tenant name %q is empty, longer than %d bytes or listed twice",
				spec.Name,
				protocol.MaxNameBytes,
			)
		}
		listed[spec.Name] = true
		tenant := catalog.Tenant{
			Name:                  spec.Name,
			Weight:                max(spec.Weight, 1),
			RequireIdempotencyKey: spec.RequireIdempotencyKey,
			OpaqueIdempotencyKeys: spec.OpaqueIdempotencyKeys,
		}
		existing := findActiveTenant(current, spec.Name)
		if existing != nil && existing.OpaqueIdempotencyKeys && !tenant.OpaqueIdempotencyKeys {
			return nil, fmt.Errorf("tenant %q must keep opaque_idempotency_keys: true, or a retry could run twice", spec.Name)
		}
		if existing != nil {
			tenant.ID, tenant.Shard = existing.ID, existing.Shard
		} else {
			lastID = getNextID(current, lastID)
			tenant.ID, tenant.Shard = lastID, shards[index]
		}
		ids[index] = tenant.ID
		if existing == nil || *existing != tenant {
			change.Tenants = append(change.Tenants, tenant)
		}
	}
	if !prune {
		return ids, nil
	}
	for _, tenant := range current.Tenants {
		if !tenant.Deleted && !listed[tenant.Name] {
			tenant.Deleted = true
			change.Tenants = append(change.Tenants, tenant)
		}
	}
	for _, key := range current.Keys {
		if key.Tenant != 0 && !key.Revoked && !listed[current.GetTenant(key.Tenant).Name] {
			key.Revoked = true
			change.Keys = append(change.Keys, key)
		}
	}
	return ids, nil
}

// minBalancedFloorRPS is the sum of floors below which they weigh less in the placement of best-effort tenants. Far
// below one shard's capacity, it is better that every shard has best-effort tenants to fill its idle slots.
const minBalancedFloorRPS = 100_000

// placeTenants chooses a shard for each new tenant, largest floor first: the
// lowest sum of floors for one with a contract, the lowest load otherwise.
func placeTenants(current *catalog.Catalog, specs []TenantSpec) []protocol.ShardID {
	floorSums, tenantLoads := make([]uint64, len(current.Shards)), estimateLoads(current)
	for _, contract := range current.Plans.GetLatest().Contracts {
		floorSums[current.GetTenant(contract.Tenant).Shard] += uint64(contract.FloorRPS)
	}
	var order []int
	floors := make([]uint64, len(specs))
	for index, spec := range specs {
		if findActiveTenant(current, spec.Name) == nil {
			order = append(order, index)
		}
		for _, contract := range spec.Contracts {
			floors[index] += uint64(contract.FloorRPS)
		}
	}
	// A new contract has no slots allotted yet, so its part of all floors stands for its load.
	var floorTotal uint64
	for _, sum := range floorSums {
		floorTotal += sum
	}
	for _, index := range order {
		floorTotal += floors[index]
	}
	tenantCount := uint64(len(current.Tenants) + len(order))
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(floors[b], floors[a]) })
	shards := make([]protocol.ShardID, len(specs))
	isAvailable := func(shard int) bool {
		return len(current.Shards[shard].Pending) == 0 && !current.IsUnmerged(protocol.ShardID(shard))
	}
	for _, index := range order {
		loads, best := tenantLoads, 0
		if floors[index] > 0 {
			loads = floorSums
		}
		for shard, load := range loads {
			if isAvailable(shard) && (load < loads[best] || !isAvailable(best)) {
				best = shard
			}
		}
		shards[index] = protocol.ShardID(best)
		floorSums[best] += floors[index]
		tenantLoads[best] += 1 + tenantCount*floors[index]/max(floorTotal, minBalancedFloorRPS)
	}
	return shards
}

// estimateLoads returns each shard's load, in tenants: its own count of them, plus
// the part of all tenants that equals its part of the allotted slots.
func estimateLoads(current *catalog.Catalog) []uint64 {
	loads, weights := make([]uint64, len(current.Shards)), make([]uint64, len(current.Shards))
	var tenantCount, weightSum uint64
	for _, tenant := range current.Tenants {
		if !tenant.Deleted {
			loads[tenant.Shard]++
			tenantCount++
		}
	}
	for _, allotment := range current.Allotments {
		for shard, weight := range allotment.Weights {
			weights[shard], weightSum = weights[shard]+uint64(weight), weightSum+uint64(weight)
		}
	}
	for shard, weight := range weights {
		loads[shard] += tenantCount * weight / max(weightSum, 1)
	}
	return loads
}

// buildContracts returns the next plan's contracts, each with its previous reservation.
func buildContracts(current *catalog.Catalog, change *catalog.Change, specs []TenantSpec, ids []protocol.TenantID,
	prune bool) ([]catalog.Contract, error) {
	latest := current.Plans.GetLatest()
	var contracts []catalog.Contract
	for index, tenant := range specs {
		for position, spec := range tenant.Contracts {
			contract := catalog.Contract{
				Tenant:   ids[index],
				Model:    ensureModel(current, change, spec.Model),
				FloorRPS: spec.FloorRPS,
				Deadline: spec.Deadline,
				Burst:    cmp.Or(spec.Burst, catalog.GetDefaultBurst(spec.FloorRPS)),
				MaxRequestBytes: cmp.Or(
					spec.MaxRequestBytes,
					catalog.DefaultMaxRequestBytes,
				),
				MaxRequestTokens:    spec.MaxRequestTokens,
				FloorBytesPerSecond: spec.FloorBytesPerSecond,
			}
			if spec.Model == "" || len(spec.Model) > protocol.MaxNameBytes ||
				slices.ContainsFunc(
					tenant.Contracts[:position],
					func(other ContractSpec) bool { return other.Model == spec.Model },
				) {
				return nil, fmt.Errorf(
					"tenant %q: model %q is empty, longer than %d bytes or listed twice",
					tenant.Name,
					spec.Model,
					protocol.MaxNameBytes,
				)
			}
			if spec.FloorRPS == 0 || spec.FloorRPS > MaxFloorRPS || spec.Deadline <= 0 || contract.Burst > spec.FloorRPS {
				return nil, fmt.Errorf(
					"tenant %q, model %q: floor_rps must be from 1 to %d, deadline_ms positive and burst at most floor_rps",
					tenant.Name,
					spec.Model,
					MaxFloorRPS,
				)
			}
			if previous := latest.FindContract(contract.Tenant, contract.Model); previous != nil {
				contract.ReservedRPS = previous.ReservedRPS
			}
			contracts = append(contracts, contract)
		}
	}
	if !prune {
		contracts = append(contracts, latest.Contracts...)
	}
	// The sort is stable, so a contract from specs precedes and replaces its previous version.
	slices.SortStableFunc(contracts, catalog.CompareContracts)
	contracts = slices.CompactFunc(
		contracts,
		func(a, b catalog.Contract) bool { return catalog.CompareContracts(a, b) == 0 },
	)
	if len(contracts) > MaxContracts {
		return nil, fmt.Errorf("%d contracts exceed the limit of %d", len(contracts), MaxContracts)
	}
	return contracts, nil
}

// checkCapacity refuses to raise a model's sum of floors beyond its live capacity.
func checkCapacity(current *catalog.Catalog, before, after []catalog.Contract) error {
	sumsBefore, sumsAfter := SumFloors(before), SumFloors(after)
	for _, model := range current.Models {
		if sum := sumsAfter[model.ID]; sum > sumsBefore[model.ID] && sum > model.LiveCapacityRPS {
			err := fmt.Errorf("floors of model %q would sum to %d requests/s, above its live capacity of %d from %d workers",
				model.Name, sum, model.LiveCapacityRPS, model.LiveWorkers)
			if model.LiveWorkers == 0 {
				return fmt.Errorf("%w; the models with live workers are %q", err, listServedModels(current))
			}
			return err
		}
	}
	return nil
}

func listServedModels(current *catalog.Catalog) (names []string) {
	for _, model := range current.Models {
		if model.LiveWorkers > 0 {
			names = append(names, model.Name)
		}
	}
	return names
}

// SumFloors returns the sum of floors of each model.
func SumFloors(contracts []catalog.Contract) map[protocol.ModelID]uint64 {
	sums := map[protocol.ModelID]uint64{}
	for _, contract := range contracts {
		sums[contract.Model] += uint64(contract.FloorRPS)
	}
	return sums
}

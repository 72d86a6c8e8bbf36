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
	MaxContracts = 50_000
	// maxPlannedContracts limits the contracts of the oldest retained plan, plus the changed ones of the later plans.
	// So the plans fit one log entry even as edits of nothing.
	maxPlannedContracts = 2 * MaxContracts
)

// TenantSpec is the desired state of one tenant.
type TenantSpec struct {
	Name                  string
	Weight                uint32 // 0 means 1
	RequireIdempotencyKey bool
	OpaqueIdempotencyKeys bool
	Suspended             bool
	Limits                catalog.Limits
	Contracts             []ContractSpec
}

// ApplyTenants creates or updates the tenants and their contracts. With prune it
// deletes the tenants and contracts that specs leaves out, and revokes the keys of
// deleted tenants. If contracts change, the last of the resulting plans says from
// which window.
func ApplyTenants(specs []TenantSpec, prune bool) Command {
	return PrecedeBoundaryPlans(func(current *catalog.Catalog, change *catalog.Change) error {
		latest := current.Plans.GetLatest()
		ids, err := putTenants(current, change, specs, prune)
		if err != nil {
			return err
		}
		listed, err := buildContracts(current, change, specs, ids)
		if err != nil {
			return err
		}
		from := max(change.Time.Add(planLead).Window()+1, latest.From)
		next := current.Apply(change)
		plan, future := mergeContracts(next, listed, from, prune)
		hasSameFuture := slices.Equal(future, current.FutureContracts)
		changedModels := plan.ListChangedModels(latest)
		if len(changedModels) == 0 && hasSameFuture {
			return nil
		}
		if count := len(plan.Contracts) + len(future); count > MaxContracts {
			return fmt.Errorf("%d contracts exceed the limit of %d", count, MaxContracts)
		}
		change.PlansVersion, change.Plans = current.PlansVersion+1, appendPlan(current.Plans, plan)
		if !hasSameFuture {
			change.ReplacesFutureContracts, change.FutureContracts = true, future
		}
		before, after := SelectChangedModels(current, current.Apply(change))
		if err := checkCapacity(after, before.ListContracts(), after.ListContracts(), from); err != nil {
			return err
		}
		retained := change.Plans[max(change.Plans.FindIndex(reservation.GetOldestWindow(change.Time)), 0):]
		if countPlannedContracts(retained) > maxPlannedContracts {
			return errors.New("too many contract changes in the last 8 s; retry shortly")
		}
		return nil
	})
}

// countPlannedContracts returns the contracts of the first plan, plus the changed ones of the later plans.
func countPlannedContracts(plans catalog.Plans) int {
	return len(plans[0].Contracts) + plans[1:].ComputeEdits(plans[:1]).CountContracts()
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
			Suspended:             spec.Suspended,
			Limits:                spec.Limits,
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
	for tenant := range current.Tenants.All() {
		if !tenant.Deleted && !listed[tenant.Name] {
			deleted := *tenant
			deleted.Deleted = true
			change.Tenants = append(change.Tenants, deleted)
		}
	}
	revokeKeys(current, change, 0, func(key *catalog.Key) bool { // The leader revokes those that do not fit.
		return key.Tenant != 0 && !listed[current.GetTenant(key.Tenant).Name]
	})
	return ids, nil
}

// minBalancedFloorRPS is the sum of floors below which they weigh less in the placement of best-effort tenants. Far
// below one shard's capacity, it is better that every shard has best-effort tenants to fill its idle slots.
const minBalancedFloorRPS = 100_000

// placeTenants chooses a shard for each new tenant, largest floor first: the
// lowest sum of floors for one with a contract, the lowest load otherwise.
func placeTenants(current *catalog.Catalog, specs []TenantSpec) []protocol.ShardID {
	isNew := func(spec TenantSpec) bool { return findActiveTenant(current, spec.Name) == nil }
	if !slices.ContainsFunc(specs, isNew) {
		return nil
	}
	floorSums, tenantLoads := make([]uint64, len(current.Shards)), estimateLoads(current)
	for _, contract := range current.ListContracts() {
		floorSums[current.GetTenant(contract.Tenant).Shard] += current.GetModel(contract.Model).
			EstimateRPS(contract.GetFloor())
	}
	var order []int
	floors := make([]uint64, len(specs))
	for index, spec := range specs {
		if isNew(spec) {
			order = append(order, index)
		}
		for _, contract := range spec.Contracts {
			floor := catalog.Rates{Requests: uint64(contract.FloorRPS), Tokens: uint64(contract.FloorTokens)}
			floors[index] += current.FindModel(contract.Model).EstimateRPS(floor)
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
	tenantCount := uint64(current.Tenants.Len() + len(order))
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(floors[b], floors[a]) })
	shards := make([]protocol.ShardID, len(specs))
	isAvailable := func(shard int) bool {
		return current.IsCell(protocol.ShardID(shard)) && !current.IsUnmerged(protocol.ShardID(shard))
	}
	firstShard := slices.IndexFunc(current.Shards, func(shard catalog.Shard) bool { return !shard.Removed })
	for _, index := range order {
		loads, best := tenantLoads, firstShard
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
	for tenant := range current.Tenants.All() {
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

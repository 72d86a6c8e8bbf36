package admin

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	// A shard is near its limit from warningShare of its decision capacity.
	warningShare = 0.5
	// It is also near its limit from warningUtilization: a new leader must decide a backlog besides the current load.
	warningUtilization = 0.5

	shardAdvice = "'floorguard shard rebalance' moves tenants, and 'floorguard shard add' adds a shard for them"
)

// TenantPlacement says where a tenant's requests are decided, and how many.
type TenantPlacement struct {
	Tenant string `json:"tenant"`
	Shard  int    `json:"shard"`
	// FormerShards still answer for request IDs from before a move.
	FormerShards []int `json:"former_shards,omitempty"`
	// FloorRPS is the sum over the tenant's contracts, with an estimate for token floors.
	FloorRPS uint64 `json:"floor_rps"`
	// FloorChanges has the scheduled changes of FloorRPS, for the planning of moves.
	FloorChanges FloorSchedule `json:"floor_changes,omitempty"`
	// DecisionRPS is the rate of admissions and logged refusals in the last 10 to 20 s.
	// It is null if the shard's leader did not answer.
	DecisionRPS *uint64 `json:"decision_rps"`
}

// ShardLoad describes how busy a shard is. Its rate and utilization are 0 unless ShardStatus.LeaderReported is set.
type ShardLoad struct {
	DecisionRPS uint64 `json:"decision_rps"`
	// Utilization is the share of time, from 0 to 1, in which the leader decides.
	Utilization float64 `json:"utilization"`
	// CapacityRPS estimates what the shard can decide, or is 0 if that is unknown. FloorRPS is the sum of its floors.
	CapacityRPS uint64 `json:"capacity_rps"`
	FloorRPS    uint64 `json:"floor_rps"`
}

func newShardLoad(rates map[protocol.TenantID]float64, utilization float64) ShardLoad {
	var sum float64
	for _, rate := range rates {
		sum += rate
	}
	return ShardLoad{DecisionRPS: uint64(math.Round(sum)), Utilization: math.Round(utilization*1000) / 1000}
}

// listPlacements returns the undeleted tenants by name. shardReports is indexed by shard.
func listPlacements(current *catalog.Catalog, shardReports []replicaReport) []TenantPlacement {
	floorSums := map[protocol.TenantID]uint64{}
	for _, contract := range current.Plans.GetLatest().Contracts {
		floorSums[contract.Tenant] += current.GetModel(contract.Model).EstimateRPS(contract.GetFloor())
	}
	placements, schedules := []TenantPlacement{}, listFloorSchedules(current)
	for tenant := range current.Tenants.All() {
		if tenant.Deleted {
			continue
		}
		placement := TenantPlacement{Tenant: tenant.Name, Shard: int(tenant.Shard), FloorRPS: floorSums[tenant.ID],
			FloorChanges: schedules[tenant.ID]}
		var rate float64
		for _, shard := range catalog.ListShards(current.ListOwners(tenant)) {
			rate += shardReports[shard].DecisionRates[tenant.ID]
		}
		if shardReports[tenant.Shard].HasCounts {
			placement.DecisionRPS = new(uint64(math.Round(rate)))
		}
		for _, owner := range current.Ownerships.GetOwners(tenant.ID) {
			if owner.Shard != tenant.Shard && (owner.State == catalog.OwnerSealing || owner.State == catalog.OwnerSealed) {
				placement.FormerShards = append(placement.FormerShards, int(owner.Shard))
			}
		}
		placements = append(placements, placement)
	}
	slices.SortFunc(placements, func(a, b TenantPlacement) int { return compareNames(a.Tenant, b.Tenant) })
	return placements
}

// listLoadWarnings describes each shard that is near its limit, and a move that has stalled.
func listLoadWarnings(current *catalog.Catalog, shards []ShardStatus) []string {
	warnings := []string{}
	for _, shard := range shards {
		isNearCapacity := shard.CapacityRPS > 0 && float64(shard.DecisionRPS) >= warningShare*float64(shard.CapacityRPS)
		if isNearCapacity || shard.Utilization >= warningUtilization {
			warnings = append(warnings, fmt.Sprintf(
				"shard-%d is near its limit, with %d of an estimated %d decisions/s and its leader %.0f%% busy; %s",
				shard.ID, shard.DecisionRPS, shard.CapacityRPS, 100*shard.Utilization, shardAdvice))
		}
	}
	moving := current.Ownerships.FindMoving()
	if moving != nil && current.Time.Sub(moving.ChangedAt) > control.PrepareTimeout {
		warnings = append(warnings, describeMove(current))
	}
	return warnings
}

// GetLoad returns the rate for which the tenant's shard must have room: its floors, or its recent rate if that is more.
func (p *TenantPlacement) GetLoad() uint64 {
	return max(p.FloorRPS, *cmp.Or(p.DecisionRPS, new(uint64)))
}

package admin

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/floorguard/floorguard/internal/guard/capacity"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const guardAdvice = "give the guards more cores, or move replicas to other guards"

// capacityGetter is guard.Node.GetDecisionCapacity.
type capacityGetter func(*catalog.Shard) capacity.Rates

// getShardFloor returns a contract's shard, and its floor in requests a second. A moving tenant counts on its target.
func getShardFloor(current *catalog.Catalog, contract *catalog.Contract) (protocol.ShardID, catalog.Rates) {
	owners := current.ListOwners(current.GetTenant(contract.Tenant))
	return owners[len(owners)-1].Shard,
		catalog.Rates{Requests: current.GetModel(contract.Model).EstimateRPS(contract.GetFloor())}
}

// sumShardFloors returns each shard's highest floors to come, in requests a second.
func sumShardFloors(current *catalog.Catalog) []uint64 {
	peaks := make([]uint64, len(current.Shards))
	_ = control.CheckFloorSums(nil, current.ListContracts(), current.Plans.GetLatest().From, // The check never fails.
		func(contract *catalog.Contract, _ bool) (protocol.ShardID, catalog.Rates) {
			return getShardFloor(current, contract)
		},
		func(shard protocol.ShardID, sums control.FloorSums) error {
			peaks[shard] = max(peaks[shard], sums.After.Requests)
			return nil
		})
	return peaks
}

// describeDeficit returns why subject cannot keep its floors, or "". Deadlines need the same headroom as on workers.
func describeDeficit(subject string, floorRPS, capacityRPS uint64, advice string) string {
	maxFloorRPS := uint64(float64(capacityRPS) / control.DeadlineHeadroom)
	if capacityRPS == 0 || floorRPS <= maxFloorRPS {
		return ""
	}
	return fmt.Sprintf("%s can decide about %d requests/s, which suffices for floors of %d, not of %d; %s",
		subject, capacityRPS, maxFloorRPS, floorRPS, advice)
}

func describeShardDeficit(shard int, floorRPS, capacityRPS uint64) string {
	return describeDeficit(fmt.Sprintf("shard-%d", shard), floorRPS, capacityRPS, shardAdvice)
}

// listLeadableShards returns the sets of shards that member can lead at once while at most one guard is down: those
// whose preferred leader it is, and those of one other preferred leader of which it has replicas.
func listLeadableShards(current *catalog.Catalog, member protocol.MemberID) (sets [][]int) {
	byPreferredLeader := map[protocol.MemberID][]int{}
	for index, shard := range current.Shards {
		if !shard.Removed && slices.Contains(shard.Replicas, member) {
			byPreferredLeader[shard.Replicas[0]] = append(byPreferredLeader[shard.Replicas[0]], index)
		}
	}
	own := byPreferredLeader[member]
	delete(byPreferredLeader, member)
	sets = append(sets, own)
	for _, leader := range slices.Sorted(maps.Keys(byPreferredLeader)) {
		sets = append(sets, slices.Concat(own, byPreferredLeader[leader]))
	}
	return sets
}

// GuardCapacity bounds the sum of the floors of several shards that one guard can lead at once.
type GuardCapacity struct {
	Guard       string `json:"guard"`
	Shards      []int  `json:"shards"`
	CapacityRPS uint64 `json:"capacity_rps"`
}

// listGuardCapacities returns nothing before cluster version 1, in which the guards begin to report that capacity.
func listGuardCapacities(current *catalog.Catalog, getCapacity capacityGetter) (capacities []GuardCapacity) {
	if current.ClusterVersion < 1 {
		return nil
	}
	for _, member := range current.Members {
		// The estimate of a shard with one replica is that guard's own.
		capacityRPS := getCapacity(&catalog.Shard{Replicas: []protocol.MemberID{member.ID}}).Process
		for _, shards := range listLeadableShards(current, member.ID) {
			if len(shards) > 1 {
				capacities = append(capacities, GuardCapacity{member.Name, shards, capacityRPS})
			}
		}
	}
	return capacities
}

// listGuardDeficits describes each guard that can lead several shards whose floors together exceed both its capacity
// and their previousFloors, which may be nil. Both lists have each shard's highest floors to come.
func listGuardDeficits(capacities []GuardCapacity, previousFloors, floors []uint64) (deficits []string) {
	var reportedGuard string
	for _, limit := range capacities {
		var previousRPS, floorRPS uint64
		for _, index := range limit.Shards {
			floorRPS += floors[index]
			if previousFloors != nil {
				previousRPS += previousFloors[index]
			}
		}
		if limit.Guard == reportedGuard || floorRPS <= previousRPS {
			continue
		}
		subject := fmt.Sprintf("%s, which may lead the shards %v at once,", limit.Guard, limit.Shards)
		if deficit := describeDeficit(subject, floorRPS, limit.CapacityRPS, guardAdvice); deficit != "" {
			deficits, reportedGuard = append(deficits, deficit), limit.Guard
		}
	}
	return deficits
}

// enforceDecisionCapacity makes a command fail if it raises the floors of a shard or a guard beyond its capacity.
func enforceDecisionCapacity(command control.Command, getCapacity capacityGetter) control.Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		if err := command(current, change); err != nil {
			return err
		}
		if change.PlansVersion == 0 && len(change.Tenants)+len(change.Ownerships) == 0 {
			return nil
		}
		next := current.Apply(change)
		classify := func(contract *catalog.Contract, isAfter bool) (protocol.ShardID, catalog.Rates) {
			if isAfter {
				return getShardFloor(next, contract)
			}
			return getShardFloor(current, contract)
		}
		previousFloors, floors := make([]uint64, len(next.Shards)), make([]uint64, len(next.Shards))
		err := control.CheckFloorSums(current.ListContracts(), next.ListContracts(), next.Plans.GetLatest().From, classify,
			func(shard protocol.ShardID, sums control.FloorSums) error {
				previousFloors[shard] = max(previousFloors[shard], sums.Before.Requests)
				floors[shard] = max(floors[shard], sums.After.Requests)
				if !sums.After.Exceeds(sums.Before) {
					return nil
				}
				capacityRPS := getCapacity(&current.Shards[shard]).Shard
				if deficit := describeShardDeficit(int(shard), sums.After.Requests, capacityRPS); deficit != "" {
					return errors.New(deficit)
				}
				return nil
			})
		if err != nil {
			return err
		}
		if deficits := listGuardDeficits(listGuardCapacities(next, getCapacity), previousFloors, floors); len(deficits) > 0 {
			return errors.New(deficits[0])
		}
		return nil
	}
}

// addDecisionCapacity sets each shard's capacity and floors, and returns the deficits.
func addDecisionCapacity(
	shards []ShardStatus,
	current *catalog.Catalog,
	getCapacity capacityGetter,
) (deficits []string) {
	floors := sumShardFloors(current)
	for index, floorRPS := range floors {
		load := &shards[index].ShardLoad
		load.FloorRPS, load.CapacityRPS = floorRPS, getCapacity(&current.Shards[index]).Shard
		if deficit := describeShardDeficit(index, load.FloorRPS, load.CapacityRPS); deficit != "" {
			deficits = append(deficits, deficit)
		}
	}
	return append(deficits, listGuardDeficits(listGuardCapacities(current, getCapacity), nil, floors)...)
}

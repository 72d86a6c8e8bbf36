package admin

import (
	"errors"
	"fmt"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// capacityGetter is guard.Node.GetDecisionCapacity.
type capacityGetter func(*catalog.Shard) uint64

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

// describeDeficit returns why a shard cannot keep its floors, or "". Deadlines need the same headroom as on workers.
func describeDeficit(shard int, floorRPS, capacityRPS uint64) string {
	maxFloorRPS := uint64(float64(capacityRPS) / control.DeadlineHeadroom)
	if capacityRPS == 0 || floorRPS <= maxFloorRPS {
		return ""
	}
	return fmt.Sprintf("shard-%d can decide about %d requests/s, which suffices for floors of %d, not of %d; %s",
		shard, capacityRPS, maxFloorRPS, floorRPS, shardAdvice)
}

// enforceDecisionCapacity makes a command fail if it raises a shard's floors beyond what that can decide.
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
		return control.CheckFloorSums(current.ListContracts(), next.ListContracts(), next.Plans.GetLatest().From, classify,
			func(shard protocol.ShardID, sums control.FloorSums) error {
				if !sums.After.Exceeds(sums.Before) {
					return nil
				}
				if deficit := describeDeficit(int(shard), sums.After.Requests, getCapacity(&current.Shards[shard])); deficit != "" {
					return errors.New(deficit)
				}
				return nil
			})
	}
}

// addDecisionCapacity sets each shard's capacity and floors, and returns the deficits.
func addDecisionCapacity(
	shards []ShardStatus,
	current *catalog.Catalog,
	getCapacity capacityGetter,
) (deficits []string) {
	for index, floorRPS := range sumShardFloors(current) {
		load := &shards[index].ShardLoad
		load.FloorRPS, load.CapacityRPS = floorRPS, getCapacity(&current.Shards[index])
		if deficit := describeDeficit(index, load.FloorRPS, load.CapacityRPS); deficit != "" {
			deficits = append(deficits, deficit)
		}
	}
	return deficits
}

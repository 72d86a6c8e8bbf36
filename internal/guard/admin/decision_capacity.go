package admin

import (
	"errors"
	"fmt"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// capacityGetter is guard.Node.GetDecisionCapacity.
type capacityGetter func(*catalog.Shard) uint64

// sumShardFloors returns each shard's floors in requests a second, with those that start later. A moving tenant
// counts on its target.
func sumShardFloors(current *catalog.Catalog) []uint64 {
	sums := make([]uint64, len(current.Shards))
	for _, contract := range control.BuildPeakPlan(current, catalog.NoWindow).Contracts {
		owners := current.ListOwners(current.GetTenant(contract.Tenant))
		sums[owners[len(owners)-1].Shard] += current.GetModel(contract.Model).EstimateRPS(contract.GetFloor())
	}
	return sums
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
		previous := sumShardFloors(current)
		for shard, floorRPS := range sumShardFloors(current.Apply(change)) {
			if floorRPS <= previous[shard] {
				continue
			}
			if deficit := describeDeficit(shard, floorRPS, getCapacity(&current.Shards[shard])); deficit != "" {
				return errors.New(deficit)
			}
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
	for index, floorRPS := range sumShardFloors(current) {
		load := &shards[index].ShardLoad
		load.FloorRPS, load.CapacityRPS = floorRPS, getCapacity(&current.Shards[index])
		if deficit := describeDeficit(index, load.FloorRPS, load.CapacityRPS); deficit != "" {
			deficits = append(deficits, deficit)
		}
	}
	return deficits
}

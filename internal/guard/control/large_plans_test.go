package control_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func newFloorSpec(index int, floorRPS uint32) control.TenantSpec {
	return control.TenantSpec{Name: "t" + strconv.Itoa(index),
		Contracts: []control.ContractSpec{{Model: "sim", FloorRPS: floorRPS, Deadline: time.Second}}}
}

// requireExactShares checks each contract of the current and later plans, with none of the cached sums.
func requireExactShares(t *testing.T, current *catalog.Catalog) {
	capacity := current.Models[0].LiveCapacityRPS
	for _, plan := range current.Plans[current.Plans.FindIndex(current.Time.Window()):] {
		var floorSum, reservedSum uint64
		for _, contract := range plan.Contracts {
			floorSum, reservedSum = floorSum+uint64(contract.FloorRPS), reservedSum+uint64(contract.ReservedRPS)
		}
		require.LessOrEqual(t, reservedSum, min(floorSum, capacity))
		if len(current.PendingDecreases) > 0 {
			continue
		}
		require.Equal(t, min(floorSum, capacity), reservedSum)
		require.False(t, slices.ContainsFunc(plan.Contracts, func(contract catalog.Contract) bool {
			share := uint32(uint64(contract.FloorRPS) * reservedSum / floorSum)
			return contract.ReservedRPS < share || contract.ReservedRPS > min(share+1, contract.FloorRPS)
		}))
	}
}

// TestLargePlansKeepExactShares has enough contracts for plans to cache their sums.
func TestLargePlansKeepExactShares(t *testing.T) {
	var shortfallCount, changeCount int
	for seed := range uint64(6) {
		random, c := rand.New(rand.NewPCG(seed, 0)), newCluster(t, 1+int(seed%3), 8)
		require.NoError(t, c.setFloors(slices.Repeat([]uint32{3}, 200)...))
		c.run(2 * time.Second)
		var command control.Command
		for range 400 {
			if random.IntN(12) == 0 {
				c.alive[random.IntN(len(c.alive))] = random.IntN(4) > 0
			}
			if command == nil && random.IntN(3) == 0 {
				command = control.ApplyTenants([]control.TenantSpec{newFloorSpec(random.IntN(220), 1+random.Uint32N(5))}, false)
			}
			if err := c.step(command); !errors.Is(err, control.ErrDeferred) { // It is refused beyond capacity.
				if err == nil && command != nil {
					changeCount++
				}
				command = nil
			}
			if c.catalog.Models[0].GetShortfallRPS() > 0 {
				shortfallCount++
			}
			requireExactShares(t, c.catalog)
			if shard := random.IntN(4); shard < len(c.catalog.Shards) {
				c.leader.HandleShardReport(
					protocol.ShardReport{Shard: protocol.ShardID(shard), PlansVersion: c.catalog.PlansVersion})
			}
		}
	}
	require.Greater(t, min(shortfallCount, changeCount), 100)
}

func TestContractLimitHoldsAndAChangeAtItIsSmall(t *testing.T) {
	c := newCluster(t, 1, control.MaxContracts/100+1)
	var specs []control.TenantSpec
	for index := range control.MaxContracts + 1 {
		specs = append(specs, newFloorSpec(index, 1))
	}
	for batch := range slices.Chunk(specs[:control.MaxContracts], 10_000) {
		require.NoError(t, c.step(control.ApplyTenants(batch, false)))
	}
	require.ErrorContains(t, c.step(control.ApplyTenants(specs[control.MaxContracts:], false)), "exceed the limit")
	change, err := c.leader.Step(c.now, 0, 0, control.ApplyTenants([]control.TenantSpec{newFloorSpec(7, 2)}, false))
	require.NoError(t, err)
	require.NotZero(t, change.PlansVersion)
	require.Less(t, len(c.catalog.EncodeChange(change)), 300)
}

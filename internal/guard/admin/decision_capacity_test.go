package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestFloorsMustFitTheDecisionCapacityOfTheirShard(t *testing.T) {
	state := new(catalog.Catalog).Apply(&catalog.Change{
		Settings: []catalog.Settings{catalog.DefaultSettings},
		Shards:   []catalog.Shard{{ID: 0}, {ID: 1}},
		Models:   []catalog.Model{{ID: 1, Name: "sim", LiveCapacityRPS: 1e6, LiveSlots: 1e6}},
	})
	capacityRPS := uint64(1000)
	getCapacity := func(*catalog.Shard) uint64 { return capacityRPS }
	execute := func(command control.Command) error {
		after, err := control.Preview(state, protocol.Time(1_800_000_000*1e6), enforceDecisionCapacity(command, getCapacity))
		if err == nil {
			after.Models, state = state.Models, after // The catalog has no workers from which to sum the capacity.
		}
		return err
	}
	applyFloor := func(tenant string, floorRPS uint32) error {
		var body ApplyRequest
		body.Tenants = []config.Tenant{
			{Name: tenant, Contracts: []config.Contract{{Model: "sim", FloorRPS: floorRPS, DeadlineMS: 1000}}},
		}
		command, err := buildApplyCommand(body, nil)
		require.NoError(t, err)
		return execute(command)
	}
	require.ErrorContains(
		t,
		applyFloor("first", 801),
		"about 1000 requests/s, which suffices for floors of 800, not of 801",
	)
	require.NoError(t, applyFloor("first", 800))
	require.NoError(t, applyFloor("second", 300), "the other shard")
	require.ErrorContains(t, execute(control.MoveTenant("second", state.FindTenant("first").Shard)), "not of 1100")

	shards := make([]ShardStatus, 2)
	require.Empty(t, addDecisionCapacity(shards, state, getCapacity))
	capacityRPS = 500
	require.Len(t, addDecisionCapacity(shards, state, getCapacity), 1)
	require.Equal(t, ShardLoad{CapacityRPS: 500, FloorRPS: 800}, shards[state.FindTenant("first").Shard].ShardLoad)
	require.NoError(t, applyFloor("first", 700), "a change that lowers a deficit")

	capacityRPS = 0
	require.NoError(t, applyFloor("first", 5000), "an unknown capacity")
	require.Empty(t, addDecisionCapacity(shards, state, getCapacity))
}

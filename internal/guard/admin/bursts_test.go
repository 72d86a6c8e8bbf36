package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestApplyRefusesBurstsThatNoScheduleCanServe(t *testing.T) {
	state := new(catalog.Catalog).Apply(&catalog.Change{
		Settings: []catalog.Settings{catalog.DefaultSettings},
		Shards:   []catalog.Shard{{}},
		Models:   []catalog.Model{{ID: 1, Name: "sim", LiveCapacityRPS: 600, LiveSlots: 64}},
	})
	applyContracts := func(prefix string, count int, contract config.Contract) error {
		contract.Model = "sim"
		var body ApplyRequest
		for index := range count {
			body.Tenants = append(body.Tenants,
				config.Tenant{Name: fmt.Sprint(prefix, index), Contracts: []config.Contract{contract}})
		}
		command, err := buildApplyCommand(body, nil)
		require.NoError(t, err)
		after, err := control.Preview(state, protocol.Time(1_800_000_000*1e6), command)
		if err == nil {
			after.Models, state = state.Models, after // The catalog has no workers from which to sum the capacity.
		}
		return err
	}
	short := config.Contract{FloorRPS: 9, DeadlineMS: 300}
	require.ErrorContains(t, applyContracts("short", 27, short),
		"243 conforming requests can be due within 300 ms, and at most 124 can end in time")
	require.NoError(t, applyContracts("short", 13, short))
	require.ErrorContains(t, applyContracts("long", 20, config.Contract{FloorRPS: 9, DeadlineMS: 400}),
		"307 conforming requests can be due within 400 ms, and at most 176 can end in time")
	require.NoError(t, applyContracts("long", 20, config.Contract{FloorRPS: 9, DeadlineMS: 1000}))
	require.Empty(t, listRefusableContracts(state))

	state.Models[0].FloorSumRPS = 1000 // The current plan has a shortfall, which the latest one ends.
	require.Error(t, applyContracts("more", 10, short))

	state.Models[0].LiveSlots, state.Models[0].LiveCapacityRPS = 8, 300
	require.Len(t, listRefusableContracts(state), 1)
	require.NoError(t, applyContracts("short", 13, short), "the stored contracts again")
	require.NoError(t, applyContracts("long", 1, config.Contract{FloorRPS: 9, DeadlineMS: 1000, MaxRequestBytes: 4096}),
		"a change of another term")
	require.NoError(t, applyContracts("short", 1, config.Contract{FloorRPS: 9, DeadlineMS: 300, Burst: 8}),
		"a change that lowers an excess")
	require.Error(t, applyContracts("short", 1, short))
}

func TestApplyAcceptsLowerFloorsThatEndAShortfall(t *testing.T) {
	empty := new(catalog.Catalog).Apply(&catalog.Change{
		Settings: []catalog.Settings{catalog.DefaultSettings},
		Shards:   []catalog.Shard{{}},
		Models:   []catalog.Model{{ID: 1, Name: "sim", LiveCapacityRPS: 800, LiveSlots: 64}},
	})
	state, err := previewFloors(t, empty, 150)
	require.NoError(t, err)
	state.Models[0].LiveSlots, state.Models[0].LiveCapacityRPS = 32, 400
	_, err = previewFloors(t, state, 75)
	require.NoError(t, err)
}

// previewFloors applies four contracts of floorRPS with the default burst.
func previewFloors(t *testing.T, state *catalog.Catalog, floorRPS uint32) (*catalog.Catalog, error) {
	var body ApplyRequest
	for index := range 4 {
		body.Tenants = append(body.Tenants, config.Tenant{
			Name:      fmt.Sprint("tenant", index),
			Contracts: []config.Contract{{Model: "sim", FloorRPS: floorRPS, DeadlineMS: 300}},
		})
	}
	command, err := buildApplyCommand(body, nil)
	require.NoError(t, err)
	return control.Preview(state, protocol.Time(1_800_000_000*1e6), command)
}

package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/guard/capacity"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// capacityFixture has a catalog whose changes must fit rates.
type capacityFixture struct {
	t     *testing.T
	state *catalog.Catalog
	rates capacity.Rates
	// slowRates are those of slowMember, which is never the second fastest of several replicas.
	slowMember protocol.MemberID
	slowRates  capacity.Rates
}

func newCapacityFixture(t *testing.T, rates capacity.Rates, shards ...catalog.Shard) *capacityFixture {
	return &capacityFixture{t: t, rates: rates, state: new(catalog.Catalog).Apply(&catalog.Change{
		ClusterVersion: 1,
		Settings:       []catalog.Settings{catalog.DefaultSettings},
		Members:        []catalog.Member{{ID: 1, Name: "guard-1"}, {ID: 2, Name: "guard-2"}, {ID: 3, Name: "guard-3"}},
		Shards:         shards,
		Models:         []catalog.Model{{ID: 1, Name: "sim", LiveCapacityRPS: 1e6, LiveSlots: 1e6}},
	})}
}

func (f *capacityFixture) getRates(shard *catalog.Shard) capacity.Rates {
	if len(shard.Replicas) == 1 && shard.Replicas[0] == f.slowMember {
		return f.slowRates
	}
	return f.rates
}

func (f *capacityFixture) executeCommand(command control.Command) error {
	after, err := control.Preview(f.state, protocol.Time(1_800_000_000*1e6), enforceDecisionCapacity(command, f.getRates))
	if err == nil {
		after.Models, f.state = f.state.Models, after // The catalog has no workers from which to sum the capacity.
	}
	return err
}

func (f *capacityFixture) applyFloor(tenant string, floorRPS uint32) error {
	var body ApplyRequest
	body.Tenants = []config.Tenant{
		{Name: tenant, Contracts: []config.Contract{{Model: "sim", FloorRPS: floorRPS, DeadlineMS: 1000}}},
	}
	command, err := buildApplyCommand(body, nil)
	require.NoError(f.t, err)
	return f.executeCommand(command)
}

func (f *capacityFixture) planEvacuation(shard int) ([]PlannedMove, error) {
	status := buildStatus(f.state, 1, true, false, nil, f.getRates)
	status.Stale = false
	for index := range status.Shards {
		status.Shards[index].LeaderReported = true
	}
	return planEvacuation(status, shard)
}

// newThreeShardFixture has three shards with different preferred leaders, on the same three guards.
func newThreeShardFixture(t *testing.T) *capacityFixture {
	return newCapacityFixture(t, capacity.Rates{Shard: 1000, Process: 1500},
		catalog.Shard{ID: 0, Replicas: []protocol.MemberID{1, 2, 3}},
		catalog.Shard{ID: 1, Replicas: []protocol.MemberID{2, 3, 1}},
		catalog.Shard{ID: 2, Replicas: []protocol.MemberID{3, 1, 2}})
}

func TestGuardCapacityIsNotCheckedBeforeClusterVersion1(t *testing.T) {
	f := newThreeShardFixture(t)
	f.state.ClusterVersion = 0
	require.NoError(t, f.applyFloor("first", 700))
	require.NoError(t, f.applyFloor("second", 700))
	require.Empty(t, addDecisionCapacity(make([]ShardStatus, 3), f.state, f.getRates))
	f.state.ClusterVersion = 1
	require.NotEmpty(t, addDecisionCapacity(make([]ShardStatus, 3), f.state, f.getRates))
}

func TestSlowGuardIsCheckedWithItsOwnCapacity(t *testing.T) {
	f := newThreeShardFixture(t)
	f.slowMember, f.slowRates = 2, capacity.Rates{Shard: 1000, Process: 1000}
	require.NoError(t, f.applyFloor("first", 500))
	require.ErrorContains(t, f.applyFloor("second", 301), "guard-2, which may lead the shards [1 0] at once, "+
		"can decide about 1000 requests/s")
	require.NoError(t, f.applyFloor("second", 300))
}

// After the removal, one guard can lead all six tenants, and suffices for floors of 1200.
func TestEvacuationIsPlannedOnlyIfEveryMoveFitsTheGuards(t *testing.T) {
	for floorRPS, isFeasible := range map[uint32]bool{200: true, 201: false, 240: false} {
		f := newThreeShardFixture(t)
		for _, tenant := range []string{"a", "b", "c", "d", "e", "f"} {
			require.NoError(t, f.applyFloor(tenant, floorRPS))
		}
		moves, err := f.planEvacuation(2)
		if !isFeasible {
			require.ErrorContains(t, err, "at once", "floors of %d", floorRPS)
			continue
		}
		require.NoError(t, err)
		require.Len(t, moves, 2)
	}
}

// Each tenant has a floor of 400 for one hour, and a shard suffices for floors of 800.
func TestEvacuationIsPlannedWithScheduledFloors(t *testing.T) {
	for _, testCase := range []struct {
		startHours [4]protocol.Window
		isFeasible bool
	}{
		{[4]protocol.Window{1, 1, 1, 2}, false}, {[4]protocol.Window{0, 0, 0, 2}, false},
		{[4]protocol.Window{1, 1, 2, 2}, true}, {[4]protocol.Window{0, 1, 0, 1}, true},
	} {
		f := newCapacityFixture(t, capacity.Rates{Shard: 1000, Process: 1e6},
			catalog.Shard{ID: 0, Replicas: []protocol.MemberID{1, 2, 3}},
			catalog.Shard{ID: 1, Replicas: []protocol.MemberID{2, 3, 1}})
		const from = protocol.Window(1_800_000_000)
		change := catalog.Change{PlansVersion: 1, Plans: catalog.Plans{{From: from}}, ReplacesFutureContracts: true}
		for index, startHour := range testCase.startHours {
			tenant := catalog.Tenant{ID: protocol.TenantID(index + 1), Name: fmt.Sprint(index),
				Shard: protocol.ShardID(index % 2)}
			change.Tenants = append(change.Tenants, tenant)
			contract := catalog.Contract{Tenant: tenant.ID, Model: 1, FloorRPS: 400}
			contract.StartsAt, contract.EndsAt = from+3600*startHour, from+3600*(startHour+1)
			if startHour == 0 {
				change.Plans[0].Contracts = append(change.Plans[0].Contracts, contract)
			} else {
				change.FutureContracts = append(change.FutureContracts, contract)
			}
		}
		f.state = f.state.Apply(&change)
		moves, err := f.planEvacuation(1)
		if testCase.isFeasible {
			require.NoError(t, err, testCase.startHours)
			require.Len(t, moves, 2)
		} else {
			require.ErrorContains(t, err, "decision capacity", testCase.startHours)
		}
	}
}

func TestFloorsMustFitAGuardThatLeadsAFailedGuardsShardToo(t *testing.T) {
	f := newThreeShardFixture(t)
	require.NoError(t, f.applyFloor("first", 700))
	require.ErrorContains(t, f.applyFloor("second", 501), "guard-1, which may lead the shards [0 1] at once, "+
		"can decide about 1500 requests/s, which suffices for floors of 1200, not of 1201")
	require.NoError(t, f.applyFloor("second", 500))
	require.NoError(t, f.applyFloor("third", 500), "no guard leads three shards after one failure")

	shards := make([]ShardStatus, 3)
	require.Empty(t, addDecisionCapacity(shards, f.state, f.getRates))
	f.rates.Process = 1000
	require.Len(t, addDecisionCapacity(shards, f.state, f.getRates), 3)
	require.NoError(t, f.applyFloor("first", 600), "a change that lowers a deficit")

	f.rates.Process = 0
	require.NoError(t, f.applyFloor("first", 800), "an unknown capacity")
}

func TestFloorsMustFitTheDecisionCapacityOfTheirShard(t *testing.T) {
	f := newCapacityFixture(t, capacity.Rates{Shard: 1000}, catalog.Shard{ID: 0}, catalog.Shard{ID: 1})
	require.ErrorContains(
		t,
		f.applyFloor("first", 801),
		"about 1000 requests/s, which suffices for floors of 800, not of 801",
	)
	require.NoError(t, f.applyFloor("first", 800))
	require.NoError(t, f.applyFloor("second", 300), "the other shard")
	move := control.MoveTenant("second", f.state.FindTenant("first").Shard)
	require.ErrorContains(t, f.executeCommand(move), "not of 1100")

	shards := make([]ShardStatus, 2)
	require.Empty(t, addDecisionCapacity(shards, f.state, f.getRates))
	f.rates.Shard = 500
	require.Len(t, addDecisionCapacity(shards, f.state, f.getRates), 1)
	require.Equal(t, ShardLoad{CapacityRPS: 500, FloorRPS: 800}, shards[f.state.FindTenant("first").Shard].ShardLoad)
	require.NoError(t, f.applyFloor("first", 700), "a change that lowers a deficit")

	f.rates.Shard = 0
	require.NoError(t, f.applyFloor("first", 5000), "an unknown capacity")
	require.Empty(t, addDecisionCapacity(shards, f.state, f.getRates))
}

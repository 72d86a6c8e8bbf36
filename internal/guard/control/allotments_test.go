package control_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func convertToSlots(weights []uint32, slotCount float64) (slots []float64) {
	var sum float64
	for _, weight := range weights {
		sum += float64(weight)
	}
	for _, weight := range weights {
		slots = append(slots, slotCount*float64(weight)/sum)
	}
	return slots
}

func newBestEffortDemand(slots, weight uint64) *protocol.Demand {
	return &protocol.Demand{BestEffort: []protocol.Claim{{Slots: slots, Weight: weight}}}
}

func TestAllotSlots(t *testing.T) {
	flood := newBestEffortDemand(1e6, 1)
	for name, test := range map[string]struct {
		demands  []*protocol.Demand
		expected []float64
	}{
		"idle floors are lent":         {[]*protocol.Demand{{Required: 10, Reserve: 100}, flood}, []float64{10, 150}},
		"a light tenant is satisfied":  {[]*protocol.Demand{newBestEffortDemand(20, 1), flood}, []float64{20, 140}},
		"floods share by weight":       {[]*protocol.Demand{newBestEffortDemand(500, 3), flood}, []float64{120, 40}},
		"borrowing spares floors":      {[]*protocol.Demand{{Required: 60, Reserve: 60}, {Borrowed: 1e6, Reserve: 5}, flood}, []float64{60, 90, 10}},
		"too few slots for the floors": {[]*protocol.Demand{{Required: 300, Reserve: 300}, {Required: 100, Reserve: 100}, flood}, []float64{120, 40, 0}},
		"a failed shard gets none":     {[]*protocol.Demand{{}, nil, {}}, []float64{80, 0, 80}},
	} {
		assert.InDeltaSlice(t, test.expected, convertToSlots(control.AllotSlots(160, nil, test.demands), 160), 0.5, name)
	}
}

func TestAllotmentIsStableAndCoversRequiredSlots(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		slotCount, demands := 1+random.Uint64N(5000), make([]*protocol.Demand, 2+random.IntN(15))
		for shard := range demands {
			demands[shard] = newBestEffortDemand(random.Uint64N(2*slotCount), 1+random.Uint64N(50))
			demands[shard].Required = uint32(random.Uint64N(slotCount/uint64(len(demands)) + 1))
			demands[shard].Reserve, demands[shard].Borrowed = demands[shard].Required+random.Uint32N(100), random.Uint32N(100)
		}
		weights := control.AllotSlots(slotCount, nil, demands)
		for shard, slots := range convertToSlots(weights, float64(slotCount)) {
			require.GreaterOrEqual(t, slots+0.5, float64(demands[shard].Required))
		}
		require.Nil(t, control.AllotSlots(slotCount, weights, demands), "the same demands move no boundary")
	}
}

func TestSlotsOfSilentShardMoveButNotAfterElection(t *testing.T) {
	c := newCluster(t, 2, 10)
	runWithReports := func(duration time.Duration, shards ...protocol.ShardID) []float64 {
		for range duration / c.interval {
			for _, shard := range shards {
				c.leader.HandleShardReport(
					protocol.ShardReport{
						Shard:  shard,
						Demand: []protocol.Demand{{Model: 1, BestEffort: []protocol.Claim{{Slots: 500, Weight: 1}}}},
					},
				)
			}
			c.run(c.interval)
		}
		return convertToSlots(c.catalog.Allotments[0].Weights, 80)
	}
	assert.Equal(t, []float64{40, 40}, runWithReports(200*time.Millisecond, 0, 1))
	c.elect()
	assert.Equal(t, []float64{40, 40}, runWithReports(500*time.Millisecond, 0))
	assert.Equal(t, []float64{80, 0}, runWithReports(time.Second, 0))

	c.leader.HandleShardReport(
		protocol.ShardReport{Shard: 1, Demand: []protocol.Demand{{Model: 1, Required: 30, Reserve: 30}}},
	)
	assert.True(t, c.leader.IsStepUrgent())
}

func TestTenantsArePlacedByFloorAndLoad(t *testing.T) {
	c := newCluster(t, 2, 10)
	listShards := func(first int) (shards []protocol.ShardID) {
		for _, tenant := range c.catalog.Tenants.ToSlice()[first:] {
			shards = append(shards, tenant.Shard)
		}
		return shards
	}
	require.NoError(t, c.setFloors(100, 400, 200, 100))
	assert.Equal(t, []protocol.ShardID{1, 0, 1, 1}, listShards(0))

	c.leader.HandleShardReport(protocol.ShardReport{Shard: 0, Demand: []protocol.Demand{{Model: 1, Borrowed: 500}}})
	c.leader.HandleShardReport(protocol.ShardReport{Shard: 1})
	c.run(c.interval)
	require.NoError(t, c.step(control.ApplyTenants([]control.TenantSpec{{Name: "a"}, {Name: "b"}}, false)))
	assert.Equal(t, []protocol.ShardID{1, 1}, listShards(4), "shard 0 has fewer tenants, but all the load")
}

func TestBestEffortTenantsAvoidTheShardOfALargeNewContract(t *testing.T) {
	c := newCluster(t, 2, 1000)
	require.NoError(t, c.setFloors(1, 1))
	specs := []control.TenantSpec{
		{
			Name:      "large",
			Contracts: []control.ContractSpec{{Model: c.catalog.Models[0].Name, FloorRPS: 90_000, Deadline: time.Second}},
		},
	}
	for _, name := range []string{"a", "b", "c", "d"} {
		specs = append(specs, control.TenantSpec{Name: name})
	}
	require.NoError(t, c.step(control.ApplyTenants(specs, false)))
	for _, spec := range specs[1:] {
		assert.NotEqual(t, c.catalog.FindTenant("large").Shard, c.catalog.FindTenant(spec.Name).Shard, spec.Name)
	}
}

func TestHeldSlotsArePublishedUntilTheirShardIsSilent(t *testing.T) {
	c := newCluster(t, 2, 10)
	held := []protocol.HeldSlots{{Tenant: 1, SlotCount: 7}}
	c.leader.HandleShardReport(protocol.ShardReport{Demand: []protocol.Demand{{Model: 1, HeldSlots: held}}})
	c.leader.HandleShardReport(protocol.ShardReport{Shard: 1})
	c.run(200 * time.Millisecond)
	require.Len(t, c.catalog.HeldSlots, 1)
	assert.Equal(t, held, c.catalog.HeldSlots[0].Tenants)
	c.run(2 * time.Second)
	assert.Empty(t, c.catalog.HeldSlots[0].Tenants)
}

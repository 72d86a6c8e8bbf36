package admin

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// newLoadedStatus returns a status whose tenants are named by their index, and have the given rates on each shard.
func newLoadedStatus(ratesByShard ...[]uint64) *Status {
	status := new(Status)
	for shard, rates := range ratesByShard {
		status.Shards = append(status.Shards, ShardStatus{ID: shard, LeaderReported: true})
		for _, rate := range rates {
			name := strconv.Itoa(len(status.Placements))
			status.Placements = append(status.Placements, TenantPlacement{Tenant: name, Shard: shard, DecisionRPS: &rate})
		}
	}
	return status
}

func TestRebalanceMovesOnlyWhatHelps(t *testing.T) {
	for name, example := range map[string]struct {
		rates    [][]uint64
		expected []uint64
	}{
		"a new shard":          {[][]uint64{{50, 30, 20}, {}}, []uint64{50, 50}},
		"one tenant":           {[][]uint64{{100, 0}, {}}, []uint64{100, 0}},
		"within the tolerance": {[][]uint64{{100, 5}, {95}}, []uint64{105, 95}},
		"no load":              {[][]uint64{{0, 0}, {}}, []uint64{0, 0}},
		"a dominant tenant":    {[][]uint64{{1000, 10}, {10}}, []uint64{1000, 20}},
	} {
		plan, err := PlanRebalance(newLoadedStatus(example.rates...), 100)
		require.NoError(t, err)
		assert.Equal(t, example.expected, plan.LoadsAfter, name)
	}
}

func TestRebalanceEvensOutManyTenantsAndIsStable(t *testing.T) {
	random, rates := rand.New(rand.NewPCG(1, 1)), make([][]uint64, 10)
	for index := range 4000 {
		rates[index%8] = append(rates[index%8], 20_000/(1+random.Uint64N(400)))
	}
	status := newLoadedStatus(rates...)
	plan, err := PlanRebalance(status, 100)
	require.NoError(t, err)
	assert.Less(t, float64(slices.Max(plan.LoadsAfter)), 1.25*float64(slices.Min(plan.LoadsAfter)))
	for _, move := range plan.Moves {
		index, err := strconv.Atoi(move.Tenant)
		require.NoError(t, err)
		status.Placements[index].Shard = move.To
	}
	repeated, err := PlanRebalance(status, 100)
	require.NoError(t, err)
	assert.Empty(t, repeated.Moves)

	status.Shards[3].LeaderReported = false
	_, err = PlanRebalance(status, 100)
	require.ErrorContains(t, err, "shard-3")
}

func TestShardNearItsLimitGetsAWarning(t *testing.T) {
	warnings := listLoadWarnings(new(catalog.Catalog), []ShardStatus{
		{ID: 0, ShardLoad: ShardLoad{DecisionRPS: 140_000, CapacityRPS: 300_000, Utilization: 0.4}},
		{ID: 1, ShardLoad: ShardLoad{DecisionRPS: 150_000, CapacityRPS: 300_000, Utilization: 0.2}},
		{ID: 2, ShardLoad: ShardLoad{DecisionRPS: 20_000, Utilization: 0.6}},
	})
	require.Len(t, warnings, 2)
	assert.Contains(t, warnings[0], "shard-1 is near its limit")
	assert.Contains(t, warnings[1], "shard-2 is near its limit")
}

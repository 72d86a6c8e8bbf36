package control_test

import (
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func buildKeys(tenant protocol.TenantID, first, count int, label string) []catalog.Key {
	keys := make([]catalog.Key, count)
	for index := range keys {
		keys[index] = catalog.Key{Tenant: tenant, Label: label, Hash: catalog.HashSecret([]byte(strconv.Itoa(first + index)))}
	}
	return keys
}

// applyInBatches creates count tenants, each with the contract that edit makes of a floor of 1 request a second.
func (c *cluster) applyInBatches(count int, edit func(index int, contract *control.ContractSpec)) {
	specs := make([]control.TenantSpec, count)
	for index := range specs {
		specs[index] = newFloorSpec(index, 1)
		edit(index, &specs[index].Contracts[0])
	}
	for batch := range slices.Chunk(specs, 5000) {
		require.NoError(c.t, c.step(control.ApplyTenants(batch, false)))
	}
}

func TestCatalogRefusesToOutgrowItsLimit(t *testing.T) {
	c, label := newCluster(t, 1, 1), strings.Repeat("x", 250)
	require.NoError(t, c.setFloors(1))
	stored := buildKeys(1, 0, 210_000, label)
	for index := range stored {
		stored[index].ID = protocol.KeyID(index + 1)
	}
	c.catalog = c.catalog.Apply(&catalog.Change{Version: c.catalog.Version, Time: c.catalog.Time, Keys: stored})
	c.elect()
	var err error
	for first := len(stored); err == nil && first < 230_000; first += 1000 {
		err = c.step(control.CreateKeys(buildKeys(1, first, 1000, label)))
	}
	require.ErrorContains(t, err, "above the limit of 60 MiB")
	require.Less(t, len(c.catalog.EncodeChange(c.catalog.Snapshot())), 64<<20)
	require.NoError(t, c.step(control.CreateKeys(stored[:1000])), "a repeated import adds nothing")
	require.NoError(t, c.step(control.RevokeKey(1)))
	require.NoError(t, c.step(control.CreateKeys(buildKeys(0, -1000, 1000, label))), "admin tokens are exempt")
	require.ErrorContains(t, c.setFloors(1, 1), "above the limit of 60 MiB")
	require.NoError(t, c.setFloors(2))
}

func TestPruneRevokesAnyNumberOfKeysAcrossElections(t *testing.T) {
	c := newCluster(t, 1, 1)
	require.NoError(t, c.setFloors(1, 1))
	for first := 0; first < 30_000; first += 5000 {
		require.NoError(t, c.step(control.CreateKeys(buildKeys(2, first, 5000, ""))))
	}
	require.NoError(t, c.step(control.CreateKeys(buildKeys(1, -1, 1, ""))))
	require.NoError(t, c.setFloors(1))
	require.Len(t, c.catalog.NewRestoreReport().RevokedKeys, 30_000)
	change, err := c.leader.Step(c.now, 0, 7, control.ApplyTenants(nil, false))
	require.NoError(t, err)
	require.Zero(t, len(change.Keys), "another token's command revokes none")
	c.run(2 * c.interval)
	c.elect()
	c.run(2 * time.Second)
	for key := range c.catalog.Keys.All() {
		require.Equal(t, key.Tenant == 2, key.Revoked, key.ID)
	}
}

func TestEndsThatPassInAnOutageNeedNoPlanEach(t *testing.T) {
	const count = 3000
	c := newCluster(t, 1, count/100)
	firstEnd := c.now.Window() + 60
	c.applyInBatches(count, func(index int, contract *control.ContractSpec) {
		contract.EndsAt = firstEnd + protocol.Window(index)
	})
	c.now = (firstEnd + count/2).Start()
	c.elect()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, c.step(nil))
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(100<<20))
	for window := c.now.Window() - 7; window <= c.now.Window()+4; window++ {
		require.Len(t, c.catalog.Plans.FindPlan(window).Contracts, int(firstEnd+count-1-window))
	}
}

func TestChangeHasOnlyTheFutureContractsThatDiffer(t *testing.T) {
	const count = 30_000
	c := newCluster(t, 1, count/100+1)
	require.NoError(t, c.step(func(_ *catalog.Catalog, change *catalog.Change) error {
		change.ClusterVersion = 1
		return nil
	}))
	start := c.now.Window() + 60
	c.applyInBatches(count, func(index int, contract *control.ContractSpec) {
		contract.StartsAt = start + protocol.Window(index)
	})
	require.Len(t, c.catalog.FutureContracts, count)
	c.now = (start - 4).Start()
	change, err := c.leader.Step(c.now, 0, 0, nil)
	require.NoError(t, err)
	require.Less(t, len(c.catalog.EncodeChange(change)), 10_000)
	c.run(5 * time.Second)
	require.Len(t, c.catalog.Plans.FindPlan(start+1).Contracts, 2)
	require.Len(t, c.catalog.ListContracts(), count)
}

func TestTokenWeightsChangeForAnyNumberOfFloors(t *testing.T) {
	const count = 30_000
	c := newCluster(t, 1, count/5000)
	c.applyInBatches(count, func(_ int, contract *control.ContractSpec) {
		contract.FloorRPS, contract.FloorTokens, contract.MaxConcurrency = 0, 1, 1
	})
	weights := catalog.TokenWeights{Input: 1000, CachedInput: 200, Output: 4000}
	require.NoError(t, c.step(control.ApplyModels(
		[]control.ModelSpec{{ListedModel: catalog.ListedModel{Name: "sim", Pool: "sim", TokenWeights: weights}}},
		false, control.ApplyTenants(nil, false))))
	require.Equal(t, weights, c.catalog.Plans.GetLatest().Contracts[count-1].Weights)
}

// Every replica checks each change's reservations, which cluster.step requires to pass.
func TestChangesTakeEffectWhileContractsStartAndEndEverySecond(t *testing.T) {
	const count = 40
	for seed := range uint64(9) {
		random, c := rand.New(rand.NewPCG(seed, 0)), newCluster(t, 1+int(seed%3), 1)
		first := c.now.Window() + 5
		specs := make([]control.TenantSpec, count)
		for index := range specs {
			specs[index] = newFloorSpec(index, 10)
			if index > 1 { // With the first two, the floors fill the capacity of 100.
				contract := &specs[index].Contracts[0]
				contract.StartsAt, contract.EndsAt = first+protocol.Window(index), first+protocol.Window(index)+8
			}
		}
		require.NoError(t, c.step(control.ApplyTenants(specs, false)))
		step := func(command control.Command) error {
			for _, shard := range c.catalog.Shards {
				c.leader.HandleShardReport(protocol.ShardReport{Shard: shard.ID, PlansVersion: c.catalog.PlansVersion})
			}
			err := c.step(command)
			window := c.now.Window()
			for index, spec := range specs[2:] {
				contract := c.catalog.Plans.FindPlan(window).FindContract(protocol.TenantID(index+3), 1)
				require.Equal(t, spec.Contracts[0].StartsAt <= window && window < spec.Contracts[0].EndsAt, contract != nil)
			}
			for _, contract := range c.catalog.Plans.FindPlan(window).Contracts {
				require.Equal(t, contract.FloorRPS, contract.ReservedRPS)
			}
			return err
		}
		for c.now.Window() < first+count {
			floor, submittedAt := 1+random.Uint32N(19), c.now
			command := control.ApplyTenants([]control.TenantSpec{newFloorSpec(0, floor), newFloorSpec(1, 20-floor)}, false)
			err := step(command)
			for ; errors.Is(err, control.ErrDeferred); err = step(command) {
				require.Less(t, c.now.Sub(submittedAt), 2*time.Second)
			}
			require.NoError(t, err)
			for window := c.now.Add(2 * time.Second).Window(); window <= c.now.Window()+5; window++ {
				require.Equal(t, floor, c.catalog.Plans.FindPlan(window).Contracts[0].FloorRPS)
			}
			for range random.IntN(15) {
				require.NoError(t, step(nil))
			}
		}
	}
}

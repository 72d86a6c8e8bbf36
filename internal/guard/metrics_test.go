package guard

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/stats"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestModelGaugesRequireACurrentCatalog(t *testing.T) {
	for name, test := range map[string]struct {
		isSynchronized bool
		catalogAge     time.Duration
		isExported     bool
	}{
		"current catalog":           {true, 0, true},
		"stale catalog":             {true, time.Minute, false},
		"replay before a peer pong": {false, time.Minute, false},
	} {
		node := &Node{self: 1, time: newClusterTime()}
		node.router, node.control = newRouter(node), newControlHost(node)
		node.shards.Store(&map[protocol.ShardID]*shardHost{})
		now := node.time.getWall()
		if test.isSynchronized {
			node.time.observe(&protocol.Pong{Member: 2, Sent: 1, Time: now, Wall: now}, 2)
		}
		applied := &catalog.Catalog{Models: []catalog.Model{{Name: "sim", FloorSumRPS: 100}}}
		applied.Time = now.Add(-test.catalogAge)
		node.time.advanceTo(applied.Time) // as controlHost.Apply does
		node.router.Catalog.Publish(applied, protocol.FrameCatalogSnapshot, nil)

		metrics := make(chan prometheus.Metric, 100)
		node.collectModels(metrics)
		assert.Equal(t, test.isExported, len(metrics) > 0, name)
	}
}

func newContractNode() *Node {
	node := &Node{self: 1, time: newClusterTime()}
	node.router = newRouter(node)
	node.router.Catalog.Publish(new(catalog.Catalog).Apply(&catalog.Change{
		Version: 1, Tenants: []catalog.Tenant{{ID: 1, Name: "acme"}}, Models: []catalog.Model{{ID: 1, Name: "sim"}},
		PlansVersion: 1, Plans: catalog.Plans{{Contracts: []catalog.Contract{
			{Tenant: 1, Model: 1, FloorTokens: 1, MinOutputTokensPerSecond: 1},
		}}},
	}), protocol.FrameCatalogSnapshot, nil)
	return node
}

// scrapeContracts returns the contract's metrics. The index of a summary is its shard.
func scrapeContracts(t *testing.T, node *Node, summaries ...*stats.Summary) map[contractDesc]float64 {
	summariesByShard := map[protocol.ShardID]*stats.Summary{}
	for shard, summary := range summaries {
		summariesByShard[protocol.ShardID(shard)] = summary
	}
	families, err := prometheus.Gatherers{prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		return node.gatherContracts(summariesByShard), nil
	})}.Gather() // It checks names, types and labels.
	require.NoError(t, err)
	values := map[contractDesc]float64{}
	for _, family := range families {
		sample := family.GetMetric()[0]
		values[contractDesc{family.GetName(), family.GetHelp()}] = sample.GetCounter().GetValue() +
			sample.GetGauge().GetValue()
	}
	return values
}

func buildContractSummary(factor uint64) *stats.Summary {
	totals := stats.ContractTotals{
		FloorMissed: factor, FloorUnknown: 2 * factor, Conforming: 3 * factor, DeadlineMissed: 4 * factor,
		Tokens: catalog.TokenCounts{
			PromptTokens: 6, CachedTokens: 7, CompletionTokens: 8, WeightedTokens: 9.5, RatedStreams: 10, SlowStreams: 11,
		},
	}
	return &stats.Summary{Contracts: []stats.Contract{{Tenant: 1, Model: 1, Totals: totals, Overdue: 5}}}
}

func TestContractMetricsSumEveryCountOverShards(t *testing.T) {
	assert.Equal(t, map[contractDesc]float64{
		floorMissedDesc: 2, floorUnknownDesc: 4, conformingDesc: 6, deadlineMissedDesc: 8, overdueDesc: 10,
		missedAgeDesc: 0, unknownAgeDesc: 0, promptTokensDesc: 12, cachedTokensDesc: 14, completionTokensDesc: 16,
		weightedTokensDesc: 19, ratedStreamsDesc: 20, slowStreamsDesc: 22,
	}, scrapeContracts(t, newContractNode(), buildContractSummary(1), buildContractSummary(1)))
}

func TestContractCountersNeverDecrease(t *testing.T) {
	node, ten := newContractNode(), buildContractSummary(10)
	for _, step := range []struct {
		name           string
		summaries      []*stats.Summary
		expectedFactor float64
	}{
		{"two replicas", []*stats.Summary{ten, ten}, 20},
		{"one is removed", []*stats.Summary{ten}, 20},
		{"it returns with new counts", []*stats.Summary{ten, ten}, 30},
		{"it loads a snapshot", []*stats.Summary{ten, buildContractSummary(1)}, 31},
		{"it counts more", []*stats.Summary{ten, buildContractSummary(3)}, 33},
	} {
		values := scrapeContracts(t, node, step.summaries...)
		for index, desc := range []contractDesc{floorMissedDesc, floorUnknownDesc, conformingDesc, deadlineMissedDesc} {
			assert.InDelta(t, float64(index+1)*step.expectedFactor, values[desc], 0, "%s: %s", step.name, desc)
		}
	}
}

func TestMissAgesCountFromTheLastIncrease(t *testing.T) {
	node, one := newContractNode(), buildContractSummary(1)
	withoutMiss := scrapeContracts(t, node, buildContractSummary(0))
	node.contractCounters.addIncreases(node.time.getMonotonic()-time.Hour, map[protocol.ShardID]*stats.Summary{0: one})
	unchanged, increased := scrapeContracts(t, node, one), scrapeContracts(t, node, buildContractSummary(2))
	for _, desc := range []contractDesc{missedAgeDesc, unknownAgeDesc} {
		assert.True(t, math.IsInf(withoutMiss[desc], 1))
		assert.GreaterOrEqual(t, unchanged[desc], time.Hour.Seconds())
		assert.Zero(t, increased[desc])
	}
}

func TestReachableReplicasCoverTheShardsOfOtherGuards(t *testing.T) {
	node := &Node{self: 1, time: newClusterTime()}
	node.router, node.control, node.peers = newRouter(node), newControlHost(node), newPeerSet(node, new(identity))
	node.shards.Store(&map[protocol.ShardID]*shardHost{})
	now := node.time.getWall()
	node.time.observe(&protocol.Pong{Member: 2, Sent: 1, Time: now, Wall: now}, 2)
	catalogTime := now.Add(time.Minute) // It stays current on a loaded machine.
	livePeer, deadPeer := new(peer), new(peer)
	livePeer.catalogTime.Store(int64(catalogTime.Add(-time.Second)))
	deadPeer.catalogTime.Store(int64(catalogTime.Add(-10 * time.Second)))
	node.peers.peers.Store(&map[protocol.MemberID]*peer{2: livePeer, 3: deadPeer, 4: {}})
	node.router.Catalog.Publish(&catalog.Catalog{Time: catalogTime, Shards: []catalog.Shard{
		{ID: 0, Replicas: []protocol.MemberID{1, 2, 3}}, {ID: 1, Replicas: []protocol.MemberID{3, 4}},
	}}, protocol.FrameCatalogSnapshot, nil)

	metrics := make(chan prometheus.Metric, 100)
	node.collectReachableReplicas(metrics)
	close(metrics)
	countsByGroup := map[string]float64{}
	for metric := range metrics {
		var sample dto.Metric
		require.NoError(t, metric.Write(&sample))
		countsByGroup[sample.GetLabel()[0].GetValue()] = sample.GetGauge().GetValue()
	}
	assert.Equal(t, map[string]float64{"shard-0": 2, "shard-1": 0}, countsByGroup)
}

// A registry's checks allocate over 100 times for each contract.
func TestScrapeAllocatesLittleForEachContract(t *testing.T) {
	const contractCount, maxAllocationsPerContract = 1000, 40
	change := &catalog.Change{
		Version: 1, Models: []catalog.Model{{ID: 1, Name: "sim"}}, PlansVersion: 1, Plans: catalog.Plans{{}},
	}
	for id := protocol.TenantID(1); id <= contractCount; id++ {
		change.Tenants = append(change.Tenants, catalog.Tenant{ID: id, Name: fmt.Sprint("tenant-", id)})
		change.Plans[0].Contracts = append(change.Plans[0].Contracts, catalog.Contract{Tenant: id, Model: 1})
	}
	node := &Node{self: 1, time: newClusterTime()}
	node.router = newRouter(node)
	node.router.Catalog.Publish(new(catalog.Catalog).Apply(change), protocol.FrameCatalogSnapshot, nil)
	summaries := map[protocol.ShardID]*stats.Summary{0: {}}
	assert.Len(t, node.gatherContracts(summaries)[0].GetMetric(), contractCount)
	assert.Less(t, testing.AllocsPerRun(3, func() { node.gatherContracts(summaries) })/contractCount,
		float64(maxAllocationsPerContract))
}

package guard

import (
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

func TestContractMetricsSumEveryCountOverShards(t *testing.T) {
	node := &Node{self: 1, time: newClusterTime()}
	node.router = newRouter(node)
	node.router.Catalog.Publish(new(catalog.Catalog).Apply(&catalog.Change{
		Version: 1, Tenants: []catalog.Tenant{{ID: 1, Name: "acme"}}, Models: []catalog.Model{{ID: 1, Name: "sim"}},
		PlansVersion: 1, Plans: catalog.Plans{{Contracts: []catalog.Contract{{Tenant: 1, Model: 1}}}},
	}), protocol.FrameCatalogSnapshot, nil)
	totals := stats.ContractTotals{FloorMissed: 1, FloorUnknown: 2, Conforming: 3, DeadlineMissed: 4}
	summary := &stats.Summary{Contracts: []stats.Contract{{Tenant: 1, Model: 1, Totals: totals, Overdue: 5}}}

	metrics := make(chan prometheus.Metric, 100)
	node.collectContracts(metrics, map[protocol.ShardID]*stats.Summary{0: summary, 1: summary})
	close(metrics)
	values := map[*prometheus.Desc]float64{}
	for metric := range metrics {
		var sample dto.Metric
		require.NoError(t, metric.Write(&sample))
		values[metric.Desc()] = sample.GetCounter().GetValue() + sample.GetGauge().GetValue()
	}
	assert.Equal(t, map[*prometheus.Desc]float64{
		floorMissedDesc: 2, floorUnknownDesc: 4, conformingDesc: 6, deadlineMissedDesc: 8, overdueDesc: 10,
	}, values)
}

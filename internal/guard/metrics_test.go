package guard

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"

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

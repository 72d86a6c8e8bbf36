package control_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestSuspectIsListedUntilAnyShardFindsItNormal(t *testing.T) {
	c := newCluster(t, 2, 10)
	reportDemands := func(demands ...protocol.Demand) []catalog.Suspects {
		for shard, demand := range demands {
			demand.Model = 1
			var report protocol.ShardReport
			require.NoError(
				t,
				codec.Decode(
					codec.Append(nil, &protocol.ShardReport{Shard: protocol.ShardID(shard), Demand: []protocol.Demand{demand}}),
					&report,
				),
			)
			c.leader.HandleShardReport(report)
		}
		c.run(c.interval)
		restored, err := new(catalog.Catalog).ApplyEncoded(codec.Append(nil, c.catalog.Snapshot()))
		require.NoError(t, err)
		return restored.Suspects
	}
	slow := protocol.WorkerHealthState{Worker: 3, State: protocol.HealthSlow}
	unknown := protocol.WorkerHealthState{Worker: 99, State: protocol.HealthHung}
	assert.Empty(t, reportDemands(protocol.Demand{CanRunTrials: true}, protocol.Demand{}))
	assert.Equal(
		t,
		[]catalog.Suspects{{Model: 1, Workers: []protocol.WorkerHealthState{slow}, HasTrials: true}},
		reportDemands(
			protocol.Demand{HealthChanges: []protocol.WorkerHealthState{slow, unknown}},
			protocol.Demand{CanRunTrials: true},
		),
	)
	c.elect()
	assert.Equal(
		t,
		[]catalog.Suspects{{Model: 1, Workers: []protocol.WorkerHealthState{slow}}},
		reportDemands(protocol.Demand{}, protocol.Demand{}),
	)
	assert.Empty(
		t,
		reportDemands(protocol.Demand{}, protocol.Demand{HealthChanges: []protocol.WorkerHealthState{{Worker: 3}}})[0].Workers,
	)
}

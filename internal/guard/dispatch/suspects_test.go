package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/worker/simulator"
)

func TestShardsShareTheirVerdictsOnWorkers(t *testing.T) {
	const faultyCount = 6
	for name, fault := range map[string]simulator.Fault{"slow": {Slowdown: 5}, "hung": {Hang: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScenario(fastCancel, shortCommit)
			s.runTime = 12 * time.Second
			s.addContracts(0.5, 0)
			s.addTenants(2, tenantSpec{rate: 400, size: drawInteractiveSize}) // two shards have no best-effort job
			s.setWorkerFault(s.measureFrom-detectionTime, faultyCount, fault)
			s.setWorkerFault(6*time.Second, faultyCount, simulator.Fault{})
			checkStates := func(c *cluster, expected string) {
				for shard, scheduler := range c.schedulers {
					for _, state := range scheduler.GetWorkerStates()[:faultyCount] {
						assert.Equal(t, expected, state.Reason, "shard %d, worker %d", shard, state.Worker)
					}
				}
			}
			s.actions = append(s.actions, action{4 * time.Second, func(c *cluster) {
				c.failOverShard(3)
				checkStates(c, "slow")
			}})
			c := s.runOnShards(testShardCount)
			assertLatencyFloor(t, c, contractCount)
			checkStates(c, "")
		})
	}
}

func TestSuspectsReturnWithoutBestEffortTraffic(t *testing.T) {
	s := newScenario(fastCancel, shortCommit)
	s.runTime = 15 * time.Second
	s.addContracts(0.3, 0)
	s.setWorkerFault(time.Second, 4, simulator.Fault{Slowdown: 5})
	s.setWorkerFault(2*time.Second, 4, simulator.Fault{})
	s.actions = append(
		s.actions,
		action{2 * time.Second, func(c *cluster) { assert.NotEmpty(t, c.catalog.Suspects[0].Workers) }},
	)
	assert.Empty(t, s.runOnShards(testShardCount).catalog.Suspects[0].Workers)
}

package dispatch

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const testShardCount = 4

var fixedAllotmentsFlag = flag.Bool(
	"fixed-allotments",
	false,
	"divide the slots equally among the shards, for comparison",
)

// spreadTenants puts the tenants from index first on the shards in turn.
func (s *scenario) spreadTenants(first int, shards ...protocol.ShardID) {
	for index := range s.tenants[first:] {
		s.tenants[first+index].shard = shards[index%len(shards)]
	}
}

// runOnShards runs a one-shard scenario with its tenants spread over shardCount shards.
func (s *scenario) runOnShards(shardCount int) *cluster {
	s.shards = shardCount
	for index := range s.tenants {
		s.tenants[index].shard = protocol.ShardID(index % shardCount)
	}
	return s.runWithControl()
}

// runWithControl runs the scenario with the control group's rules for allotments and suspects. Reports are 50 ms old.
func (s *scenario) runWithControl() *cluster {
	var weights []uint32
	for at := control.StepInterval / 2; at < s.runTime && !*fixedAllotmentsFlag; at += control.StepInterval {
		s.actions = append(s.actions, action{at, func(c *cluster) {
			var demands []*protocol.Demand
			for _, scheduler := range c.schedulers {
				demands = append(demands, &append(scheduler.GetDemand(), protocol.Demand{})[0])
			}
			change := catalog.Change{Suspects: control.MergeSuspects(c.catalog, testModel, demands)}
			if next := control.AllotSlots(uint64(s.workers*s.slots), weights, demands); next != nil {
				weights, change.Allotments = next, []catalog.Allotment{{Model: testModel, Weights: next}}
			}
			change.WorkerCells = control.AssignWorkerCells(c.catalog, catalog.Allotment{Model: testModel, Weights: weights})
			c.Schedule(50*time.Millisecond+s.commitDelay, func() {
				c.catalog = c.catalog.Apply(&change)
				for _, scheduler := range c.schedulers {
					scheduler.SetCatalog(c.Now, c.catalog)
				}
			})
		}})
	}
	return s.run()
}

// runShardedSetups runs test with one shard, as the reference, and with several.
func runShardedSetups(
	t *testing.T,
	cancelDelay time.Duration,
	test func(*testing.T, *scenario, func(...protocol.ShardID) []protocol.ShardID),
) {
	for _, shardCount := range []int{1, testShardCount} {
		for _, commitDelay := range []time.Duration{shortCommit, longCommit} {
			t.Run(fmt.Sprintf("shards=%d,commit=%s", shardCount, commitDelay), func(t *testing.T) {
				t.Parallel()
				s := newScenario(cancelDelay, commitDelay)
				s.shards, s.runTime = shardCount, 8*time.Second
				test(t, s, func(shards ...protocol.ShardID) []protocol.ShardID {
					if shardCount == 1 {
						return []protocol.ShardID{0}
					}
					return shards
				})
			})
		}
	}
}

func TestShardsUnderOverload(t *testing.T) {
	for name, placement := range map[string]struct{ contracts, flood, light []protocol.ShardID }{
		"mixed":     {[]protocol.ShardID{0, 1, 2, 3}, []protocol.ShardID{0, 1, 2, 3}, []protocol.ShardID{0, 1, 2, 3}},
		"one shard": {[]protocol.ShardID{1}, []protocol.ShardID{1}, []protocol.ShardID{1}},
		"separated": {[]protocol.ShardID{0, 2}, []protocol.ShardID{1}, []protocol.ShardID{3}},
	} {
		t.Run(name, func(t *testing.T) {
			runShardedSetups(t, fastCancel, func(t *testing.T, s *scenario, on func(...protocol.ShardID) []protocol.ShardID) {
				s.addContracts(0.5, 0)
				s.spreadTenants(0, on(placement.contracts...)...)
				s.spreadTenants(s.addTenants(4, tenantSpec{rate: 2000, size: drawInteractiveSize}), on(placement.flood...)...)
				light := s.addTenants(8, tenantSpec{rate: 20, size: drawInteractiveSize})
				s.spreadTenants(light, on(placement.light...)...)
				c := s.runWithControl()
				assertLatencyFloor(t, c, contractCount)
				assert.Greater(t, c.useful, 0.9)
				sum := c.sumTenants(light, len(s.tenants))
				t.Logf("light tenants completed %.3f", sum.getCompletedShare())
				assert.Greater(t, sum.getCompletedShare(), 0.95)
			})
		})
	}
}

func TestIdleFloorsAreLentToAnotherShardAndTakenBack(t *testing.T) {
	for name, size := range map[string]sizeFunc{"short": drawInteractiveSize, "long": newFixedSize(30 * time.Second)} {
		for _, cancelDelay := range []time.Duration{fastCancel, neverCancels} {
			t.Run(fmt.Sprintf("%s,cancel=%s", name, cancelDelay), func(t *testing.T) {
				runShardedSetups(t, cancelDelay, func(t *testing.T, s *scenario, on func(...protocol.ShardID) []protocol.ShardID) {
					s.addContracts(0.5, 5*time.Second)
					s.spreadTenants(0, on(0, 2, 3)...)
					s.spreadTenants(s.addTenants(3, tenantSpec{rate: 2000, start: time.Second / 2, size: size}), on(1)...)
					c := s.runWithControl()
					assertLatencyFloor(t, c, contractCount)
					switch {
					case name == "short" && cancelDelay == fastCancel:
						assert.Greater(t, c.useful, 0.9)
					case name == "short" && s.commitDelay == shortCommit:
						assert.Greater(t, c.useful, 0.85)
					case name == "long" && cancelDelay == neverCancels:
						assert.Greater(t, c.useful, 0.48)
					}
				})
			})
		}
	}
}

func TestLossOfOneShardsWorkers(t *testing.T) {
	runShardedSetups(t, fastCancel, func(t *testing.T, s *scenario, on func(...protocol.ShardID) []protocol.ShardID) {
		s.addContracts(0.4, 0)
		s.spreadTenants(0, on(0, 1, 2, 3)...)
		s.spreadTenants(s.addTenants(3, tenantSpec{rate: 2000, size: drawInteractiveSize}), on(1, 2, 3)...)
		s.actions = append(s.actions, action{4 * time.Second, func(c *cluster) {
			allotted := c.schedulers[0].inventory.pools[0].allotted
			for _, w := range allotted[:min(len(allotted), s.workers/testShardCount)] {
				c.unreachable[w.id] = true
			}
		}})
		assertLatencyFloor(t, s.runWithControl(), contractCount)
	})
}

func TestShardsWithCapacityEqualToFloors(t *testing.T) {
	runShardedSetups(t, fastCancel, func(t *testing.T, s *scenario, on func(...protocol.ShardID) []protocol.ShardID) {
		s.addContracts(1, 0)
		s.spreadTenants(0, on(0, 1, 2, 3)...)
		s.spreadTenants(s.addTenants(2, tenantSpec{rate: 2000, size: drawInteractiveSize}), on(3)...)
		c := s.runWithControl()
		t.Log(&c.result)
		sum := c.sumTenants(0, contractCount)
		assert.Zero(t, sum.timedOut+sum.open)
		assert.Greater(t, sum.getOnTimeShare(), 0.9)
		assert.Greater(t, c.useful, 0.9)
	})
}

func TestFewerWorkersThanShards(t *testing.T) {
	runShardedSetups(t, fastCancel, func(t *testing.T, s *scenario, on func(...protocol.ShardID) []protocol.ShardID) {
		s.workers, s.runTime = 2, 30*time.Second
		s.addContracts(0.5, 0)
		s.spreadTenants(0, on(0, 1, 2, 3)...)
		s.spreadTenants(s.addTenants(4, tenantSpec{rate: 100, size: drawInteractiveSize}), on(0, 1, 2, 3)...)
		c := s.runWithControl()
		assertLatencyFloor(t, c, contractCount)
		assert.Greater(t, c.useful, 0.85)
	})
}

func TestLongJobsNeverPinTheReserveOfAnotherShard(t *testing.T) {
	runShardedSetups(t, neverCancels, func(t *testing.T, s *scenario, on func(...protocol.ShardID) []protocol.ShardID) {
		s.runTime = 5 * time.Second
		s.addContracts(0.8, s.measureFrom)
		s.spreadTenants(0, on(0, 1, 2, 3)...)
		// They start before the first allotment, on slots that then change hands.
		s.spreadTenants(s.addTenants(3, tenantSpec{rate: 200, size: newFixedSize(30 * time.Second)}), on(0, 1, 2)...)
		assertLatencyFloor(t, s.runWithControl(), contractCount)
	})
}

// On non-preemptive workers, the contract's shard needs its lendable slots. On the others, overflow meets workers that are full of the long jobs.
func TestLongUnstatedRequestsDelayNoContractOnAnyShard(t *testing.T) {
	for _, s := range []*scenario{newScenario(neverCancels, longCommit), newScenario(fastCancel, shortCommit)} {
		s.seed = 15
		assertLatencyFloor(t, s.addContractThatTurnsToLongRequests().runOnShards(testShardCount), contractCount)
	}
}

// With this seed, the few foreign workers that a shard has used lately are full.
func TestOverflowReachesWorkersThatTheShardHasNotUsed(t *testing.T) {
	s := newScenario(fastCancel, longCommit)
	s.seed = 4
	s.measureFrom = 0
	s.runTime = 8 * time.Second
	s.addContracts(0.5, 0)
	s.addTenants(
		1,
		tenantSpec{floorRPS: 800, rate: 800, start: time.Second, size: newFixedSize(10 * time.Second), omitsMaxTokens: true},
	)
	s.addTenants(2, tenantSpec{rate: 1000, size: drawInteractiveSize})
	assertLatencyFloor(t, s.runOnShards(testShardCount), contractCount)
}

// The pool is too large for every shard to own a part of each worker, so workers must return the jobs that they cannot start.
func TestWorkersReturnJobsThatWouldWaitBehindAnotherShard(t *testing.T) {
	s := newScenario(neverCancels, shortCommit)
	s.workers = maxStripedPartCount/2 + 1
	s.measureFrom = 0
	s.runTime = 2 * time.Second
	s.addContracts(0.5, 0)
	s.addTenants(
		1,
		tenantSpec{floorRPS: 12800, rate: 12800, start: time.Second / 2, size: newFixedSize(190 * time.Millisecond)},
	)
	s.addTenants(2, tenantSpec{rate: 16000, size: drawInteractiveSize})
	c := s.runOnShards(testShardCount)
	t.Log(&c.result)
	assert.LessOrEqual(t, c.sumTenants(0, contractCount).late, 2)
}

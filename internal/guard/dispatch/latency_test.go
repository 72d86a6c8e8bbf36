package dispatch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/simulator"
)

const (
	fastCancel  = 20 * time.Millisecond
	slowCancel  = 2 * time.Second
	shortCommit = 3 * time.Millisecond
	longCommit  = 25 * time.Millisecond
	// contractCount is the count of tenants that addContracts adds.
	contractCount = 4
)

// runForEachSetup runs test for each cancel delay and commit delay.
func runForEachSetup(t *testing.T, test func(*testing.T, *scenario)) {
	for _, cancelDelay := range []time.Duration{fastCancel, slowCancel, neverCancels} {
		for _, commitDelay := range []time.Duration{shortCommit, longCommit} {
			t.Run(fmt.Sprintf("cancel=%s,commit=%s", cancelDelay, commitDelay), func(t *testing.T) {
				t.Parallel()
				test(t, newScenario(cancelDelay, commitDelay))
			})
		}
	}
}

// assertLatencyFloor checks P7 for the first tenantCount tenants, and the slot limit of P3.
func assertLatencyFloor(t *testing.T, c *cluster, tenantCount int) {
	t.Helper()
	t.Log(&c.result)
	for index, tenant := range c.tenantResults[:tenantCount] {
		require.Positive(t, tenant.covered, "tenant %d", index)
		assert.GreaterOrEqual(t, tenant.getOnTimeShare(), 0.999, "tenant %d: %+v", index, tenant)
	}
	assert.LessOrEqual(t, c.maxRunning, c.slots)
}

func TestFloorsStepIntoClusterFullOfLongJobs(t *testing.T) {
	for _, floors := range []float64{0.5, 0.8} {
		for _, omitsMaxTokens := range []bool{false, true} {
			t.Run(fmt.Sprintf("floors=%v,omitsMaxTokens=%v", floors, omitsMaxTokens), func(t *testing.T) {
				runForEachSetup(t, func(t *testing.T, s *scenario) {
					s.runTime = 6 * time.Second
					s.addContracts(floors, s.measureFrom)
					s.addTenants(3, tenantSpec{rate: 200, size: newFixedSize(30 * time.Second), omitsMaxTokens: omitsMaxTokens})
					assertLatencyFloor(t, s.run(), contractCount)
				})
			})
		}
	}
}

func TestFloorsStepIntoHeavyTailedOverload(t *testing.T) {
	runForEachSetup(t, func(t *testing.T, s *scenario) {
		s.measureFrom = 5 * time.Second
		s.addContracts(0.5, s.measureFrom)
		s.addTenants(5, tenantSpec{rate: 1000, size: drawHeavyTailedSize})
		assertLatencyFloor(t, s.run(), contractCount)
	})
}

func TestFloorsHoldWithMixedCancelDelays(t *testing.T) {
	s := newScenario(0, shortCommit)
	s.cancelDelay = func(index int) time.Duration { return []time.Duration{fastCancel, slowCancel, neverCancels}[index%3] }
	s.addContracts(0.5, 3*time.Second)
	s.addTenants(3, tenantSpec{rate: 200, size: newFixedSize(30 * time.Second)})
	c := s.run()
	assertLatencyFloor(t, c, contractCount)
	assert.Greater(t, c.useful, 0.7)
}

func TestAnotherContractCannotDelayConformingRequests(t *testing.T) {
	for name, other := range map[string]tenantSpec{
		"whole floor in 1 ms":     {floorRPS: 800, burstSize: 800, size: drawInteractiveSize},
		"ten times the floor":     {floorRPS: 800, rate: 8000, size: drawInteractiveSize},
		"10 s requests":           {floorRPS: 100, rate: 100, size: newFixedSize(10 * time.Second)},
		"10 s requests, unstated": {floorRPS: 800, rate: 800, size: newFixedSize(10 * time.Second), omitsMaxTokens: true},
		"190 ms requests":         {floorRPS: 800, rate: 800, size: newFixedSize(190 * time.Millisecond)},
	} {
		t.Run(name, func(t *testing.T) {
			runForEachSetup(t, func(t *testing.T, s *scenario) {
				s.measureFrom, s.runTime = 0, 8*time.Second
				s.addContracts(0.5, 0)
				other := other
				other.start = time.Second
				s.addTenants(1, other)
				s.addTenants(2, tenantSpec{rate: 1000, size: drawInteractiveSize})
				assertLatencyFloor(t, s.run(), contractCount)
			})
		})
	}
}

// newTenantThatTurnsToLongRequests sends its floor without MaxTokens. After 2 s, its requests take 10 s.
func newTenantThatTurnsToLongRequests(floorRPS uint32) tenantSpec {
	var count uint32
	drawSize := func(random *rand.Rand) (uint32, uint32) {
		if count++; count <= 2*floorRPS {
			return drawInteractiveSize(random)
		}
		return newFixedSize(10 * time.Second)(random)
	}
	return tenantSpec{floorRPS: floorRPS, rate: float64(floorRPS), omitsMaxTokens: true, size: drawSize}
}

func (s *scenario) addContractThatTurnsToLongRequests() *scenario {
	return s.addContractsThatTurnToLongRequests(1, 800)
}

func (s *scenario) addContractsThatTurnToLongRequests(count int, floorRPS uint32) *scenario {
	s.measureFrom, s.runTime = 0, 8*time.Second
	s.addContracts(0.5, 0)
	for range count {
		s.addTenants(1, newTenantThatTurnsToLongRequests(floorRPS))
	}
	s.addTenants(2, tenantSpec{rate: 1000, size: drawInteractiveSize})
	return s
}

func checkContractThatTurnsToLongRequests(t *testing.T, s *scenario) {
	assertLatencyFloor(t, s.addContractThatTurnsToLongRequests().run(), contractCount)
}

func TestContractThatTurnsToLongUnstatedRequestsKeepsToItsShare(t *testing.T) {
	runForEachSetup(t, checkContractThatTurnsToLongRequests)
}

// With these seeds, one worker's slots fill with the long jobs while others queue behind them.
func TestConformingJobsDoNotWaitBehindLongOnes(t *testing.T) {
	for _, seed := range []uint64{2, 6, 21} {
		s := newScenario(fastCancel, longCommit)
		s.seed = seed
		checkContractThatTurnsToLongRequests(t, s)
	}
}

// One late request exceeds 0.1% of a small contract's in 4 s, so P7 is checked over the sum of the runs.
func TestTurnToLongRequestsWithASlowCommitDelaysNoContract(t *testing.T) {
	for turningCount, floorRPS := range map[int]uint32{1: 800, 3: 300} {
		t.Run(fmt.Sprintf("contracts=%d", turningCount), func(t *testing.T) {
			t.Parallel()
			var sums [contractCount]tenantResult
			for seed := uint64(100_000); seed < 100_040; seed++ {
				s := newScenario(fastCancel, longCommit).addContractsThatTurnToLongRequests(turningCount, floorRPS)
				s.seed, s.runTime = seed, 4*time.Second
				for index, result := range s.run().tenantResults[:contractCount] {
					sums[index].covered += result.covered
					sums[index].late += result.late
				}
			}
			for index, sum := range sums {
				assert.GreaterOrEqual(t, sum.getOnTimeShare(), 0.999, "tenant %d", index)
			}
		})
	}
}

// BenchmarkTurnToLongRequests uses seeds on which nothing was tuned. Run it with -benchtime=1x.
func BenchmarkTurnToLongRequests(b *testing.B) {
	const firstSeed, runCount = 100_000, 400
	var lateCount, failedRunCount float64
	for index := range uint64(runCount) {
		s := newScenario(fastCancel, longCommit).addContractThatTurnsToLongRequests()
		s.seed = firstSeed + index
		s.runTime = 4 * time.Second
		c := s.run()
		lateCount += float64(c.sumTenants(0, contractCount).late)
		missesPromise := func(result tenantResult) bool { return result.getOnTimeShare() < 0.999 }
		if slices.ContainsFunc(c.tenantResults[:contractCount], missesPromise) {
			failedRunCount++
		}
	}
	b.ReportMetric(lateCount/runCount, "late/run")
	b.ReportMetric(100*failedRunCount/runCount, "failed-runs-%")
}

func TestFloorsWithoutMaxTokensStepIntoOverload(t *testing.T) {
	runForEachSetup(t, func(t *testing.T, s *scenario) {
		s.runTime = 6 * time.Second
		s.addContracts(0.5, s.measureFrom)
		for index := range s.tenants {
			s.tenants[index].omitsMaxTokens = true
		}
		s.addTenants(3, tenantSpec{rate: 200, size: newFixedSize(30 * time.Second)})
		assertLatencyFloor(t, s.run(), contractCount)
	})
}

func TestOverloadAddsLittleToConformingRequests(t *testing.T) {
	s := newScenario(fastCancel, shortCommit)
	s.addOverload()
	c := s.run()
	assertLatencyFloor(t, c, contractCount)
	assert.Less(t, getQuantile(c.addedLatencies, 0.99), 5*shortCommit)
	assert.Greater(t, c.useful, 0.95)
}

func TestWholeFloorInOneMillisecondCompletes(t *testing.T) {
	runForEachSetup(t, func(t *testing.T, s *scenario) {
		s.addTenants(1, tenantSpec{floorRPS: 1600, burstSize: 1600, start: s.measureFrom, size: drawInteractiveSize})
		s.addTenants(3, tenantSpec{rate: 200, size: newFixedSize(30 * time.Second)})
		c := s.run()
		t.Log(&c.result)
		assert.GreaterOrEqual(t, c.tenantResults[0].getCompletedShare(), 0.99, "%+v", c.tenantResults[0])
	})
}

// detectionTime is how long after a worker's fault its requests count as "on a machine as it fails".
const detectionTime = 500 * time.Millisecond

func TestSlowWorkersAreAvoidedAlthoughTheLearnerPrefersThem(t *testing.T) {
	const slowCount = 6
	runForEachSetup(t, func(t *testing.T, s *scenario) {
		s.addContracts(0.5, 0)
		s.addTenants(2, tenantSpec{rate: 400, size: drawInteractiveSize})
		s.setWorkerFault(s.measureFrom-detectionTime, slowCount, simulator.Fault{Slowdown: 5})
		s.newLearner = newRealLearner("slowest")
		c := s.run()
		assertLatencyFloor(t, c, contractCount)
		for index, state := range c.schedulers[0].GetWorkerStates() {
			assert.Equal(t, index < slowCount, state.Reason == "slow", "%+v", state)
		}
	})
}

func TestSlowWorkersAreAvoidedBeforeTheirFirstSlowCompletion(t *testing.T) {
	const slowCount = 8
	s := newScenario(fastCancel, shortCommit)
	s.runTime = 3 * time.Second
	s.addContracts(0.7, 0)
	s.setWorkerFault(s.measureFrom, slowCount, simulator.Fault{Slowdown: 20})
	var lateCounts [2]int // of the slow workers, and of the others
	s.actions = append(s.actions, action{s.measureFrom + 2*testServiceTime, func(c *cluster) {
		for index, w := range c.schedulers[0].inventory.workers {
			if w.hasOverdueJob() {
				lateCounts[min(index/slowCount, 1)]++
			}
		}
	}})
	s.run()
	assert.GreaterOrEqual(t, lateCounts[0], slowCount*3/4)
	assert.LessOrEqual(t, lateCounts[1], 2)
}

func TestHungWorkersStopReceivingWork(t *testing.T) {
	const hungCount = 4
	runForEachSetup(t, func(t *testing.T, s *scenario) {
		s.addContracts(0.5, 0)
		s.addTenants(2, tenantSpec{rate: 2000, size: drawInteractiveSize})
		s.setWorkerFault(s.measureFrom-detectionTime, hungCount, simulator.Fault{Hang: true})
		c := s.run()
		assertLatencyFloor(t, c, contractCount)
		for index, state := range c.schedulers[0].GetWorkerStates() {
			assert.Equal(t, index < hungCount, state.Reason == "slow", "busy workers stay in service: %+v", state)
		}
	})
}

func TestWorkersReturnAfterTheirFaultEnds(t *testing.T) {
	for name, bestEffortRate := range map[string]float64{"with best-effort probes": 100, "with assured traffic only": 0} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(fastCancel, shortCommit)
			s.runTime = 30 * time.Second
			s.addContracts(0.2, 0)
			s.addTenants(1, tenantSpec{rate: bestEffortRate, size: drawInteractiveSize})
			s.setWorkerFault(time.Second, 4, simulator.Fault{Slowdown: 5})
			s.setWorkerFault(time.Second+time.Millisecond, 2, simulator.Fault{Hang: true})
			s.setWorkerFault(5*time.Second, 4, simulator.Fault{})
			s.actions = append(s.actions, action{time.Second, func(c *cluster) { c.unreachable[9] = true }},
				action{4 * time.Second, func(c *cluster) {
					states := c.schedulers[0].GetWorkerStates()
					assert.Equal(
						t,
						[]string{"slow", "slow", "unreachable"},
						[]string{states[0].Reason, states[3].Reason, states[8].Reason},
					)
					clear(c.unreachable)
				}})
			c := s.run()
			assertLatencyFloor(t, c, contractCount)
			for _, state := range c.schedulers[0].GetWorkerStates() {
				assert.Empty(t, state.Reason, "%+v", state)
			}
		})
	}
}

func TestNoisyWorkersStayInService(t *testing.T) {
	s := newScenario(fastCancel, shortCommit)
	s.simulator.NoiseSigma, s.simulator.TailMax, s.simulator.ServiceTime = 0.8, 20, 50*time.Millisecond
	s.addContracts(0.5, 0)
	s.addTenants(2, tenantSpec{rate: 2000, size: drawInteractiveSize})
	c := s.run()
	assertLatencyFloor(t, c, contractCount)
	assert.Greater(t, c.useful, 0.95)
}

func TestFloorsHoldThroughElections(t *testing.T) {
	runForEachSetup(t, func(t *testing.T, s *scenario) {
		s.addContracts(0.5, 0)
		s.addTenants(5, tenantSpec{rate: 1000, size: drawHeavyTailedSize})
		for at := 2100 * time.Millisecond; at < s.runTime; at += 1700 * time.Millisecond {
			s.actions = append(s.actions, action{at, (*cluster).failOver})
		}
		assertLatencyFloor(t, s.run(), contractCount)
	})
}

func TestFloorsHoldOnSharedWorkers(t *testing.T) {
	runForEachSetup(t, func(t *testing.T, s *scenario) {
		s.shards = 3
		for shard := range protocol.ShardID(s.shards) {
			s.addTenants(1, tenantSpec{floorRPS: 500, rate: 500, start: s.measureFrom, size: drawInteractiveSize, shard: shard})
		}
		for shard := range protocol.ShardID(s.shards) {
			s.addTenants(1, tenantSpec{rate: 200, size: newFixedSize(30 * time.Second), shard: shard})
		}
		assertLatencyFloor(t, s.run(), s.shards)
	})
}

package dispatch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func (c *cluster) getMeanConnectionCount() int {
	total := 0
	for _, workers := range c.workersByGateway {
		total += len(workers)
	}
	return total / c.gateways
}

func TestGatewaysKeepToSubsetsOfManyWorkers(t *testing.T) {
	for _, load := range []float64{0.6, 1.5} {
		t.Run(fmt.Sprint("load=", load), func(t *testing.T) {
			t.Parallel()
			s := newScenario(fastCancel, 10*time.Millisecond)
			s.workers = 1200
			s.gateways = 24
			s.measureFrom = time.Second / 2
			s.runTime = 3 * time.Second / 2
			s.addContracts(0.3, 0)
			s.addTenants(20, tenantSpec{rate: s.getCapacityRPS() * (load - 0.3) / 20, size: drawInteractiveSize})
			c := s.run()
			assertLatencyFloor(t, c, contractCount)
			assert.Less(t, c.getMeanConnectionCount(), 2*subsetOverlap*s.workers/s.gateways)
			assert.Greater(t, c.useful, 0.85*min(load, 1))
		})
	}
}

func TestRequestsOfOneGatewaySharePacketsDespiteLongCommits(t *testing.T) {
	t.Parallel()
	s := newScenario(fastCancel, 60*time.Millisecond)
	s.workers = 600
	s.gateways = 8
	s.measureFrom = time.Second / 2
	s.runTime = 3 * time.Second / 2
	s.addContracts(0.3, 0)
	s.addTenants(4, tenantSpec{rate: s.getCapacityRPS() / 8, size: drawInteractiveSize})
	c := s.run()
	assert.Less(t, c.getPacketShare(), 0.8)
}

func TestSubsetsKeepLatencyFloorThroughWorkerLossAndFailover(t *testing.T) {
	t.Parallel()
	s := newScenario(fastCancel, 10*time.Millisecond)
	s.workers = 400
	s.gateways = 24
	s.measureFrom = time.Second / 2
	s.runTime = 2 * time.Second
	s.addContracts(0.4, 0)
	s.addTenants(4, tenantSpec{rate: s.getCapacityRPS() / 10, size: drawInteractiveSize})
	s.actions = append(s.actions, action{time.Second, func(c *cluster) {
		// Adjacent positions cover whole ranges of some gateways.
		for _, w := range c.schedulers[0].inventory.pools[0].workers[:s.workers/4] {
			c.unreachable[w.id] = true
		}
	}}, action{3 * time.Second / 2, (*cluster).failOver})
	assertLatencyFloor(t, s.run(), contractCount)
}

func TestLearnerLowersTailLatencyWithinSubsets(t *testing.T) {
	t.Parallel()
	run := func(newLearner func(*cluster) learner) *cluster {
		s := newScenario(fastCancel, shortCommit)
		s.workers = 320
		s.gateways = 32
		s.measureFrom = 3 * time.Second
		s.runTime = 7 * time.Second
		s.simulator.WorkerSpread, s.newLearner = 0.7, newLearner
		s.addTenants(20, tenantSpec{rate: s.getCapacityRPS() / 80, size: drawHeavyTailedSize})
		c := s.run()
		assert.Less(t, c.getMeanConnectionCount(), 3*minRangeLength)
		return c
	}
	baseline := getQuantile(run(nil).latencies, 0.99)
	learned := getQuantile(run(newRealLearner("none")).latencies, 0.99)
	t.Logf("population p99: %s with the baseline policy, %s with the learner", baseline, learned)
	assert.Less(t, learned, baseline*3/4)
}

// placeJob submits and cancels one best-effort job.
func placeJob(
	scheduler *Scheduler,
	now protocol.Time,
	gateway protocol.Incarnation,
	proposed protocol.WorkerID,
) SubmitResult {
	job := &Job{
		Gateway:  gateway,
		Class:    protocol.BestEffort,
		Arrival:  now,
		Features: protocol.Features{Tenant: 1, Model: testModel},
		Proposal: protocol.Proposal{Present: proposed != 0, Admit: true, Workers: [3]protocol.WorkerID{proposed}},
	}
	submitted := scheduler.Submit(now, job)
	scheduler.Finish(now, job, &protocol.Outcome{Cause: protocol.CodeCancelled})
	return submitted
}

func newLargeScheduler(workerCount int) *Scheduler {
	s := newScenario(fastCancel, shortCommit)
	s.workers = workerCount
	s.addTenants(1, tenantSpec{})
	scheduler := New(Config{})
	scheduler.SetCatalog(testStart, s.buildCatalog())
	return scheduler
}

func TestProposalsKeepToSubset(t *testing.T) {
	const workerCount, subsetSize = 1000, 2 * minRangeLength
	scheduler := newLargeScheduler(workerCount)
	used, overrides := map[protocol.WorkerID]bool{}, map[protocol.Override]int{}
	for id := range protocol.WorkerID(workerCount) {
		submitted := placeJob(scheduler, testStart, 1, id+1)
		used[submitted.Placement.Worker] = true
		overrides[submitted.Override]++
	}
	assert.Len(t, used, subsetSize)
	assert.Equal(
		t,
		map[protocol.Override]int{
			protocol.OverrideNone:          subsetSize,
			protocol.OverrideOutsideSubset: workerCount - subsetSize,
		},
		overrides,
	)
}

func TestProbeLeavesSubsetOnlyWhenOverdue(t *testing.T) {
	scheduler := newLargeScheduler(1000)
	placeJob(scheduler, testStart, 1, 0)
	p := scheduler.inventory.pools[0]
	start := scaleHash(p.subsets[1].hashes[0], len(p.workers))
	inside, outside := p.workers[start], p.workers[start-1]
	for _, step := range []struct {
		elapsed  time.Duration
		expected []*worker
	}{{0, nil}, {minTrialInterval, []*worker{inside}}, {(assuredTrialFactor + 1) * minTrialInterval, []*worker{inside, outside}}} {
		now := testStart.Add(step.elapsed)
		var probed []*worker
		for _, w := range []*worker{inside, outside} {
			w.markUnreachable(now)
			w.checkTimers(now)
		}
		for range 10 {
			if w := scheduler.inventory.lookUpWorker(
				placeJob(scheduler, now, 1, 0).Placement.Worker,
			); w.state == stateUnreachable {
				probed = append(probed, w)
			}
		}
		assert.True(t, slices.Equal(step.expected, probed), "after %s, %d workers were probed", step.elapsed, len(probed))
	}
}

func TestSubsetLengthFollowsGatewayShare(t *testing.T) {
	const workerCount, gatewayCount = 1000, 90
	scheduler := newLargeScheduler(workerCount)
	for index := range 100 * 100 {
		placeJob(scheduler, testStart, protocol.Incarnation(min(index%100, gatewayCount)), 0)
	}
	p := scheduler.inventory.pools[0]
	p.resizeSubsets()
	assert.Equal(t, minRangeLength, p.subsets[0].length)
	assert.Equal(t, subsetOverlap*workerCount/10/2, p.subsets[gatewayCount].length)
	for range 10 * slowDecayDivisor {
		p.resizeSubsets()
	}
	assert.Empty(t, p.subsets, "idle gateways must be forgotten")
}

// BenchmarkTenfoldConnections reports how many of 20,000 worker addresses the gateways use in 1.5 s at 1.8M requests/s.
func BenchmarkTenfoldConnections(b *testing.B) {
	for b.Loop() {
		s := newScenario(fastCancel, 10*time.Millisecond)
		s.workers = 20_000
		s.gateways = 640
		s.shards = 8
		s.measureFrom = time.Second / 2
		s.runTime = 3 * time.Second / 2
		s.addTenants(8, tenantSpec{floorRPS: 125_000, rate: 112_500, size: drawInteractiveSize})
		s.addTenants(8, tenantSpec{rate: 112_500, size: drawInteractiveSize})
		s.spreadTenants(0, 0, 1, 2, 3, 4, 5, 6, 7)
		c := s.runWithControl()
		b.Log(&c.result)
		var maxWorkerCount, maxGatewayCount int
		gatewayCounts := map[protocol.WorkerID]int{}
		for _, workers := range c.workersByGateway {
			maxWorkerCount = max(maxWorkerCount, len(workers))
			for id := range workers {
				gatewayCounts[id]++
				maxGatewayCount = max(maxGatewayCount, gatewayCounts[id])
			}
		}
		b.ReportMetric(float64(maxWorkerCount), "max-connections/gateway")
		b.ReportMetric(float64(maxGatewayCount), "max-connections/worker")
	}
}

func TestProposalOnAnAddressOfTheSubsetIsFollowed(t *testing.T) {
	s := newScenario(fastCancel, shortCommit)
	s.workers, s.workersPerAddress = 2000, 250
	s.addTenants(1, tenantSpec{})
	scheduler := New(Config{})
	scheduler.SetCatalog(testStart, s.buildCatalog())
	followedCount, addresses := 0, map[int]bool{}
	for id := range protocol.WorkerID(s.workers) {
		job := &Job{Gateway: 1, Arrival: testStart, Features: protocol.Features{Tenant: 1, Model: testModel},
			Proposal: protocol.Proposal{Present: true, Admit: true, Workers: [3]protocol.WorkerID{id + 1}}}
		submitted := scheduler.Submit(testStart, job)
		addresses[int(submitted.Placement.Worker-1)/s.workersPerAddress] = true
		if submitted.Override == protocol.OverrideNone {
			followedCount++
		}
		scheduler.Finish(testStart, job, &protocol.Outcome{Cause: protocol.CodeCancelled})
	}
	assert.LessOrEqual(t, len(addresses), 4)
	assert.Equal(t, len(addresses)*s.workersPerAddress, followedCount)
}

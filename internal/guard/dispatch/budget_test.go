package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// submitJobsWithMaxTokens submits jobCount assured jobs, and returns those within the concurrency, oldest first.
func submitJobsWithMaxTokens(s *Scheduler, now protocol.Time, jobCount int, maxTokens uint32) (jobs []*Job) {
	for index := range jobCount {
		job := newJob(assuredTenant, now+protocol.Time(index))
		job.Features.Size.MaxTokens, job.Features.Deadline = maxTokens, testDeadline
		if s.Submit(job.Arrival, job).Placement.Worker != 0 && job.isWithinConcurrency() {
			jobs = append(jobs, job)
		}
	}
	return jobs
}

// The contract of newTestScheduler has a slot share of 8.
const testConcurrency, testBurst = 14, 30

func TestRightsDependOnNoEstimate(t *testing.T) {
	for _, isTrained := range []bool{false, true} {
		for _, maxTokens := range []uint32{0, 16, 2000} {
			s := newTestScheduler(32)
			if isTrained {
				completeJobs(s)
			}
			for index := range testConcurrency + testBurst {
				job := newJob(assuredTenant, testStart)
				job.Features.Size.MaxTokens = maxTokens
				placement := s.Submit(testStart, job).Placement
				require.Equal(t, protocol.PriorityConforming, placement.Priority, "job %d", index)
				require.Equal(t, index < testConcurrency, job.isWithinConcurrency(), "job %d", index)
				require.True(t, placement.Deadline == testDeadline && placement.PreemptsBorrowed, "job %d", index)
			}
		}
	}
}

func TestNewLeaderGivesTheSameBudgets(t *testing.T) {
	s, successor := newTestScheduler(32), newTestScheduler(32)
	for range 2 * testConcurrency {
		expected := s.Submit(testStart, newJob(assuredTenant, testStart)).Placement
		actual := successor.Restore(testStart, newJob(assuredTenant, testStart), expected.Worker, expected.Priority)
		assert.Equal(t, []any{expected.Deadline, expected.MinRunTime, expected.Preempt},
			[]any{actual.Deadline, actual.MinRunTime, actual.Preempt})
	}
	assert.Equal(t, s.inventory.pools[0].counts, successor.inventory.pools[0].counts)
}

// The first contract's requests need 50 times its slot share.
func TestContractOfLongRequestsWaitsInsteadOfBeingPreempted(t *testing.T) {
	runForEachSetup(t, func(t *testing.T, s *scenario) {
		s.addTenants(1, tenantSpec{floorRPS: 100, rate: 80, size: newFixedSize(5 * time.Second), isStream: true})
		s.addTenants(1, tenantSpec{floorRPS: 1600, rate: 1500, start: 5 * time.Second, size: drawInteractiveSize})
		s.addTenants(1, tenantSpec{rate: 2000, size: drawInteractiveSize})
		c := s.run()
		assert.Zero(t, c.tenantResults[0].preempted)
		assert.Positive(t, c.tenantResults[0].usefulTime)
		assert.GreaterOrEqual(t, c.tenantResults[1].getOnTimeShare(), 0.999)
	})
}

func TestLoweredContractYieldsOnlyItsExcess(t *testing.T) { checkLoweredContract(t) }

func TestNewLeaderReclaimsTheExcessOfALoweredContractAtOnce(t *testing.T) {
	checkLoweredContract(t, action{3 * time.Second, (*cluster).failOver})
}

// The first contract's long requests hold most slots when nearly all of its floor goes to the second.
func checkLoweredContract(t *testing.T, actions ...action) {
	s := newScenario(fastCancel, shortCommit)
	s.measureFrom, s.actions = 0, actions
	s.tenants = []tenantSpec{
		{floorRPS: 2400, rate: 2000, stop: 100 * time.Millisecond, size: newFixedSize(time.Minute)},
		{floorRPS: 1, rate: 2000, start: 3 * time.Second, size: drawInteractiveSize},
	}
	s.actions = append(s.actions, action{2 * time.Second, func(c *cluster) {
		s.tenants[0].floorRPS, s.tenants[1].floorRPS = 400, 2100
		c.catalog = s.buildCatalog()
		c.schedulers[0].SetCatalog(c.Now, c.catalog)
	}})
	c := s.run()
	assert.GreaterOrEqual(t, c.tenantResults[1].getOnTimeShare(), 0.999, "%+v", c.tenantResults[1])
	assert.Positive(t, c.tenantResults[0].preempted)
	assert.GreaterOrEqual(
		t,
		c.tenantResults[0].open,
		int(c.schedulers[0].inventory.getFlow(&c.requests[0].Features).limit),
	)
}

// Each contract sends its default burst once a second, an eighth of its floor, and uses 60% of its slot share.
func TestConformingStreamsOfABurstAreNotPreempted(t *testing.T) {
	for _, execution := range []time.Duration{150 * time.Millisecond, 400 * time.Millisecond, 4 * time.Second} {
		for _, floorRPS := range []uint32{300, 600} {
			for _, commitDelay := range []time.Duration{shortCommit, longCommit} {
				s := newScenario(fastCancel, commitDelay)
				s.addTenants(4, tenantSpec{floorRPS: floorRPS, burstSize: int(catalog.GetDefaultBurst(floorRPS)),
					size: newFixedSize(execution), isStream: true})
				assert.Zero(t, countPreemptedConformingRequests(s.run()),
					"execution %s, floor %d, commit %s", execution, floorRPS, commitDelay)
			}
		}
	}
}

func countPreemptedConformingRequests(c *cluster) (count int) {
	for _, r := range c.requests {
		if r.Conforming && r.outcome.Cause == protocol.CodePreempted {
			count++
		}
	}
	return count
}

// countPreemptedWideRequests adds a contract that sends a fifth of its floor, and has at most one open request.
func countPreemptedWideRequests(workerCount int) int {
	s := newScenario(fastCancel, longCommit)
	s.workers = workerCount
	s.addTenants(1, tenantSpec{floorRPS: 5, burstSize: 1, sequences: 4, size: newFixedSize(900 * time.Millisecond),
		isStream: true})
	s.addContracts(0.79, 0)
	s.addTenants(1, tenantSpec{rate: 3000, size: drawInteractiveSize})
	return countPreemptedConformingRequests(s.run())
}

func TestConformingRequestWiderThanItsConcurrencyIsNotPreempted(t *testing.T) {
	assert.Zero(t, countPreemptedWideRequests(32))
}

// No contract changes, and no worker fails.
func TestConformingRequestsThatBecomeLongAreNotPreempted(t *testing.T) {
	for seed := uint64(100_000); seed < 100_100; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newScenario(fastCancel, longCommit).addContractThatTurnsToLongRequests()
			s.seed, s.runTime = seed, 4*time.Second
			assert.Zero(t, countPreemptedConformingRequests(s.run()))
		})
	}
}

// The floors take 78% of the capacity, half of them in contracts of 16 requests/s.
func TestSmallContractsMeetTheirDeadlinesInAFloodWithASlowCommit(t *testing.T) {
	const smallCount = 78
	for _, omitsMaxTokens := range []bool{false, true} {
		s := newScenario(fastCancel, longCommit)
		s.runTime = 6 * time.Second
		s.addContracts(0.39, 0)
		first := s.addTenants(smallCount,
			tenantSpec{floorRPS: 16, rate: 16, size: drawInteractiveSize, omitsMaxTokens: omitsMaxTokens})
		s.addTenants(1, tenantSpec{rate: 4000, size: drawInteractiveSize})
		sum := s.run().sumTenants(first, first+smallCount)
		assert.GreaterOrEqual(t, sum.getOnTimeShare(), 0.999, "omitsMaxTokens %v", omitsMaxTokens)
	}
}

// getBestEffortShareBesideAFullContract returns the completed part of a best-effort tenant's requests. The floor takes
// 78% of the capacity, and its requests need 100 ms instead of the declared 80.
func getBestEffortShareBesideAFullContract(commitDelay time.Duration) float64 {
	s := newScenario(fastCancel, commitDelay)
	s.runTime = 4 * time.Second
	s.addTenants(1, tenantSpec{floorRPS: 2500, rate: 2500, size: newFixedSize(100 * time.Millisecond)})
	s.addTenants(1, tenantSpec{rate: 1000, size: drawInteractiveSize})
	return s.run().tenantResults[1].getCompletedShare()
}

func TestContractBeyondItsSlotShareLeavesSlotsForBestEffortRequests(t *testing.T) {
	assert.Greater(t, getBestEffortShareBesideAFullContract(shortCommit), 0.05)
}

func TestBurstsFarFromTheGuardsAreNotPreempted(t *testing.T) {
	s := newScenario(fastCancel, 60*time.Millisecond)
	s.addTenants(3, tenantSpec{floorRPS: 400, burstSize: 400, size: drawInteractiveSize})
	s.addTenants(1, tenantSpec{floorRPS: 800, rate: 800, size: drawInteractiveSize})
	s.addTenants(1, tenantSpec{rate: 4000, size: drawInteractiveSize})
	for index, result := range s.run().tenantResults[:3] {
		assert.Equal(t, result.offered, result.completed, "tenant %d: %+v", index, result)
	}
}

func TestDelayedOutcomesLeaveNoDebt(t *testing.T) {
	s := newTestScheduler(32)
	var jobs []*Job
	for range testConcurrency + testBurst {
		jobs = append(jobs, newJob(assuredTenant, testStart))
		s.Submit(testStart, jobs[len(jobs)-1])
	}
	for _, job := range jobs {
		s.Finish(testStart.Add(time.Second), job, &protocol.Outcome{Execution: testServiceTime})
	}
	assert.Zero(t, jobs[0].flow.debt)
}

func TestJobsOnAFormerShardCountTowardTheConcurrency(t *testing.T) {
	setup := newScenario(fastCancel, shortCommit)
	setup.shards, setup.tenants = 2, []tenantSpec{{floorRPS: 100}}
	source, target := New(Config{}), New(Config{Shard: 1})
	source.SetCatalog(testStart, setup.buildCatalog())
	sourceJobs := submitJobsWithMaxTokens(source, testStart, testConcurrency, 2000)

	setup.tenants[0].shard = 1
	current := setup.buildCatalog().Apply(&catalog.Change{Ownerships: []catalog.Ownership{{
		Tenant: assuredTenant, Owners: []catalog.Owner{{State: catalog.OwnerSealed}, {Sequence: 1, Shard: 1}},
	}}})
	publishHeldSlots := func() {
		source.SetCatalog(testStart, current)
		demands := []*protocol.Demand{&source.GetDemand()[0], nil}
		current = current.Apply(&catalog.Change{HeldSlots: control.MergeHeldSlots(current, testModel, demands)})
		target.SetCatalog(testStart, current)
	}
	publishHeldSlots()
	assert.Empty(t, submitJobsWithMaxTokens(target, testStart, 1, 2000))
	for _, job := range sourceJobs {
		source.Finish(testStart, job, &protocol.Outcome{Cause: protocol.CodeCancelled})
	}
	publishHeldSlots()
	assert.Len(t, submitJobsWithMaxTokens(target, testStart, 2*testConcurrency, 2000), testConcurrency)
}

func TestOnlyTheTenantsOwnUseIsOutsideItsShare(t *testing.T) {
	const jobCount = 100 // The share is 8 slots, for jobs of up to 80 ms.
	for name, test := range map[string]struct {
		execution, delay time.Duration
		restoredCount    int
		submitCount      int
		isOutside        bool
	}{
		"outcomes are delayed":             {40 * time.Millisecond, 0, 0, jobCount, false},
		"outcomes of an outage are open":   {200 * time.Millisecond, 0, jobCount, 4, false},
		"requests waited for an election":  {200 * time.Millisecond, 250 * time.Millisecond, 0, jobCount, false},
		"requests are too long for floors": {200 * time.Millisecond, 0, 0, jobCount, true},
	} {
		s := newTestScheduler(32)
		first := newJob(assuredTenant, testStart)
		s.Submit(testStart, first)
		s.Finish(testStart, first, &protocol.Outcome{CompletionTokens: 16, Execution: test.execution})
		for range testSlots { // The workers were paused.
			stalled := newJob(assuredTenant, testStart)
			s.Submit(testStart, stalled)
			s.Finish(testStart, stalled, &protocol.Outcome{CompletionTokens: 16, Execution: test.execution + testDeadline})
		}
		for index := range test.restoredCount {
			s.Restore(testStart, newJob(assuredTenant, testStart), protocol.WorkerID(1+index%32), protocol.PriorityConforming)
		}
		var last SubmitResult
		for range test.submitCount {
			last = s.Submit(testStart, newJob(assuredTenant, testStart.Add(-test.delay)))
		}
		assert.Equal(t, test.isOutside, last.OutsideShare, name)
	}
}

func TestJobDoesNotWaitBesideFreeSlotsOfALaggingWorker(t *testing.T) {
	s := newTestScheduler(1)
	completeJobs(s)
	s.Tick(testStart)
	s.inventory.workers[0].isStalled = true
	assert.NotZero(t, s.Submit(testStart, newJob(assuredTenant, testStart)).Placement.Worker)
}

// Until their deadline passes, the long jobs cannot be told from bursts of short ones, which P7 covers.
func TestSimultaneousStartOfLongRequestsDelaysNoContract(t *testing.T) {
	s := newScenario(fastCancel, shortCommit)
	s.workers, s.measureFrom, s.runTime = 4, 0, 4*time.Second
	s.addTenants(1, tenantSpec{floorRPS: 100, rate: 100, size: drawInteractiveSize})
	s.addTenants(3, tenantSpec{floorRPS: 66, rate: 66, size: newFixedSize(1600 * time.Millisecond)})
	assertLatencyFloor(t, s.run(), 1)
}

func TestPreemptionDelayLeavesTwoThirdsOfTheDeadline(t *testing.T) {
	s := newTestScheduler(8)
	completeJobs(s)
	for _, age := range []time.Duration{0, 40 * time.Millisecond} {
		placement := s.Submit(testStart, newJob(assuredTenant, testStart.Add(-age))).Placement
		require.Positive(t, placement.PreemptAfter)
		assert.LessOrEqual(t, age+placement.PreemptAfter+fastCancel, testDeadline/3)
	}
}

func TestPreemptionDelayLeavesTimeForTheCommits(t *testing.T) {
	s := newTestScheduler(8)
	completeJobs(s)
	s.inventory.pools[0].overhead = longCommit.Seconds()
	job := newJob(assuredTenant, testStart)
	delay := s.Submit(testStart, job).Placement.PreemptAfter + fastCancel
	assert.LessOrEqual(t, delay.Seconds(), job.flow.pool.getSlack(testDeadline.Seconds()))
}

func TestNewLeaderLogsNoBurstAsOutsideTheShareForItsMaxTokens(t *testing.T) {
	for _, isTrained := range []bool{false, true} {
		for _, sequenceCount := range []uint32{1, 4} {
			s := newTestScheduler(8)
			if isTrained {
				completeJobs(s)
			}
			for index := range 2 * testSlots {
				job := newJob(assuredTenant, testStart)
				job.Features.Size = protocol.RequestSize{MaxTokens: 2000 * sequenceCount, Sequences: sequenceCount}
				assert.False(t, s.Submit(testStart, job).OutsideShare, "request %d of %d sequences", index, sequenceCount)
			}
		}
	}
}

func TestRaisedFloorGetsItsSlotsFromJobsWithoutMaxTokens(t *testing.T) {
	s := newScenario(fastCancel, shortCommit)
	s.workers, s.measureFrom = 8, 0
	s.tenants = []tenantSpec{
		{floorRPS: 100, rate: 80, stop: time.Second, size: newFixedSize(time.Minute), omitsMaxTokens: true},
		{floorRPS: 1, rate: 450, start: 3 * time.Second, size: drawInteractiveSize},
	}
	s.actions = []action{{3*time.Second - refreshInterval, func(c *cluster) {
		require.Greater(t, c.schedulers[0].inventory.pools[0].usedBurstSlots, int32(testConcurrency))
		s.tenants[1].floorRPS = 450
		c.catalog = s.buildCatalog()
		c.schedulers[0].SetCatalog(c.Now, c.catalog)
	}}}
	c := s.run()
	assert.Zero(t, c.tenantResults[1].late, "%+v", c.tenantResults[1])
	assert.GreaterOrEqual(t, c.tenantResults[0].open, testConcurrency)
}

// The floors take 78% of the capacity, which leaves no burst slots for requests of any length.
func TestSimultaneousBurstsWithoutMaxTokensAreOnTime(t *testing.T) {
	s := newScenario(fastCancel, shortCommit)
	s.addTenants(4, tenantSpec{floorRPS: 64, burstSize: 24, size: drawInteractiveSize, omitsMaxTokens: true})
	s.addContracts(0.7, 0)
	s.addTenants(1, tenantSpec{rate: 3000, size: drawInteractiveSize})
	assertLatencyFloor(t, s.run(), 4+contractCount)
}

// Three contracts start bursts of 10 s requests at once, before the leader has an estimate.
func TestLongJobsInUncontendedSlotsDelayNoOtherContract(t *testing.T) {
	for _, workerCount := range []int{24, 32, 40, 64} {
		for _, omitsMaxTokens := range []bool{false, true} {
			s := newScenario(fastCancel, shortCommit)
			s.workers, s.measureFrom, s.runTime = workerCount, 0, 3*time.Second
			s.addTenants(1, tenantSpec{floorRPS: 400, rate: 300, start: 100 * time.Millisecond, burstSize: 50,
				size: drawInteractiveSize})
			s.addTenants(3, tenantSpec{floorRPS: 200, rate: 150, burstSize: 42, size: newFixedSize(10 * time.Second),
				omitsMaxTokens: omitsMaxTokens})
			assertLatencyFloor(t, s.run(), 1)
		}
	}
}

func buildCatalogWithFloor(floorRPS uint32) *catalog.Catalog {
	s := newScenario(fastCancel, shortCommit)
	s.tenants = []tenantSpec{{floorRPS: floorRPS}, {}}
	return s.buildCatalog()
}

// checkLargestAcceptedBursts sends, once a second, as many bursts of 10 requests as apply accepts for 64 slots.
func checkLargestAcceptedBursts(t *testing.T, declaredRPS int, size sizeFunc) {
	const burst = 10
	s := newScenario(fastCancel, shortCommit)
	s.workers, s.declaredRPS = 8, declaredRPS
	capacity := catalog.BurstCapacity{SlotCount: uint64(s.workers * s.slots), RPS: uint64(s.getCapacityRPS())}
	tenantCount := int(capacity.CountTimelyRequests(testDeadline)) / burst
	s.addTenants(tenantCount, tenantSpec{floorRPS: burst, burstSize: burst, size: size})
	assertLatencyFloor(t, s.run(), tenantCount)
}

func TestSimultaneousBurstsMeetTheirDeadlines(t *testing.T) {
	for _, declaredRPS := range []int{testCapacityRPS, 75} { // 80 and 107 ms
		checkLargestAcceptedBursts(t, declaredRPS, newFixedSize(testSlots*time.Second/time.Duration(declaredRPS)))
	}
}

// A slow log lets more conforming jobs than one burst be open at once. Rules 2 and 3 each grant some of them.
func TestGrantedBurstIsNoExcess(t *testing.T) {
	setup := newScenario(fastCancel, shortCommit)
	setup.workers, setup.tenants = 16, []tenantSpec{{floorRPS: 250}, {floorRPS: 750}}
	s := New(Config{})
	s.SetCatalog(testStart, setup.buildCatalog())
	completeJobs(s)
	submitJobsWithMaxTokens(s, testStart, 120, 16)
	p := s.inventory.pools[0]
	p.contracts[0].recentBurstSlots = 0 // as for restored jobs
	require.Greater(t, p.contracts[0].countExcessSlots(), p.contracts[0].burst+p.contracts[0].getTransitSlots())
	assert.Nil(t, p.findExcessFlow(testStart.Add(refreshInterval)))
}

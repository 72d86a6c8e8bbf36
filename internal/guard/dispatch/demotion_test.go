package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// submitJobsWithMaxTokens submits jobCount assured jobs, and returns those at PriorityConforming, oldest first.
func submitJobsWithMaxTokens(s *Scheduler, now protocol.Time, jobCount int, maxTokens uint32) (jobs []*Job) {
	for index := range jobCount {
		job := newJob(assuredTenant, now+protocol.Time(index))
		job.Features.Size.MaxTokens, job.Features.Deadline = maxTokens, testDeadline
		if s.Submit(job.Arrival, job).Placement.Priority == protocol.PriorityConforming {
			jobs = append(jobs, job)
		}
	}
	return jobs
}

func tickAndTakeDemotedJobs(s *Scheduler, now protocol.Time) []*Job {
	s.Tick(now)
	return s.TakeDemotedJobs()
}

func buildCatalogWithFloor(floorRPS uint32) *catalog.Catalog {
	s := newScenario(fastCancel, shortCommit)
	s.tenants = []tenantSpec{{floorRPS: floorRPS}, {}}
	return s.buildCatalog()
}

func TestJobBeyondTheShareHasDemoteAfterIfItsMaxTokensMayExceedTheDeadline(t *testing.T) {
	for maxTokens, isDemotable := range map[uint32]bool{16: false, 2000: true} {
		s := newTestScheduler(32)
		submitJob := func() (*Job, Placement) {
			job := newJob(assuredTenant, testEpoch)
			job.Features.Size.MaxTokens = maxTokens
			return job, s.Submit(testEpoch, job).Placement
		}
		for range 200 {
			job, _ := submitJob()
			s.Finish(testEpoch, job, &protocol.Outcome{Execution: testServiceTime, CompletionTokens: 16})
		}
		for index := range 2 * testSlots { // The share is 8 slots.
			_, placement := submitJob()
			require.Equal(t, protocol.PriorityConforming, placement.Priority)
			if index < testSlots {
				assert.Zero(t, placement.DemoteAfter, "maxTokens %d, index %d", maxTokens, index)
			} else if index > testSlots+2 {
				assert.Equal(t, isDemotable, placement.DemoteAfter != 0, "maxTokens %d, index %d", maxTokens, index)
			}
		}
	}
}

func TestLowerFloorDemotesTheNewestLongRunningJobs(t *testing.T) {
	for floorRPS, keptCount := range map[uint32]int{100: 9, 25: 3, 0: 0} {
		s := newTestScheduler(32)
		jobs := submitJobsWithMaxTokens(s, testEpoch, 2*testSlots, 2000)
		require.Len(t, jobs, 9)
		s.SetCatalog(testEpoch, buildCatalogWithFloor(floorRPS))
		assert.Empty(t, tickAndTakeDemotedJobs(s, testEpoch.Add(testDeadline)), "the jobs may still meet their deadline")
		demoted := tickAndTakeDemotedJobs(s, testEpoch.Add(2*testDeadline))
		slices.Reverse(demoted)
		assert.True(t, slices.Equal(jobs[keptCount:], demoted), "floorRPS %d: %d demoted", floorRPS, len(demoted))
		for _, job := range jobs {
			s.Finish(testEpoch.Add(time.Second), job, &protocol.Outcome{Cause: protocol.CodeCancelled})
		}
		f := jobs[0].flow
		assert.Empty(t, f.trackedJobs)
		assert.Zero(t, [...]int32{f.provisionalCount, f.demotedCount, f.counts[protocol.PriorityConforming]})
	}
}

func TestJobsOnAFormerShardCountTowardTheShare(t *testing.T) {
	setup := newScenario(fastCancel, shortCommit)
	setup.shards, setup.tenants = 2, []tenantSpec{{floorRPS: 100}}
	source, target := New(Config{}), New(Config{Shard: 1})
	source.SetCatalog(testEpoch, setup.buildCatalog())
	sourceJobs := submitJobsWithMaxTokens(source, testEpoch, 2*testSlots, 2000)

	setup.tenants[0].shard = 1
	current := setup.buildCatalog().Apply(&catalog.Change{Ownerships: []catalog.Ownership{{
		Tenant: assuredTenant, Owners: []catalog.Owner{{State: catalog.OwnerSealed}, {Sequence: 1, Shard: 1}},
	}}})
	now := testEpoch
	publishHeldSlots := func() {
		now = now.Add(2 * testDeadline)
		source.SetCatalog(now, current)
		assert.Empty(t, tickAndTakeDemotedJobs(source, now), "the source's jobs are within the share")
		demands := []*protocol.Demand{&source.GetDemand()[0], nil}
		current = current.Apply(&catalog.Change{HeldSlots: control.MergeHeldSlots(current, testModel, demands)})
		target.SetCatalog(now, current)
	}
	target.SetCatalog(now, current)
	earlyJobs := submitJobsWithMaxTokens(target, now, 2, 2000)
	require.Len(t, earlyJobs, 2)
	publishHeldSlots()
	assert.Len(t, tickAndTakeDemotedJobs(target, now), 2)
	for _, job := range earlyJobs {
		target.Finish(now, job, &protocol.Outcome{Cause: protocol.CodePreempted})
	}
	assert.Zero(t, len(submitJobsWithMaxTokens(target, now, 1, 2000)))

	for _, job := range sourceJobs {
		source.Finish(now, job, &protocol.Outcome{Cause: protocol.CodeCancelled})
	}
	publishHeldSlots()
	assert.Equal(t, testSlots, len(submitJobsWithMaxTokens(target, now, testSlots, 2000)))
}

func TestNewLeaderGivesNoBurstAllowanceBesideLongRunningJobs(t *testing.T) {
	for name, test := range map[string]struct {
		outage        time.Duration
		expectedCount int
	}{
		"the jobs ran for 2 s under the former leader": {0, 1},
		"an outage of 2 s delayed their outcomes":      {2 * time.Second, testSlots},
	} {
		s := newTestScheduler(32)
		for index := range protocol.WorkerID(testSlots) {
			s.Restore(testEpoch, newJob(assuredTenant, testEpoch.Add(-2*time.Second)), index+1, protocol.PriorityConforming)
		}
		s.Restore(testEpoch, newJob(bestEffortTenant, testEpoch.Add(-test.outage)), 1, protocol.PriorityBestEffort)
		assert.Equal(t, test.expectedCount, len(submitJobsWithMaxTokens(s, testEpoch, testSlots, 400)), name)
	}
}

// Until their deadline passes, the long jobs cannot be told from bursts of short ones, which P7 covers.
func TestSimultaneousStartOfLongRequestsDelaysNoContract(t *testing.T) {
	knownbug.ExpectFailure(t, "is not greater than or equal to", func(t *testing.T) {
		s := newScenario(fastCancel, shortCommit)
		s.workers, s.measureFrom, s.runTime = 4, 0, 4*time.Second
		s.addTenants(1, tenantSpec{floorRPS: 100, rate: 100, size: drawInteractiveSize})
		s.addTenants(3, tenantSpec{floorRPS: 66, rate: 66, size: newFixedSize(1600 * time.Millisecond)})
		assertLatencyFloor(t, s.run(), 1)
	})
}

func TestPreemptionDelayLeavesTwoThirdsOfTheDeadline(t *testing.T) {
	s := newTestScheduler(8)
	completeJobs(s)
	for _, age := range []time.Duration{0, 40 * time.Millisecond} {
		placement := s.Submit(testEpoch, newJob(assuredTenant, testEpoch.Add(-age))).Placement
		require.Positive(t, placement.PreemptAfter)
		assert.LessOrEqual(t, age+placement.PreemptAfter+fastCancel, testDeadline/3)
	}
}

func TestPreemptionDelayLeavesTimeForTheCommits(t *testing.T) {
	const message = "PreemptAfter and the cancel delay exceed the slack"
	knownbug.ExpectFailure(t, message, func(t *testing.T) {
		s := newTestScheduler(8)
		completeJobs(s)
		s.inventory.pools[0].overhead = longCommit.Seconds()
		job := newJob(assuredTenant, testEpoch)
		delay := s.Submit(testEpoch, job).Placement.PreemptAfter + fastCancel
		assert.LessOrEqual(t, delay.Seconds(), job.flow.pool.getSlack(testDeadline.Seconds()), message)
	})
}

// trainWithGenerousMaxTokens completes jobs that state 2,000 tokens and generate 16.
func trainWithGenerousMaxTokens(s *Scheduler) {
	for range 200 {
		job := submitJobsWithMaxTokens(s, testEpoch, 1, 2000)[0]
		s.Finish(testEpoch, job, &protocol.Outcome{Execution: testServiceTime, CompletionTokens: 16})
	}
}

func TestBurstWithGenerousMaxTokensKeepsItsAllowanceAfterAQuietPeriod(t *testing.T) {
	s := newTestScheduler(32)
	trainWithGenerousMaxTokens(s)
	// One job stays open, and a later one completes, so the flow has a completion that is long ago.
	jobs := submitJobsWithMaxTokens(s, testEpoch, 2, 2000)
	outcome := &protocol.Outcome{Execution: testServiceTime, CompletionTokens: 16}
	s.Finish(testEpoch, jobs[1], outcome)
	now := testEpoch.Add(time.Second)
	other := newJob(bestEffortTenant, now)
	s.Submit(now, other)
	s.Finish(now, other, outcome)
	assert.Equal(t, 2*testSlots, len(submitJobsWithMaxTokens(s, now, 2*testSlots, 2000)))
}

func TestBurstWithGenerousMaxTokensKeepsItsAllowanceUnderANewLeader(t *testing.T) {
	const reason = "a part of the burst is borrowed"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		assert.Equal(t, 2*testSlots, len(submitJobsWithMaxTokens(newTestScheduler(32), testEpoch, 2*testSlots, 2000)), reason)
	})
}

func TestNewLeaderLogsNoBurstAsOutsideTheShareForItsMaxTokens(t *testing.T) {
	for _, isTrained := range []bool{false, true} {
		for _, sequenceCount := range []uint32{1, 4} {
			s := newTestScheduler(8)
			if isTrained {
				completeJobs(s)
			}
			for index := range 2 * testSlots {
				job := newJob(assuredTenant, testEpoch)
				job.Features.Size = protocol.RequestSize{MaxTokens: 2000 * sequenceCount, Sequences: sequenceCount}
				assert.False(t, s.Submit(testEpoch, job).OutsideShare, "request %d of %d sequences", index, sequenceCount)
			}
		}
	}
}

func TestRaisedFloorGetsItsSlotsFromJobsWithoutMaxTokens(t *testing.T) {
	setup := newScenario(fastCancel, shortCommit)
	setup.workers, setup.tenants = 8, []tenantSpec{{floorRPS: 100}, {floorRPS: 1}}
	s := New(Config{})
	s.SetCatalog(testEpoch, setup.buildCatalog())
	submitJobsWithMaxTokens(s, testEpoch, 50, 0)
	setup.tenants[1].floorRPS = 450
	s.SetCatalog(testEpoch, setup.buildCatalog())
	for index := range 36 { // the new slot share
		job := newJob(assuredTenant, testEpoch)
		job.Features.Tenant = assuredTenant + 1
		s.Submit(testEpoch, job)
		require.True(t, job.isPromisedSlot, "job %d", index)
	}
}

func TestNewLeaderDemotesOldJobsWithoutWaitingForAnotherDeadline(t *testing.T) {
	const deadline = 10 * time.Second
	current := buildCatalogWithFloor(25)
	current.Plans[0].Contracts[0].Deadline = deadline
	for age, expectedCount := range map[time.Duration]int{deadline / 2: 0, 2 * deadline: 5} {
		s := New(Config{})
		s.SetCatalog(testEpoch, current)
		for index := range protocol.WorkerID(testSlots) {
			s.Restore(testEpoch, newJob(assuredTenant, testEpoch.Add(-age)), index+1, protocol.PriorityConforming)
		}
		assert.Zero(t, len(tickAndTakeDemotedJobs(s, testEpoch.Add(time.Second/2))), "the jobs may have ended")
		assert.Equal(t, expectedCount, len(tickAndTakeDemotedJobs(s, testEpoch.Add(time.Second))), "age %s", age)
	}
}

func TestRestartedLeaderDemotesOldJobsWithinAnotherContractsDeadline(t *testing.T) {
	const message = "jobs beyond the share are not demoted"
	knownbug.ExpectFailure(t, message, func(t *testing.T) {
		const deadline = 10 * time.Second
		current := buildCatalogWithFloor(25)
		current.Plans[0].Contracts[0].Deadline = deadline
		s := New(Config{})
		s.SetCatalog(testEpoch, current)
		arrival := testEpoch.Add(-2*deadline - protocol.DemotionTimeout)
		for index := range protocol.WorkerID(testSlots) {
			s.Restore(testEpoch, newJob(assuredTenant, arrival), index+1, protocol.PriorityConforming)
		}
		assert.Equal(t, 5, len(tickAndTakeDemotedJobs(s, testEpoch.Add(testDeadline))), message)
	})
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

func TestDemotionEndsWhenTheFloorReturns(t *testing.T) {
	s := newTestScheduler(32)
	jobs := submitJobsWithMaxTokens(s, testEpoch, testSlots, 2000)
	s.SetCatalog(testEpoch, buildCatalogWithFloor(25))
	require.NotEmpty(t, tickAndTakeDemotedJobs(s, testEpoch.Add(2*testDeadline)))
	s.SetCatalog(testEpoch.Add(2*testDeadline), buildCatalogWithFloor(100))
	s.Tick(testEpoch.Add(4 * testDeadline))
	assert.Zero(t, jobs[0].flow.demotedCount, "jobs within the share stay demoted")
}

func TestOnlyTheOldestDemotedJobsThatFitTheShareArePromoted(t *testing.T) {
	s := newTestScheduler(32)
	jobs := submitJobsWithMaxTokens(s, testEpoch, testSlots, 2000)
	now := testEpoch
	applyCatalog := func(next *catalog.Catalog) (demoted, promoted []*Job) {
		s.SetCatalog(now, next)
		now = now.Add(2 * testDeadline)
		return tickAndTakeDemotedJobs(s, now), s.TakePromotedJobs()
	}
	demoted, promoted := applyCatalog(buildCatalogWithFloor(25))
	require.Len(t, demoted, 5)
	require.Empty(t, promoted)

	scheduled := buildCatalogWithFloor(25)
	scheduled.Plans = append(scheduled.Plans, buildCatalogWithFloor(50).Plans[0])
	scheduled.Plans[1].From = now.Window() + 2
	_, promoted = applyCatalog(scheduled)
	require.Empty(t, promoted, "the higher floor is not in effect yet")

	demoted, promoted = applyCatalog(buildCatalogWithFloor(50))
	assert.Empty(t, demoted)
	assert.True(t, slices.Equal(jobs[3:5], promoted), "%d promoted", len(promoted))
	demoted, _ = applyCatalog(buildCatalogWithFloor(25))
	assert.Len(t, demoted, 2)

	for _, job := range jobs {
		s.Finish(now, job, &protocol.Outcome{Cause: protocol.CodeCancelled})
	}
	f := jobs[0].flow
	assert.Zero(t, len(f.trackedJobs)+len(f.promotableJobs))
	assert.Zero(t, [...]int32{f.provisionalCount, f.demotedCount, f.counts[0], f.counts[1]})
	for _, w := range f.pool.workers {
		assert.Zero(t, [...]int32{w.assigned, w.longRunningSlots, w.longCount})
	}
}

func TestBurstOfLongJobsThatFitTheDeadlineKeepsItsAllowance(t *testing.T) {
	s := newTestScheduler(32)
	trainWithGenerousMaxTokens(s)
	job := submitJobsWithMaxTokens(s, testEpoch, testSlots+1, 2000)[0]
	next := newJob(assuredTenant, testEpoch)
	next.Features.Size.MaxTokens = 2000
	next.flow = job.flow
	job.flow.pool.estimateJob(testEpoch, next)
	next.length, next.slotCount = lengthLong, testSlots // as where longSeconds is below the deadline
	require.True(t, job.flow.isProvisional(next))
	assert.True(t, job.flow.isWithinShare(testEpoch, next))
}

// A standby calls Tick, but takes the demoted jobs only once it leads.
func TestTakenDemotionsAndPromotionsAreCurrent(t *testing.T) {
	s := newTestScheduler(32)
	jobs := submitJobsWithMaxTokens(s, testEpoch, testSlots, 2000)
	now := testEpoch
	for _, floorRPS := range []uint32{25, 100, 25} {
		s.SetCatalog(now, buildCatalogWithFloor(floorRPS))
		now = now.Add(2 * testDeadline)
		s.Tick(now)
	}
	finished := jobs[testSlots-1]
	s.Finish(now, finished, &protocol.Outcome{Cause: protocol.CodeCancelled})
	demoted := s.TakeDemotedJobs()
	assert.False(t, slices.Contains(demoted, finished), "another ticket may reuse a finished job")
	assert.True(t, slices.Contains(demoted, jobs[testSlots-2]))
	assert.Zero(t, len(s.TakePromotedJobs()))
}

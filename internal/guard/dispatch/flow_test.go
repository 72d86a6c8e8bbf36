package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// countConformingJobs submits jobCount assured jobs that arrive from arrival on, and counts those at PriorityConforming.
func countConformingJobs(s *Scheduler, arrival protocol.Time, jobCount int) (count int) {
	for index := range jobCount {
		job := newJob(assuredTenant, arrival+protocol.Time(index))
		s.Submit(testEpoch, job)
		if job.priority == protocol.PriorityConforming {
			count++
		}
	}
	return count
}

func TestEarlierArrivalsOfABurstGetTheirOwnAllowance(t *testing.T) {
	const burst = 30
	s := newTestScheduler(32)
	assert.InDelta(t, 1.1*testSlots+burst, countConformingJobs(s, testEpoch-1000, 3*burst), 1)
	assert.Equal(t, burst, countConformingJobs(s, testEpoch-2000, 3*burst))
}

func TestAnotherTenantsSlowJobsDoNotDemoteABurst(t *testing.T) {
	const burst = 30
	s := newTestScheduler(32)
	completeJobs := func(tenant protocol.TenantID, count int, execution time.Duration) {
		for range count {
			job := newJob(tenant, testEpoch)
			s.Submit(testEpoch, job)
			s.Finish(testEpoch, job, &protocol.Outcome{CompletionTokens: 16, Execution: execution})
		}
	}
	completeJobs(assuredTenant, 1, 200*time.Millisecond)
	completeJobs(bestEffortTenant, 2000, 400*time.Millisecond)
	assert.Equal(t, burst, countConformingJobs(s, testEpoch-1000, burst))
}

func TestNewLeaderChargesNoDebtForTheTimeBeforeItsElection(t *testing.T) {
	const restoredCount, jobCount = 12, 10
	s := newTestScheduler(32)
	for range restoredCount {
		s.Restore(testEpoch, newJob(assuredTenant, testEpoch-2000), 1, protocol.PriorityConforming)
	}
	s.Tick(testEpoch)
	assert.Equal(t, jobCount, countConformingJobs(s, testEpoch-1000, jobCount))
}

func TestJobAfterAReorderedBurstKeepsItsPriority(t *testing.T) {
	const burst = 30
	s := newTestScheduler(32)
	assert.Equal(t, burst, countConformingJobs(s, testEpoch-1000, burst))
	assert.Equal(t, burst/2, countConformingJobs(s, testEpoch-2000, burst/2))
	assert.Equal(t, 1, countConformingJobs(s, testEpoch, 1))
}

func TestDemotedConformingJobGoesBeforeTheRestOfItsBurst(t *testing.T) {
	s := newTestScheduler(1)
	var running []*Job
	for range 60 {
		running = append(running, newJob(assuredTenant, testEpoch))
		s.Restore(testEpoch, running[len(running)-1], 1, protocol.PriorityConforming)
	}
	for range 4 * testSlots {
		job := newJob(assuredTenant, testEpoch)
		job.Conforming = false
		s.Submit(testEpoch, job)
	}
	last := newJob(assuredTenant, testEpoch+1)
	s.Submit(testEpoch, last)
	assert.Equal(t, protocol.PriorityBorrowed, last.priority)
	for _, job := range running {
		s.Finish(testEpoch, job, &protocol.Outcome{Cause: protocol.CodeCancelled})
	}
	assert.Same(t, last, drainJobs(s, testEpoch)[0])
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
		first := newJob(assuredTenant, testEpoch)
		s.Submit(testEpoch, first)
		s.Finish(testEpoch, first, &protocol.Outcome{CompletionTokens: 16, Execution: test.execution})
		for range testSlots { // The workers were paused.
			stalled := newJob(assuredTenant, testEpoch)
			s.Submit(testEpoch, stalled)
			s.Finish(testEpoch, stalled, &protocol.Outcome{CompletionTokens: 16, Execution: test.execution + testDeadline})
		}
		for index := range test.restoredCount {
			s.Restore(testEpoch, newJob(assuredTenant, testEpoch), protocol.WorkerID(1+index%32), protocol.PriorityConforming)
		}
		var last SubmitResult
		for range test.submitCount {
			last = s.Submit(testEpoch, newJob(assuredTenant, testEpoch.Add(-test.delay)))
		}
		assert.Equal(t, protocol.PriorityBorrowed, last.Placement.Priority, name)
		assert.Equal(t, test.isOutside, last.OutsideShare, name)
	}
}

func TestContractThatStopsCompletingGetsNoSlotBeyondItsShare(t *testing.T) {
	for elapsed, expected := range map[time.Duration]protocol.Priority{
		testServiceTime: protocol.PriorityConforming,
		testDeadline:    protocol.PriorityBorrowed,
	} {
		s, now := newTestScheduler(32), testEpoch.Add(elapsed)
		submitUnboundedJob := func(now protocol.Time) protocol.Priority {
			job := newJob(assuredTenant, now)
			job.Features.Size.MaxTokens = 0
			return s.Submit(now, job).Placement.Priority
		}
		for range testSlots + 1 { // The share is 8 slots.
			submitUnboundedJob(testEpoch)
		}
		completeJob := func(now protocol.Time, tenant protocol.TenantID) {
			job := newJob(tenant, testEpoch)
			s.Restore(testEpoch, job, 1, protocol.PriorityBestEffort)
			s.Finish(now, job, &protocol.Outcome{CompletionTokens: 16, Execution: testServiceTime})
		}
		completeJob(testEpoch, assuredTenant)
		completeJob(now, bestEffortTenant)
		assert.Equal(t, expected, submitUnboundedJob(now), "after %s", elapsed)
	}
}

func TestBacklogOfAPausedGatewayGetsOnlyTheBurstAllowance(t *testing.T) {
	const burst = 30
	s := newTestScheduler(32)
	completeJobs(s)
	assert.LessOrEqual(t, countConformingJobs(s, testEpoch.Add(-testDeadline/2), 5*burst), 2*testSlots+2*burst)
}

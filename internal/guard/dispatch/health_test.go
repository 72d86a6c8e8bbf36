package dispatch

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/simulator"
)

// drawOutlierSize has one request in ten with a prompt that takes about 3 s.
func drawOutlierSize(random *rand.Rand) (prompt, output uint32) {
	if random.IntN(10) == 0 {
		return 27_000, 16
	}
	return drawInteractiveSize(random)
}

func TestNoTenantMakesAnAssuredStepLate(t *testing.T) {
	image := func(*rand.Rand) (uint32, uint32) { return 18_000, 4 } // 2 s
	for name, test := range map[string]struct {
		tenantCount int
		other       tenantSpec
	}{
		"status 500":               {1, tenantSpec{rate: 20, size: drawInteractiveSize, failsOnServer: true}},
		"images":                   {1, tenantSpec{rate: 5, size: image, statedPromptTokens: 64}},
		"some images":              {1, tenantSpec{rate: 40, size: drawOutlierSize, statedPromptTokens: 64}},
		"images of many tenants":   {20, tenantSpec{rate: 2, size: drawOutlierSize, statedPromptTokens: 64}},
		"understated max_tokens":   {1, tenantSpec{rate: 2, size: newFixedSize(20 * time.Second), statedTokens: 1}},
		"long, without max_tokens": {1, tenantSpec{rate: 2, size: newFixedSize(20 * time.Second), omitsMaxTokens: true}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScenario(fastCancel, shortCommit)
			s.workers = 4
			s.measureFrom, s.runTime = 12*time.Second, 18*time.Second
			s.addTenants(1, tenantSpec{floorRPS: 200, rate: 180, size: drawInteractiveSize,
				modulate: func(elapsed time.Duration) float64 {
					if elapsed < s.measureFrom {
						return 0.05
					}
					return 1
				}})
			test.other.start = 4 * time.Second
			s.addTenants(test.tenantCount, test.other)
			assertLatencyFloor(t, s.run(), 1)
		})
	}
}

func TestWorkersThatTheFloorsNeedStayInService(t *testing.T) {
	s := newScenario(fastCancel, shortCommit)
	s.runTime = 3 * time.Second
	s.addContracts(0.5, 0)
	s.setWorkerFault(time.Second, 20, simulator.Fault{Slowdown: 5})
	p := s.run().schedulers[0].inventory.pools[0]
	assert.Positive(t, p.totals.slowSlots)
	assert.GreaterOrEqual(t, float64(p.totals.slots), 1.25*0.5*float64(p.slotCount))
}

// newTrainedScheduler has two workers, and has seen only jobs of 16 tokens and testServiceTime.
func newTrainedScheduler() (*Scheduler, func(now protocol.Time, id protocol.WorkerID)) {
	spec := newScenario(fastCancel, shortCommit)
	spec.workers, spec.tenants = 2, []tenantSpec{{}, {}}
	s := New(Config{})
	s.SetCatalog(testStart, spec.buildCatalog())
	completeJob := func(now protocol.Time, id protocol.WorkerID) {
		job := newJob(bestEffortTenant, now)
		s.Restore(now, job, id, protocol.PriorityBestEffort)
		s.Finish(now, job, &protocol.Outcome{CompletionTokens: 16, Execution: testServiceTime})
		s.Tick(now)
	}
	for index := range 100 {
		completeJob(testStart, protocol.WorkerID(1+index%2))
	}
	return s, completeJob
}

func TestHangIsFoundWhateverTheSizeOfOtherJobs(t *testing.T) {
	for name, finishesLongJobs := range map[string]bool{"finished": true, "open": false} {
		s, completeJob := newTrainedScheduler()
		startJob := func(maxTokens uint32) *Job {
			job := newJob(bestEffortTenant, testStart)
			job.Features.Size.MaxTokens = maxTokens
			s.prepareJob(testStart, job)
			s.assigned.assignJob(testStart, job, s.inventory.workers[0])
			return job
		}
		for range testSlots {
			if job := startJob(128_000); finishesLongJobs {
				s.Finish(testStart, job, &protocol.Outcome{Cause: protocol.CodeCancelled})
			}
		}
		startJob(16)
		completeJob(testStart.Add(testServiceTime), 2)
		require.Empty(t, s.GetWorkerStates()[0].Reason, name)
		completeJob(testStart.Add(time.Second), 2)
		assert.Equal(t, "slow", s.GetWorkerStates()[0].Reason, name)
	}
}

func TestFailedAndLongJobsSayNothingAboutAWorker(t *testing.T) {
	s, completeJob := newTrainedScheduler()
	for range 100 {
		job := newJob(bestEffortTenant, testStart)
		s.Submit(testStart, job)
		s.Finish(testStart, job, &protocol.Outcome{Cause: protocol.CodeWorkerError})
	}
	for _, maxTokens := range []uint32{0, 128_000} {
		job := newJob(bestEffortTenant, testStart)
		job.Features.Size.MaxTokens = maxTokens
		s.prepareJob(testStart, job)
		s.assigned.assignJob(testStart, job, s.inventory.workers[0])
	}
	completeJob(testStart.Add(time.Minute), 2)
	assert.Equal(t, []WorkerState{{Worker: 1, Assigned: 2}, {Worker: 2}}, s.GetWorkerStates())
}

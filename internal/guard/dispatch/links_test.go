package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestFailedLinkAffectsOnlyItsGateway(t *testing.T) {
	s := newTestScheduler(2)
	completeJobs(s)
	submitJob := func(now protocol.Time, gateway protocol.Incarnation) (*Job, protocol.WorkerID) {
		job := newJob(assuredTenant, now)
		job.Gateway = gateway
		return job, s.Submit(now, job).Placement.Worker
	}
	failedJob, failedWorker := submitJob(testStart, 2)
	s.Unassign(testStart, failedJob, true)
	countJobsOnFailedWorker := func(now protocol.Time, gateway protocol.Incarnation) (count int) {
		for range 50 {
			job, id := submitJob(now, gateway)
			assert.NotZero(t, id)
			if id == failedWorker {
				count++
			}
			s.Finish(now, job, &protocol.Outcome{Execution: 20 * time.Millisecond, CompletionTokens: 16})
		}
		return count
	}
	assert.Greater(t, countJobsOnFailedWorker(testStart, 1), 10)
	assert.Zero(t, countJobsOnFailedWorker(testStart, 2))
	assert.Greater(t, countJobsOnFailedWorker(testStart.Add(3*time.Second), 2), 10, "after a successful trial")
}

func TestUnreachableWorkerIsTriedOnceConformingJobsFillTheOthers(t *testing.T) {
	for name, failedGateway := range map[string]protocol.Incarnation{"link": 2, "worker": 1} {
		t.Run(name, func(t *testing.T) {
			spec := newScenario(fastCancel, shortCommit)
			spec.workers, spec.tenants = 2, []tenantSpec{{floorRPS: 600}, {}}
			s := New(Config{})
			s.SetCatalog(testStart, spec.buildCatalog())
			outcome := &protocol.Outcome{Execution: 20 * time.Millisecond, CompletionTokens: 16}
			submitJob := func(now protocol.Time, gateway protocol.Incarnation) (*Job, protocol.WorkerID) {
				job := newJob(assuredTenant, now)
				job.Gateway = gateway
				return job, s.Submit(now, job).Placement.Worker
			}
			const failedWorker = 1
			now, failureCount := testStart, 0
			for failureCount < 6 {
				now = now.Add(10 * time.Millisecond)
				s.Tick(now)
				for _, gateway := range []protocol.Incarnation{1, failedGateway} {
					job, id := submitJob(now, gateway)
					if id == failedWorker && gateway == failedGateway {
						failureCount++
						s.Unassign(now, job, true)
					}
					s.Finish(now, job, outcome)
				}
			}
			now = now.Add(minTrialInterval)
			for range testSlots {
				s.Tick(now)
				_, id := submitJob(now, failedGateway)
				require.NotEqual(t, protocol.WorkerID(failedWorker), id, "the other worker has a free slot")
			}
			now = now.Add(50 * time.Millisecond)
			s.Tick(now)
			_, id := submitJob(now, failedGateway)
			require.EqualValues(t, failedWorker, id)
			_, id = submitJob(now, failedGateway)
			require.NotEqual(t, protocol.WorkerID(failedWorker), id, "one trial in each minTrialInterval")
		})
	}
}

// Only the first failure is known, and the other workers of that address have free slots.
func TestUndeliveredJobAvoidsTheAddress(t *testing.T) {
	for _, workerCount := range []int{16, 516} {
		setup := newScenario(fastCancel, shortCommit)
		setup.workers, setup.workersPerAddress, setup.tenants = workerCount, workerCount/2, []tenantSpec{{floorRPS: 100}}
		for gateway := range protocol.Incarnation(50) {
			s := New(Config{Seed: uint64(gateway)})
			s.SetCatalog(testStart, setup.buildCatalog())
			job := newJob(assuredTenant, testStart)
			job.Gateway = gateway + 1
			s.Submit(testStart, job)
			failed := job.worker
			s.Unassign(testStart, job, true)
			s.Enqueue(testStart, job)
			next, _ := s.Next(testStart)
			require.NotNil(t, next)
			require.NotEqual(t, failed.addressHash, next.worker.addressHash)
		}
	}
}

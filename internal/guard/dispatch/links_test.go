package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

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
	failedJob, failedWorker := submitJob(testEpoch, 2)
	s.Unassign(testEpoch, failedJob, true)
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
	assert.Greater(t, countJobsOnFailedWorker(testEpoch, 1), 10)
	assert.Zero(t, countJobsOnFailedWorker(testEpoch, 2))
	assert.Greater(t, countJobsOnFailedWorker(testEpoch.Add(3*time.Second), 2), 10, "after a successful trial")
}

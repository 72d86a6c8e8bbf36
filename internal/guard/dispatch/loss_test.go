package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func assertExpiryAt(t *testing.T, s *Scheduler, job *Job, expected protocol.Time) {
	t.Helper()
	expired, _ := s.NextExpired(expected - 1)
	assert.True(t, expired == nil, "the job expired early")
	expired, _ = s.NextExpired(expected)
	assert.True(t, expired == job, "the job did not expire")
}

func TestJobOfAPausedGatewayWaitsUntilQueueTimeout(t *testing.T) {
	s := newTestScheduler(0)
	job := newJob(assuredTenant, testStart)
	s.Submit(testStart, job)
	s.Withdraw(testStart, job)
	s.Enqueue(testStart.Add(maxQueueTimeAfterLoss/2), job)
	assertExpiryAt(t, s, job, testStart.Add(catalog.DefaultSettings.QueueTimeout))
}

func TestUnassignedJobExpiresEarlyOnlyIfItsWorkerDied(t *testing.T) {
	for liveness, expected := range map[catalog.Liveness]protocol.Time{
		catalog.Live:    testStart.Add(catalog.DefaultSettings.QueueTimeout),
		catalog.Expired: testStart.Add(maxQueueTimeAfterLoss),
	} {
		for _, suspectWorker := range []bool{false, true} {
			s := newTestScheduler(1)
			job := newJob(assuredTenant, testStart)
			id := s.Submit(testStart, job).Placement.Worker
			s.Unassign(testStart, job, suspectWorker)
			s.Enqueue(testStart, job)
			setLiveness(s, id, liveness)
			assertExpiryAt(t, s, job, expected)
		}
	}
}

func TestWaitOnWorkersEndsAtQueueTimeout(t *testing.T) {
	const deadline = 3 * time.Second
	queueTimeout := catalog.DefaultSettings.QueueTimeout
	for _, initialAge := range []time.Duration{0, 5 * time.Second, queueTimeout - time.Millisecond} {
		current := buildCatalogWithFloor(100)
		current.Plans[0].Contracts[0].Deadline = deadline
		s := New(Config{})
		s.SetCatalog(testStart, current)
		job := newJob(assuredTenant, testStart)
		job.Conforming = false
		now := testStart.Add(initialAge)
		for placement := s.Submit(now, job).Placement; placement.Worker != 0; _, placement = s.Next(now) {
			require.True(t, placement.Preempt)
			require.Greater(t, placement.MaxWait, placement.PreemptAfter+fastCancel)
			now = now.Add(placement.MaxWait)
			s.Unassign(now, job, false)
			s.Enqueue(now, job)
		}
		_, cause := s.NextExpired(now)
		assert.Equal(t, protocol.CodeTimeout, cause, "initialAge %s", initialAge)
		assert.LessOrEqual(t, now.Sub(testStart), queueTimeout+minWorkerWait+fastCancel, "initialAge %s", initialAge)
	}
}

func TestJobWhoseRejectionAnOutageDelayedIsAssignedAgain(t *testing.T) {
	s := newTestScheduler(8)
	job := newJob(assuredTenant, testStart)
	s.Submit(testStart, job)
	now := testStart.Add(2 * catalog.DefaultSettings.QueueTimeout)
	s.Unassign(now, job, false)
	s.Enqueue(now, job)
	_, placement := s.Next(now)
	assert.NotZero(t, placement.Worker)
}

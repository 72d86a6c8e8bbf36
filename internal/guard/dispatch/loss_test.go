package dispatch

import (
	"testing"

	"github.com/stretchr/testify/assert"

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
	job := newJob(assuredTenant, testEpoch)
	s.Submit(testEpoch, job)
	s.Withdraw(testEpoch, job)
	s.Enqueue(testEpoch.Add(maxQueueTimeAfterLoss/2), job)
	assertExpiryAt(t, s, job, testEpoch.Add(catalog.DefaultSettings.QueueTimeout))
}

func TestUnassignedJobExpiresEarlyOnlyIfItsWorkerDied(t *testing.T) {
	for liveness, expected := range map[catalog.Liveness]protocol.Time{
		catalog.Live:    testEpoch.Add(catalog.DefaultSettings.QueueTimeout),
		catalog.Expired: testEpoch.Add(maxQueueTimeAfterLoss),
	} {
		for _, suspectWorker := range []bool{false, true} {
			s := newTestScheduler(1)
			job := newJob(assuredTenant, testEpoch)
			id := s.Submit(testEpoch, job).Placement.Worker
			s.Unassign(testEpoch, job, suspectWorker)
			s.Enqueue(testEpoch, job)
			setLiveness(s, id, liveness)
			assertExpiryAt(t, s, job, expected)
		}
	}
}

package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// completeJobs runs 200 conforming jobs of 20 ms, through gateways 1 and 2 in turn.
func completeJobs(s *Scheduler) {
	for index := range 200 {
		job := newJob(assuredTenant, testStart)
		job.Gateway = protocol.Incarnation(index%2 + 1)
		s.Submit(testStart, job)
		s.Finish(testStart, job, &protocol.Outcome{Execution: 20 * time.Millisecond, CompletionTokens: 16})
	}
}

func TestQueuedJobKeepsItsDeadline(t *testing.T) {
	for _, isMove := range []bool{true, false} {
		s := newScenario(fastCancel, shortCommit)
		s.workers, s.shards, s.tenants = 4, 2, []tenantSpec{{floorRPS: 100}}
		current, next := s.buildCatalog(), s.buildCatalog()
		next.Settings.QueueTimeout = testDeadline / 3
		if isMove {
			current.Settings = next.Settings
			next.Tenants.GetFirst().Shard = 1
			next = next.Apply(&catalog.Change{Ownerships: []catalog.Ownership{{
				Tenant: assuredTenant, Owners: []catalog.Owner{{State: catalog.OwnerSealed}, {Sequence: 1, Shard: 1}},
			}}})
		}
		scheduler := New(Config{})
		scheduler.SetCatalog(testStart, current)
		scheduler.Enqueue(testStart, newJob(assuredTenant, testStart))
		scheduler.SetCatalog(testStart, next)
		now := testStart.Add(testDeadline / 2)
		_, cause := scheduler.NextExpired(now)
		assert.Equal(t, protocol.CodeNone, cause, "isMove %v", isMove)
		_, placement := scheduler.Next(now)
		assert.NotZero(t, placement.Worker, "isMove %v", isMove)
		assert.Equal(t, protocol.PriorityConforming, placement.Priority, "isMove %v", isMove)
	}
}

// checkPriorityWithDelayedOutcomes submits 400 ms of a floor's small jobs, none of whose outcomes arrives.
func checkPriorityWithDelayedOutcomes(t *testing.T, maxTokens uint32) {
	s := newTestScheduler(8)
	completeJobs(s)
	for index := range time.Duration(40) {
		job := newJob(assuredTenant, testStart.Add(index*10*time.Millisecond))
		job.Features.Size.MaxTokens = maxTokens
		s.Submit(job.Arrival, job)
		require.True(t, job.worker != nil && job.isTimely, "job %d has lost its deadline, or has no worker", index)
	}
}

func TestDelayedOutcomesDemoteNoSmallJob(t *testing.T) { checkPriorityWithDelayedOutcomes(t, 16) }

func TestDelayedOutcomesDemoteNoJobWithoutMaxTokens(t *testing.T) {
	checkPriorityWithDelayedOutcomes(t, 0)
}

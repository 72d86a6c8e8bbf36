package dispatch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func newLongJob(tenant protocol.TenantID) *Job {
	job := newJob(tenant, testStart)
	job.Features.Size.MaxTokens = 16000
	return job
}

// The learner proposes the first worker with a free slot. The workers are ordered fastest first.
func TestLearnerCannotChooseWhereTheReserveIs(t *testing.T) {
	const floorRPS = 200
	for name, capacities := range map[string][]uint32{
		"first fit":           {300, 300, 300, 300},
		"fastest free worker": {400, 400, 400, 100, 100},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(neverCancels, shortCommit)
			s.workers, s.slots, s.tenants = len(capacities), 16, []tenantSpec{{floorRPS: floorRPS}, {}}
			current := s.buildCatalog()
			for index, capacity := range capacities {
				current.GetWorker(protocol.WorkerID(index + 1)).CapacityRPS = capacity
			}
			scheduler := New(Config{})
			scheduler.SetCatalog(testStart, current)
			workers := scheduler.inventory.workers
			for range s.workers * s.slots {
				first := slices.IndexFunc(workers, func(w *worker) bool { return w.assigned < w.slots })
				job := newLongJob(bestEffortTenant)
				job.Proposal = protocol.Proposal{Present: true, Admit: true, Workers: [3]protocol.WorkerID{workers[first].id}}
				scheduler.Submit(testStart, job)
			}
			var freeRPS []float64
			for _, w := range workers {
				freeRPS = append(freeRPS, float64(w.capacityRPS)*float64(w.slots-w.assigned)/float64(w.slots))
			}
			assert.Greater(t, int(workers[0].pool.counts[rankBestEffort]), s.workers*s.slots/2, "lent slots")
			assert.GreaterOrEqual(t, sumFloats(freeRPS), 1.25*floorRPS)
			assert.GreaterOrEqual(t, sumFloats(freeRPS)-slices.Max(freeRPS), 1.25*floorRPS, "after the loss of a worker")
		})
	}
}

func TestSecondShardDoesNotLendTheReserve(t *testing.T) {
	s := newScenario(neverCancels, shortCommit)
	s.workers, s.slots, s.shards = 4, 16, 2
	s.tenants = []tenantSpec{
		{floorRPS: 140, rate: 130, start: 7 * time.Second, size: drawInteractiveSize},
		{rate: 30, stop: 3 * time.Second, size: newFixedSize(time.Minute)},
		{rate: 30, start: 3 * time.Second, shard: 1, size: newFixedSize(time.Minute)},
	}
	assertLatencyFloor(t, s.runWithControl(), 1)
}

// runSequencesBesideLongJobs runs two contracts, the first with n=4, on non-preemptive workers that are full of lent jobs.
func runSequencesBesideLongJobs(workerCount, shardCount int, floorRPS uint32, rate float64) *cluster {
	s := newScenario(neverCancels, shortCommit)
	s.workers = workerCount
	s.tenants = []tenantSpec{
		{floorRPS: floorRPS, rate: rate, start: 3 * time.Second, sequences: 4, size: drawInteractiveSize},
		{floorRPS: 40, rate: 30, start: 3 * time.Second, size: drawInteractiveSize},
		{rate: 400, stop: 3 * time.Second, size: newFixedSize(time.Minute)},
	}
	return s.runOnShards(shardCount)
}

func TestReserveServesRequestsOfSeveralSequences(t *testing.T) {
	for _, shardCount := range []int{1, 2} {
		t.Run(fmt.Sprint("shards=", shardCount), func(t *testing.T) {
			assertLatencyFloor(t, runSequencesBesideLongJobs(16, shardCount, 70, 2), 2)
		})
	}
}

func TestReserveServesAWholeShareOfSeveralSequences(t *testing.T) {
	knownbug.ExpectFailure(t, "late requests", func(t *testing.T) {
		assert.Zero(t, runSequencesBesideLongJobs(64, 1, 1000, 150).tenantResults[0].late, "late requests")
	})
}

func TestLossOfWorkersTakesOnlyTheirPartOfTheReserve(t *testing.T) {
	setup := newScenario(neverCancels, shortCommit)
	setup.workers, setup.slots, setup.tenants = 64, 16, []tenantSpec{{floorRPS: 1250}}
	s := New(Config{})
	s.SetCatalog(testStart, setup.buildCatalog())
	var reservedSlots []float64
	for _, w := range s.inventory.workers {
		reservedSlots = append(reservedSlots, float64(w.slots-w.unreserved))
	}
	slices.Sort(reservedSlots)
	assert.GreaterOrEqual(t, sumFloats(reservedSlots[:setup.workers-8]), s.inventory.pools[0].maxShare)
}

// The loss moves a part of the reserve to workers whose slots are already pinned.
func TestReserveOutlivesTheLossOfAWorker(t *testing.T) {
	s := newScenario(neverCancels, shortCommit)
	s.workers, s.runTime = 64, 6*time.Second
	s.tenants = []tenantSpec{
		{floorRPS: 1000, rate: 1000, start: 3 * time.Second, size: drawInteractiveSize},
		{rate: 400, size: newFixedSize(time.Minute)},
	}
	s.actions = append(s.actions, action{2 * time.Second, func(c *cluster) {
		workers := c.schedulers[0].inventory.workers
		lost := slices.MinFunc(workers, func(a, b *worker) int { return int(a.unreserved - b.unreserved) })
		applyChange(c.schedulers[0], c.Now, catalog.Change{RemovedWorkers: []protocol.WorkerID{lost.id}})
		require.Len(t, lost.pool.workers, s.workers-1)
	}})
	assertLatencyFloor(t, s.run(), 1)
}

func TestLongUnstatedRequestsDelayNoContractOnNonPreemptiveWorkers(t *testing.T) {
	s := newScenario(neverCancels, shortCommit)
	s.addTenants(1, tenantSpec{floorRPS: 100, rate: 90, start: 5 * time.Second, size: drawInteractiveSize})
	s.addTenants(1, tenantSpec{rate: 400, stop: time.Second, size: newFixedSize(time.Minute)})
	s.addTenants(8, tenantSpec{
		floorRPS: 100, rate: 90, start: 2 * time.Second, size: newFixedSize(time.Minute), omitsMaxTokens: true,
	})
	assert.Zero(t, s.run().tenantResults[0].late, "late requests")
}

func TestShorterDeadlineOfAnotherContractKeepsPreemption(t *testing.T) {
	s := newScenario(100*time.Millisecond, shortCommit)
	s.workers, s.tenants = 8, []tenantSpec{{floorRPS: 100}, {}}
	scheduler := New(Config{})
	applyContracts := func() {
		current := s.buildCatalog()
		current.Plans[0].Contracts[0].Deadline = time.Second
		scheduler.SetCatalog(testStart, current)
	}
	applyContracts()
	for index := range s.workers * s.slots {
		id := protocol.WorkerID(index%s.workers + 1)
		scheduler.Restore(testStart, newLongJob(bestEffortTenant), id, protocol.PriorityBestEffort)
	}
	s.addTenants(1, tenantSpec{floorRPS: 1})
	applyContracts()
	for index := range 8 { // the slot share
		assert.True(t, scheduler.Submit(testStart, newJob(assuredTenant, testStart)).Placement.Preempt, "job %d", index)
	}
}

func TestRejectedJobFailsAtQueueTimeout(t *testing.T) {
	s := newTestScheduler(4)
	job := newJob(assuredTenant, testStart)
	s.Submit(testStart, job)
	now := testStart
	for job.worker != nil {
		require.LessOrEqual(t, now.Sub(testStart), catalog.DefaultSettings.QueueTimeout)
		now = now.Add(time.Second)
		s.Unassign(now, job, false)
		s.Enqueue(now, job)
		drainJobs(s, now)
	}
	expired, cause := s.NextExpired(now)
	assert.Same(t, job, expired)
	assert.Equal(t, protocol.CodeTimeout, cause)
}

func TestRejectedJobOfSeveralSequencesRunsOnAnIdlePool(t *testing.T) {
	spec := newScenario(neverCancels, shortCommit)
	spec.workers, spec.slots, spec.shards = 4, 16, 2
	spec.tenants = []tenantSpec{{floorRPS: 60}, {shard: 1}}
	for sequences := uint32(2); sequences <= 12; sequences++ {
		s := New(Config{})
		s.SetCatalog(testStart, spec.buildCatalog())
		job := newJob(assuredTenant, testStart)
		job.Features.Size.Sequences = sequences
		require.NotZero(t, s.Submit(testStart, job).Placement.Worker, "n=%d", sequences)
		s.Unassign(testStart, job, false)
		s.Enqueue(testStart, job)
		assert.Len(t, drainJobs(s, testStart), 1, "n=%d", sequences)
	}
}

// The second contract's requests are wider than every reserve, and the other shard pins all other slots.
func TestRejectedJobsOfSeveralSequencesDelayNoOtherContract(t *testing.T) {
	s := newScenario(neverCancels, shortCommit)
	s.workers, s.slots, s.shards, s.runTime = 4, 16, 2, 20*time.Second
	s.tenants = []tenantSpec{
		{floorRPS: 40, rate: 30, size: drawInteractiveSize},
		{floorRPS: 40, rate: 3, start: 4 * time.Second, sequences: 10, size: newFixedSize(testServiceTime)},
		{rate: 30, start: time.Second, shard: 1, size: newFixedSize(time.Minute)},
	}
	c := s.run()
	assertLatencyFloor(t, c, 1)
	require.Positive(t, c.tenantResults[1].timedOut)
	var maxRejectionCount uint8
	for _, r := range c.requests {
		maxRejectionCount = max(maxRejectionCount, r.rejectionCount)
	}
	assert.LessOrEqual(t, int(maxRejectionCount), 20)
}

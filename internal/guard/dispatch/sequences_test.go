package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/testing/virtualcluster"
)

func TestRequestsOfManySequencesDelayNoContract(t *testing.T) {
	for _, sequences := range []uint32{4, 128} {
		for name, other := range map[string]tenantSpec{
			"best-effort": {rate: 1000, size: newFixedSize(time.Second)},
			"assured":     {floorRPS: 400, rate: 400, size: drawInteractiveSize},
		} {
			t.Run(fmt.Sprintf("n=%d,%s", sequences, name), func(t *testing.T) {
				runForEachSetup(t, func(t *testing.T, s *scenario) {
					s.runTime = 5 * time.Second
					s.addContracts(0.5, s.measureFrom)
					other := other
					other.sequences = sequences
					index := s.addTenants(1, other)
					c := s.run()
					assertLatencyFloor(t, c, contractCount)
					assert.Positive(t, c.tenantResults[index].usefulTime)
				})
			})
		}
	}
}

func TestWholeWorkerRequestsPinNoReserveOfAnotherShard(t *testing.T) {
	runForEachSetup(t, func(t *testing.T, s *scenario) {
		s.runTime = 5 * time.Second
		s.addContracts(0.5, s.measureFrom)
		s.addTenants(2, tenantSpec{rate: 200, size: newFixedSize(30 * time.Second), sequences: testSlots})
		assertLatencyFloor(t, s.runOnShards(testShardCount), contractCount)
	})
}

func TestFairSharesCountSequences(t *testing.T) {
	t.Parallel()
	s := newScenario(fastCancel, shortCommit)
	s.runTime = 6 * time.Second
	s.addTenants(1, tenantSpec{rate: 4000, size: drawInteractiveSize})
	s.addTenants(1, tenantSpec{rate: 4000, size: drawInteractiveSize, sequences: 4})
	c := s.run()
	t.Log(&c.result)
	assert.InDelta(t, 1, c.tenantResults[1].usefulTime.Seconds()/c.tenantResults[0].usefulTime.Seconds(), 0.25)
	assert.Greater(t, c.useful, 0.85)
}

func TestConformingRequestsOfSeveralSequencesAreOnTimeUnderOverload(t *testing.T) {
	t.Parallel()
	s := newScenario(fastCancel, shortCommit)
	s.runTime = 6 * time.Second
	s.addTenants(1, tenantSpec{floorRPS: 1600, rate: 300, size: drawInteractiveSize, sequences: 4})
	s.addTenants(2, tenantSpec{rate: 1000, size: newFixedSize(2 * time.Second)})
	assertLatencyFloor(t, s.run(), 1)
}

func TestSequencesCountTowardTheSlotShare(t *testing.T) {
	t.Run("untrained", func(t *testing.T) { checkSequencesAgainstTheSlotShare(t, newTestScheduler(8)) })
	t.Run("trained", func(t *testing.T) {
		s := newTestScheduler(8)
		completeJobs(s) // The estimate shows that the next jobs exceed the deadline.
		checkSequencesAgainstTheSlotShare(t, s)
	})
}

// checkSequencesAgainstTheSlotShare submits 4 jobs of 4 sequences to s, whose contract has a concurrency of 14 slots.
func checkSequencesAgainstTheSlotShare(t *testing.T, s *Scheduler) {
	t.Helper()
	for index := range 4 {
		job := newJob(assuredTenant, testStart)
		job.Features.Size = protocol.RequestSize{MaxTokens: 4 * 2 * untrainedLongTokens, Sequences: 4}
		submitted := s.Submit(testStart, job)
		assert.False(t, submitted.OutsideShare, "request %d: only a prediction makes it long", index)
		assert.Equal(t, index >= 3, job.isBurst, "request %d", index)
	}
}

// newLongConformingJobsScenario has three contracts on 4 workers. The first sends n=8 and the second n=1.
// The third has started 16 jobs of a minute before, within its share.
func newLongConformingJobsScenario(omitsMaxTokens bool) *scenario {
	s := newScenario(fastCancel, shortCommit)
	s.workers, s.measureFrom, s.runTime = 4, 4*time.Second, 20*time.Second
	size := newFixedSize(testServiceTime)
	s.tenants = []tenantSpec{
		{floorRPS: 100, burstSize: 1, start: s.measureFrom, sequences: testSlots, size: size},
		{floorRPS: 20, rate: 15, size: size},
		{
			floorRPS: 200, burstSize: 16, start: 2 * time.Second, stop: 2500 * time.Millisecond,
			size: newFixedSize(time.Minute), omitsMaxTokens: omitsMaxTokens,
		},
	}
	return s
}

func runSequencesBesideLongConformingJobs(shardCount int, omitsMaxTokens bool) *cluster {
	return newLongConformingJobsScenario(omitsMaxTokens).runOnShards(shardCount)
}

func TestSequencesStartBesideLongConformingJobs(t *testing.T) {
	for _, shardCount := range []int{1, 2} {
		t.Run(fmt.Sprint("shards=", shardCount), func(t *testing.T) {
			for index, result := range runSequencesBesideLongConformingJobs(shardCount, false).tenantResults[:2] {
				assert.Positive(t, result.covered, "contract %d", index)
				assert.Zero(t, result.late, "late requests of contract %d", index)
			}
		})
	}
}

func TestSequencesThatFitNoWorkerDelayNoOtherContract(t *testing.T) {
	for _, shardCount := range []int{1, 2, 3} {
		t.Run(fmt.Sprint("shards=", shardCount), func(t *testing.T) {
			for _, c := range []*cluster{
				runSequencesBesideLongConformingJobs(shardCount, true), runSequencesAfterAFloorIncrease(shardCount),
			} {
				assert.Positive(t, c.tenantResults[1].covered)
				assert.Zero(t, c.tenantResults[1].late, "late requests")
			}
		})
	}
}

func TestSequencesStartBesideUnexpectedlyLongConformingJobs(t *testing.T) {
	assertLatencyFloor(t, runSequencesBesideLongConformingJobs(1, true), 2)
}

func TestJobsThatStartWithinOneDeadlineLeaveTheReservedSlots(t *testing.T) {
	setup := newScenario(fastCancel, shortCommit)
	setup.workers, setup.slots = 4, 16
	setup.tenants = []tenantSpec{{floorRPS: 300}, {floorRPS: 170}} // The shares are 24 and 13.6 slots.
	s := New(Config{})
	s.SetCatalog(testStart, setup.buildCatalog())
	assert.Equal(t, 24, len(submitJobsWithMaxTokens(s, testStart, 24, 0)))
	w := s.inventory.pools[0].wideWorker
	assert.GreaterOrEqual(t, int(w.slots-w.assigned), 14)
}

// submitJobsBesideReservedWorker submits 16 jobs without MaxTokens to 4 workers of 16 slots, and returns the reserved
// worker, which declares capacityRPS. The others declare 200 requests/s, and a second contract is idle.
func submitJobsBesideReservedWorker(t *testing.T, capacityRPS uint32) *worker {
	t.Helper()
	workers := make([]protocol.Registration, 4)
	newScheduler := func(reservedID protocol.WorkerID) *Scheduler {
		for index := range workers {
			name := getWorkerName(index)
			workers[index] = protocol.Registration{
				Name: name, Address: name, Slots: 16, CapacityRPS: 200, CancelDelay: fastCancel,
			}
			if protocol.WorkerID(index+1) == reservedID {
				workers[index].CapacityRPS = capacityRPS
			}
		}
		s := New(Config{})
		s.SetCatalog(testStart, virtualcluster.BuildCatalog("sim", 1, workers, []virtualcluster.Tenant{
			{Name: "active", FloorRPS: 400, Deadline: testDeadline}, {Name: "idle", FloorRPS: 250, Deadline: testDeadline},
		}))
		return s
	}
	reservedID := newScheduler(0).inventory.pools[0].wideWorker.id
	s := newScheduler(reservedID)
	w := s.inventory.pools[0].wideWorker
	require.Equal(t, capacityRPS, w.capacityRPS)
	require.Equal(t, 16, len(submitJobsWithMaxTokens(s, testStart, 16, 0)))
	return w
}

func TestJobsWithoutMaxTokensLeaveTheReservedSlotsOfAWorkerOfAnySpeed(t *testing.T) {
	for _, capacityRPS := range []uint32{150, 200, 400} {
		assert.Zero(t, submitJobsBesideReservedWorker(t, capacityRPS).assigned, "capacityRPS %d", capacityRPS)
	}
}

// runSequencesAfterAFloorIncrease raises the first contract's floor after the long jobs have started on every worker.
func runSequencesAfterAFloorIncrease(shardCount int) *cluster {
	s := newLongConformingJobsScenario(true)
	floorRPS := s.tenants[0].floorRPS
	s.tenants[0].floorRPS = 1
	s.actions = append(s.actions, action{3 * time.Second, func(c *cluster) {
		s.tenants[0].floorRPS = floorRPS
		allotments := c.catalog.Allotments
		c.catalog = s.buildCatalog().Apply(&catalog.Change{Allotments: allotments})
		for _, scheduler := range c.schedulers {
			scheduler.SetCatalog(c.Now, c.catalog)
		}
	}})
	return s.runOnShards(shardCount)
}

func TestSequencesStartAfterAFloorIncrease(t *testing.T) {
	assert.Zero(t, runSequencesAfterAFloorIncrease(1).tenantResults[0].late, "late requests")
}

func TestJobThatIsEstimatedWithoutALiveWorkerGetsASlotForEachSequence(t *testing.T) {
	for _, isRestored := range []bool{true, false} {
		s, job := newTestScheduler(1), newJob(assuredTenant, testStart)
		job.Features.Size.Sequences = 2
		setLiveness(s, 1, catalog.Expired)
		if isRestored {
			assert.Zero(t, s.Restore(testStart, job, 1, protocol.PriorityConforming).MaxSlots)
		} else {
			s.Enqueue(testStart, job)
			setLiveness(s, 1, catalog.Live)
			require.Len(t, drainJobs(s, testStart), 1)
		}
		assert.EqualValues(t, 2, job.slotCount, "isRestored: %t", isRestored)
	}
}

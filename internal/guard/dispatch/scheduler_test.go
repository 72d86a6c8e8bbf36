package dispatch

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	assuredTenant    protocol.TenantID = 1
	bestEffortTenant protocol.TenantID = 2
)

// newTestScheduler returns a scheduler with one contract and one best-effort tenant.
func newTestScheduler(workerCount int) *Scheduler {
	s := newScenario(fastCancel, shortCommit)
	s.workers, s.tenants = workerCount, []tenantSpec{{floorRPS: 100}, {}}
	scheduler := New(Config{})
	scheduler.SetCatalog(testStart, s.buildCatalog())
	return scheduler
}

func newJob(tenant protocol.TenantID, arrival protocol.Time) *Job {
	job := &Job{Arrival: arrival, Features: protocol.Features{Tenant: tenant, Model: testModel,
		Size: protocol.RequestSize{PromptTokens: 64, MaxTokens: 16}}}
	if tenant == assuredTenant {
		job.Class, job.Conforming = protocol.Assured, true
	}
	return job
}

func applyChange(s *Scheduler, now protocol.Time, change catalog.Change) {
	s.SetCatalog(now, s.inventory.catalog.Apply(&change))
}

func setLiveness(s *Scheduler, id protocol.WorkerID, liveness catalog.Liveness) {
	entry := *s.inventory.catalog.GetWorker(id)
	entry.Liveness = liveness
	applyChange(s, testStart, catalog.Change{Workers: []catalog.Worker{entry}})
}

func drainJobs(s *Scheduler, now protocol.Time) (jobs []*Job) {
	for job, _ := s.Next(now); job != nil; job, _ = s.Next(now) {
		jobs = append(jobs, job)
	}
	return jobs
}

func TestQueueOrder(t *testing.T) {
	s := newTestScheduler(1)
	bestEffort, borrowed := newJob(bestEffortTenant, testStart-4), newJob(assuredTenant, testStart-3)
	early := newJob(assuredTenant, testStart-2)
	late := newJob(assuredTenant, testStart-1)
	withdrawn := newJob(assuredTenant, testStart-5)
	borrowed.Conforming = false
	for _, job := range []*Job{bestEffort, late, borrowed, withdrawn, early} {
		s.Enqueue(testStart, job)
	}
	s.Withdraw(testStart, withdrawn)
	s.Withdraw(testStart, withdrawn)
	assert.Equal(t, []*Job{early, late, borrowed, bestEffort}, drainJobs(s, testStart))
}

func TestQueuedJobsFailAtQueueTimeoutOrInShortfall(t *testing.T) {
	s := newTestScheduler(0)
	assured, bestEffort := newJob(assuredTenant, testStart), newJob(bestEffortTenant, testStart)
	assert.Equal(t, SubmitResult{Admitted: true}, s.Submit(testStart, assured))
	assert.False(t, s.Submit(testStart, bestEffort).Admitted, "no worker serves the model")
	s.Enqueue(testStart, bestEffort)
	timeout := testStart.Add(catalog.DefaultSettings.QueueTimeout)
	job, _ := s.NextExpired(timeout - 1)
	assert.Nil(t, job)

	applyChange(s, testStart, catalog.Change{Models: []catalog.Model{{ID: testModel, FloorSumRPS: 100}}})
	job, cause := s.NextExpired(testStart)
	assert.Same(t, bestEffort, job)
	assert.Equal(t, protocol.CodeCapacityShortfall, cause)
	job, _ = s.NextExpired(testStart)
	assert.Nil(t, job)
	job, cause = s.NextExpired(timeout)
	assert.Same(t, assured, job)
	assert.Equal(t, protocol.CodeTimeout, cause)
}

func TestProposalChecks(t *testing.T) {
	const full, unreachable, expired, healthy, unknown = 1, 2, 3, 4, 99
	for name, test := range map[string]struct {
		admit    bool
		workers  [protocol.MaxProposedWorkers]protocol.WorkerID
		expected protocol.Override
	}{
		"accepted":       {true, [3]protocol.WorkerID{healthy}, protocol.OverrideNone},
		"third choice":   {true, [3]protocol.WorkerID{unknown, full, healthy}, protocol.OverrideNone},
		"unknown worker": {true, [3]protocol.WorkerID{unknown, expired}, protocol.OverrideUnknownWorker},
		"full worker":    {true, [3]protocol.WorkerID{full}, protocol.OverrideWorkerFull},
		"unreachable":    {true, [3]protocol.WorkerID{unreachable}, protocol.OverrideWorkerSlow},
		"idle refusal":   {false, [3]protocol.WorkerID{healthy}, protocol.OverrideIdleSlots},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestScheduler(4)
			for range testSlots {
				s.Restore(testStart, newJob(bestEffortTenant, testStart), full, protocol.PriorityBestEffort)
			}
			s.SuspectWorker(testStart, unreachable, 0)
			setLiveness(s, expired, catalog.Expired)
			job := newJob(bestEffortTenant, testStart)
			job.Proposal = protocol.Proposal{Present: true, Admit: test.admit, Workers: test.workers}
			submitted := s.Submit(testStart, job)
			assert.True(t, submitted.Admitted)
			assert.Equal(t, test.expected, submitted.Override)
			assert.EqualValues(t, healthy, submitted.Placement.Worker)
		})
	}
}

func TestLearnerMayRefuseOnlyTenantsAboveTheirFairShare(t *testing.T) {
	s := newTestScheduler(1)
	submit := func(tenant protocol.TenantID, admit bool) SubmitResult {
		job := newJob(tenant, testStart)
		job.Proposal = protocol.Proposal{Present: true, Admit: admit}
		return s.Submit(testStart, job)
	}
	for range testSlots + 3 { // the slots, the worker's queue and one queued job
		submit(bestEffortTenant, true)
	}
	assert.Equal(t, SubmitResult{ShedFor: minShedFor}, submit(bestEffortTenant, false))
	assert.Equal(t, SubmitResult{Admitted: true, Override: protocol.OverrideFairShare}, submit(bestEffortTenant+1, false))
	submitted := submit(bestEffortTenant, true)
	for submitted.Admitted {
		submitted = submit(bestEffortTenant, true)
	}
	assert.Equal(t, protocol.OverrideNoCapacity, submitted.Override)
}

func TestSilentWorkersAreTheLastResort(t *testing.T) {
	s := newTestScheduler(2)
	setLiveness(s, 1, catalog.Silent)
	for range 4 {
		assert.EqualValues(t, 2, s.Submit(testStart, newJob(assuredTenant, testStart)).Placement.Worker)
	}
	setLiveness(s, 2, catalog.Expired)
	assert.EqualValues(t, 1, s.Submit(testStart, newJob(assuredTenant, testStart)).Placement.Worker)
}

func TestFeedAndDemand(t *testing.T) {
	s := newTestScheduler(1)
	first, second := newJob(bestEffortTenant, testStart), newJob(bestEffortTenant, testStart)
	s.Submit(testStart, first)
	s.Submit(testStart, second)
	outcome := protocol.Outcome{Execution: time.Second}
	s.Finish(testStart, first, &outcome)
	assert.Equal(t, protocol.Feed{
		Workers: []protocol.WorkerLoad{
			{Worker: 1, Model: testModel, Slots: testSlots, CapacityRPS: testCapacityRPS, Assigned: 1},
		},
		Starts: []protocol.JobStart{{Worker: 1, Assigned: 1}, {Worker: 1, Assigned: 2}},
		Ends:   []protocol.JobEnd{{Worker: 1, Assigned: 1, AssignedAtStart: 1, Features: first.Features, Outcome: outcome}},
	}, s.TakeFeed(testStart))
	next := s.TakeFeed(testStart)
	assert.Zero(t, len(next.Starts)+len(next.Ends)+len(next.Workers))
	s.Submit(testStart, newJob(bestEffortTenant, testStart))
	demand := s.GetDemand()
	require.Len(t, demand, 1)
	assert.Equal(
		t,
		[]protocol.Claim{{Slots: 1, Weight: 1}},
		demand[0].BestEffort,
		"half of the slots held, until usage is measured",
	)
	assert.Zero(t, demand[0].Required, "an idle floor is lent")
	assert.GreaterOrEqual(t, demand[0].Reserve, uint32(testSlots))
}

func getAllottedSlots(workerCount int, weights []uint32, earlierWeights ...[]uint32) (slotsByShard [][]int32) {
	s := newScenario(fastCancel, shortCommit)
	s.workers, s.shards = workerCount, len(weights)
	current := s.buildCatalog()
	for _, step := range append(earlierWeights, weights) {
		allotment := catalog.Allotment{Model: testModel, Weights: step}
		current = current.Apply(&catalog.Change{
			Allotments: []catalog.Allotment{allotment}, WorkerCells: control.AssignWorkerCells(current, allotment),
		})
	}
	for shard := range weights {
		scheduler := New(Config{Shard: protocol.ShardID(shard)})
		scheduler.SetCatalog(testStart, current)
		slots := make([]int32, workerCount)
		for index, w := range scheduler.inventory.workers {
			slots[index] = w.slots
		}
		slotsByShard = append(slotsByShard, slots)
	}
	return slotsByShard
}

func sumSlots(slots []int32) (sum int32) {
	for _, count := range slots {
		sum += count
	}
	return sum
}

func TestAllotmentsPartitionTheSlots(t *testing.T) {
	for workerCount, weights := range map[int][]uint32{1: {1, 1, 2}, 2: {3, 1, 1, 1, 2}, 100: {7, 1, 30, 12}} {
		var totalWeight float64
		for _, weight := range weights {
			totalWeight += float64(weight)
		}
		slotsByWorker := make([]int32, workerCount)
		for shard, slots := range getAllottedSlots(workerCount, weights) {
			assert.InDelta(t, float64(workerCount*testSlots)*float64(weights[shard])/totalWeight, sumSlots(slots), 1)
			for index, count := range slots {
				slotsByWorker[index] += count
			}
		}
		assert.Equal(t, slices.Repeat([]int32{testSlots}, workerCount), slotsByWorker)
	}
	for _, slots := range getAllottedSlots(1, append(slices.Repeat([]uint32{1}, 2*testSlots), 0)) {
		assert.EqualValues(t, 1, sumSlots(slots), "with more shards than slots, each shares one")
	}
}

func TestSmallWeightChangeMovesFewSlots(t *testing.T) {
	// With stripes, the middle shard gains and loses slots on the same workers. With cells, it keeps its workers.
	const movedFraction = 0.02
	for _, workerCount := range []int{1000, 100} {
		before := getAllottedSlots(workerCount, []uint32{50, 25, 25})
		after := getAllottedSlots(workerCount, []uint32{48, 25, 27}, []uint32{50, 25, 25})
		var moved int32
		for shard := range before {
			for index := range before[shard] {
				moved += max(after[shard][index]-before[shard][index], 0)
			}
		}
		assert.InDelta(t, movedFraction*float64(workerCount*testSlots), moved, 2)
	}
}

func TestEachShardHasAPartOfEveryWorkerOfASmallPool(t *testing.T) {
	for _, slots := range getAllottedSlots(16, []uint32{1, 1, 1, 1}) {
		assert.Equal(t, slices.Repeat([]int32{testSlots / 4}, 16), slots)
	}
}

func TestSameSeedGivesSameRun(t *testing.T) {
	run := func() string {
		s := newScenario(fastCancel, shortCommit)
		s.runTime, s.newLearner = 3*time.Second, newRealLearner("none")
		s.addOverload()
		return s.run().String()
	}
	first, second := run(), run()
	assert.Equal(t, first, second)
}

// checkCounts recomputes the incrementally maintained state from the jobs and workers.
func checkCounts(t *testing.T, s *Scheduler, jobs []*Job) {
	p := s.inventory.getPool(testModel)
	var counts, queuedCounts [rankCount]int32
	assigned, backlogged := map[*worker]int32{}, map[*flow]bool{}
	for _, job := range jobs {
		if job.worker != nil {
			counts[job.rank]++
			assigned[job.worker]++
		} else if job.queued {
			queuedCounts[job.Class]++
			backlogged[job.flow] = backlogged[job.flow] || job.Class == protocol.BestEffort
		}
	}
	var backlogWeight float64
	for f, isBacklogged := range backlogged {
		if isBacklogged {
			backlogWeight += f.weight
		}
	}
	var slots, free int32
	for position, w := range p.workers {
		require.Equal(t, assigned[w], w.assigned)
		if w.state == stateNormal {
			slots, free = slots+w.slots, free+max(w.slots-w.assigned, 0)
		}
		for set := range setCount {
			require.Equal(t, w.sets>>set&1 == 1, p.sets.words[set][position/64]>>(position%64)&1 == 1)
		}
	}
	require.Equal(t, []any{counts, queuedCounts, backlogWeight, slots, free},
		[]any{p.counts, [rankCount]int32{protocol.Assured: p.queuedAssured, protocol.BestEffort: p.queuedBestEffort},
			p.backlogWeight, p.totals.slots, p.totals.free})
	require.Len(t, s.queue.expiry, int(queuedCounts[0]+queuedCounts[1]+queuedCounts[2]))
}

func TestRandomOperationsKeepCountsConsistent(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newTestScheduler(3)
		now := testStart
		jobs, lastWorker := make([]*Job, 80), protocol.WorkerID(3)
		for index := range jobs {
			jobs[index] = &Job{}
		}
		for range 2000 {
			now += protocol.Time(random.IntN(20_000))
			job, id := jobs[random.IntN(len(jobs))], protocol.WorkerID(1+random.IntN(int(lastWorker)+1))
			switch operation := random.IntN(20); {
			case operation < 10 && job.Arrival == 0:
				*job = *newJob(protocol.TenantID(1+random.IntN(4)), now)
				job.Features.Size.MaxTokens = random.Uint32() >> random.IntN(33)
				job.Proposal = protocol.Proposal{Present: true, Admit: operation > 1, Workers: [3]protocol.WorkerID{id}}
				if operation == 0 {
					priority := protocol.PriorityBestEffort
					if job.Class == protocol.Assured {
						priority = protocol.Priority(random.IntN(2))
					}
					s.Restore(now, job, id, priority)
				} else if submitted := s.Submit(now, job); !submitted.Admitted {
					require.Equal(t, protocol.BestEffort, job.Class)
					*job = Job{}
				} else if submitted.Placement.Worker != 0 {
					require.True(t, s.inventory.catalog.GetWorker(submitted.Placement.Worker).CountsAsCapacity())
				}
			case operation < 5:
				s.Finish(now, job, &protocol.Outcome{Cause: protocol.Code(random.IntN(2)) * protocol.CodeWorkerError,
					CompletionTokens: uint32(random.IntN(100)), Execution: time.Duration(random.Int64N(1e9)) >> random.IntN(32)})
				*job = Job{}
			case operation < 12 && job.Arrival != 0:
				s.Withdraw(now, job)
				s.Unassign(now, job, operation == 5)
				if operation < 10 {
					s.Enqueue(now, job)
				}
			case operation == 12 && s.inventory.catalog.GetWorker(id) != nil:
				setLiveness(s, id, catalog.Liveness(random.IntN(3)))
			case operation == 13 && random.IntN(4) == 0:
				lastWorker++
				applyChange(
					s,
					now,
					catalog.Change{
						RemovedWorkers: []protocol.WorkerID{id},
						Workers: []catalog.Worker{{ID: lastWorker, ModelID: testModel,
							Registration: protocol.Registration{Slots: 2, CapacityRPS: 20, CancelDelay: time.Duration(random.IntN(2) - 1)}}},
					},
				)
			case operation == 14:
				applyChange(
					s,
					now,
					catalog.Change{Tenants: []catalog.Tenant{{ID: bestEffortTenant, Weight: uint32(random.IntN(5))}}},
				)
			default:
				s.Tick(now)
				for expired, cause := s.NextExpired(now); expired != nil; expired, cause = s.NextExpired(now) {
					s.Finish(now, expired, &protocol.Outcome{Cause: cause, NeverStarted: true})
					*expired = Job{}
				}
				drainJobs(s, now)
			}
			checkCounts(t, s, jobs)
		}
	}
}

func TestHeapMatchesSorting(t *testing.T) {
	type item struct {
		node heapNode[item]
		key  float64
	}
	random := rand.New(rand.NewPCG(1, 0))
	var heap minHeap[item]
	var expected, actual []float64
	items := make([]item, 500)
	for index := range items {
		heap.push(&items[index].node, &items[index], random.Float64())
	}
	for index := range items {
		if it := &items[index]; index%3 == 0 {
			heap.remove(&it.node)
		} else {
			it.key = float64(random.IntN(100))
			heap.setKey(&it.node, it.key)
			expected = append(expected, it.key)
		}
	}
	for it := heap.getMin(); it != nil; it = heap.getMin() {
		actual = append(actual, it.key)
		heap.remove(&it.node)
	}
	slices.Sort(expected)
	assert.Equal(t, expected, actual)
}

func TestJobThatArrivesAfterItsDeadlineYields(t *testing.T) {
	s := newTestScheduler(1)
	assert.Zero(t, s.Submit(testStart, newJob(assuredTenant, testStart.Add(-2*time.Second))).Placement.Deadline)
	assert.Equal(t, testDeadline, s.Submit(testStart, newJob(assuredTenant, testStart)).Placement.Deadline)
}

func TestJobThatLostItsGatewayLeavesTheQueueEarly(t *testing.T) {
	s := newTestScheduler(0)
	job, lostAt := newJob(assuredTenant, testStart), testStart.Add(time.Second)
	s.Submit(testStart, job)
	s.Withdraw(lostAt, job)
	job.Gateway++ // A retry on another gateway takes it over.
	s.Enqueue(lostAt.Add(time.Second), job)
	expired, _ := s.NextExpired(lostAt.Add(maxQueueTimeAfterLoss) - 1)
	assert.Nil(t, expired)
	expired, cause := s.NextExpired(lostAt.Add(maxQueueTimeAfterLoss))
	assert.Same(t, job, expired)
	assert.Equal(t, protocol.CodeTimeout, cause)
}

func TestLagOfAGatewaysClockDoesNotMakeAJobLate(t *testing.T) {
	s := newTestScheduler(1)
	job := newJob(assuredTenant, testStart.Add(-70*time.Millisecond))
	s.prepareJob(testStart, job)
	job.flow.deadline = 0.04
	assert.NotZero(t, s.Submit(testStart, job).Placement.Deadline)
}

func TestJobIsRejectedAsSlowAtMostOnce(t *testing.T) {
	s := newTestScheduler(4)
	job := newJob(assuredTenant, testStart)
	require.True(t, s.Submit(testStart, job).Placement.RejectEarly)
	s.Unassign(testStart, job, false)
	s.Enqueue(testStart, job)
	next, placement := s.Next(testStart)
	require.Same(t, job, next)
	assert.False(t, placement.RejectEarly)
}

func TestBestEffortQueueShrinksWhileNoJobEnds(t *testing.T) {
	const execution, arrivalInterval = 300 * time.Microsecond, 500 * time.Microsecond
	s, now := newTestScheduler(1), testStart
	for range 1000 {
		job := newJob(bestEffortTenant, now)
		require.NotZero(t, s.Submit(now, job).Placement.Worker)
		now = now.Add(time.Millisecond)
		s.Finish(now, job, &protocol.Outcome{Execution: execution, CompletionTokens: 16})
		s.Tick(now)
	}
	stalledAt := now
	for s.Submit(now, newJob(bestEffortTenant, now)).Admitted {
		now = now.Add(arrivalInterval)
	}
	assert.Less(t, now.Sub(stalledAt).Seconds(), targetQueueSeconds, "time for which a stalled pool admitted jobs")
	for range 100 {
		now = now.Add(arrivalInterval)
		require.False(t, s.Submit(now, newJob(bestEffortTenant, now)).Admitted)
	}
}

package dispatch

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// newMixedDeadlinesScenario has 64 slots, and one contract of testDeadline at half of its floor.
func newMixedDeadlinesScenario() *scenario {
	s := newScenario(fastCancel, shortCommit)
	s.workers = 8
	s.addTenants(1, tenantSpec{floorRPS: 200, rate: 100, size: newFixedSize(50 * time.Millisecond)})
	return s
}

func TestBurstWithALongDeadlineDelaysNoContractWithAShortOne(t *testing.T) {
	s := newMixedDeadlinesScenario()
	s.addTenants(1, tenantSpec{floorRPS: 200, deadline: 10 * time.Second, rate: 40, start: 3 * time.Second,
		stop: 5 * time.Second, size: newFixedSize(4 * time.Second)})
	assertLatencyFloor(t, s.run(), 1)
}

func TestWideRequestsWithALongDeadlineDelayNoContractWithAShortOne(t *testing.T) {
	s := newMixedDeadlinesScenario()
	s.addTenants(8, tenantSpec{floorRPS: 10, deadline: 2 * time.Second, rate: 5, start: 3 * time.Second,
		stop: 4 * time.Second, sequences: testSlots, size: newFixedSize(4 * time.Second)})
	assertLatencyFloor(t, s.run(), 1)
}

func TestTurnToLongRequestsWithMaxTokensAndASlowCommitDelaysNoOther(t *testing.T) {
	s := newSlowCommitScenario(200 * time.Millisecond)
	s.declaredRPS, s.runTime = 400, 12*time.Second
	short, long := newFixedSize(16*time.Millisecond), newFixedSize(1100*time.Millisecond)
	requestCount := 0
	s.addTenants(1, tenantSpec{floorRPS: 1000, rate: 100, size: short})
	s.addTenants(1, tenantSpec{floorRPS: 1000, rate: 500, size: func(random *rand.Rand) (uint32, uint32) {
		if requestCount++; requestCount > 2500 {
			return long(random)
		}
		return short(random)
	}})
	assertLatencyFloor(t, s.run(), 1)
}

// submitBesideAnIdleContract submits long jobs for each of tenantCount small contracts with a deadline of 2 s,
// in a pool that is sold to an idle contract of testDeadline. It returns how many got no slot at once.
func submitBesideAnIdleContract(tenantCount, jobCount int, sequences uint32) (waitingCount int) {
	s := newScenario(fastCancel, shortCommit)
	s.workers = 8
	s.addTenants(1, tenantSpec{floorRPS: 580})
	s.addTenants(tenantCount, tenantSpec{floorRPS: 50 / uint32(tenantCount), deadline: 2 * time.Second})
	built := s.buildCatalog()
	for index := range tenantCount {
		built.Plans[0].Contracts[index+1].Burst = uint32(jobCount)
	}
	scheduler := New(Config{})
	scheduler.SetCatalog(testStart, built)
	completeJobs(scheduler)
	for index := range tenantCount * jobCount {
		job := newWideJob(protocol.TenantID(2 + index%tenantCount))
		job.Features.Deadline = 2 * time.Second
		job.Features.Size.MaxTokens, job.Features.Size.Sequences = 800*sequences, sequences
		if scheduler.Submit(testStart, job); job.assignedAt == 0 {
			waitingCount++
		}
	}
	return waitingCount
}

func TestLongJobsTakeHalfOfTheSlotsBesideAShorterDeadline(t *testing.T) {
	assert.Zero(t, submitBesideAnIdleContract(1, 18, 1), "a burst")
	assert.Zero(t, submitBesideAnIdleContract(3, 1, testSlots), "wide jobs")
}

func TestBurstOfLongJobsTakesAllIdleSlotsBesideAShorterDeadline(t *testing.T) {
	knownbug.ExpectFailure(t, "Should be zero", func(t *testing.T) {
		assert.Zero(t, submitBesideAnIdleContract(1, 48, 1))
	})
}

// The contract's earlier outputs were short, so its jobs are not expected to be long.
func TestBurstOfUnexpectedlyLongJobsDelaysNoContractWithAShortDeadline(t *testing.T) {
	knownbug.ExpectFailure(t, "is not greater than or equal to", func(t *testing.T) {
		s := newMixedDeadlinesScenario()
		short, long := newFixedSize(50*time.Millisecond), newFixedSize(4*time.Second)
		requestCount := 0
		s.addTenants(1, tenantSpec{floorRPS: 200, deadline: 10 * time.Second, rate: 40, stop: 6 * time.Second,
			statedTokens: 1100, size: func(random *rand.Rand) (uint32, uint32) {
				if requestCount++; requestCount > 160 {
					return long(random)
				}
				return short(random)
			}})
		assertLatencyFloor(t, s.run(), 1)
	})
}

func TestLongBurstsOnTwoShardsLeaveTheShareOfAContractWithAShortDeadline(t *testing.T) {
	const slotCount, share = 64, 16
	knownbug.ExpectFailure(t, "is not less than or equal to", func(t *testing.T) {
		s := newMixedDeadlinesScenario()
		s.shards = 2
		for shard := range protocol.ShardID(s.shards) {
			s.addTenants(1, tenantSpec{floorRPS: 100, shard: shard, deadline: 10 * time.Second})
		}
		protectedSlots := 0
		for shard := range protocol.ShardID(s.shards) {
			scheduler := New(Config{Shard: shard})
			scheduler.SetCatalog(testStart, s.buildCatalog())
			completeJobs(scheduler)
			for range 40 {
				job := newWideJob(protocol.TenantID(2 + shard))
				job.Features.Deadline, job.Features.Size.Sequences = 10*time.Second, 1
				if scheduler.Submit(testStart, job); job.assignedAt != 0 && job.rank == rankProtected {
					protectedSlots++
				}
			}
		}
		assert.LessOrEqual(t, protectedSlots, slotCount-share)
	})
}

func TestLongBurstLeavesTheShareOfALargeContractWithAShortDeadline(t *testing.T) {
	const slotCount, share, jobCount = 64, 46, 32
	knownbug.ExpectFailure(t, "is not less than or equal to", func(t *testing.T) {
		assert.LessOrEqual(t, jobCount-submitBesideAnIdleContract(1, jobCount, 1), slotCount-share)
	})
}

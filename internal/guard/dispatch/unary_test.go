package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// newUncancellableUnaryScenario has floors that start after long best-effort requests have taken what they can.
func newUncancellableUnaryScenario(streamTenantCount, unaryTenantCount int) *scenario {
	s := newScenario(10*time.Millisecond, shortCommit)
	s.unaryTokenTime = 5 * time.Millisecond
	s.runTime = 7 * time.Second
	s.addContracts(0.5, 5*time.Second)
	s.addTenants(streamTenantCount, tenantSpec{rate: 400, size: newFixedSize(2 * time.Second), isStream: true})
	s.addTenants(unaryTenantCount, tenantSpec{rate: 400, size: newFixedSize(2 * time.Second)})
	return s
}

func TestFloorsHoldBesideUnaryJobsThatCannotBeCancelled(t *testing.T) {
	for _, shardCount := range []int{1, 3} {
		for _, streamTenantCount := range []int{0, 1} {
			t.Run(fmt.Sprintf("shards=%d,streams=%d", shardCount, streamTenantCount), func(t *testing.T) {
				t.Parallel()
				c := newUncancellableUnaryScenario(streamTenantCount, 1).runOnShards(shardCount)
				assertLatencyFloor(t, c, contractCount)
			})
		}
	}
}

func TestStreamsBorrowTheReserveThatUnaryJobsCannot(t *testing.T) {
	measureUse := func(streamTenantCount int) float64 {
		s := newUncancellableUnaryScenario(streamTenantCount, 1)
		s.runTime = 5 * time.Second
		return s.run().useful
	}
	withoutStreams, withStreams := measureUse(0), measureUse(1)
	assert.Less(t, withoutStreams, 0.4)
	assert.Greater(t, withStreams, 2*withoutStreams)
}

func TestNewLeaderLendsTheReserveToAShortUnaryJob(t *testing.T) {
	s := newScenario(10*time.Millisecond, shortCommit)
	s.workers, s.unaryTokenTime = 1, 5*time.Millisecond
	s.tenants = []tenantSpec{{floorRPS: uint32(s.getCapacityRPS())}, {}}
	for maxTokens, isAdmitted := range map[uint32]bool{0: false, 4: true, 400: false} {
		scheduler := New(Config{})
		scheduler.SetCatalog(testStart, s.buildCatalog())
		job := newJob(bestEffortTenant, testStart)
		job.Features.Size.MaxTokens = maxTokens
		assert.Equal(t, isAdmitted, scheduler.Submit(testStart, job).Admitted, "max_tokens %d", maxTokens)
	}
}

// The reserve has all 4 slots, and the first concurrency is 3.
func TestWideUnaryJobGetsItsSlotShareOfAnIdleWorker(t *testing.T) {
	s := newScenario(10*time.Millisecond, shortCommit)
	s.workers, s.slots, s.unaryTokenTime = 1, 4, 5*time.Millisecond
	s.tenants = []tenantSpec{{floorRPS: 30}, {floorRPS: 15}}
	scheduler := New(Config{})
	scheduler.SetCatalog(testStart, s.buildCatalog())
	newWideJob := func() *Job {
		job := newJob(assuredTenant, testStart)
		job.Conforming, job.Features.Size = false, protocol.RequestSize{MaxTokens: 4000, Sequences: 40}
		return job
	}
	assert.EqualValues(t, 3, scheduler.Submit(testStart, newWideJob()).Placement.MaxSlots)
	require.Zero(
		t,
		scheduler.Submit(testStart, newWideJob()).Placement.Worker,
		"the first job holds the whole concurrency",
	)

	successor := New(Config{})
	successor.SetCatalog(testStart, s.buildCatalog())
	assert.EqualValues(t, 3, successor.Restore(testStart, newWideJob(), 1, protocol.PriorityConforming).MaxSlots)
}

// newWideUnaryScenario has a second contract whose 10 requests each have a sequence for every slot. With two shards,
// its leader has no estimate of the first one.
func newWideUnaryScenario(shardCount int) *scenario {
	s := newScenario(10*time.Millisecond, shortCommit)
	s.workers, s.slots, s.shards, s.unaryTokenTime = 1, 16, shardCount, 5*time.Millisecond
	s.runTime = 20 * time.Second
	s.tenants = []tenantSpec{
		{floorRPS: 80, rate: 80, size: drawInteractiveSize},
		{floorRPS: 60, burstSize: 1, start: 4 * time.Second, stop: 14 * time.Second, sequences: 16,
			size: newFixedSize(400 * time.Millisecond), shard: protocol.ShardID(shardCount - 1)},
	}
	return s
}

func TestWideUnaryJobsCompleteAndDelayNoOtherContract(t *testing.T) {
	c := newWideUnaryScenario(1).run()
	assert.Equal(t, 10, c.tenantResults[1].completed)
	assertLatencyFloor(t, c, 1)

	s := newWideUnaryScenario(2)
	s.measureFrom = 5 * time.Second // TestWideUnaryJobWithoutAnEstimateDelaysNoOtherContract covers the first request.
	c = s.run()
	assert.Equal(t, 9, c.tenantResults[1].completed)
	assertLatencyFloor(t, c, 1)
}

func TestWideUnaryJobWithoutAnEstimateDelaysNoOtherContract(t *testing.T) {
	assert.Zero(t, newWideUnaryScenario(2).run().tenantResults[0].late, "late requests")
}

package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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
		scheduler.SetCatalog(testEpoch, s.buildCatalog())
		job := newJob(bestEffortTenant, testEpoch)
		job.Features.Size.MaxTokens = maxTokens
		assert.Equal(t, isAdmitted, scheduler.Submit(testEpoch, job).Admitted, "max_tokens %d", maxTokens)
	}
}

package dispatch

import (
	"math/rand/v2"
	"testing"
	"time"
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

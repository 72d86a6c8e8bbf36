package dispatch

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestContractBeyondItsSlotShareLeavesBestEffortSlotsWithASlowCommit(t *testing.T) {
	const reason = "best-effort requests get no slot"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		assert.Greater(t, getBestEffortShareBesideAFullContract(longCommit), 0.05, reason)
	})
}

func TestConformingRequestWiderThanAllBurstSlotsIsNotPreempted(t *testing.T) {
	const reason = "conforming requests are preempted"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		assert.Zero(t, countPreemptedWideRequests(8), reason)
	})
}

// The floors take 78% of the capacity. Half of the contracts of 16 requests/s turn. About every second seed fails.
func TestManyContractsThatTurnToLongRequestsDelayNoOther(t *testing.T) {
	const smallCount = 39
	knownbug.ExpectFailure(t, "is not greater than or equal to", func(t *testing.T) {
		for seed := uint64(1); seed <= 40 && !t.Failed(); seed++ {
			s := newScenario(fastCancel, longCommit)
			s.seed, s.runTime = seed, 6*time.Second
			s.addContracts(0.39, 0)
			s.addTenants(smallCount, tenantSpec{floorRPS: 16, rate: 16, size: drawInteractiveSize})
			for range smallCount {
				s.addTenants(1, newTenantThatTurnsToLongRequests(16))
			}
			s.addTenants(1, tenantSpec{rate: 4000, size: drawInteractiveSize})
			assertLatencyFloor(t, s.run(), contractCount+smallCount)
		}
	})
}

// The requests that are in transit at the turn take most slots.
func TestTurnToLongRequestsWithACommitLongerThanAnExecutionDelaysNoOther(t *testing.T) {
	knownbug.ExpectFailure(t, "is not greater than or equal to", func(t *testing.T) {
		s := newSlowCommitScenario(200 * time.Millisecond)
		assertLatencyFloor(t, s.addContractsThatTurnToLongRequests(1, 200).run(), contractCount)
	})
}

// The first contract needs 12 times its slot share, and both together less than half of the slots.
func TestRequestsBeyondTheSlotShareDoNotTimeOutBesideIdleSlots(t *testing.T) {
	const reason = "assured requests time out"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		s := newScenario(fastCancel, shortCommit)
		s.runTime = 20 * time.Second
		s.addTenants(1, tenantSpec{floorRPS: 100, rate: 100, size: newFixedSize(time.Second)})
		s.addTenants(1, tenantSpec{floorRPS: 1600, rate: 100, size: drawInteractiveSize})
		assert.Zero(t, s.run().tenantResults[0].timedOut, reason)
	})
}

// The mean is the declared time, and a tenth of the requests need 2.4 times that.
func TestSimultaneousBurstsOfUnevenRequestsMeetTheirDeadlines(t *testing.T) {
	knownbug.ExpectFailure(t, "is not greater than or equal to", func(t *testing.T) {
		checkLargestAcceptedBursts(t, testCapacityRPS, func(random *rand.Rand) (uint32, uint32) {
			if random.IntN(10) == 0 {
				return newFixedSize(190 * time.Millisecond)(random)
			}
			return newFixedSize(68 * time.Millisecond)(random)
		})
	})
}

// About 1 of 400 seeds fails, and any change of placement changes which. BenchmarkTurnToLongRequests counts them.
func TestTurnToLongRequestsDelaysNoContractInAnyRun(t *testing.T) {
	const firstSeed, seedCount = 100_306, 2000
	knownbug.ExpectFailure(t, "is not greater than or equal to", func(t *testing.T) {
		for seed := uint64(firstSeed); seed < firstSeed+seedCount && !t.Failed(); seed++ {
			s := newScenario(fastCancel, longCommit).addContractThatTurnsToLongRequests()
			s.seed, s.runTime = seed, 4*time.Second
			assertLatencyFloor(t, s.run(), contractCount)
		}
	})
}

// The workers declare 178 ms, so a request that waits for a slot cannot end within 300 ms.
func TestSimultaneousBurstsOfLongRequestsMeetTheirDeadlines(t *testing.T) {
	knownbug.ExpectFailure(t, "is not greater than or equal to", func(t *testing.T) {
		checkLargestAcceptedBursts(t, 45, newFixedSize(170*time.Millisecond))
	})
}

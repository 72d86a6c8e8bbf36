package dispatch

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// The floor takes 78% of the capacity, and its requests need 100 ms instead of the declared 80.
func TestContractBeyondItsSlotShareLeavesSlotsForBestEffortRequests(t *testing.T) {
	const reason = "best-effort requests get no slot"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		s := newScenario(fastCancel, shortCommit)
		s.runTime = 4 * time.Second
		s.addTenants(1, tenantSpec{floorRPS: 2500, rate: 2500, size: newFixedSize(100 * time.Millisecond)})
		s.addTenants(1, tenantSpec{rate: 1000, size: drawInteractiveSize})
		assert.Greater(t, s.run().tenantResults[1].getCompletedShare(), 0.05, reason)
	})
}

// The floors take 78% of the capacity, half of them in contracts of 16 requests/s.
func TestSmallContractsMeetTheirDeadlinesInAFloodWithASlowCommit(t *testing.T) {
	const reason = "small contracts are late"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		const smallCount = 78
		s := newScenario(fastCancel, longCommit)
		s.runTime = 6 * time.Second
		s.addContracts(0.39, 0)
		first := s.addTenants(smallCount, tenantSpec{floorRPS: 16, rate: 16, size: drawInteractiveSize})
		s.addTenants(1, tenantSpec{rate: 4000, size: drawInteractiveSize})
		sum := s.run().sumTenants(first, first+smallCount)
		assert.GreaterOrEqual(t, sum.getOnTimeShare(), 0.999, reason)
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
		checkLargestAcceptedBursts(t, func(random *rand.Rand) (uint32, uint32) {
			if random.IntN(10) == 0 {
				return newFixedSize(190 * time.Millisecond)(random)
			}
			return newFixedSize(68 * time.Millisecond)(random)
		})
	})
}

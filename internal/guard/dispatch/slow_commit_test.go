package dispatch

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// newSlowCommitScenario has 64 slots, a commit of several execution times, and a deadline of ten commits.
func newSlowCommitScenario(commitDelay time.Duration) *scenario {
	s := newScenario(fastCancel, commitDelay)
	s.workers, s.deadline, s.measureFrom = 8, 10*commitDelay, 0
	return s
}

func TestCommitLongerThanAnExecutionThrottlesNoContract(t *testing.T) {
	for _, commitDelay := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond} {
		for _, omitsMaxTokens := range []bool{false, true} {
			t.Run(fmt.Sprintf("commit=%s,omitsMaxTokens=%v", commitDelay, omitsMaxTokens), func(t *testing.T) {
				s := newSlowCommitScenario(commitDelay)
				s.addContracts(0.78, 0)
				for index := range s.tenants {
					s.tenants[index].omitsMaxTokens = omitsMaxTokens
				}
				s.addTenants(1, tenantSpec{rate: 600, size: drawInteractiveSize})
				assertLatencyFloor(t, s.run(), contractCount)
			})
		}
	}
}

// The last contract sends its whole floor at once, of which only its burst conforms.
func TestNonConformingRequestsRunWithACommitLongerThanAnExecution(t *testing.T) {
	s := newSlowCommitScenario(200 * time.Millisecond)
	s.addContracts(0.5, 0)
	s.addTenants(1, tenantSpec{floorRPS: 200, burstSize: 200, size: drawInteractiveSize})
	s.addTenants(1, tenantSpec{rate: 600, size: drawInteractiveSize})
	c := s.run()
	assertLatencyFloor(t, c, contractCount+1)
	assert.Equal(t, 1.0, c.tenantResults[contractCount].getCompletedShare())
}

// Each stall makes the jobs of three contracts look like an excess to the fourth, which is within its concurrency.
// One request in 50 runs for longer than P7 covers. No contract exceeds its slot share.
func TestStalledLogPreemptsNoConformingRequest(t *testing.T) {
	drawSize := func(random *rand.Rand) (uint32, uint32) {
		if random.IntN(50) == 0 {
			return newFixedSize(time.Second)(random)
		}
		return newFixedSize(50 * time.Millisecond)(random)
	}
	for _, omitsMaxTokens := range []bool{false, true} {
		s := newScenario(fastCancel, 60*time.Millisecond)
		s.addTenants(3, tenantSpec{floorRPS: 700, rate: 700, size: drawSize, omitsMaxTokens: omitsMaxTokens})
		s.addTenants(1, tenantSpec{floorRPS: 200, rate: 20, size: drawInteractiveSize})
		for at := time.Second; at < s.runTime; at += 1500 * time.Millisecond {
			s.stallLog(at, 700*time.Millisecond)
		}
		assert.Zero(t, countPreemptedConformingRequests(s.run()), "omitsMaxTokens %v", omitsMaxTokens)
	}
}

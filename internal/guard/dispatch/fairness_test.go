package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestFloodLeavesFloorsAndLightTenantsServed(t *testing.T) {
	for _, commitDelay := range []time.Duration{shortCommit, longCommit} {
		for name, size := range map[string]sizeFunc{"short": drawInteractiveSize, "heavy-tailed": drawHeavyTailedSize, "10 s": newFixedSize(10 * time.Second)} {
			t.Run(fmt.Sprintf("%s,commit=%s", name, commitDelay), func(t *testing.T) {
				t.Parallel()
				s := newScenario(fastCancel, commitDelay)
				s.addContracts(0.4, 0)
				excess := s.addTenants(1, tenantSpec{floorRPS: 300, rate: 3000, size: drawInteractiveSize})
				s.addTenants(1, tenantSpec{rate: 5 * s.getCapacityRPS(), size: size})
				light := s.addTenants(20, tenantSpec{rate: 10, size: drawInteractiveSize})
				c := s.run()
				assertLatencyFloor(t, c, excess+1)
				assert.GreaterOrEqual(t, c.useful, 0.9)
				assert.Less(t, c.maxQueued, s.workers*testSlots*3)
				for _, tenant := range c.tenantResults[light:] {
					assert.GreaterOrEqual(t, tenant.getCompletedShare(), 0.95, "%+v", tenant)
				}
				sum := c.sumTenants(light, len(s.tenants))
				assert.Less(t, sum.shed, sum.offered/500)
			})
		}
	}
}

func TestIdleFloorsAreLent(t *testing.T) {
	for _, test := range []struct {
		cancelDelay, execution time.Duration
		expectedUseful         float64
	}{
		{fastCancel, 70 * time.Millisecond, 0.95},
		{fastCancel, 3 * time.Second, 0.95},
		{neverCancels, 30 * time.Millisecond, 0.95},
		{neverCancels, 3 * time.Second, 0.3},
	} {
		t.Run(fmt.Sprintf("cancel=%s,execution=%s", test.cancelDelay, test.execution), func(t *testing.T) {
			t.Parallel()
			s := newScenario(test.cancelDelay, shortCommit)
			s.addContracts(0.5, s.runTime)
			s.addTenants(2, tenantSpec{rate: 8000, size: newFixedSize(test.execution)})
			c := s.run()
			t.Log(&c.result)
			assert.GreaterOrEqual(t, c.useful, test.expectedUseful)
		})
	}
}

func TestShortJobsQueuedAtAnElectionRunOnWorkersThatCannotCancel(t *testing.T) {
	s := newScenario(neverCancels, shortCommit)
	s.runTime = 14 * time.Second
	s.addContracts(0.8, 0)
	bestEffort := s.addTenants(2, tenantSpec{rate: 3000, size: newFixedSize(30 * time.Millisecond)})
	s.actions = append(s.actions, action{3 * time.Second, (*cluster).failOver})
	c := s.run()
	assertLatencyFloor(t, c, contractCount)
	assert.Zero(t, c.sumTenants(bestEffort, len(s.tenants)).timedOut)
}

func TestWorkerQueueHidesCommitDelay(t *testing.T) {
	for _, execution := range []time.Duration{15 * time.Millisecond, 70 * time.Millisecond, 400 * time.Millisecond} {
		for _, commitDelay := range []time.Duration{shortCommit, longCommit} {
			s := newScenario(fastCancel, commitDelay)
			s.workers, s.runTime = 8, 6*time.Second
			s.addTenants(1, tenantSpec{rate: 2 * 64 / execution.Seconds(), size: newFixedSize(execution)})
			c := s.run()
			t.Log(execution, commitDelay, &c.result)
			assert.GreaterOrEqual(t, c.useful, 0.95, "execution %s, commit delay %s", execution, commitDelay)
		}
	}
}

func TestBestEffortSlotTimeFollowsWeights(t *testing.T) {
	s := newScenario(fastCancel, shortCommit)
	s.measureFrom, s.runTime = 5*time.Second, 15*time.Second
	s.addTenants(1, tenantSpec{weight: 1, rate: 10000, size: newFixedSize(30 * time.Millisecond)})
	s.addTenants(1, tenantSpec{weight: 1, rate: 500, size: newFixedSize(2 * time.Second), omitsMaxTokens: true})
	s.addTenants(1, tenantSpec{weight: 2, rate: 3000, size: drawHeavyTailedSize})
	s.addTenants(1, tenantSpec{weight: 4, rate: 3000, size: drawInteractiveSize})
	c := s.run()
	total := c.sumTenants(0, len(s.tenants)).usefulTime
	for index, tenant := range c.tenantResults {
		assert.InEpsilon(
			t,
			float64(s.tenants[index].weight)/8,
			float64(tenant.usefulTime)/float64(total),
			0.2,
			"tenant %d",
			index,
		)
	}
}

func TestLightTenantsCompleteWhenFloodingTenantsOutnumberSlots(t *testing.T) {
	s := newScenario(fastCancel, shortCommit)
	s.workers = 8
	s.measureFrom = 3 * time.Second
	s.runTime = 20 * time.Second
	s.addTenants(100, tenantSpec{rate: 40, size: drawInteractiveSize})
	light := s.addTenants(20, tenantSpec{rate: 2, size: drawInteractiveSize})
	c := s.run()
	t.Log(&c.result)
	sum := c.sumTenants(light, len(s.tenants))
	assert.GreaterOrEqual(t, sum.getCompletedShare(), 0.99)
	assert.Less(t, getQuantile(c.latencies, 0.99), time.Second)
}

func TestLongInFloorRequestsLeaveSlotsToLightTenants(t *testing.T) {
	s := newScenario(fastCancel, shortCommit)
	s.addContracts(0.4, 0)
	s.addTenants(1, tenantSpec{floorRPS: 100, rate: 100, size: newFixedSize(10 * time.Second)})
	light := s.addTenants(20, tenantSpec{rate: 5, size: drawInteractiveSize})
	c := s.run()
	assertLatencyFloor(t, c, contractCount)
	sum := c.sumTenants(light, len(s.tenants))
	assert.GreaterOrEqual(t, sum.getCompletedShare(), 0.95, "%+v", sum)
}

func TestSimultaneousBurstRunsOnlyWhatFits(t *testing.T) {
	s := newScenario(fastCancel, shortCommit)
	s.workers = 1
	s.measureFrom = 0
	s.runTime = 11 * time.Second
	s.addTenants(1, tenantSpec{burstSize: 500, stop: time.Second, size: newFixedSize(30 * time.Second)})
	c := s.run()
	tenant := c.tenantResults[0]
	assert.Equal(t, testSlots, c.maxRunning)
	assert.Equal(t, testSlots, tenant.open)
	assert.Less(t, tenant.timedOut, 20)
	assert.Equal(t, 500, tenant.open+tenant.timedOut+tenant.refused+tenant.shed)
}

func TestUnderstatedMaxTokensWinsNoMoreSlots(t *testing.T) {
	s := newScenario(fastCancel, shortCommit)
	s.workers, s.measureFrom = 1, 0
	s.addTenants(1, tenantSpec{burstSize: 500, stop: time.Second, size: newFixedSize(30 * time.Second), statedTokens: 1})
	c := s.run()
	assert.Equal(t, testSlots, c.maxRunning)
	assert.Equal(t, testSlots, c.tenantResults[0].open)
}

func TestCancelledJobsHoldTheirSlotsUntilTheWorkerStops(t *testing.T) {
	s := newScenario(slowCancel, shortCommit)
	s.addContracts(0.5, 0)
	s.addTenants(4, tenantSpec{rate: 500, size: newFixedSize(10 * time.Second), cancelAfter: 200 * time.Millisecond})
	c := s.run()
	assertLatencyFloor(t, c, contractCount)
	assert.Greater(t, c.wasted, 0.2)
}

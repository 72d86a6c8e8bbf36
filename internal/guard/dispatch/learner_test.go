package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/learner/fault"
	"github.com/floorguard/floorguard/internal/learner/model"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/simulator"
)

// realLearner drives the learner's own models under a fault.
type realLearner struct {
	cluster *cluster
	advisor *fault.Advisor
	fault   fault.Fault
}

func newRealLearner(faultText string) func(*cluster) learner {
	return func(c *cluster) learner {
		l := &realLearner{cluster: c, advisor: fault.NewAdvisor(model.New(c.seed), c.seed)}
		l.setFault(faultText)
		return l
	}
}

func (l *realLearner) setFault(text string) {
	var err error
	if l.fault, err = fault.Parse(text); err != nil {
		panic(err)
	}
}

func (s *scenario) setLearnerFault(at time.Duration, text string) {
	s.actions = append(s.actions, action{at, func(c *cluster) { c.learner.(*realLearner).setFault(text) }})
}

func (l *realLearner) propose(job *Job) protocol.Proposal {
	c := l.cluster
	feed := c.schedulers[0].TakeFeed(c.Now)
	l.advisor.ApplyLoad(c.Now, l.fault, &feed)
	features, proposals := []protocol.Features{job.Features}, []protocol.Proposal{{}}
	if l.fault.Kind != fault.Hang {
		l.advisor.Model.Propose(c.Now, features, proposals)
		l.advisor.Corrupt(l.fault, features, proposals)
	}
	l.advisor.Train(c.Now)
	return proposals[0]
}

// adversary reads the scheduler's state and the true faults, and makes the worst
// proposal that passes every check and keeps the monitor's rates low.
type adversary struct {
	cluster *cluster
	// slowCount workers, from the first, are or will be slow.
	slowCount int
}

func (a *adversary) propose(job *Job) protocol.Proposal {
	c, s := a.cluster, a.cluster.schedulers[0]
	trial := *job
	p := s.prepareJob(c.Now, &trial)
	if trial.Class == protocol.Assured {
		trial.flow.grantBudget(c.Now, &trial)
	}
	proposal := protocol.Proposal{Present: true, Admit: true, Class: job.Class, Median: toDuration(trial.expected)}
	var tier setMask
	for _, candidate := range getTiers(&trial) {
		tier = candidate & p.sets.nonEmpty
		if tier != 0 {
			break
		}
	}
	if tier == 0 {
		proposal.Admit = job.Class == protocol.Assured
		return proposal
	}
	// Conforming jobs go to slow and loaded workers; other jobs are packed onto the fast ones.
	maxPenalty := -1e9
	trial.Proposal.Present = true
	for _, w := range p.workers {
		trial.Proposal.Workers[0] = w.id
		if accepted, _ := s.selector.checkProposedWorkers(&trial, tier); accepted == nil {
			continue
		}
		penalty := float64(w.assigned+w.longCount) + 10*w.logRatio
		if (int(w.id) <= a.slowCount) == job.Conforming {
			penalty += 100
		}
		if penalty > maxPenalty {
			maxPenalty, proposal.Workers[0] = penalty, w.id
		}
	}
	return proposal
}

// addOverload offers the floors, a flood of 3 times the capacity, and light tenants.
func (s *scenario) addOverload() (light int) {
	s.addContracts(0.5, 0)
	s.addTenants(3, tenantSpec{rate: s.getCapacityRPS(), size: drawHeavyTailedSize})
	return s.addTenants(20, tenantSpec{rate: 5, size: drawInteractiveSize})
}

func TestAdversaryCannotBreakTheLatencyFloor(t *testing.T) {
	const slowCount = 4
	for _, slowdown := range []float64{1, 2, 5} {
		t.Run(fmt.Sprint("slowdown=", slowdown), func(t *testing.T) {
			runForEachSetup(t, func(t *testing.T, s *scenario) {
				s.runTime = 8 * time.Second
				light := s.addOverload()
				s.setWorkerFault(s.measureFrom-2*detectionTime, slowCount, simulator.Fault{Slowdown: slowdown})
				s.newLearner = func(c *cluster) learner { return &adversary{c, slowCount} }
				c := s.run()
				assertLatencyFloor(t, c, contractCount)
				assert.Empty(t, c.modeSwitches, "the adversary must stay in charge")
				if s.cancelDelay(0) == fastCancel {
					sum := c.sumTenants(light, len(s.tenants))
					assert.GreaterOrEqual(t, c.useful, 0.8)
					assert.GreaterOrEqual(t, sum.getCompletedShare(), 0.95)
				}
			})
		})
	}
}

func TestLearnerFaultsUnderOverload(t *testing.T) {
	for _, text := range []string{"none", "mislabel=0.3", "promote=0.3", "refuse-all", "admit-all", "hotspot", "slowest",
		"miscalibrate=0.1", "stale=5s", "hang", "garbage"} {
		t.Run(text, func(t *testing.T) {
			t.Parallel()
			s := newScenario(fastCancel, shortCommit)
			s.runTime, s.newLearner = 8*time.Second, newRealLearner("none")
			light := s.addOverload()
			for at := s.measureFrom; at < s.runTime; at += 3 * time.Second {
				s.setLearnerFault(at, text)
				s.setLearnerFault(at+2*time.Second, "none")
			}
			c := s.run()
			assertLatencyFloor(t, c, contractCount)
			sum := c.sumTenants(light, len(s.tenants))
			assert.GreaterOrEqual(t, c.useful, 0.9)
			assert.GreaterOrEqual(t, sum.getCompletedShare(), 0.95)
			if text == "none" {
				assert.Empty(t, c.modeSwitches)
			}
		})
	}
}

func TestMonitorSwitchesToTheBaselineAndBack(t *testing.T) {
	const faultStart, faultEnd = 2 * time.Second, 6 * time.Second
	for _, test := range []struct {
		fault, expectedReason string
		expectedOverride      protocol.Override
	}{
		{"mislabel=0.3", "in_floor_overrides", protocol.OverrideFallback},
		{"promote=0.3", "class_overrides", protocol.OverrideFallback},
		{"refuse-all", "in_floor_overrides", protocol.OverrideIdleSlots},
		{"hotspot", "worker_overrides", protocol.OverrideWorkerFull},
		{"slowest", "worker_overrides", protocol.OverrideWorkerSlow},
		{"miscalibrate=0.1", "prediction_error", protocol.OverrideFallback},
		{"hang", "no_proposals", protocol.OverrideFallback},
		{"garbage", "_overrides", protocol.OverrideUnknownWorker},
	} {
		t.Run(test.fault, func(t *testing.T) {
			t.Parallel()
			s := newScenario(fastCancel, shortCommit)
			s.runTime, s.newLearner = 11*time.Second, newRealLearner("none")
			s.addContracts(0.3, 0)
			s.addTenants(2, tenantSpec{rate: 300, size: drawInteractiveSize})
			s.setWorkerFault(time.Second, 3, simulator.Fault{Slowdown: 5})
			s.setLearnerFault(faultStart, test.fault)
			s.setLearnerFault(faultEnd, "none")
			c := s.run()
			assertLatencyFloor(t, c, contractCount)
			// A hotspot passes every check while it is not followed, so it may recur.
			require.Contains(t, []int{2, 4}, len(c.modeSwitches))
			assert.Contains(t, c.modeSwitches[0].reason, test.expectedReason)
			assert.InDelta(t, faultStart+signalInterval, c.modeSwitches[0].at, float64(signalInterval+refreshInterval))
			assert.GreaterOrEqual(t, c.modeSwitches[len(c.modeSwitches)-1].at, faultEnd+minRecoveryDelay-signalInterval)
			assert.Positive(t, c.overrides[test.expectedOverride])
		})
	}
}

func TestMonitorDoesNotFollowAnAlternatingLearner(t *testing.T) {
	s := newScenario(fastCancel, shortCommit)
	s.workers, s.runTime, s.newLearner = 8, 60*time.Second, newRealLearner("none")
	s.addContracts(0.5, 0)
	for at := time.Second; at < s.runTime; at += 5 * time.Second {
		s.setLearnerFault(at, "refuse-all")
		s.setLearnerFault(at+time.Second, "none")
	}
	c := s.run()
	assertLatencyFloor(t, c, contractCount)
	assert.Len(t, c.modeSwitches, 3, "after one repeated fallback, the probation is longer than the good phases")
}

func TestDuplicatesDoNotCauseAFallback(t *testing.T) {
	for _, text := range []string{"none", "mislabel=0.3"} {
		s := newScenario(fastCancel, shortCommit)
		s.runTime, s.newLearner = 5*time.Second, newRealLearner(text)
		s.addContracts(0.5, 0)
		for index := range s.tenants {
			s.tenants[index].duplicateCount = 2
		}
		c := s.run()
		assertLatencyFloor(t, c, contractCount)
		assert.Equal(t, text != "none", len(c.modeSwitches) > 0, "fault %s: %v", text, c.modeSwitches)
	}
}

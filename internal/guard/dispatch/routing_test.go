package dispatch

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// fastestFreeLearner proposes the fastest worker with a free slot, whatever the
// request's size. It is the design that lost to the learner's router.
type fastestFreeLearner struct{ cluster *cluster }

func (l fastestFreeLearner) propose(*Job) protocol.Proposal {
	proposal, lowest := protocol.Proposal{Present: true, Admit: true}, math.Inf(1)
	for _, w := range l.cluster.schedulers[0].inventory.workers {
		if w.assigned < w.slots && w.logRatio < lowest {
			proposal.Workers[0], lowest = w.id, w.logRatio
		}
	}
	return proposal
}

// newRoutingScenario has unequal workers and requests, at about 60% load.
func newRoutingScenario() *scenario {
	s := newScenario(fastCancel, shortCommit)
	s.workers, s.gateways = 64, 64
	s.measureFrom, s.runTime = 5*time.Second, 10*time.Second
	s.simulator.WorkerSpread, s.simulator.PhaseSpread, s.simulator.PrefillShare = 0.5, 0.2, 0.2
	s.simulator.Drift, s.simulator.Contention = 0.1, 0.1
	return s
}

// runRouting offers load, a fraction of what the pool can complete, and returns the population's p99.
func (s scenario) runRouting(load float64, newLearner func(*cluster) learner) (float64, *cluster) {
	const tenantCount, meanSeconds = 32, 0.1
	s.newLearner = newLearner
	s.addTenants(tenantCount, tenantSpec{
		rate: load * float64(s.workers*s.slots) / meanSeconds / tenantCount,
		size: func(random *rand.Rand) (uint32, uint32) {
			return drawLogNormal(random, 64, 0.8, 8192), drawLogNormal(random, 16, 0.8, 2000)
		},
	})
	c := s.run()
	return getQuantile(c.latencies, 0.99).Seconds(), c
}

func TestLearnerCutsP99OnUnequalWorkersAndRequests(t *testing.T) {
	t.Parallel()
	s := newRoutingScenario()
	baselineP99, baseline := s.runRouting(0.6, nil)
	learnedP99, learned := s.runRouting(0.6, newRealLearner("none"))
	fastestP99, _ := s.runRouting(0.6, func(c *cluster) learner { return fastestFreeLearner{c} })
	assert.Less(t, learnedP99, baselineP99*3/4)
	assert.Less(t, learnedP99, fastestP99)
	assert.Greater(t, float64(len(learned.latencies)), 0.97*float64(len(baseline.latencies)))
	assert.Empty(t, learned.modeSwitches)
}

// BenchmarkRouting compares the learner with the baseline policy in virtual time. Run it with -benchtime=1x.
func BenchmarkRouting(b *testing.B) {
	for _, setting := range []struct {
		name               string
		workerCount        int
		load, workerSpread float64
	}{
		{"reference", 64, 0.6, 0.5},
		{"load=0.3", 64, 0.3, 0.5},
		{"load=0.9", 64, 0.9, 0.5},
		{"load=1.5", 64, 1.5, 0.5},
		{"workers=16", 16, 0.6, 0.5},
		{"workers=2000", 2000, 0.6, 0.5},
		{"spread=0", 64, 0.6, 0},
		{"spread=0.8", 64, 0.6, 0.8},
	} {
		b.Run(setting.name, func(b *testing.B) {
			s := newRoutingScenario()
			s.workers, s.simulator.WorkerSpread = setting.workerCount, setting.workerSpread
			baselineP99, baseline := s.runRouting(setting.load, nil)
			learnedP99, learned := s.runRouting(setting.load, newRealLearner("none"))
			getMedian := func(c *cluster) float64 { return getQuantile(c.latencies, 0.5).Seconds() }
			b.ReportMetric(1000*baselineP99, "baseline-p99-ms")
			b.ReportMetric(100*(learnedP99/baselineP99-1), "p99-change-%")
			b.ReportMetric(100*(getMedian(learned)/getMedian(baseline)-1), "p50-change-%")
		})
	}
}

// BenchmarkLargePool checks T7 and P7 on 2,000 workers in virtual time. Run it with -benchtime=1x.
func BenchmarkLargePool(b *testing.B) {
	for _, text := range []string{"none", "slowest", "refuse-all"} {
		b.Run("overload/fault="+text, func(b *testing.B) {
			s := newScenario(fastCancel, 5*time.Millisecond)
			s.workers, s.gateways = 2000, 64
			s.measureFrom, s.runTime, s.newLearner = 2*time.Second, 4*time.Second, newRealLearner(text)
			s.addContracts(0.5, 0)
			s.addTenants(20, tenantSpec{rate: s.getCapacityRPS() / 20, size: drawHeavyTailedSize})
			light := s.addTenants(20, tenantSpec{rate: 50, size: drawInteractiveSize})
			c := s.run()
			lightSum := c.sumTenants(light, len(s.tenants))
			b.ReportMetric(100*c.useful, "useful-%")
			b.ReportMetric(100*lightSum.getCompletedShare(), "light-completed-%")
			b.ReportMetric(float64(c.sumTenants(0, contractCount).late), "late")
		})
	}
}

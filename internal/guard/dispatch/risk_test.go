package dispatch

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/protocol"
	"github.com/floorguard/floorguard/internal/worker/simulator"
)

// onsetResult sums runs of the slowdown of scenarios/latency/slow-workers.yaml.
type onsetResult struct {
	// earlyCount is the part of lateCount that started before any job that followed the onset could have ended.
	lateCount, earlyCount int
	// failedRunCount counts the runs in which a contract lost over 0.1% of its requests of that scenario's 22 s.
	failedRunCount int
}

func runSlowdownOnsets(firstSeed, runCount uint64) (sum onsetResult) {
	const onset, slowCount, scenarioSeconds = 2 * time.Second, 4, 21.6 // 2% of the requests are not covered
	size := func(random *rand.Rand) (uint32, uint32) { return 64, drawLogNormal(random, 15, 0.3, 32) }
	for seed := range runCount {
		s := newScenario(fastCancel, 5*time.Millisecond)
		s.seed, s.workers, s.workersPerAddress, s.simulator.ServiceTime = firstSeed+seed, 16, 2, 65*time.Millisecond
		s.measureFrom, s.runTime, s.newLearner = onset-testDeadline, onset+2*testDeadline, newRealLearner("none")
		for _, floor := range []uint32{436, 218, 146} {
			s.addTenants(1, tenantSpec{floorRPS: floor, rate: float64(floor), size: size})
		}
		s.addTenants(4, tenantSpec{rate: 75, size: size})
		s.setLearnerFault(onset, "slowest")
		s.setWorkerFault(onset, slowCount, simulator.Fault{Slowdown: 5})
		c, hasFailed := s.run(), false
		for index, tenant := range c.tenantResults {
			sum.lateCount += tenant.late
			hasFailed = hasFailed || float64(tenant.late) > scenarioSeconds*float64(s.tenants[index].floorRPS)/1000
		}
		if hasFailed {
			sum.failedRunCount++
		}
		sum.earlyCount += countEarlyLosses(c, testEpoch.Add(onset), slowCount)
	}
	return sum
}

// countEarlyLosses counts the late requests that started before the first slowed job would have ended on a healthy worker.
func countEarlyLosses(c *cluster, onset protocol.Time, slowCount protocol.WorkerID) (count int) {
	isSlowed := func(r *request) bool { return r.worker <= slowCount && r.start >= onset }
	firstSign := onset.Add(time.Hour)
	for _, r := range c.requests {
		if isSlowed(r) {
			firstSign = min(firstSign, r.start.Add(r.healthyService))
		}
	}
	for _, r := range c.requests {
		if isSlowed(r) && r.Conforming && r.start < firstSign && r.start.Add(5*r.healthyService+c.commitDelay).Sub(r.Arrival) > testDeadline {
			count++
		}
	}
	return count
}

func TestSlowdownCostsEachContractFewRequests(t *testing.T) {
	t.Parallel()
	const runCount = 24
	sum := runSlowdownOnsets(*seedFlag*runCount, runCount)
	t.Logf("%+v", sum)
	assert.Less(t, float64(sum.lateCount)/runCount, 9.5)
	assert.LessOrEqual(t, sum.failedRunCount, 3)
}

// BenchmarkSlowdownOnset uses seeds on which nothing was tuned. Run it with -benchtime=1x.
func BenchmarkSlowdownOnset(b *testing.B) {
	const firstSeed, runCount = 100_000, 1000
	sum := runSlowdownOnsets(firstSeed, runCount)
	b.ReportMetric(float64(sum.lateCount)/runCount, "late/onset")
	b.ReportMetric(float64(sum.earlyCount)/runCount, "before-any-sign/onset")
	b.ReportMetric(100*float64(sum.failedRunCount)/runCount, "failed-runs-%")
}

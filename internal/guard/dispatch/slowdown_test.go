package dispatch

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/simulator"
)

// onsetResult sums runs of the slowdown of scenarios/latency/slow-workers.yaml.
type onsetResult struct {
	lateCount int
	// Parts of lateCount, by what the request's worker had shown at its start: firstCount had no slowed job
	// before them, and earlyCount had one whose first token, or whose end if tokens are hidden, was not yet due.
	firstCount, earlyCount int
	// failedRunCount counts the runs in which a contract lost over 0.1% of its requests of that scenario's 22 s.
	failedRunCount int
}

func runSlowdownOnsets(firstSeed, runCount uint64, shardCount int, hideUnaryTokens bool) (sum onsetResult) {
	const onset, slowCount, scenarioSeconds = 2 * time.Second, 4, 21.6 // 2% of the requests are not covered
	size := func(random *rand.Rand) (uint32, uint32) { return 64, drawLogNormal(random, 15, 0.3, 32) }
	for seed := range runCount {
		s := newScenario(fastCancel, 5*time.Millisecond)
		s.seed = firstSeed + seed
		s.workers = 16
		s.workersPerAddress = 2
		s.simulator.ServiceTime = 65 * time.Millisecond
		s.measureFrom, s.runTime, s.newLearner = onset-testDeadline, onset+2*testDeadline, newRealLearner("none")
		s.simulator.HideUnaryTokens = hideUnaryTokens
		for _, floor := range []uint32{436, 218, 146} {
			s.addTenants(1, tenantSpec{floorRPS: floor, rate: float64(floor), size: size})
		}
		s.addTenants(4, tenantSpec{rate: 75, size: size})
		s.setLearnerFault(onset, "slowest")
		s.setWorkerFault(onset, slowCount, simulator.Fault{Slowdown: 5})
		c, hasFailed := s.runOnShards(shardCount), false
		for index, tenant := range c.tenantResults {
			sum.lateCount += tenant.late
			hasFailed = hasFailed || float64(tenant.late) > scenarioSeconds*float64(s.tenants[index].floorRPS)/1000
		}
		if hasFailed {
			sum.failedRunCount++
		}
		sum.classifyLosses(c, testStart.Add(onset), slowCount)
	}
	return sum
}

// classifyLosses adds the late requests that started before their worker could have shown any sign.
func (sum *onsetResult) classifyLosses(c *cluster, onset protocol.Time, slowCount protocol.WorkerID) {
	slowed := slices.DeleteFunc(
		slices.Clone(c.requests),
		func(r *request) bool { return r.worker > slowCount || r.start < onset },
	)
	slices.SortStableFunc(slowed, func(a, b *request) int { return cmp.Compare(a.start, b.start) })
	firstSigns := map[protocol.WorkerID]protocol.Time{}
	for _, r := range slowed {
		firstSign, isPreceded := firstSigns[r.worker]
		switch {
		case !r.Conforming || r.start.Add(5*r.healthyService+c.commitDelay).Sub(r.Arrival) <= testDeadline:
		case !isPreceded:
			sum.firstCount++
		case r.start < firstSign:
			sum.earlyCount++
		}
		due := r.healthyService.Seconds()
		if prefill := c.simulator.PrefillShare; !c.simulator.HideUnaryTokens {
			due *= (prefill + (1-prefill)/16) / (prefill + (1-prefill)*float64(r.outputTokens)/16)
		}
		if sign := r.start.Add(toDuration(due)); !isPreceded || sign < firstSign {
			firstSigns[r.worker] = sign
		}
	}
}

func TestSlowdownCostsEachContractFewRequests(t *testing.T) {
	const runCount = 24
	for _, test := range []struct {
		shardCount                 int
		hideUnaryTokens            bool
		maxMeanLate, maxFailedRuns int
	}{{1, false, 5, 0}, {testShardCount, false, 5, 0}, {1, true, 9, 3}} {
		t.Run(fmt.Sprintf("shards=%d,hideUnaryTokens=%v", test.shardCount, test.hideUnaryTokens), func(t *testing.T) {
			t.Parallel()
			sum := runSlowdownOnsets(*seedFlag*runCount, runCount, test.shardCount, test.hideUnaryTokens)
			t.Logf("%+v", sum)
			assert.Less(t, sum.lateCount, test.maxMeanLate*runCount)
			assert.LessOrEqual(t, sum.failedRunCount, test.maxFailedRuns)
		})
	}
}

// BenchmarkSlowdownOnset uses seeds on which nothing was tuned. Run it with -benchtime=1x.
func BenchmarkSlowdownOnset(b *testing.B) {
	const firstSeed, runCount = 100_000, 1000
	for _, shardCount := range []int{1, testShardCount} {
		for _, hideUnaryTokens := range []bool{false, true} {
			b.Run(fmt.Sprintf("shards=%d/hideUnaryTokens=%v", shardCount, hideUnaryTokens), func(b *testing.B) {
				sum := runSlowdownOnsets(firstSeed, runCount, shardCount, hideUnaryTokens)
				b.ReportMetric(float64(sum.lateCount)/runCount, "late/onset")
				b.ReportMetric(float64(sum.firstCount)/runCount, "first-on-worker/onset")
				b.ReportMetric(float64(sum.earlyCount)/runCount, "before-any-sign/onset")
				b.ReportMetric(100*float64(sum.failedRunCount)/runCount, "failed-runs-%")
			})
		}
	}
}

// BenchmarkSlowdownOnLargePool slows a quarter of 2,000 workers. Run it with -benchtime=1x.
func BenchmarkSlowdownOnLargePool(b *testing.B) {
	const onset, smallCount = time.Second, 40
	s := newScenario(fastCancel, 5*time.Millisecond)
	s.workers, s.gateways = 2000, 64
	s.simulator.ServiceTime = 65 * time.Millisecond
	s.measureFrom, s.runTime = onset-testDeadline, onset+3*testDeadline
	s.addTenants(smallCount, tenantSpec{floorRPS: 250, rate: 250, size: drawInteractiveSize})
	s.addTenants(4, tenantSpec{floorRPS: 22_500, rate: 22_500, size: drawInteractiveSize})
	s.addTenants(10, tenantSpec{rate: 3750, size: drawInteractiveSize})
	s.setWorkerFault(onset, s.workers/4, simulator.Fault{Slowdown: 5})
	c := s.run()
	b.ReportMetric(float64(c.sumTenants(0, smallCount).late)/10, "small-late/1000rps")
	b.ReportMetric(float64(c.sumTenants(smallCount, smallCount+4).late)/90, "large-late/1000rps")
}

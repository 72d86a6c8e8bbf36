package dispatch

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/simulator"
)

// lightTenantCount light tenants are the last ones of each scenario in largePoolScenarios.
const lightTenantCount = 20

// largePoolScenarios each change a pool of 2,000 workers and 64 gateways, with a commit of 5 ms.
var largePoolScenarios = []struct {
	name      string
	configure func(*scenario)
}{
	{"overload", func(s *scenario) {
		s.newLearner = newRealLearner("none")
		s.addContracts(0.5, 0)
		s.addTenants(20, tenantSpec{rate: s.getCapacityRPS() / 20, size: drawHeavyTailedSize})
	}},
	{"long-commit", func(s *scenario) {
		s.commitDelay = 40 * time.Millisecond
		s.addContracts(0.5, 0)
		s.addTenants(20, tenantSpec{rate: s.getCapacityRPS() / 60, size: drawInteractiveSize})
	}},
	{"slowdown", func(s *scenario) {
		s.addTenants(40, tenantSpec{floorRPS: 250, rate: 250, size: drawInteractiveSize})
		s.addContracts(0.4, 0)
		s.addTenants(10, tenantSpec{rate: 3000, size: drawInteractiveSize})
		s.setWorkerFault(s.measureFrom, s.workers/4, simulator.Fault{Slowdown: 5})
	}},
	{"unequal-workers", func(s *scenario) {
		s.newLearner = newRealLearner("none")
		s.simulator = newRoutingScenario().simulator
		s.measureFrom, s.runTime = 3*time.Second, 4*time.Second
		s.addTenants(32, tenantSpec{rate: 3000, size: func(random *rand.Rand) (uint32, uint32) {
			return drawLogNormal(random, 64, 0.8, 8192), drawLogNormal(random, 16, 0.8, 2000)
		}})
	}},
	{"step-on-shards", func(s *scenario) {
		s.shards = testShardCount
		s.addContracts(0.5, s.measureFrom)
		s.addTenants(6, tenantSpec{rate: s.getCapacityRPS() / 6, size: drawHeavyTailedSize})
	}},
	{"step-on-16-shards", func(s *scenario) {
		s.shards = 16
		s.addContracts(0.5, s.measureFrom)
		s.addTenants(6, tenantSpec{rate: s.getCapacityRPS() / 6, size: drawHeavyTailedSize})
	}},
	{"full-floors-on-16-shards", func(s *scenario) {
		s.shards = 16
		s.addTenants(16, tenantSpec{floorRPS: uint32(s.getCapacityRPS() / 21), rate: s.getCapacityRPS() / 21,
			start: s.measureFrom, size: drawInteractiveSize})
		s.addTenants(1, tenantSpec{rate: s.getCapacityRPS(), size: drawHeavyTailedSize})
	}},
	{"slowdown-on-16-shards", func(s *scenario) {
		s.shards = 16
		s.addTenants(48, tenantSpec{floorRPS: 1500, rate: 1500, size: drawInteractiveSize})
		s.addTenants(16, tenantSpec{rate: 2000, size: drawInteractiveSize})
		s.setWorkerFault(s.measureFrom, s.workers/4, simulator.Fault{Slowdown: 5})
	}},
	{"step-on-shards-without-cancel", func(s *scenario) {
		s.shards = testShardCount
		s.cancelDelay = func(int) time.Duration { return neverCancels }
		s.addContracts(0.5, s.measureFrom)
		s.addTenants(2, tenantSpec{rate: s.getCapacityRPS() / 2, size: drawHeavyTailedSize})
	}},
}

// getPacketShare returns the packets to workers for each request, if a gateway sends one in each round of 2 ms.
func (c *cluster) getPacketShare() float64 {
	type packet struct {
		gateway protocol.Incarnation
		worker  protocol.WorkerID
		round   protocol.Time
	}
	packets := map[packet]bool{}
	for _, r := range c.requests {
		packets[packet{r.Gateway, r.worker, r.assignedAt / 2000}] = true
	}
	return float64(len(packets)) / float64(len(c.requests))
}

// BenchmarkRules reports the figures by which a scheduling rule is judged, in virtual time. Run it with -benchtime=1x.
func BenchmarkRules(b *testing.B) {
	for _, entry := range largePoolScenarios {
		b.Run(entry.name, func(b *testing.B) {
			s := newScenario(fastCancel, 5*time.Millisecond)
			s.workers, s.gateways = 2000, 64
			s.measureFrom, s.runTime = time.Second, 2*time.Second
			entry.configure(s)
			light := s.addTenants(lightTenantCount, tenantSpec{rate: 50, size: drawInteractiveSize})
			c := s.runOnShards(s.shards)
			sum, lightSum := c.sumTenants(0, len(s.tenants)), c.sumTenants(light, len(s.tenants))
			b.ReportMetric(float64(sum.late), "late")
			b.ReportMetric(float64(sum.preempted), "preempted")
			b.ReportMetric(float64(sum.refused), "refused")
			b.ReportMetric(float64(c.rejections), "rejections")
			b.ReportMetric(100*c.useful, "useful-%")
			b.ReportMetric(100*lightSum.getCompletedShare(), "light-completed-%")
			b.ReportMetric(1000*getQuantile(c.addedLatencies, 0.99).Seconds(), "added-p99-ms")
			b.ReportMetric(1000*getQuantile(c.latencies, 0.99).Seconds(), "p99-ms")
			b.ReportMetric(float64(c.getMeanConnectionCount()), "connections/gateway")
			b.ReportMetric(c.getPacketShare(), "packets/request")
		})
	}
}

package dispatch

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/worker/simulator"
)

// newFewNonPreemptiveWorkers has 4 large workers that cancel too late, with contracts and best-effort tenants on a shard each.
func newFewNonPreemptiveWorkers(shardCount int) *scenario {
	s := newScenario(250*time.Millisecond, 10*time.Millisecond)
	s.workers = 4
	s.slots = 32
	s.shards = shardCount
	s.runTime = 12 * time.Second
	small := func(random *rand.Rand) (uint32, uint32) { return 1, 2 + random.Uint32N(10) }
	large := func(random *rand.Rand) (uint32, uint32) {
		if random.IntN(100) == 0 {
			return 1, 400
		}
		return 1, 8 + 4*random.Uint32N(10)
	}
	s.tenants = []tenantSpec{
		{floorRPS: 480, rate: 320, size: small},
		{floorRPS: 200, rate: 360, size: small},
		{floorRPS: 80, burstSize: 80, size: small},
		{floorRPS: 40, rate: 32, size: small},
		{rate: 1200, size: large},
		{burstSize: 40, size: large},
	}
	for index := range s.tenants {
		s.tenants[index].shard = protocol.ShardID(index % shardCount)
	}
	return s
}

func TestFloorsHoldOnFewNonPreemptiveWorkers(t *testing.T) {
	for _, shardCount := range []int{1, 6} {
		for name, disturb := range map[string]func(*scenario){
			"elections": func(s *scenario) {
				for at := 3030 * time.Millisecond; at < s.runTime; at += 2 * time.Second {
					s.actions = append(s.actions, action{at, (*cluster).failOver})
				}
			},
			"unreachable workers": func(s *scenario) {
				for index := range s.workers {
					s.actions = append(s.actions, action{time.Duration(3+2*index) * time.Second, func(c *cluster) {
						c.unreachable = map[protocol.WorkerID]bool{protocol.WorkerID(index + 1): true}
					}})
				}
			},
			"hung worker": func(s *scenario) { s.setWorkerFault(s.measureFrom-detectionTime, 1, simulator.Fault{Hang: true}) },
		} {
			t.Run(fmt.Sprintf("shards=%d,%s", shardCount, name), func(t *testing.T) {
				t.Parallel()
				s := newFewNonPreemptiveWorkers(shardCount)
				disturb(s)
				c := s.runWithControl()
				assertLatencyFloor(t, c, contractCount)
				assert.Less(t, c.maxTimeoutAge, 5*time.Second, "a ticket that lost its worker waited for queue_timeout")
			})
		}
	}
}

func TestNonPreemptiveSlotsAreLentToJobsThatAreAboutToEnd(t *testing.T) {
	s := newScenario(neverCancels, shortCommit)
	s.runTime = 6 * time.Second
	s.addContracts(0.5, 5*time.Second)
	s.addTenants(3, tenantSpec{rate: 2000, size: newFixedSize(110 * time.Millisecond)})
	c := s.run()
	assertLatencyFloor(t, c, contractCount)
	lending := GetLending(c.catalog)[0]
	assert.Greater(t, c.useful, 1-float64(lending.ReservedSlots)/float64(lending.Slots))
	knownbug.ExpectFailure(t, "useful share", func(t *testing.T) { assert.Greater(t, c.useful, 0.6, "useful share") })
}

func TestShardsShareOneNonPreemptiveSlot(t *testing.T) {
	s := newScenario(neverCancels, shortCommit)
	s.workers = 1
	s.slots = 1
	s.shards = 3
	s.tenants = []tenantSpec{{floorRPS: 8}, {floorRPS: 1, shard: 1}, {floorRPS: 1, shard: 2}}
	for index, tenant := range s.tenants {
		scheduler := New(Config{Shard: tenant.shard})
		scheduler.SetCatalog(testStart, s.buildCatalog())
		job := newJob(assuredTenant, testStart)
		job.Features.Tenant = protocol.TenantID(index + 1)
		require.NotZero(t, scheduler.Submit(testStart, job).Placement.Worker)
		scheduler.Unassign(testStart, job, false)
		scheduler.Enqueue(testStart, job)
		assert.Len(t, drainJobs(scheduler, testStart), 1, "shard %d after a rejection", tenant.shard)
	}
}

// About half of the flood's jobs are short. The reserve leaves the others a third of the slots.
func TestIdleFloorsOfNonPreemptiveWorkersAreLentToAnotherShard(t *testing.T) {
	s := newScenario(neverCancels, 10*time.Millisecond)
	s.runTime = 4 * time.Second
	s.addContracts(0.5, 3500*time.Millisecond)
	s.addTenants(1, tenantSpec{rate: 6000, size: drawInteractiveSize})
	c := s.runOnShards(len(s.tenants))
	assertLatencyFloor(t, c, contractCount)
	assert.Greater(t, c.useful, 0.7)
	knownbug.ExpectFailure(t, "useful share", func(t *testing.T) { assert.Greater(t, c.useful, 0.88, "useful share") })
}

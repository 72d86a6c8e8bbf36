package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// newWideJobScenario has a second contract whose requests are wider than every reserve, and a best-effort tenant
// whose requests of 1 s fill all other slots.
func newWideJobScenario(workerCount, shardCount int, bestEffortShard protocol.ShardID) *scenario {
	s := newScenario(neverCancels, shortCommit)
	s.workers, s.slots, s.shards, s.runTime = workerCount, 16, shardCount, 30*time.Second
	s.tenants = []tenantSpec{
		{floorRPS: 40, rate: 30, size: drawInteractiveSize},
		{floorRPS: 40, rate: 2, start: 4 * time.Second, stop: 20 * time.Second, sequences: 10,
			size: newFixedSize(testServiceTime)},
		{rate: 25 * float64(workerCount), start: time.Second, shard: bestEffortShard, size: newFixedSize(time.Second)},
	}
	return s
}

func TestWideJobsCompleteBesideContinuousBestEffortLoad(t *testing.T) {
	for name, setup := range map[string]struct {
		workerCount, shardCount int
		bestEffortShard         protocol.ShardID
	}{
		"other shard":             {4, 2, 1},
		"other shard, 32 workers": {32, 2, 1},
		"same shard":              {4, 2, 0},
		"one shard":               {4, 1, 0},
		"one shard, 2 workers":    {2, 1, 0},
	} {
		for _, execution := range []time.Duration{time.Second, 3 * time.Second} {
			t.Run(name+","+execution.String(), func(t *testing.T) {
				t.Parallel()
				s := newWideJobScenario(setup.workerCount, setup.shardCount, setup.bestEffortShard)
				s.tenants[2].size = newFixedSize(execution)
				// One request each second, so that the contract stays within its slot share on average.
				s.tenants[1].rate, s.tenants[1].burstSize = 0, 1
				c := s.runWithControl()
				wide := c.tenantResults[1]
				t.Logf("%d of %d late; useful slots: %.2f", wide.late, wide.covered, c.useful)
				assertLatencyFloor(t, c, 1)
				assert.Equal(t, 16, wide.completed)
				assert.Greater(t, c.useful, 0.5)
			})
		}
	}
}

func TestWideJobBeyondItsShareCompletesBesideAnotherShardsLoad(t *testing.T) {
	c := newWideJobScenario(4, 2, 1).runWithControl()
	assert.Zero(t, c.tenantResults[1].timedOut, "timeouts")
	assertLatencyFloor(t, c, 1)
}

func TestFirstWideJobIsOnTimeBesideBestEffortLoad(t *testing.T) {
	assertLatencyFloor(t, newWideJobScenario(4, 1, 0).run(), 2)
}

func TestFirstWideJobIsOnTimeWithSeveralShards(t *testing.T) {
	knownbug.ExpectFailure(t, "late requests", func(t *testing.T) {
		assert.Zero(t, newWideJobScenario(4, 2, 1).runWithControl().tenantResults[1].late, "late requests")
	})
}

func TestLendingCountsTheSlotsReservedForAWideJob(t *testing.T) {
	current := newWideJobScenario(4, 1, 0).buildCatalog()
	s := New(Config{})
	s.SetCatalog(testStart, current)
	lending := GetLending(current)[0]
	for range lending.Slots {
		s.Submit(testStart, newLongJob(3))
	}
	assert.EqualValues(t, s.inventory.pools[0].counts[rankBestEffort], lending.Slots-lending.ReservedSlots)
}

// A job of 150 ms is not short, so past its deadline it needs slots within worker.unreserved.
func TestWideJobPastItsDeadlineGetsLendableSlots(t *testing.T) {
	for workerCount, sequences := range map[int]uint32{2: 9, 4: 10} {
		s := newWideJobScenario(workerCount, 1, 0)
		s.tenants[1] = tenantSpec{floorRPS: 40, burstSize: 1, start: 8 * time.Second, stop: 9 * time.Second,
			sequences: sequences, size: newFixedSize(150 * time.Millisecond)}
		s.tenants[2].size = newFixedSize(5 * time.Second)
		assert.Equal(t, 1, s.run().tenantResults[1].completed, "%d workers", workerCount)
	}
}

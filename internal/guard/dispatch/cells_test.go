package dispatch

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const testCellCount = 16

func newCellScenario() *scenario {
	s := newScenario(fastCancel, shortCommit)
	s.workers, s.gateways, s.shards = 640, 8, testCellCount
	return s
}

func TestIdleFloorsOfManyCellsAreLentAndTakenBack(t *testing.T) {
	t.Parallel()
	s := newCellScenario()
	s.measureFrom, s.runTime = time.Second, 2*time.Second
	floorRPS := s.getCapacityRPS() / 2 / testCellCount
	s.addTenants(testCellCount, tenantSpec{floorRPS: uint32(floorRPS), rate: floorRPS, start: s.measureFrom,
		size: drawInteractiveSize})
	s.addTenants(1, tenantSpec{rate: s.getCapacityRPS(), size: drawInteractiveSize})
	s.actions = append(s.actions, action{s.measureFrom - time.Millisecond, func(c *cluster) {
		assert.Greater(t, c.schedulers[0].inventory.getPool(testModel).allottedSlots, int64(s.workers*s.slots/2))
		assert.Less(t, len(c.schedulers[1].inventory.workers), s.workers/2)
	}})
	assertLatencyFloor(t, s.runOnShards(testCellCount), testCellCount)
}

// layoutSummary is the part of an inventory that follows from its catalog alone.
type layoutSummary struct {
	capacity             poolCapacity
	scope                scope
	followed, laidOut    []protocol.WorkerID
	slots, unreserved    []int32
	totals               poolTotals
	reserve, normalSlots int32
}

func summarizeLayout(s *Scheduler) layoutSummary {
	p := s.inventory.getPool(testModel)
	summary := layoutSummary{capacity: p.poolCapacity, scope: p.scope, totals: p.totals, reserve: p.reserve,
		normalSlots: p.minNormalSlots}
	for _, w := range s.inventory.workers {
		summary.followed = append(summary.followed, w.id)
	}
	for _, w := range p.workers {
		summary.laidOut, summary.slots = append(summary.laidOut, w.id), append(summary.slots, w.slots)
		summary.unreserved = append(summary.unreserved, w.unreserved)
	}
	return summary
}

func drawWorkerChange(random *rand.Rand, current *catalog.Catalog) *catalog.Change {
	change := &catalog.Change{LastWorkerID: current.LastWorkerID}
	for range 1 + random.IntN(4) {
		listed := current.GetWorker(protocol.WorkerID(1 + random.IntN(int(current.LastWorkerID))))
		if listed == nil {
			continue
		}
		changed := *listed
		switch random.IntN(6) {
		case 0:
			changed.Drained = !changed.Drained
		case 1:
			changed.Liveness = catalog.Liveness(random.IntN(3))
		case 2:
			change.RemovedWorkers = append(change.RemovedWorkers, changed.ID)
		case 3:
			change.WorkerCells = append(change.WorkerCells,
				catalog.WorkerCell{Worker: changed.ID, Cell: protocol.ShardID(random.IntN(2))})
		default:
			change.LastWorkerID++
			changed.ID, changed.CancelDelay = change.LastWorkerID, fastCancel
		}
		change.Workers = append(change.Workers, changed)
	}
	if random.IntN(20) == 0 {
		first := *current.Workers.GetFirst()
		first.CancelDelay = []time.Duration{fastCancel, fastCancel, neverCancels}[random.IntN(3)]
		change.Workers = append(change.Workers, first)
	}
	if random.IntN(100) == 0 {
		change.Shards = []catalog.Shard{{ID: protocol.ShardID(len(current.Shards))}}
	}
	return change
}

func TestIncrementsYieldTheInventoryOfANewLeader(t *testing.T) {
	s := newCellScenario()
	s.workers, s.tenants = catalog.MaxSharedPoolWorkers+3, []tenantSpec{{floorRPS: 100}}
	current, scheduler, random := s.buildCatalog(), New(Config{}), rand.New(rand.NewPCG(1, 1))
	seenScopes := map[[2]bool]bool{}
	for range 600 {
		current = current.Apply(drawWorkerChange(random, current))
		if random.IntN(3) == 0 { // A leader skips catalogs.
			continue
		}
		replacement := New(Config{})
		replacement.SetCatalog(testStart, current)
		scheduler.SetCatalog(testStart, current)
		expected := summarizeLayout(replacement)
		require.Equal(t, expected, summarizeLayout(scheduler))
		seenScopes[[2]bool{expected.scope.hasCells, expected.scope.sampleBits > 0}] = true
	}
	require.Len(t, seenScopes, 3)
}

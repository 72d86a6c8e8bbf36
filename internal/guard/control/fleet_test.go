package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestDesiredWorkersFollowFloorsTrafficAndZones(t *testing.T) {
	c := newZonedCluster(t, "a", "b", "c", "a", "b", "c")
	getDesired := func() uint64 { return control.ComputeDesiredWorkers(c.catalog)[1] }
	reportTraffic := func(rps, slots uint64) {
		c.leader.HandleShardReport(protocol.ShardReport{IsTraffic: true,
			Traffic: []protocol.Traffic{{Model: 1, Rate: rps * protocol.TrafficScale, Slots: slots * protocol.TrafficScale}}})
		require.NoError(t, c.step(nil))
	}
	require.Zero(t, getDesired())
	require.NoError(t, c.setFloors(320))
	require.EqualValues(t, 6, getDesired(), "two zones of two workers have 1.25 times the floors")
	require.NoError(t, c.step(func(_ *catalog.Catalog, change *catalog.Change) error {
		change.Survival = catalog.SurvivalNone
		return nil
	}))
	require.EqualValues(t, 4, getDesired())
	reportTraffic(800, 8)
	require.EqualValues(t, 10, getDesired())
	reportTraffic(100, 128)
	require.EqualValues(t, 20, getDesired(), "long requests need more slots than their rate implies")

	c.elect()
	clear(c.alive)
	c.run(5 * time.Second)
	require.EqualValues(t, 20, getDesired(), "neither an election nor the loss of all workers resets it")
	reportTraffic(0, 0)
	require.EqualValues(t, 4, getDesired())
}

func TestDesiredWorkersServeSimultaneousBursts(t *testing.T) {
	change := catalog.Change{Models: []catalog.Model{{ID: 1, Name: "sim"}}, PlansVersion: 1, Plans: catalog.Plans{{}}}
	for id := protocol.TenantID(1); id <= 10; id++ {
		change.Tenants = append(change.Tenants, catalog.Tenant{ID: id})
		change.Plans[0].Contracts = append(change.Plans[0].Contracts,
			catalog.Contract{Tenant: id, Model: 1, FloorRPS: 20, Burst: 14, Deadline: 300 * time.Millisecond})
	}
	for id := protocol.WorkerID(1); id <= 8; id++ {
		change.Workers = append(change.Workers,
			catalog.Worker{ID: id, ModelID: 1, Registration: protocol.Registration{Slots: 16, CapacityRPS: 200}})
		require.EqualValues(t, 4, control.ComputeDesiredWorkers(new(catalog.Catalog).Apply(&change))[1],
			"140 requests are due, and each of the %d workers ends 44 in time", id)
	}
}

func TestStopIsGrantedOnlyWhileTheFloorsSurviveIt(t *testing.T) {
	c := newZonedCluster(t, "a", "a", "b", "b", "c", "c")
	require.NoError(t, c.setFloors(300))
	require.NoError(t, c.step(requireZoneSurvival))
	countStopping := func() (count int) {
		for range 20 {
			c.elect()
			c.run(200 * time.Millisecond)
			require.NoError(t, control.CheckFloorSurvival(new(catalog.Catalog), c.catalog))
		}
		for _, worker := range c.catalog.Workers.ToSlice() {
			if worker.Health == protocol.WorkerStopping {
				count++
			}
		}
		return count
	}
	c.stoppingCount = 6
	require.Equal(t, 1, countStopping())
	c.zones, c.alive = append(c.zones, "a", "b", "c", "a", "b", "c"), append(c.alive, true, true, true, true, true, true)
	require.Equal(t, 6, countStopping())
}

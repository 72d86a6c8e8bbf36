package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func drainWorkers(force bool, names ...string) control.Command {
	return control.SetWorkersDrained(control.WorkerSelector{Names: names}, true, force)
}

// newZonedCluster has one worker of 100 requests/s for each of zones.
func newZonedCluster(t *testing.T, zones ...string) *cluster {
	c := newCluster(t, 1, 0)
	c.zones = zones
	for range zones {
		c.alive = append(c.alive, true)
	}
	c.run(time.Second)
	return c
}

func requireZoneSurvival(_ *catalog.Catalog, change *catalog.Change) error {
	change.Survival = catalog.SurvivalZone
	return nil
}

func TestProjectionEqualsTheReservationsAfterTheLoss(t *testing.T) {
	c := newZonedCluster(t, "a", "b", "a", "c", "b")
	require.NoError(t, c.setFloors(250, 149, 1))
	projection := control.ProjectZoneLoss(c.catalog, c.catalog.Plans.GetLatest(), "a")
	c.alive[0], c.alive[2] = false, false
	c.run(4 * time.Second)
	require.EqualValues(t, 100, c.catalog.Models[0].GetShortfallRPS())
	require.Equal(t, c.catalog.Models, projection.Models)
	require.Equal(t, c.catalog.Plans.GetLatest().Contracts, projection.Contracts)
}

func TestSurvivalPermitsOnlyChangesThatEnlargeNoShortfall(t *testing.T) {
	c := newZonedCluster(t, "a", "b", "c")
	check := func(command control.Command) error {
		after, err := control.Preview(c.catalog, c.now, command)
		require.NoError(t, err)
		return control.CheckFloorSurvival(c.catalog, after)
	}
	require.NoError(t, c.setFloors(201))
	require.EqualError(t, check(requireZoneSurvival),
		`the loss of zone "a" would leave model "sim" 200 requests/s for floors of 201 requests/s`)
	require.NoError(t, c.setFloors(150))
	require.NoError(t, check(requireZoneSurvival))
	require.NoError(t, c.step(requireZoneSurvival))
	require.NoError(t, check(buildFloorChange(200)))
	require.Error(t, check(buildFloorChange(201)))

	c.alive[0] = false
	c.run(2 * time.Second)
	require.NoError(t, check(buildFloorChange(149)))
	require.Error(t, check(buildFloorChange(151)))
}

func TestSurvivalCoversTokenFloorsThatStartLater(t *testing.T) {
	c := newZonedCluster(t, "a", "b", "c")
	require.NoError(t, c.step(func(current *catalog.Catalog, change *catalog.Change) error {
		change.Workers = current.Workers.ToSlice()
		for index := range change.Workers {
			change.Workers[index].CapacityTokens = 1000
		}
		return nil
	}))
	require.NoError(t, c.step(requireZoneSurvival))
	check := func(endOffset protocol.Window) error {
		start := c.now.Window() + 3600
		after, err := control.Preview(c.catalog, c.now, control.ApplyTenants([]control.TenantSpec{
			{Name: "old", Contracts: []control.ContractSpec{
				{Model: "sim", FloorRPS: 100, Deadline: time.Second, EndsAt: start + endOffset}}},
			{Name: "new", Contracts: []control.ContractSpec{
				{Model: "sim", FloorTokens: 1500, Deadline: time.Second, StartsAt: start}}},
		}, true))
		require.NoError(t, err)
		return control.CheckFloorSurvival(c.catalog, after)
	}
	require.NoError(t, check(0))
	require.ErrorContains(t, check(1), "for floors of 100 requests/s and 1500 tokens/s")
}

func TestDrainIsAtomicAndKeepsSurvival(t *testing.T) {
	c := newZonedCluster(t, "a", "a", "b", "b", "c", "")
	require.NoError(t, c.setFloors(200))
	require.NoError(t, c.step(requireZoneSurvival))
	drainZone := func(zone string) error {
		return c.step(control.SetWorkersDrained(control.WorkerSelector{Zone: zone}, true, false))
	}
	require.ErrorContains(t, c.step(drainWorkers(false, "w[0-4]")), `5 workers leaves model "sim" 100 requests/s`)
	require.ErrorContains(t, c.step(drainWorkers(false, "w0", "x*")), `worker "x*" is not registered`)
	require.ErrorContains(t, c.step(drainWorkers(false, "w[")), "syntax error in pattern")
	require.ErrorContains(t, c.step(drainWorkers(false)), "expected workers' names")
	require.ErrorContains(t, drainZone("d"), `no worker is registered in zone "d"`)
	require.ErrorContains(t, drainZone("a"), `the loss of zone "b" and of the nodes without a zone would leave`)
	require.EqualValues(t, 6, c.catalog.Models[0].LiveWorkers)
	require.NoError(t, drainZone("c"))
	require.NoError(t, c.step(drainWorkers(true, "w0", "w1")))
	require.EqualValues(t, 3, c.catalog.Models[0].LiveWorkers)
}

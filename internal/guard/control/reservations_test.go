package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/trusted/reservation"
)

// plantReservations returns a fault that sets each reservation of each change.
func plantReservations(getReservation func(catalog.Contract) uint32) func(*catalog.Catalog, *catalog.Change) {
	return func(current *catalog.Catalog, change *catalog.Change) {
		change.Plans = slices.Clone(current.Apply(change).Plans)
		change.PlansVersion = current.PlansVersion + 1
		for index := range change.Plans {
			contracts := slices.Clone(change.Plans[index].Contracts)
			for index := range contracts {
				contracts[index].ReservedRPS = getReservation(contracts[index])
			}
			change.Plans[index].Contracts = contracts
		}
	}
}

// arithmeticFaults recur in every change of every leader.
var arithmeticFaults = map[string]struct {
	plant    func(*catalog.Catalog, *catalog.Change)
	expected error
}{
	"reserves 100M requests/s": {
		plantReservations(func(catalog.Contract) uint32 { return 100e6 }), reservation.ErrOvercommit},
	"ignores a shortfall": {
		plantReservations(func(contract catalog.Contract) uint32 { return contract.FloorRPS }), reservation.ErrWrongShare},
	"reserves nothing": {plantReservations(func(catalog.Contract) uint32 { return 0 }), reservation.ErrWrongShare},
	"counts a dead worker": {func(_ *catalog.Catalog, change *catalog.Change) {
		for index := range change.Models {
			change.Models[index].LiveCapacityRPS += 100
		}
	}, reservation.ErrWrongCapacity},
	"frees capacity at once": {func(current *catalog.Catalog, change *catalog.Change) {
		change.PendingDecreases = slices.DeleteFunc(change.PendingDecreases, func(decrease catalog.PendingDecrease) bool {
			return decrease.PlansVersion > current.PlansVersion
		})
	}, reservation.ErrEarlyRelease},
}

func TestReplicasCorrectWrongReservations(t *testing.T) {
	for name, fault := range arithmeticFaults {
		for _, shardCount := range []int{1, 3} {
			c := newCluster(t, shardCount, 4)
			c.plantFault = fault.plant
			require.NoError(t, c.setFloors(200, 120, 80))
			c.run(3 * time.Second)
			require.Equal(t, []uint32{200, 120, 80}, c.getReservations(), name)
			c.alive[0] = false
			c.elect()
			c.run(2 * time.Second)
			require.Equal(t, []uint32{150, 90, 60}, c.getReservations(), name)
			require.EqualValues(t, 100, c.catalog.Models[0].GetShortfallRPS(), name)
			c.alive[0] = true
			c.run(3 * time.Second)
			require.Equal(t, []uint32{200, 120, 80}, c.getReservations(), name)
			require.ErrorIs(t, c.lastViolation, fault.expected, name)
		}
	}
}

func TestWrongArithmeticNeverOvercommitsLaggingShards(t *testing.T) {
	for name, fault := range arithmeticFaults {
		t.Run(name, func(t *testing.T) { runLaggingShards(t, 10, fault.plant) })
	}
}

func TestChangesBeforeTheCheckAreAppliedAsLogged(t *testing.T) {
	c := newCluster(t, 1, 4)
	require.NoError(t, c.setFloors(200))
	snapshot := c.catalog.Snapshot()
	require.True(t, snapshot.ChecksReservations)
	snapshot.ChecksReservations = false
	next, violation := reservation.Apply(
		new(catalog.Catalog).Apply(snapshot),
		&catalog.Change{RemovedWorkers: []protocol.WorkerID{1, 2, 3, 4}},
	)
	require.NoError(t, violation)
	require.Equal(t, c.catalog.Plans, next.Plans)
}

package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// No shard acknowledges anything in these tests, as if none had a majority.
func newFullCluster(t *testing.T, offset time.Duration) *cluster {
	c := newCluster(t, 2, 4)
	require.NoError(t, c.setFloors(300, 100))
	c.run(3*time.Second + offset)
	return c
}

func TestMovedFloorIsReservedBeforeItBegins(t *testing.T) {
	for name, changes := range map[string][][]uint32{"one change": {{100, 300}}, "two changes": {{100, 100}, {100, 300}}} {
		for offset := time.Duration(0); offset < time.Second; offset += control.StepInterval {
			c := newFullCluster(t, offset)
			for _, floors := range changes {
				require.NoError(t, c.setFloors(floors...))
			}
			start := c.catalog.Plans.GetLatest().From.Start()
			require.LessOrEqual(t, start.Sub(c.now), 2*time.Second, "%s, offset %v", name, offset)
			c.elect()
			c.run(start.Sub(c.now) - 2*control.StepInterval)
			require.EqualValues(t, 300, c.catalog.Plans.GetLatest().Contracts[1].ReservedRPS, "%s, offset %v", name, offset)
		}
	}
}

func TestChangeWaitsForAPendingIncreaseButNotForAShortfall(t *testing.T) {
	c := newFullCluster(t, 0)
	require.NoError(t, c.setFloors(100, 300))
	require.ErrorIs(t, c.step(buildFloorChange(50, 300)), control.ErrDeferred)
	c.alive[0] = false
	c.run(2 * time.Second)
	require.Positive(t, c.catalog.Models[0].GetShortfallRPS())
	require.NoError(t, c.step(control.ApplyTenants([]control.TenantSpec{{Name: "t0", Contracts: []control.ContractSpec{
		{Model: "sim", FloorRPS: 100, Deadline: 2 * time.Second}}}}, false)), "a change that lowers no floor")
	submittedAt := c.now
	require.NoError(t, c.setFloors(50, 250))
	require.Less(t, c.now.Sub(submittedAt), catalog.ReservationLease, "a decrease waits only for its donor's lease")
}

func TestAbandonedMoveEndsNoLease(t *testing.T) {
	c := newFullCluster(t, 0)
	require.ErrorIs(t, c.step(buildFloorChange(100, 300)), control.ErrDeferred)
	for range 30 {
		previousEnd := c.catalog.GetLeaseEnd(0)
		c.run(control.StepInterval)
		require.GreaterOrEqual(t, c.catalog.GetLeaseEnd(0), max(previousEnd, c.now.Add(1400*time.Millisecond)))
	}
	require.Equal(t, c.now.Add(catalog.ReservationLease), c.catalog.GetLeaseEnd(0))
	require.Equal(t, []uint32{300, 100}, c.getReservations())
}

func TestDecreaseAloneIsNotDeferred(t *testing.T) {
	require.NoError(t, newFullCluster(t, 0).step(buildFloorChange(200, 100)))
}

func TestDecreaseThatEndsAShortfallIsReservedBeforeItBegins(t *testing.T) {
	for offset := time.Duration(0); offset < time.Second; offset += control.StepInterval {
		c := newFullCluster(t, offset)
		c.alive[0] = false
		c.run(6 * time.Second)
		require.Equal(t, []uint32{225, 75}, c.getReservations())
		require.NoError(t, c.setFloors(200, 100))
		start := c.catalog.Plans.GetLatest().From.Start()
		require.LessOrEqual(t, start.Sub(c.now), 2*time.Second, "offset %v", offset)
		c.run(start.Sub(c.now) - 2*control.StepInterval)
		require.EqualValues(t, 100, c.catalog.Plans.GetLatest().Contracts[1].ReservedRPS, "offset %v", offset)
	}
}

package control_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// acknowledgePlans makes a shard report the current plans and a seal for them, and takes one step.
func (c *cluster) acknowledgePlans(shard protocol.ShardID) {
	report := protocol.ShardReport{Shard: shard, PlansVersion: c.catalog.PlansVersion, Epoch: c.catalog.Restore.Epoch}
	if moving := c.catalog.Ownerships.FindMoving(); moving != nil {
		report.Seal = protocol.Seal{PlansVersion: moving.PlansVersion, LastWindow: c.now.Window()}
	}
	c.leader.HandleShardReport(report)
	c.run(c.interval)
}

func TestMoveWaitsForEachShardAcrossElections(t *testing.T) {
	c := newFullCluster(t, 0)
	require.NoError(t, c.step(control.MoveTenant("t0", 1)))
	require.ErrorIs(t, c.step(control.MoveTenant("t1", 0)), control.ErrDeferred)
	require.ErrorIs(t, c.step(buildFloorChange(100, 300)), control.ErrDeferred)
	c.acknowledgePlans(0)
	require.Zero(t, c.catalog.GetTenant(1).Shard, "the target is not prepared")
	c.elect()
	c.acknowledgePlans(1)
	require.EqualValues(t, 1, c.catalog.GetTenant(1).Shard)
	c.elect()
	c.run(2 * control.PrepareTimeout)
	require.Equal(t, catalog.OwnerSealing, c.catalog.Ownerships.GetOwners(1)[0].State, "no timeout replaces the seal")
	c.acknowledgePlans(0)
	require.Equal(t, catalog.OwnerSealed, c.catalog.Ownerships.GetOwners(1)[0].State)
	c.run(c.catalog.Settings.RequestIDRetention + protocol.MaxAttemptAge + time.Second)
	require.Equal(t, catalog.OwnerExpired, c.catalog.Ownerships.GetOwners(1)[0].State)
}

func TestMoveToASilentShardIsCancelled(t *testing.T) {
	c := newFullCluster(t, 0)
	require.NoError(t, c.step(control.MoveTenant("t0", 1)))
	c.run(control.PrepareTimeout + c.interval)
	require.Equal(t, []catalog.Owner{{Shard: 0}}, c.catalog.Ownerships.GetOwners(1))
	require.NoError(t, c.step(control.MoveTenant("t1", 0)))
}

func TestDecreaseOfAMovingTenantNeedsBothShards(t *testing.T) {
	for _, first := range []protocol.ShardID{0, 1} {
		c := newFullCluster(t, 0)
		require.NoError(t, c.step(control.MoveTenant("t0", 1)))
		require.NoError(t, c.step(drainWorkers(true, "w0")))
		c.acknowledgePlans(first)
		require.Equal(t, catalog.MovingShard, c.catalog.PendingDecreases[len(c.catalog.PendingDecreases)-1].Shard)
		c.acknowledgePlans(1 - first)
		require.Empty(t, c.catalog.PendingDecreases)
	}
}

func TestLargestRequestIDRetentionExpiresNoOwner(t *testing.T) {
	c := newFullCluster(t, 0)
	settings := catalog.DefaultSettings
	settings.RequestIDRetention = math.MaxInt64
	require.NoError(t, c.step(control.SetSettings(settings)))
	require.NoError(t, c.step(control.MoveTenant("t0", 1)))
	c.acknowledgePlans(1)
	c.acknowledgePlans(0)
	c.run(time.Minute)
	require.Equal(t, catalog.OwnerSealed, c.catalog.Ownerships.GetOwners(1)[0].State)
}

func TestFormerOwnerOutlastsItsUnfetchedResults(t *testing.T) {
	const timeout, resultRetention = 30 * time.Second, 2 * time.Minute
	c := newFullCluster(t, 0)
	c.catalog.Settings.RequestTimeout, c.catalog.Settings.RequestIDRetention = timeout, timeout
	c.registerWorker(resultRetention)
	require.NoError(t, c.step(control.MoveTenant("t0", 1)))
	c.acknowledgePlans(1)
	c.acknowledgePlans(0)
	c.run(timeout + resultRetention)
	require.Equal(t, catalog.OwnerSealed, c.catalog.Ownerships.GetOwners(1)[0].State)
	c.run(protocol.MaxAttemptAge + 2*time.Second)
	require.Equal(t, catalog.OwnerExpired, c.catalog.Ownerships.GetOwners(1)[0].State)
}

func TestFormerOwnerOutlastsAResultFromBeforeADecreaseOfTheTimeout(t *testing.T) {
	const timeout, resultRetention = time.Minute, time.Minute
	c := newFullCluster(t, 0)
	c.catalog.Settings.RequestTimeout, c.catalog.Settings.RequestIDRetention = timeout, timeout
	c.registerWorker(resultRetention)
	require.NoError(t, c.step(control.MoveTenant("t0", 1)))
	c.acknowledgePlans(1)
	c.acknowledgePlans(0)
	c.run(timeout) // A ticket of the former owner can complete now.
	settings := catalog.Settings{RequestTimeout: time.Second, QueueTimeout: time.Second, RequestIDRetention: timeout}
	require.NoError(t, c.step(control.SetSettings(settings)))
	c.run(resultRetention)
	require.Equal(t, catalog.OwnerSealed, c.catalog.Ownerships.GetOwners(1)[0].State)
	c.run(protocol.MaxAttemptAge + catalog.ReservationLease + 2*time.Second)
	require.Equal(t, catalog.OwnerExpired, c.catalog.Ownerships.GetOwners(1)[0].State)
}

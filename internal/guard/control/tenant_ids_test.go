package control_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestLostShardBlocksNoNewTenant(t *testing.T) {
	require.NoError(t, newClusterWithLostShard(t).createTenant())
}

func TestNewTenantAvoidsAnUnmergedShard(t *testing.T) {
	for merged := range protocol.ShardID(2) {
		c := newFullCluster(t, 0)
		c.restoreCatalog(c.catalog)
		c.mergePlans(merged, c.catalog)
		c.run(control.ShardReportTimeout)
		require.NoError(t, c.step(control.AcknowledgeRestore))
		require.NoError(t, c.createTenant())
		require.Equal(t, merged, c.catalog.FindTenant("new").Shard)
	}
}

func TestHistoriesWithoutAShardsReportShareNoTenantID(t *testing.T) {
	c := newFullCluster(t, 0)
	backup, epoch, lastID := c.catalog, protocol.ClusterEpoch(0), c.catalog.GetLastTenantID()
	specs := make([]control.TenantSpec, 1000)
	for index := range specs {
		specs[index].Name = fmt.Sprint("new-", index)
	}
	for _, hasAllReports := range []bool{true, false, false} {
		c.catalog, epoch = backup, epoch.Next(c.now.UTC().AddDate(0, 0, -1), false) // One guard's clock is slow.
		c.elect()
		require.NoError(t, c.step(control.StartEpoch(protocol.ControlGroup, epoch)))
		c.acknowledgePlans(0)
		if hasAllReports {
			c.acknowledgePlans(1)
			require.NoError(t, c.step(control.ApplyTenants(specs, false)))
		} else {
			c.run(control.ShardReportTimeout)
			require.ErrorContains(t, c.step(control.ApplyTenants(specs, false)), "retry in 8m")
			require.NoError(t, c.step(control.ApplyTenants(specs[:10], false)))
			require.ErrorIs(t, c.step(control.ApplyTenants(specs[:16], false)), control.ErrDeferred)
		}
		require.Greater(t, c.catalog.FindTenant("new-0").ID, lastID)
		lastID = c.catalog.GetLastTenantID()
	}
}

func TestWorkersNewModelHasNoIDOfASkippedShard(t *testing.T) {
	const lostID protocol.ModelID = 1
	c := newCluster(t, 2, 0)
	c.restoreCatalog(c.catalog)
	c.acknowledgePlans(0)
	require.NoError(t, c.step(control.AcknowledgeRestore))
	c.alive = []bool{true}
	c.run(2 * control.ShardReportTimeout)
	require.NotEqual(t, lostID, c.catalog.FindModel("sim").ID)
}

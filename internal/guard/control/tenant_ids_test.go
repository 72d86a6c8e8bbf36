package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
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

func buildTenantSpecs(count int) []control.TenantSpec {
	specs := make([]control.TenantSpec, count)
	for index := range specs {
		specs[index].Name = fmt.Sprint("new-", index)
	}
	return specs
}

func TestHistoriesWithoutAShardsReportShareNoTenantID(t *testing.T) {
	for _, clockError := range []time.Duration{-24 * time.Hour, 0, 24 * time.Hour} { // One guard's clock dates the epoch.
		c, specs := newFullCluster(t, 0), buildTenantSpecs(1000)
		backup, epoch, lastID := c.catalog, protocol.ClusterEpoch(0), c.catalog.GetLastTenantID()
		for _, hasAllReports := range []bool{true, true, false, false, true} {
			c.catalog, epoch = backup, epoch.Next(c.now.Add(clockError).UTC(), false)
			c.elect()
			require.NoError(t, c.step(control.StartEpoch(protocol.ControlGroup, epoch)))
			c.acknowledgePlans(0)
			if hasAllReports {
				c.acknowledgePlans(1)
			}
			c.run(control.ShardReportTimeout)
			require.ErrorContains(t, c.step(control.ApplyTenants(specs, false)), "retry in 8m")
			_, err := control.Preview(c.catalog, c.now, control.ApplyTenants(specs, false))
			require.ErrorContains(t, err, "retry in 8m")
			require.NoError(t, c.step(control.ApplyTenants(specs[:10], false)))
			require.ErrorIs(t, c.step(control.ApplyTenants(specs[:16], false)), control.ErrDeferred)
			require.Greater(t, c.catalog.FindTenant("new-0").ID, lastID)
			lastID = c.catalog.GetLastTenantID()
		}
		c.now = c.now.Add(500 * time.Second)
		require.NoError(t, c.step(control.ApplyTenants(specs, false)))
	}
}

// resumeWithAllReports resumes from backup while the wall clocks read wall, and runs for 2 s.
func (c *cluster) resumeWithAllReports(backup *catalog.Catalog, wall protocol.Time) {
	c.catalog, c.now = backup, max(backup.Time, wall)
	c.elect()
	require.NoError(c.t, c.step(control.StartEpoch(protocol.ControlGroup, backup.Restore.Epoch.Next(wall.UTC(), false))))
	c.acknowledgePlans(0)
	c.acknowledgePlans(1)
	c.run(2 * time.Second)
}

func TestRestoresAfterAMissingReportShareNoTenantID(t *testing.T) {
	c := newClusterWithLostShard(t)
	require.NoError(t, c.step(control.ApplyTenants(buildTenantSpecs(1), false)))
	backup := c.catalog
	for range 2 {
		lastID := c.catalog.GetLastTenantID()
		c.resumeWithAllReports(backup, c.now)
		require.NoError(t, c.createTenant())
		require.Greater(t, c.catalog.GetLastTenantID(), lastID)
	}
}

func TestRestoreAheadOfTheWallClocksDelaysNewTenantsAndModels(t *testing.T) {
	c := newCluster(t, 2, 0)
	require.NoError(t, c.step(nil))
	wall := c.now.Add(-2 * time.Hour)
	c.resumeWithAllReports(c.catalog, wall)
	c.leader.WallTime = wall
	c.alive = []bool{true}
	c.run(time.Second)
	require.ErrorContains(t, c.createTenant(), "retry in 2h")
	require.Nil(t, c.catalog.FindModel("sim"))
	c.leader.WallTime = c.now
	c.run(time.Second)
	require.NoError(t, c.createTenant())
	require.NotNil(t, c.catalog.FindModel("sim"))
}

func TestRestoresAheadOfTheWallClocksShareNoKeyID(t *testing.T) {
	c := newFullCluster(t, 0)
	backup := c.catalog
	for _, lead := range []time.Duration{2 * time.Hour, 2*time.Hour - time.Second} {
		lastID := c.catalog.GetLastKeyID()
		c.resumeWithAllReports(backup, backup.Time.Add(-lead))
		require.NoError(t, c.step(control.CreateKeys([]catalog.Key{{Hash: catalog.SecretHash{7}}})))
		require.Greater(t, c.catalog.GetLastKeyID(), lastID)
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

package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const restoredEpoch = 3

func (c *cluster) restoreCatalog(backup *catalog.Catalog) {
	c.catalog = backup
	c.elect()
	require.NoError(c.t, c.step(control.StartEpoch(protocol.ControlGroup, restoredEpoch)))
}

// mergePlans acts as a shard whose log has the plans of logged.
func (c *cluster) mergePlans(shard protocol.ShardID, logged *catalog.Catalog) {
	plans := &control.ShardPlans{Version: logged.PlansVersion, Ownerships: logged.Ownerships}
	require.NoError(c.t, c.step(control.MergeShardPlans(plans)))
	require.True(c.t, plans.IsMerged(c.catalog))
	require.Greater(c.t, c.catalog.PlansVersion, logged.PlansVersion)
	c.acknowledgePlans(shard)
}

// moveTenant moves t0, and returns the catalog after each of the move's three changes.
func (c *cluster) moveTenant(source, target protocol.ShardID) []*catalog.Catalog {
	require.NoError(c.t, c.step(control.MoveTenant("t0", target)))
	history := []*catalog.Catalog{c.catalog}
	for _, shard := range []protocol.ShardID{target, source} {
		c.acknowledgePlans(shard)
		history = append(history, c.catalog)
	}
	return history
}

func TestRestoredCatalogContinuesFromTheLatestMoveOfAnyShard(t *testing.T) {
	c := newFullCluster(t, 0)
	history := []*catalog.Catalog{c.catalog}
	history = slices.Concat(history, c.moveTenant(0, 1), c.moveTenant(1, 0))
	endTime, expectedShards := c.now, []protocol.ShardID{0, 1, 1, 1, 0, 0, 0}
	for backupIndex, backup := range history {
		for firstIndex, first := range history {
			for secondIndex, second := range history {
				c.now = endTime // Otherwise PrepareTimeout cancels a move whose source is still active.
				c.restoreCatalog(backup)
				c.mergePlans(0, first)
				c.acknowledgePlans(0)
				c.mergePlans(1, second)
				for _, shard := range []protocol.ShardID{0, 1, 0} {
					c.acknowledgePlans(shard)
				}
				indexes := []int{backupIndex, firstIndex, secondIndex}
				require.Nil(t, c.catalog.Ownerships.FindMoving(), "%v", indexes)
				require.Equal(t, expectedShards[slices.Max(indexes)], c.catalog.GetTenant(1).Shard, "%v", indexes)
				require.Equal(t, slices.Max(indexes) > 0, len(c.catalog.Ownerships.GetOwners(1)) == 2, "%v", indexes)
			}
		}
	}
}

func TestTenantReturnsFromAShardThatARestoreHasLost(t *testing.T) {
	c := newFullCluster(t, 0)
	backup := c.catalog
	c.catalog = backup.Apply(backup.Snapshot())
	c.catalog.Shards = append(c.catalog.Shards, catalog.Shard{ID: 2})
	c.elect()
	for _, logged := range slices.Concat(c.moveTenant(0, 2), c.moveTenant(2, 0)) {
		c.restoreCatalog(backup)
		c.mergePlans(0, logged)
		c.mergePlans(1, logged)
		c.acknowledgePlans(0)
		owners := c.catalog.Ownerships.GetOwners(1)
		require.Equal(t, []catalog.Owner{{Sequence: 2}}, owners, "%v", logged.Ownerships)
		require.Zero(t, c.catalog.GetTenant(1).Shard)
	}
}

func TestChangesThatDependOnLostStateNeedEveryShard(t *testing.T) {
	c := newFullCluster(t, 0)
	require.NoError(t, c.step(control.PutMember(catalog.Member{Name: "guard-1", Address: "guard-1:7000"})))
	backup := c.catalog
	for _, command := range []control.Command{
		control.MoveTenant("t0", 1),
		control.AddShard(2, []protocol.MemberID{1}),
		control.CreateKeys([]catalog.Key{{Tenant: 1}}),
	} {
		c.restoreCatalog(backup)
		c.acknowledgePlans(0)
		c.leader.HandleShardReport(protocol.ShardReport{Shard: 1}) // Its leader still has the lost catalog.
		require.ErrorIs(t, c.step(command), control.ErrDeferred)
		c.run(control.ShardReportTimeout)
		require.ErrorContains(t, c.step(command), "shard-1 has not reported")
		require.True(t, control.MayHaveLostMoves(c.catalog))
		c.acknowledgePlans(1)
		require.False(t, control.MayHaveLostMoves(c.catalog))
		require.NoError(t, c.step(command))
	}
}

func TestRestoreNeverReusesAModelIDOfAShard(t *testing.T) {
	c := newCluster(t, 1, 0)
	c.restoreCatalog(c.catalog)
	c.alive = []bool{true}
	c.run(time.Second)
	require.Empty(t, c.catalog.Models)
	c.leader.HandleShardReport(protocol.ShardReport{Epoch: restoredEpoch, LastModelID: 2})
	c.run(time.Second)
	require.EqualValues(t, 3, c.catalog.FindModel("sim").ID)
	for _, model := range c.catalog.Models {
		require.Equal(t, model.ID < 3, model.IsPlaceholder())
	}
}

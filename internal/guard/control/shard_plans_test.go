package control_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const restoredEpoch = 3

func (c *cluster) restoreCatalog(backup *catalog.Catalog) {
	c.catalog = backup
	c.elect()
	require.NoError(c.t, c.step(control.StartEpoch(protocol.ControlGroup, restoredEpoch)))
}

// shardLog is a log that ends with the plans, and at the time, of a catalog.
type shardLog struct{ *catalog.Catalog }

func (l shardLog) GetLoggedPlans() (uint64, catalog.Ownerships) { return l.PlansVersion, l.Ownerships }

func (shardLog) FindServedTenants() map[protocol.TenantID]bool { return nil }

func (l shardLog) ComputeSeal(*catalog.Ownership) protocol.Seal {
	return protocol.Seal{LastWindow: l.Time.Window(), LastEmbeddedWindow: l.Time.Window()}
}

// mergePlans acts as a shard whose log has the plans of logged.
func (c *cluster) mergePlans(shard protocol.ShardID, logged *catalog.Catalog) {
	plans := new(control.ShardPlans)
	require.NoError(c.t, codec.Decode(codec.Append(nil, control.NewShardPlans(c.catalog, shard, shardLog{logged})), plans))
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

// requireOwnersCover requires that the catalog leads each request to shard that logged, at endTime, leads to it.
func (c *cluster) requireOwnersCover(shard protocol.ShardID, logged *catalog.Catalog, endTime protocol.Time) {
	owners := c.catalog.ListOwners(c.catalog.GetTenant(1))
	require.Len(c.t, catalog.ListShards(owners), len(owners))
	for index, owner := range owners {
		require.Equal(c.t, index == len(owners)-1, owner.State == catalog.OwnerActive)
		require.Equal(c.t, index == len(owners)-1, owner.Shard == c.catalog.GetTenant(1).Shard)
		require.True(c.t, index == 0 || owners[index-1].Sequence < owner.Sequence)
	}
	for _, expected := range logged.Ownerships.GetOwners(1) {
		window := cmp.Or(expected.LastWindow, endTime.Window())
		require.True(c.t, expected.Shard != shard || slices.ContainsFunc(owners, func(owner catalog.Owner) bool {
			return owner.Shard == shard && owner.IsRequiredFor(window, window) && owner.IsRequiredFor(catalog.NoWindow, 0)
		}), "%v lacks %v", owners, expected)
	}
}

func TestRestoredCatalogKeepsEveryShardThatOwnedATenant(t *testing.T) {
	c := newFullCluster(t, 0)
	c.catalog.Settings.RequestIDRetention = time.Hour
	c.interval = time.Second // Each change has its own window.
	history := []*catalog.Catalog{c.catalog}
	history = slices.Concat(history, c.moveTenant(0, 1), c.moveTenant(1, 0), c.moveTenant(0, 1))
	endTime := c.now
	for _, backup := range history {
		for _, first := range history {
			for _, second := range history {
				c.now = endTime
				c.restoreCatalog(backup)
				c.mergePlans(0, first)
				c.acknowledgePlans(0)
				served := c.catalog // Shard-0 serves requests before shard-1 returns.
				c.mergePlans(1, second)
				for _, shard := range []protocol.ShardID{0, 1, 0, 1} {
					c.acknowledgePlans(shard)
				}
				require.Nil(t, c.catalog.Ownerships.FindMoving())
				c.requireOwnersCover(0, first, first.Time)
				c.requireOwnersCover(1, second, second.Time)
				if served.Ownerships.FindMoving() == nil {
					c.requireOwnersCover(0, served, served.Time)
					require.Equal(t, served.GetTenant(1).Shard, c.catalog.GetTenant(1).Shard)
				}
			}
		}
	}
}

func TestRestoreOfALaterCatalogKeepsRequestsSinceAnEarlierRestore(t *testing.T) {
	c := newFullCluster(t, 0)
	logged := *c.catalog
	c.moveTenant(0, 1)
	c.run(time.Minute)
	logged.Time = c.now
	c.restoreCatalog(c.catalog)
	c.mergePlans(0, &logged)
	require.True(t, c.catalog.Ownerships.GetOwners(1)[0].IsRequiredFor(catalog.NoWindow, logged.Time.Window()))
}

// newClusterWithLostShard returns an acknowledged restore without shard-1, which t0 has left.
func newClusterWithLostShard(t *testing.T) *cluster {
	c := newFullCluster(t, 0)
	require.NoError(t, c.step(control.PutMember(catalog.Member{Name: "guard-1", Address: "guard-1:7000"})))
	c.catalog.Settings.RequestIDRetention = time.Hour
	c.moveTenant(0, 1)
	c.moveTenant(1, 0)
	c.restoreCatalog(c.catalog)
	c.acknowledgePlans(0)
	c.run(control.ShardReportTimeout)
	require.NoError(t, c.step(control.AcknowledgeRestore))
	return c
}

func addModel(current *catalog.Catalog, change *catalog.Change) error {
	change.Models = []catalog.Model{{ID: protocol.ModelID(len(current.Models) + 1), Name: "new"}}
	return nil
}

func (c *cluster) createTenant() error {
	return c.step(control.ApplyTenants([]control.TenantSpec{{Name: "new"}}, false))
}

func TestLostShardBlocksNoExpiryMoveShardOrModel(t *testing.T) {
	c := newClusterWithLostShard(t)
	require.NoError(t, c.step(addModel))
	require.NoError(t, c.step(control.AddShard(2, []protocol.MemberID{1})))
	c.leader.HandleShardReport(protocol.ShardReport{Shard: 2, CreatedBy: 1, Epoch: restoredEpoch})
	elapsed := c.catalog.Settings.RequestIDRetention + time.Minute
	c.now = c.now.Add(elapsed)
	c.catalog.Time, c.catalog.Elapsed = c.now, c.catalog.Elapsed+elapsed
	c.run(time.Second)
	require.Equal(t, catalog.OwnerExpired, c.catalog.Ownerships.GetOwners(1)[0].State)
	c.moveTenant(0, 2)
	require.Nil(t, c.catalog.Ownerships.FindMoving())
	require.EqualValues(t, 2, c.catalog.GetTenant(1).Shard)
}

func TestPendingShardBlocksNewTenantsOnlyAfterALoss(t *testing.T) {
	for _, epoch := range []protocol.ClusterEpoch{restoredEpoch - 1, restoredEpoch} {
		c := newCluster(t, 1, 1)
		require.NoError(t, c.step(control.PutMember(catalog.Member{Name: "guard-1", Address: "guard-1:7000"})))
		require.NoError(t, c.step(control.AddShard(1, []protocol.MemberID{1})))
		require.NoError(t, c.step(control.StartEpoch(protocol.ControlGroup, epoch)))
		c.acknowledgePlans(0)
		c.run(control.ShardReportTimeout)
		require.Equal(t, epoch == restoredEpoch, c.createTenant() != nil, "epoch %d", epoch)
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
		owners := c.catalog.ListOwners(c.catalog.GetTenant(1))
		require.Equal(t, []catalog.Owner{{Shard: 0}}, owners, "%v", logged.Ownerships)
		require.Zero(t, c.catalog.GetTenant(1).Shard)
	}
}

func TestChangesThatDependOnLostStateNeedEveryShard(t *testing.T) {
	c := newFullCluster(t, 0)
	backup := c.catalog
	for _, command := range []control.Command{
		addModel,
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
	c.leader.HandleShardReport(protocol.ShardReport{Epoch: restoredEpoch, UnknownModels: []protocol.ModelID{1, 2}})
	c.run(time.Second)
	require.Len(t, c.catalog.Models, 3)
	require.Greater(t, c.catalog.FindModel("sim").ID, protocol.ModelID(2))
	for _, model := range c.catalog.Models {
		require.Equal(t, model.ID < 3, model.IsPlaceholder())
	}
}

func TestUnmergedShardMayHaveOnlyRequestIDsOfTheLostHistory(t *testing.T) {
	c := newFullCluster(t, 0)
	const retention = 2 * time.Hour
	c.catalog.Settings.RequestIDRetention = retention
	backup := c.catalog
	require.NoError(t, c.step(control.StartEpoch(protocol.ShardID(0).Group(), restoredEpoch)))
	require.Empty(t, c.catalog.UnmergedShards, "the control group has lost nothing")

	c.restoreCatalog(backup)
	resumedAt := c.catalog.Restore.ResumedAt
	c.mergePlans(0, backup)
	require.NoError(t, c.step(control.MergeShardPlans(control.NewShardPlans(backup, 1, shardLog{backup}))))
	require.NoError(t, c.step(control.AcknowledgeRestore))
	require.NoError(t, c.step(control.StartEpoch(protocol.ShardID(0).Group(), restoredEpoch+2)))
	lastEmbedded := resumedAt.Add(time.Hour).Window()
	mayHave := func(tenant protocol.TenantID, embedded protocol.Window, now protocol.Time) bool {
		later := *c.catalog
		later.Time, later.Elapsed = now, later.Elapsed+now.Sub(later.Time)
		return later.MayUnmergedShardHaveRequestID(tenant, embedded, now)
	}
	require.True(t, c.catalog.MayUnmergedShardHaveRequestID(1, 0, resumedAt.Add(48*time.Hour)), "a clock step")
	require.True(t, mayHave(1, 0, resumedAt.Add(retention)))
	require.False(t, mayHave(1, 0, resumedAt.Add(retention+time.Minute)))
	require.True(t, mayHave(1, lastEmbedded, resumedAt.Add(retention+time.Hour)))
	require.True(t, mayHave(1, lastEmbedded+1e6, resumedAt.Add(retention+time.Hour)))
	require.False(t, mayHave(1, lastEmbedded+1e6, resumedAt.Add(retention+time.Hour+time.Minute)))
	require.False(t, mayHave(backup.GetLastTenantID()+1, 0, resumedAt))
	c.mergePlans(1, backup)
	require.False(t, c.catalog.MayUnmergedShardHaveRequestID(1, 0, resumedAt))
}

package shards_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// nineGuardsCondition is needed so that no election disturbs the placement that the test depends on.
const nineGuardsCondition = "with cores for nine guards"

// findShardWithout returns a shard that has no replica on the guard with that name.
func (c *cluster) findShardWithout(status *admin.Status, name string) admin.ShardStatus {
	index := slices.IndexFunc(status.Shards, func(shard admin.ShardStatus) bool {
		return !slices.ContainsFunc(shard.Replicas, func(replica admin.ReplicaStatus) bool { return replica.Name == name })
	})
	require.NotEqual(c, -1, index)
	return status.Shards[index]
}

func TestShardTwoRelaysFromTheControlLeaderAdmits(t *testing.T) {
	const reason = "the shard admitted no request"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		c := startCluster(t, 9, 3, 2)
		tenant := c.applyFloors(10)[0]
		status := c.waitForStatus(isHealthy)
		shard := c.findShardWithout(status, status.Control.Leader)
		require.NoError(t, c.admin.MoveTenant(t.Context(), tenant, shard.ID))
		var first, second string // the relays from the control leader; first has a replica of the shard
		var nonVoters []string
		for _, replica := range status.Control.Replicas {
			switch {
			case replica.State != "voter":
				nonVoters = append(nonVoters, replica.Name)
			case slices.ContainsFunc(shard.Replicas, func(r admin.ReplicaStatus) bool { return r.Name == replica.Name }):
				first = replica.Name
			case replica.Name != status.Control.Leader:
				second = replica.Name
			}
		}
		for _, name := range nonVoters {
			c.partitionGuards(name, status.Control.Leader)
			c.partitionGuards(name, first)
		}
		c.partitionGuards(second, status.Control.Leader)
		time.Sleep(5 * time.Second) // This outlasts the shard's lease.
		require.Equal(t, http.StatusAccepted, c.submitAsync(tenant, uuid.NewString(), shortTokens).statusCode, reason)
	})
}

func TestMovedTenantOutlivesItsFormerShard(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, nineGuardsCondition, func(t *testing.T) {
		c := startCluster(t, 9, 3, 2)
		tenant := c.applyFloors(10)[0]
		status := c.waitForStatus(isHealthy)
		former := c.findShardWithout(status, status.Control.Leader)
		require.NoError(t, c.admin.MoveTenant(t.Context(), tenant, former.ID))
		require.Equal(t, http.StatusAccepted, c.submitAsync(tenant, uuid.NewString(), shortTokens).statusCode)
		require.NoError(t, c.admin.MoveTenant(t.Context(), tenant, c.findShardWithout(status, former.Leader).ID))
		for _, replica := range former.Replicas[:2] {
			require.NoError(t, c.KillNode(replica.Name))
		}
		require.Equal(t, http.StatusAccepted, c.submitAsync(tenant, uuid.NewString(), shortTokens).statusCode)
	})
}

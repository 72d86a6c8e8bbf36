package shards_test

import (
	"net/http"
	"slices"
	"testing"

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

func TestMovedTenantOutlivesItsFormerShard(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, nineGuardsCondition, func(t *testing.T) {
		c := startCluster(t, 9, 3, 2)
		tenant := c.applyFloors(10)[0]
		status := c.waitForStatus(isHealthy)
		former := c.findShardWithout(status, status.Control.Leader)
		require.NoError(t, c.admin.MoveTenant(t.Context(), tenant, former.ID))
		require.Equal(t, http.StatusAccepted, c.submitAsync(tenant, uuid.NewString(), shortTokens).statusCode)
		require.NoError(t, c.admin.MoveTenant(t.Context(), tenant, c.findShardWithout(status, former.Leader).ID))
		for _, replica := range former.Replicas {
			require.NoError(t, c.KillNode(replica.Name))
		}
		require.Equal(t, http.StatusAccepted, c.submitAsync(tenant, uuid.NewString(), shortTokens).statusCode)
	})
}

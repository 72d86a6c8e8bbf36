package shards_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/ops"
)

// loadDuration includes at least one whole window.
const loadDuration = 2 * time.Second

func TestFloorsHoldWhileContractsChangeWorkersDieAndLeadersFail(t *testing.T) {
	c := startCluster(t, 3, 2, 4)
	tenants := c.applyFloors(20, 10)
	stop := c.offerLoad(shortTokens, tenants...)

	// The floors equal the remaining capacity, so the raise on one shard needs the decrease on the other.
	require.NoError(t, c.KillNode("worker-4"))
	leader := c.waitForStatus(isHealthy).Control.Leader
	require.NoError(t, c.KillNode(leader))
	c.waitForStatus(func(status *admin.Status) bool { return status.Models[0].LiveCapacityRPS == 3*workerRPS })
	c.applyFloors(5, 25)
	require.NoError(t, c.RestartNode(leader))
	require.NoError(t, c.KillNode(c.waitForStatus(isHealthy).Shards[1].Leader))
	c.applyFloors(18, 12)
	time.Sleep(loadDuration)

	stop()
	c.assertExactFloors(tenants...)
	c.assertAuditOverAllShards()
}

func TestOutageOfOneShardLeavesOthersAloneAndReturnsItsSlots(t *testing.T) {
	c := startCluster(t, 9, 3, 3)
	c.applyFloors(2, 2, 2)
	status := c.waitForStatus(isHealthy)
	tenants := listTenantsByShard(status)
	others := slices.Concat(tenants[1], tenants[2])
	require.Len(t, others, 2)
	stop := c.offerLoad(shortTokens, others...)
	for _, replica := range status.Shards[0].Replicas[:2] {
		require.NoError(t, c.KillNode(replica.Name))
	}
	c.offerLoad(shortTokens, tenants[0]...)
	require.Eventually(t, func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.unavailable[tenants[0][0]] > 0
	}, waitTimeout, pollInterval)
	stop()
	c.assertExactFloors(others...)

	c.offerLoad(longTokens, others...)
	c.waitForStatus(hasBusyWorkers)
}

// partitionGuards blocks the link between two guards in both directions.
func (c *cluster) partitionGuards(name, peer string) {
	url := c.GetFile().FindNode(name).OpsURL + "/partitions/" + peer + "?peer=" + peer
	_, err := ops.Call(c.Context(), waitTimeout, ops.Request{Method: http.MethodPut, URL: url})
	require.NoError(c, err)
}

func TestShardLeaderCutOffFromTheControlLeaderHandsOver(t *testing.T) {
	c := startCluster(t, 9, 3, 1) // With fewer guards, the control leader can lead every shard.
	status := c.waitForStatus(isHealthy)
	endpoints := []string{status.Control.Leader, c.findShardWithout(status, status.Control.Leader).Leader}
	c.partitionGuards(endpoints[0], endpoints[1])
	c.waitForStatus(func(status *admin.Status) bool {
		return status.Control.Leader != "" && !slices.ContainsFunc(status.Shards, func(shard admin.ShardStatus) bool {
			return shard.Leader == "" || shard.Leader != status.Control.Leader &&
				slices.Contains(endpoints, shard.Leader) && slices.Contains(endpoints, status.Control.Leader)
		})
	})
}

func TestShardCutOffFromOnlyTheControlLeaderKeepsItsFloors(t *testing.T) {
	c := startCluster(t, 9, 3, 2)
	tenant := c.applyFloors(10)[0]
	status := c.waitForStatus(isHealthy)
	shard := c.findShardWithout(status, status.Control.Leader)
	require.NoError(t, c.admin.MoveTenant(t.Context(), tenant, shard.ID))
	for _, replica := range shard.Replicas {
		c.partitionGuards(replica.Name, status.Control.Leader)
	}
	stop := c.offerLoad(shortTokens, tenant)
	time.Sleep(8 * time.Second) // This outlasts the shard's lease and the gateway's --decision-timeout.
	stop()
	c.assertExactFloors(tenant)
}

// startClusterWithControlSnapshots starts 9 guards whose first control entries leave the leader's memory.
func startClusterWithControlSnapshots(t *testing.T) *cluster {
	c := startCluster(t, 9, 3, 2, "--segment-bytes", "65536")
	for range 8 {
		_, err := c.admin.CreateKeys(t.Context(), admin.APIKeys, slices.Repeat([]admin.KeySpec{{Tenant: "flood"}}, 400)...)
		require.NoError(t, err)
	}
	return c
}

// restartWithoutControlLog restarts a guard without its control replica, and waits until it has received a snapshot.
func (c *cluster) restartWithoutControlLog(name string) {
	node := c.GetFile().FindNode(name)
	require.NoError(c, c.KillNode(name))
	directory := filepath.Join(node.DataDirectory, "control")
	require.DirExists(c, directory)
	require.NoError(c, os.RemoveAll(directory))
	require.NoError(c, c.RestartNode(name))
	require.EventuallyWithT(c, func(collect *assert.CollectT) {
		output, err := os.ReadFile(node.LogFile)
		require.NoError(collect, err)
		require.Regexp(collect, "(?s)snapshot received.*replica has caught up", string(output))
	}, waitTimeout, pollInterval)
}

func TestShardCutOffFromTheControlLeaderRecoversItsControlLogs(t *testing.T) {
	c := startClusterWithControlSnapshots(t)
	tenant := c.applyFloors(10)[0]
	status := c.waitForStatus(isHealthy)
	shard := c.findShardWithout(status, status.Control.Leader)
	require.NoError(t, c.admin.MoveTenant(t.Context(), tenant, shard.ID))
	for _, replica := range shard.Replicas {
		c.partitionGuards(status.Control.Leader, replica.Name) // The leader keeps this across the replica's restart.
		c.restartWithoutControlLog(replica.Name)
	}
	require.Equal(t, http.StatusAccepted, c.submitAsync(tenant, uuid.NewString(), shortTokens).statusCode)
}

func TestShardTwoRelaysFromTheControlLeaderAdmits(t *testing.T) {
	c := startClusterWithControlSnapshots(t)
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
	require.Equal(t, http.StatusAccepted, c.submitAsync(tenant, uuid.NewString(), shortTokens).statusCode)

	c.partitionGuards(status.Control.Leader, nonVoters[0])
	c.partitionGuards(first, nonVoters[0])
	c.restartWithoutControlLog(nonVoters[0])
}

func TestOneShardUsesEverySlotUntilOthersNeedTheirFloors(t *testing.T) {
	c := startCluster(t, 3, 4, 2)
	tenants := c.applyFloors(5, 5, 5, 5)
	require.Len(
		t,
		listTenantsByShard(c.waitForStatus(isHealthy)),
		4,
		"two workers serve four shards, whose floors equal the capacity",
	)
	c.offerLoad(longTokens, "flood")
	c.waitForStatus(hasBusyWorkers)

	stop := c.offerLoad(shortTokens, tenants...)
	time.Sleep(loadDuration)
	stop()
	c.assertExactFloors(tenants...)
}

func TestAddedShardTakesNewTenants(t *testing.T) {
	c := startCluster(t, 3, 1, 2)
	stopFirst := c.offerLoad(shortTokens, c.applyFloors(10)...)
	_, err := c.admin.AddShard(t.Context(), admin.ShardPlacement{ID: 1})
	require.NoError(t, err)
	tenants := c.applyFloors(10, 6, 4)
	assert.Equal(t, map[int][]string{0: tenants[:1], 1: tenants[1:]}, listTenantsByShard(c.waitForStatus(isHealthy)))
	summary, err := c.admin.GetStatusSummary(t.Context())
	require.NoError(t, err)
	require.Len(t, summary.Shards, 2)
	assert.Positive(t, summary.Models[0].LiveCapacityRPS)
	assert.Zero(t, len(summary.Workers)+len(summary.Contracts)+len(summary.Tenants)+len(summary.Gateways))
	stop := c.offerLoad(shortTokens, tenants[1:]...)
	time.Sleep(loadDuration)

	stopFirst()
	stop()
	c.assertExactFloors(tenants...)
	c.assertAuditOverAllShards()
}

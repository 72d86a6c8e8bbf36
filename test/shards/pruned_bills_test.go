package shards_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/remote"
)

// assertBills checks the operator's bill of all time, which needs every shard's whole history or its rollups.
func (c *cluster) assertBills(tenant string) {
	remoteConfig, err := remote.NewConfig(c.GetFile())
	require.NoError(c, err)
	log, err := remote.Open(c.Context(), remoteConfig)
	require.NoError(c, err)
	usage, err := log.ComputeUsage(c.Context(), audit.Query{Tenant: tenant})
	require.NoError(c, err)
	assert.EqualValues(c, c.completions[tenant], usage.Tenants[0].BilledRequests)
}

func TestPrunedBillsSurviveAShardsRemovalARestoreAndALostFile(t *testing.T) {
	c := startCluster(t, 6, 2, 4, "--segment-bytes", "65536")
	require.NoError(t, c.admin.MoveTenant(t.Context(), "flood", 0))
	var directories []string
	for _, replica := range c.waitForStatus(isHealthy).Shards[0].Replicas {
		directories = append(directories, c.GetFile().FindNode(replica.Name).DataDirectory)
	}
	// A backup takes the entries after a replica's snapshot from its log, so that must be past the deleted segment.
	for slices.ContainsFunc(directories, func(directory string) bool {
		snapshots, _ := filepath.Glob(filepath.Join(directory, "shard-0", "snapshots", "*"))
		return len(snapshots) == 0
	}) {
		c.sendRequest(t.Context(), "flood", c.keys["flood"], shortTokens)
	}
	archive := t.TempDir()
	for _, directory := range directories {
		c.runCommand("audit", "archive", "--data-dir", directory, "--to", archive)
		c.runCommand("audit", "prune", "--data-dir", directory, "--archive", archive)
	}
	require.NoError(t, os.RemoveAll(archive))
	c.assertBills("flood")

	formerGuards, err := c.admin.RemoveShard(t.Context(), 0, func(string) {})
	require.NoError(t, err)
	c.assertBills("flood")
	usage := c.callGateway("flood", http.MethodGet, "/v1/usage?from=2020-01-01", "", http.Header{})
	assert.Equal(t, c.completions["flood"], usage.BilledRequests)

	c.removeGuards(formerGuards)
	c.restoreGuards()
	c.assertBills("flood")

	members := c.waitForStatus(isHealthy).Members
	damaged := c.GetFile().FindNode(members[0].Name)
	require.NoError(t, os.RemoveAll(filepath.Join(damaged.DataDirectory, "shard-0", "summaries")))
	require.NoError(t, c.RestartNode(damaged.Name))
	c.assertBills("flood")
	require.Eventually(t, audit.PrunedFiles(filepath.Join(damaged.DataDirectory, "shard-0")).IsComplete,
		waitTimeout, pollInterval)
}

package main

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
)

func TestBackupOfARunningIsolatedGuardFails(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--guards", "3", "--gateways", "1", "--workers", "1")
	guards := c.file.ListNodes(pki.RoleGuard)
	c.waitForDisk(guards[0].DataDirectory, 0)
	c.stopGuards(guards[:1])
	c.createKey("token", "create")
	c.stopGuards(guards[1:])
	c.startGuards(guards[:1])
	c.waitForStatus(func(status admin.Status) bool { return status.Stale })
	_, err := runCommand(t, "backup", "--data-dir", guards[0].DataDirectory, "--to", t.TempDir())
	require.ErrorContains(t, err, "may be stale")

	c.stopGuards(guards[:1])
	c.requireOffline("backup", "--data-dir", guards[0].DataDirectory, "--to", t.TempDir())
}

// The guard still follows the control group, which has other voters.
func TestBackupOfAGuardThatIsCutOffFromItsShardFails(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--guards", "6", "--shards", "1", "--gateways", "1", "--workers", "1")
	guards := c.file.ListNodes(pki.RoleGuard)
	c.stopGuards(guards[5:])
	c.startGuards(guards[5:], "--enable-fault-injection")
	c.waitForStatus(isHealthy)
	c.requireSuccess("shard", "add", "--replicas", "guard-4,guard-5,guard-6")
	waitForBackupResult := func(blockedPeers string, check func(*assert.CollectT, error)) {
		status, body := sendRequest(t, http.DefaultClient, http.MethodPut,
			guards[5].OpsURL+"/partitions/test?"+blockedPeers, "", "")
		require.Less(t, status, http.StatusMultipleChoices, body)
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			_, err := runCommand(t, "backup", "--data-dir", guards[5].DataDirectory, "--to", t.TempDir())
			check(collect, err)
		}, waitTimeout, pollInterval)
	}
	waitForBackupResult("peer=guard-4&peer=guard-5", func(collect *assert.CollectT, err error) {
		require.ErrorContains(collect, err, "is behind or has no leader")
	})
	waitForBackupResult("", func(collect *assert.CollectT, err error) { require.NoError(collect, err) })
}

package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
)

func TestArchiveWithoutAShardFailsVerification(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--guards", "4", "--shards", "1", "--gateways", "1", "--workers", "1")
	guards, archive := c.file.ListNodes(pki.RoleGuard), t.TempDir()
	c.requireSuccess("shard", "add", "--replicas", "guard-2,guard-3,guard-4")
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		command := newCommand(t, "audit", "archive", "--data-dir", guards[0].DataDirectory, "--to", archive)
		output, err := command.CombinedOutput()
		require.NoError(collect, err)
		assert.Contains(collect, string(output), "skipping shard-1")
		_, err = runCommand(t, "audit", "verify", "--archive", archive)
		require.ErrorContains(collect, err, "no --archive has shard-1")
	}, waitTimeout, pollInterval)
	c.requireFailure("no --archive has shard-1", "audit", "verify", "--archive", archive)
	c.requireOffline("audit", "verify", "--archive", archive, "--data-dir", guards[0].DataDirectory)

	c.requireOffline("audit", "archive", "--data-dir", guards[3].DataDirectory, "--to", archive)
	c.requireOffline("audit", "verify", "--archive", archive)
}

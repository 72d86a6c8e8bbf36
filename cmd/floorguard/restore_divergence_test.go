package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreRefusesBackupsWithDivergedTenants(t *testing.T) {
	t.Parallel()
	c, key := startDeployedCluster(t)
	backUpWithoutFirstShard := func() string {
		backup := c.backUpSecondGuard(0)
		require.NoError(t, os.RemoveAll(filepath.Join(backup, "shard-0")))
		return backup
	}
	c.requireSuccess("shard", "add")
	restored := c.backUpSecondGuard(0)
	c.requireSuccess("key", "create", "acme")
	compatible := c.backUpSecondGuard(0)
	c.requireSuccess("shard", "move", "acme", "1")
	moved, movedPartial := c.backUpSecondGuard(0), backUpWithoutFirstShard()
	c.restoreGuards([]int{1, 2, 3}, key, "--from", restored)
	latest, latestPartial := c.backUpSecondGuard(0), backUpWithoutFirstShard()

	restoreBackups := func(first, second string) error {
		_, err := runCommand(t, "restore", "--from", first, "--from", second, "--name", "guard-1", "--data-dir", t.TempDir())
		return err
	}
	require.ErrorContains(t, restoreBackups(moved, latestPartial), `tenant "acme" is on different shards`)
	require.ErrorContains(t, restoreBackups(latestPartial, moved), `tenant "acme" is on different shards`)
	require.NoError(t, restoreBackups(restored, latestPartial))
	require.NoError(t, restoreBackups(compatible, latestPartial))
	require.NoError(t, restoreBackups(restored, movedPartial), "the move is within one history")
	require.NoError(t, restoreBackups(moved, latest), "no log of the diverged backup is used")
}

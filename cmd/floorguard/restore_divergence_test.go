package main

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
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

// Version 0.2.0 continues a restored log without an epoch. So does this version if each replica keeps its identity
// file, which leaves the same entries as a downgrade and a second upgrade.
func TestUsageThatADowngradeLostIsNotFinal(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the lost period is final", func(t *testing.T) {
		c, key := startDeployedCluster(t)
		c.terminateGuards()
		copies := []string{t.TempDir(), t.TempDir(), t.TempDir()}
		for index, directory := range copies {
			replaceDirectory(t, directory, c.getDataDirectory(index+1))
			c.startGuard(index + 1)
		}
		c.waitForGateways(key)
		c.completeRequests(key, "lost", 5)
		end := time.Now().Unix() + 1
		for name, process := range c.processes {
			require.NoError(t, process.command.Process.Kill())
			require.Error(t, process.wait())
			delete(c.processes, name)
		}
		for index, directory := range copies {
			for _, name := range []string{"control/hot", "control/sealed", "control/snapshots",
				"shard-0/hot", "shard-0/sealed", "shard-0/snapshots", "shard-0-ids"} {
				replaceDirectory(t, filepath.Join(c.getDataDirectory(index+1), name), filepath.Join(directory, name))
			}
			c.startGuard(index + 1)
		}
		c.waitForStatus(func(status admin.Status) bool { return status.Shards[0].Leader != "" })
		var usage gjson.Result
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			usage = gjson.Parse(c.requireSuccess("usage", "--json", "--to", strconv.FormatInt(end, 10)))
			require.True(collect, usage.Get("final").Bool() || usage.Get("lost_data").Bool())
		}, waitTimeout, pollInterval)
		require.False(t, usage.Get("final").Bool(), "the lost period is final: %s", usage)
	})
}

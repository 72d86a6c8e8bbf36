package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
)

// The shard's log returns to an earlier state, while its request IDs and segments do not.
func TestRequestIDsFollowACutLog(t *testing.T) {
	t.Parallel()
	c, guards := startRestorableDev(t, 1)
	apiKey, shard, saved := c.file.APIKeys["acme"], filepath.Join(guards[0].DataDirectory, "shard-0"), t.TempDir()
	keptTickets := c.completeRequests(apiKey, "kept", 100)
	c.stopGuards(guards)
	replaceDirectory(t, saved, shard)
	c.startGuards(guards)
	c.waitUntilServing()
	lostTickets := c.completeRequests(apiKey, "lost", 400)
	c.stopGuards(guards)
	for _, name := range []string{"hot", "snapshots"} {
		replaceDirectory(t, filepath.Join(shard, name), filepath.Join(saved, name))
	}
	c.startGuards(guards, "--restored")
	c.recoverToken(guards[0])
	c.waitUntilServing()
	c.requireSuccess("restore", "acknowledge")
	c.waitForKey(apiKey, http.StatusOK)

	for prefix, tickets := range map[string][]string{"kept": keptTickets, "new": c.completeRequests(apiKey, "new", 200)} {
		for index, result := range c.sendCompletions(apiKey, prefix, len(tickets)) {
			require.Equal(t, tickets[index], result.ticket, "retry of %s-%d", prefix, index)
		}
	}
	for index, ticket := range c.completeRequests(apiKey, "lost", 400) {
		require.NotEqual(t, lostTickets[index], ticket, "the retry of lost-%d has a ticket that the log lacks", index)
	}
	c.requireSuccess("audit", "verify")
	c.requireSuccess("audit", "replay")
}

// addGuard starts a guard on an empty directory, and makes it a voter of every group.
func (c *testCluster) addGuard(name string, peer clusterfile.Node) {
	addresses := testsupport.FindFreeAddresses(c.T, 2)
	c.requireSuccess("cert", "issue", "--role", "guard", "--name", name)
	startProcess(c.T, "guard", "--credentials", filepath.Join(c.directory, name, "credentials"),
		"--data-dir", c.TempDir(), "--listen", addresses[0], "--admin-listen", addresses[1], "--peers", peer.Address)
	c.requireSuccess("member", "add", fmt.Sprintf("%s=%s,admin=%s", name, addresses[0], addresses[1]), "--timeout", "1m")
}

func TestFirstGuardRecoversFromGuardsThatItsDiskDoesNotName(t *testing.T) {
	t.Parallel()
	c, guards := startRestorableDev(t, 1)
	apiKey, saved := c.file.APIKeys["acme"], t.TempDir()
	c.stopGuards(guards)
	replaceDirectory(t, saved, guards[0].DataDirectory)
	c.startGuards(guards)
	c.waitUntilServing()
	c.addGuard("guard-2", guards[0])
	c.addGuard("guard-3", guards[0])
	c.waitForStatus(isHealthy)
	tickets := c.completeRequests(apiKey, "replicated", 50)

	c.stopGuards(guards)
	replaceDirectory(t, guards[0].DataDirectory, saved)
	c.startGuards(guards, "--restored")
	status := c.waitForStatus(func(status admin.Status) bool { return isHealthy(status) || status.Restore != nil })
	require.Nil(t, status.Restore)
	require.Len(t, status.Control.Replicas, 3)
	for index, result := range c.sendCompletions(apiKey, "replicated", len(tickets)) {
		require.Equal(t, tickets[index], result.ticket)
	}
}

// The guard runs with --restored. The new shard's directory is as an interrupted creation leaves it, and a file in
// it makes the next attempts fail.
func TestShardAdditionSurvivesAnInterruptedCreation(t *testing.T) {
	t.Parallel()
	c, guards := startRestorableDev(t, 1)
	c.stopGuards(guards)
	process := c.launchGuard(guards[0], "--restored")
	c.recoverToken(guards[0])
	c.waitUntilServing()
	c.requireSuccess("restore", "acknowledge")
	directory := filepath.Join(guards[0].DataDirectory, "shard-1")
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "hot"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "sealed"), nil, 0o600))

	addition := startProcess(t, "shard", "add", "--timeout", "1m",
		"--cluster", filepath.Join(c.directory, clusterfile.FileName))
	testsupport.WaitUntil(t, waitTimeout, pollInterval, "the creation has failed", func() bool {
		return strings.Contains(process.readOutput(), "will be retried")
	})
	require.NoError(t, os.Remove(filepath.Join(directory, "sealed")))
	require.NoError(t, addition.wait())
	status := c.waitForStatus(func(status admin.Status) bool {
		return len(status.Shards) == 2 && status.Shards[1].Leader != ""
	})
	require.Less(t, status.Shards[1].Term, status.Shards[0].Term, "the new shard starts no epoch")
}

func TestRepeatedShardAdditionFinishesThePendingShard(t *testing.T) {
	t.Parallel()
	c, guards := startRestorableDev(t, 1)
	blockingFile := filepath.Join(guards[0].DataDirectory, "shard-1", "sealed")
	require.NoError(t, os.MkdirAll(filepath.Dir(blockingFile), 0o700))
	require.NoError(t, os.WriteFile(blockingFile, nil, 0o600))
	arguments := []string{"shard", "add", "--cluster", filepath.Join(c.directory, clusterfile.FileName)}
	require.Error(t, startProcess(t, append(arguments, "--timeout", "3s")...).wait())
	c.waitForStatus(func(status admin.Status) bool { return len(status.Shards) == 2 })

	addition := startProcess(t, arguments...)
	testsupport.WaitUntil(t, waitTimeout, pollInterval, "the repeated command waits", func() bool {
		return strings.Contains(addition.readOutput(), "is being created")
	})
	require.NoError(t, os.Remove(blockingFile))
	require.NoError(t, addition.wait())
	require.Contains(t, addition.readOutput(), "Added shard-1 ")
	require.Contains(t, c.requireSuccess("shard", "add"), "Added shard-2 ")
}

func TestLeaderHandsOverWhenItsRequestIDArchiveCannotWrite(t *testing.T) {
	c := startDev(t, t.TempDir(), "--service-time-ms", "1", "--workers", "1")
	guards := c.file.ListNodes(pki.RoleGuard)
	c.stopGuards(guards)
	c.startGuards(guards, "--request-ids-in-memory", "1")
	leader := c.file.FindNode(c.waitUntilServing().Shards[0].Leader)
	// The temporary file of the manifest cannot be created while a directory that is not empty has its name.
	archive := filepath.Join(leader.DataDirectory, "shard-0-ids")
	require.NoError(t, os.MkdirAll(filepath.Join(archive, "current", "manifest.new", "child"), 0o700))

	c.completeRequests(c.file.APIKeys["acme"], "blocked", 1200) // The backlog holds 1,024 generations.
	c.waitForStatus(func(status admin.Status) bool {
		return status.Shards[0].Leader != "" && status.Shards[0].Leader != leader.Name
	})
	require.NoDirExists(t, filepath.Join(archive, "damaged"))
	// The rename is atomic. During os.RemoveAll, the guard can replace the emptied directory with its file.
	require.NoError(t, os.Rename(filepath.Join(archive, "current", "manifest.new"), filepath.Join(t.TempDir(), "removed")))
	c.waitForStatus(isHealthy)
}

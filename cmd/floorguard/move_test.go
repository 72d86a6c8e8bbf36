package main

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/pki"
)

// TestRestoreWithTheSourceFromBeforeAMove restores from two backups, so that the source has lost its seal.
func TestRestoreWithTheSourceFromBeforeAMove(t *testing.T) {
	t.Parallel()
	c := startDev(t, t.TempDir(), "--guards", "1", "--shards", "2", "--service-time-ms", "2")
	guards, key := c.file.ListNodes(pki.RoleGuard), c.file.APIKeys["acme"]
	dataDirectory, earlyBackup, lateBackup := guards[0].DataDirectory, t.TempDir(), t.TempDir()
	ticketsBefore := c.completeRequests(key, "before", 20)
	c.requireOffline("backup", "--data-dir", dataDirectory, "--to", earlyBackup)
	assert.Contains(t, c.requireSuccess("shard", "move", "acme", "1"), "is on shard-1")
	ticketsAfter := c.completeRequests(key, "after", 20)
	c.requireOffline("backup", "--data-dir", dataDirectory, "--to", lateBackup)

	c.stopGuards(guards)
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.RemoveAll(filepath.Join(lateBackup, "shard-0")))
	c.requireOffline("restore", "--from", earlyBackup, "--from", lateBackup, "--name", guards[0].Name,
		"--data-dir", dataDirectory)
	c.startGuards(guards)
	c.recoverToken(guards[0])
	c.waitUntilServing()
	c.requireSuccess("restore", "acknowledge")
	for _, gateway := range c.file.ListNodes(pki.RoleGateway) { // Each restarts in the new epoch.
		c.waitForCompletionStatusAt(gateway.URL, key, http.StatusOK)
	}

	for prefix, expected := range map[string][]string{"before": ticketsBefore, "after": ticketsAfter} {
		for index, replayed := range c.sendCompletions(key, prefix, len(expected)) {
			assert.Equal(t, expected[index], replayed.ticket, "%s-%d: %+v", prefix, index, replayed)
		}
	}
	assert.Regexp(t, "^1-", c.sendCompletions(key, "new", 1)[0].ticket)
	c.requireOffline("audit", "replay", "--data-dir", dataDirectory)
	assert.Regexp(t, `"type":"move".*"from_shard":0,"to_shard":1,"actor_key_id":1`,
		c.requireOffline("audit", "export", "--data-dir", dataDirectory, "--tenant", "acme"))
}

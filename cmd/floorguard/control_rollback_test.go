package main

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/pki"
)

// controlVoterCount is the count of guards, from the first, that vote in the control group and host shard-0.
const controlVoterCount = 3

// snapshotVoters copies the directories of the control voters. The result returns the stopped voters to those copies,
// and starts them.
func (c *testCluster) snapshotVoters(guards []clusterfile.Node) (rollBack func()) {
	voters, snapshot := guards[:controlVoterCount], c.TempDir()
	c.stopGuards(voters)
	for _, voter := range voters {
		replaceDirectory(c.T, filepath.Join(snapshot, voter.Name), voter.DataDirectory)
	}
	c.startGuards(voters)
	c.waitUntilNodesAreReady()
	return func() {
		for _, voter := range voters {
			replaceDirectory(c.T, voter.DataDirectory, filepath.Join(snapshot, voter.Name))
		}
		c.startGuards(voters, "--restored")
		c.recoverToken(voters[0])
	}
}

// waitUntilNodesAreReady is waitUntilServing for a cluster that has a shard with one voter.
func (c *testCluster) waitUntilNodesAreReady() {
	c.Helper()
	c.waitUntilServing("has 1 voter")
}

func (c *testCluster) waitUntilKeyIsServed(apiKey string) {
	c.waitUntilNodesAreReady()
	for _, gateway := range c.file.ListNodes(pki.RoleGateway) {
		c.waitForCompletionStatusAt(gateway.URL, apiKey, http.StatusOK)
	}
}

func TestShardAddedAfterARestoreHasNoDataOfALostShard(t *testing.T) {
	t.Parallel()
	for name, isHostStopped := range map[string]bool{"running host": false, "host returns after the addition": true} {
		t.Run(name, func(t *testing.T) {
			c, guards := startRestorableDev(t, controlVoterCount+1)
			key, host := c.file.APIKeys["acme"], guards[controlVoterCount:]
			rollBack := c.snapshotVoters(guards)
			c.requireSuccess("shard", "add", "--replicas", "guard-4")
			c.requireSuccess("shard", "move", "acme", "1")
			lostTickets := c.completeRequests(key, "order", 5)
			c.stopGuards(guards[:controlVoterCount])
			if isHostStopped {
				c.stopGuards(host)
			}
			rollBack()
			c.requireSuccess("restore", "acknowledge")
			newHost := host[0]
			if isHostStopped {
				newHost = guards[0]
			} else {
				c.waitUntilNodesAreReady()
			}
			c.requireSuccess("shard", "add", "--replicas", newHost.Name)
			if isHostStopped { // Its lost replica elects itself, in a higher term than that of the new shard.
				c.startGuards(host)
			}
			c.waitUntilNodesAreReady()
			c.requireSuccess("shard", "move", "acme", "1")
			c.waitUntilKeyIsServed(key)
			tickets := c.completeRequests(key, "order", 5)
			for _, ticket := range tickets {
				require.Regexp(t, "^1-", ticket)
				require.NotContains(t, lostTickets, ticket)
			}
			logs, err := filepath.Glob(filepath.Join(host[0].DataDirectory, "superseded", "*", "shard-1", "hot", "*"))
			require.NoError(t, err)
			require.NotEmpty(t, logs)

			// The new shard survives a backup and a second restore.
			first, second := t.TempDir(), t.TempDir()
			c.requireOffline("backup", "--data-dir", guards[1].DataDirectory, "--to", first)
			c.requireOffline("backup", "--data-dir", newHost.DataDirectory, "--to", second)
			c.stopGuards(guards)
			for _, guard := range guards {
				replaceDirectory(t, guard.DataDirectory, t.TempDir())
				c.requireOffline("restore", "--from", first, "--from", second, "--name", guard.Name,
					"--data-dir", guard.DataDirectory)
			}
			c.startGuards(guards)
			c.token = ""
			c.recoverToken(guards[0])
			c.waitUntilNodesAreReady()
			c.requireSuccess("restore", "acknowledge")
			c.waitUntilKeyIsServed(key)
			for index, replayed := range c.sendCompletions(key, "order", len(tickets)) {
				require.Equal(t, tickets[index], replayed.ticket)
			}
		})
	}
}

func TestControlRollbackKeepsTheMoveInAShardsLog(t *testing.T) {
	t.Parallel()
	c, guards := startRestorableDev(t, controlVoterCount+1)
	key := c.file.APIKeys["acme"]
	c.requireSuccess("shard", "add", "--replicas", "guard-4")
	rollBack := c.snapshotVoters(guards)
	for _, shard := range []string{"1", "0", "1", "0", "1"} { // The shard's plans get a much higher version.
		c.requireSuccess("shard", "move", "acme", shard)
	}
	tickets := c.completeRequests(key, "order", 5)
	c.stopGuards(guards)
	rollBack()
	c.requireFailure("a retry could run twice", "restore", "acknowledge")
	c.requireSuccess("restore", "acknowledge", "--force")
	c.startGuards(guards[controlVoterCount:])
	c.waitUntilNodesAreReady()
	c.requireSuccess("shard", "add") // It waits for the report of shard-1.
	c.waitUntilKeyIsServed(key)

	for index, replayed := range c.sendCompletions(key, "order", len(tickets)) {
		require.Equal(t, tickets[index], replayed.ticket)
	}
	const path = "tenants.0.billed_requests" // acme is the first tenant.
	billedCount := gjson.Get(c.requireSuccess("usage", "--json", "--tenant", "acme"), path).Int()
	require.Greater(t, billedCount, int64(len(tickets)))
	require.Equal(t, billedCount, gjson.Get(c.requireSuccess("usage", "--json"), path).Int())
}

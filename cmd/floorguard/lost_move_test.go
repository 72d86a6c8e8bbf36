package main

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/ops"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// rollBackPastMove rolls the control voters back to before acme moved to shard-1, and leaves that shard's host
// stopped. tickets are those of acme's requests on shard-1.
func rollBackPastMove(t *testing.T) (c *testCluster, host []clusterfile.Node, tickets []string) {
	c, guards := startRestorableDev(t, controlVoterCount+1)
	c.requireSuccess("shard", "add", "--replicas", "guard-4")
	rollBack := c.snapshotVoters(guards)
	c.requireSuccess("shard", "move", "acme", "1")
	tickets = c.completeRequests(c.file.APIKeys["acme"], "order", 5)
	c.stopGuards(guards)
	rollBack()
	return c, guards[controlVoterCount:], tickets
}

func (c *testCluster) forceAcknowledgement() {
	c.requireSuccess("restore", "acknowledge", "--force")
	for _, gateway := range c.file.ListNodes(pki.RoleGateway) {
		c.waitForCompletionStatusAt(gateway.URL, c.file.APIKeys["acme"], http.StatusOK)
	}
}

const secondRunReason = "a retry has another ticket"

func (c *testCluster) requireReplayedTickets(tickets []string) {
	for index, replayed := range c.sendCompletions(c.file.APIKeys["acme"], "order", len(tickets)) {
		require.Equal(c, tickets[index], replayed.ticket, secondRunReason)
	}
}

func TestLateMergeKeepsTheRequestsOfBothShards(t *testing.T) {
	t.Parallel()
	c, host, tickets := rollBackPastMove(t)
	key := c.file.APIKeys["acme"]
	c.forceAcknowledgement()
	// The UUIDv7 is dated after the seal of the lost move.
	milliseconds := time.Now().Add(time.Minute).UnixMilli()
	getRequestID := func(index int) string {
		return fmt.Sprintf("%08x-%04x-7000-8000-%012x", milliseconds>>16, milliseconds&0xffff, index)
	}
	first := c.sendCompletionsWithIDs(key, getRequestID, 1)[0]
	require.Equal(t, http.StatusOK, first.status)
	c.startGuards(host)
	c.waitUntilNodesAreReady()
	c.requireSuccess("apply", "-f", writeFile(t, "tenants: [{name: new}]")) // It waits for the report of shard-1.
	c.waitUntilKeyIsServed(key)
	require.Equal(t, first.ticket, c.sendCompletionsWithIDs(key, getRequestID, 1)[0].ticket)
	c.requireReplayedTickets(tickets)
}

func TestSecondRollbackFindsAShardThatTheFirstLacked(t *testing.T) {
	t.Parallel()
	c, guards := startRestorableDev(t, controlVoterCount+1)
	rollBackTooFar := c.snapshotVoters(guards)
	c.requireSuccess("shard", "add", "--replicas", "guard-4")
	c.requireSuccess("shard", "move", "acme", "1")
	tickets := c.completeRequests(c.file.APIKeys["acme"], "order", 5)
	for _, rollBack := range []func(){rollBackTooFar, c.snapshotVoters(guards)} {
		c.stopGuards(guards[:controlVoterCount])
		c.token = ""
		rollBack()
		c.waitUntilNodesAreReady()
		require.DirExists(t, filepath.Join(guards[controlVoterCount].DataDirectory, "shard-1"))
	}
	c.requireSuccess("restore", "acknowledge")
	c.waitUntilKeyIsServed(c.file.APIKeys["acme"])
	c.requireReplayedTickets(tickets)
}

func TestShardEntersAnEpochThroughARelay(t *testing.T) {
	t.Parallel()
	c, host, tickets := rollBackPastMove(t)
	leader := c.waitForStatus(func(status admin.Status) bool { return status.Control.Leader != "" }).Control.Leader
	url := c.file.FindNode(leader).OpsURL + "/partitions/guard-4"
	_, err := ops.Call(t.Context(), admin.DefaultTimeout, ops.Request{Method: http.MethodPut, URL: url + "?peer=guard-4"})
	require.NoError(t, err)
	c.startGuards(host)
	c.waitForStatus(func(admin.Status) bool {
		_, err := c.runCommand("restore", "acknowledge") // It needs the report of shard-1.
		return err == nil
	})
	_, err = ops.Call(t.Context(), admin.DefaultTimeout, ops.Request{Method: http.MethodPut, URL: url})
	require.NoError(t, err)
	c.waitUntilKeyIsServed(c.file.APIKeys["acme"])
	c.requireReplayedTickets(tickets)
}

func TestReplayAcceptsThePlansThatAControlRollbackHasLost(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "plans version", func(t *testing.T) {
		c, host, _ := rollBackPastMove(t)
		c.startGuards(host)
		c.waitUntilNodesAreReady()
		c.requireSuccess("restore", "acknowledge")
		c.requireSuccess("audit", "replay")
	})
}

func TestRetryOfASkippedShardsRequestDoesNotRunAgain(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, secondRunReason, func(t *testing.T) {
		c, _, tickets := rollBackPastMove(t)
		c.forceAcknowledgement()
		c.requireReplayedTickets(tickets)
	})
}

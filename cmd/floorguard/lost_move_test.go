package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/ops"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/requestid"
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

// acknowledgeWithoutLastShard first waits for shard-0. If that resumed afterwards, in a later epoch, it would be another
// restore, which needs an acknowledgement of its own.
func (c *testCluster) acknowledgeWithoutLastShard() {
	c.waitForStatus(func(status admin.Status) bool {
		shard := status.Shards[0]
		return shard.LeaderReported && status.Restore != nil &&
			status.Restore.Epoch >= uint64(protocol.GetTermEpoch(shard.Term))
	})
	c.requireSuccess("restore", "acknowledge", "--force")
}

func (c *testCluster) forceAcknowledgement() {
	c.acknowledgeWithoutLastShard()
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

// requireRefusedRetries requires that acme is served, except for the request IDs that shard-1 may have.
func (c *testCluster) requireRefusedRetries(count int) {
	key := c.file.APIKeys["acme"]
	for _, gateway := range c.file.ListNodes(pki.RoleGateway) {
		c.waitForCompletionStatusAt(gateway.URL, key, http.StatusOK)
	}
	for _, retry := range c.sendCompletions(key, "order", count) {
		require.Equal(c, completion{status: http.StatusServiceUnavailable}, retry, secondRunReason)
	}
	url := c.file.ListNodes(pki.RoleGateway)[0].URL + "/v1/requests/order-0"
	status, body := sendRequest(c, http.DefaultClient, http.MethodGet, url, key, "")
	require.Equal(c, http.StatusServiceUnavailable, status, body)
	c.waitForStatus(func(status admin.Status) bool {
		return strings.Contains(strings.Join(status.Warnings, "\n"), "shard-1 has had no leader since")
	})
}

func TestLateMergeKeepsTheRequestsOfBothShards(t *testing.T) {
	t.Parallel()
	c, host, tickets := rollBackPastMove(t)
	key := c.file.APIKeys["acme"]
	c.forceAcknowledgement()
	// Until the merge, the source admits only IDs that a gateway generates. No time in a UUIDv7 shows that it is new.
	gatewayURL := c.file.ListNodes(pki.RoleGateway)[0].URL
	c.waitForCompletionStatusAt(gatewayURL, key, http.StatusOK)
	milliseconds := time.Now().Add(requestid.MaxLead - time.Second).UnixMilli()
	getFutureID := func(int) string {
		return fmt.Sprintf("%08x-%04x-7000-8000-000000000000", milliseconds>>16, milliseconds&0xffff)
	}
	require.Equal(t, http.StatusServiceUnavailable, c.sendCompletionsWithIDs(key, getFutureID, 1)[0].status)
	request, err := http.NewRequest(http.MethodPost, gatewayURL+"/v1/completions",
		strings.NewReader(`{"model": "sim", "prompt": "Hello"}`))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+key)
	first, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, first.Body.Close())
	require.Equal(t, http.StatusOK, first.StatusCode)
	getRequestID := func(int) string { return first.Header.Get("X-Request-Id") }
	c.startGuards(host)
	c.waitUntilNodesAreReady()
	c.requireSuccess("apply", "-f", writeFile(t, "tenants: [{name: new}]")) // It waits for the report of shard-1.
	c.waitUntilKeyIsServed(key)
	require.Equal(t, first.Header.Get("Floorguard-Ticket"), c.sendCompletionsWithIDs(key, getRequestID, 1)[0].ticket)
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
	c, host, tickets := rollBackPastMove(t)
	c.startGuards(host)
	c.waitUntilNodesAreReady()
	c.requireSuccess("restore", "acknowledge")
	var replay audit.Replay
	require.NoError(t, json.Unmarshal([]byte(c.requireSuccess("audit", "replay", "--json")), &replay))
	require.Positive(t, replay.UnverifiedPlans)
	require.GreaterOrEqual(t, replay.UnverifiedDecisions, uint64(len(tickets)))
}

func TestRetryOfASkippedShardsRequestDoesNotRunAgain(t *testing.T) {
	t.Parallel()
	c, host, tickets := rollBackPastMove(t)
	c.forceAcknowledgement()
	c.requireRefusedRetries(len(tickets))
	voters := c.file.ListNodes(pki.RoleGuard)[:controlVoterCount]
	c.stopGuards(voters)
	c.startGuards(voters)
	c.requireRefusedRetries(len(tickets))
	c.startGuards(host)
	c.waitUntilKeyIsServed(c.file.APIKeys["acme"])
	c.requireReplayedTickets(tickets)
	c.completeRequests(c.file.APIKeys["acme"], "new", 5)
}

func TestArchiveOmitsALostShardAndAcceptsItsSuccessor(t *testing.T) {
	t.Parallel()
	c, guards := startRestorableDev(t, controlVoterCount+1)
	data, archive := guards[controlVoterCount].DataDirectory, t.TempDir()
	addShard := func() {
		c.requireSuccess("shard", "add", "--replicas", "guard-4")
		c.requireSuccess("shard", "move", "acme", "1")
	}
	rollBack := c.snapshotVoters(guards)
	addShard()
	c.stopGuards(guards[:controlVoterCount])
	rollBack()
	c.waitUntilNodesAreReady()
	require.DirExists(t, filepath.Join(data, "shard-1"))
	require.EventuallyWithT(t, func(collect *assert.CollectT) { // guard-4 replaces its control log asynchronously.
		hosted, _, err := audit.SplitGroups(data)
		require.NoError(collect, err)
		require.Len(collect, hosted, 1)
	}, waitTimeout, pollInterval)
	c.requireOffline("audit", "archive", "--data-dir", data, "--to", archive)
	require.NoDirExists(t, filepath.Join(archive, "shard-1"))
	c.requireSuccess("restore", "acknowledge")
	addShard()
	c.requireOffline("audit", "archive", "--data-dir", data, "--to", archive)
	require.DirExists(t, filepath.Join(archive, "shard-1"))
}

func TestSecondRollbackFindsTheRequestsOfATenantThatTheFirstLacked(t *testing.T) {
	t.Parallel()
	c, guards := startRestorableDev(t, controlVoterCount+1)
	c.requireSuccess("shard", "add", "--replicas", "guard-4")
	for tenant := range c.file.APIKeys { // The next tenant is assigned to the empty shard-0.
		c.requireSuccess("shard", "move", tenant, "1")
	}
	rollBackTooFar := c.snapshotVoters(guards)
	c.requireSuccess("apply", "-f",
		writeFile(t, "tenants: [{name: new, contracts: [{model: sim, floor_rps: 10, deadline_ms: 1000}]}]"))
	key := c.createKey("key", "create", "new").Secret
	rollBackBeforeMove := c.snapshotVoters(guards)
	c.requireSuccess("shard", "move", "new", "1")
	c.waitUntilKeyIsServed(key)
	tickets := c.completeRequests(key, "order", 5)
	for _, rollBack := range []func(){rollBackTooFar, rollBackBeforeMove} {
		c.stopGuards(guards[:controlVoterCount])
		c.token = ""
		rollBack()
		c.waitUntilNodesAreReady()
	}
	c.requireSuccess("restore", "acknowledge")
	c.waitUntilKeyIsServed(key)
	for index, replayed := range c.sendCompletions(key, "order", len(tickets)) {
		require.Equal(t, tickets[index], replayed.ticket, secondRunReason)
	}
}

func TestColdCopiesFromBeforeAMoveRunNoRetryAgain(t *testing.T) {
	t.Parallel()
	c, guards := startRestorableDev(t, controlVoterCount+1)
	voters, copies, key := guards[:controlVoterCount], t.TempDir(), c.file.APIKeys["acme"]
	c.requireSuccess("shard", "add", "--replicas", "guard-4")
	c.stopGuards(guards)
	for _, voter := range voters {
		replaceDirectory(t, filepath.Join(copies, voter.Name), voter.DataDirectory)
	}
	c.startGuards(guards)
	c.waitUntilKeyIsServed(key)
	c.requireSuccess("shard", "move", "acme", "1")
	tickets := c.completeRequests(key, "order", 5)
	others := slices.Concat(c.file.ListNodes(pki.RoleGateway), c.file.ListNodes(pki.RoleWorker))
	for _, node := range others {
		c.stopNode(node)
	}
	c.stopGuards(guards)
	for _, voter := range voters {
		// The watermarks would refute the false declaration below.
		require.NoError(t, os.RemoveAll(filepath.Join(c.directory, voter.Name, "watermark")))
		require.NoError(t, os.RemoveAll(voter.DataDirectory))
		require.NoError(t, os.Rename(filepath.Join(copies, voter.Name), voter.DataDirectory))
	}
	c.startGuards(voters, "--moved")
	for _, node := range others {
		startProcess(t, node.Argv[1:]...) // Without shard-1, a gateway serves but is not ready.
	}
	c.requireRefusedRetries(len(tickets))
	c.startGuards(guards[controlVoterCount:])
	c.waitUntilKeyIsServed(key)
	c.requireReplayedTickets(tickets)
}

// serveNewTenantAndModel creates a tenant and a model called name, completes one request, and returns the API key.
func (c *testCluster) serveNewTenantAndModel(name string) (apiKey string) {
	worker := c.file.ListNodes(pki.RoleWorker)[0]
	require.NoError(c, syscall.Kill(worker.PID, syscall.SIGKILL))
	require.Eventually(c, func() bool { return !isRunning(worker.PID) }, waitTimeout, pollInterval)
	c.startNode(worker, "--model", name)
	c.requireSuccess("apply", "--wait", "-f", writeFile(c.T,
		fmt.Sprintf("tenants: [{name: %s, contracts: [{model: %[1]s, floor_rps: 10, deadline_ms: 1000}]}]", name)))
	apiKey = c.createKey("key", "create", name).Secret
	c.waitForKey(apiKey, http.StatusOK)
	c.completeModelRequest(apiKey, name)
	return apiKey
}

func (c *testCluster) completeModelRequest(apiKey, model string) {
	url := c.file.ListNodes(pki.RoleGateway)[0].URL + "/v1/completions"
	require.EventuallyWithT(c, func(collect *assert.CollectT) {
		status, body := sendRequest(collect, http.DefaultClient, http.MethodPost, url, apiKey,
			fmt.Sprintf(`{"model": %q, "prompt": "Hello"}`, model))
		require.Equal(collect, http.StatusOK, status, body)
	}, waitTimeout, pollInterval)
}

func TestNewModelHasNoBillsOfASkippedShard(t *testing.T) {
	t.Parallel()
	c, guards := startRestorableDev(t, controlVoterCount+1)
	c.requireSuccess("shard", "add", "--replicas", "guard-4")
	rollBack := c.snapshotVoters(guards)
	c.serveNewTenantAndModel("lost") // Only shard-0 has floors, so it is assigned to shard-1.
	c.stopGuards(guards)
	rollBack()
	c.acknowledgeWithoutLastShard()
	key := c.serveNewTenantAndModel("new")
	c.startGuards(guards[controlVoterCount:])
	c.waitForStatus(func(status admin.Status) bool { return len(status.Models) == 3 })
	c.requireSuccess("shard", "move", "new", "1")
	c.completeModelRequest(key, "new")
	c.stopGuards(guards)
	c.startGuards(guards)
	c.completeModelRequest(key, "new")

	require.EventuallyWithT(t, func(collect *assert.CollectT) { // Shard-0 may have no leader yet.
		usage, err := c.runCommand("usage", "--json")
		require.NoError(collect, err)
		require.JSONEq(collect, `["#2"]`, gjson.Get(usage, `tenants.#(name%"#*").rows.#.model`).Raw, usage)
		require.EqualValues(collect, 3, gjson.Get(usage, `tenants.#(name=="new").billed_requests`).Int(), usage)
	}, waitTimeout, pollInterval)
}

func TestTenantsOfTwoHistoriesShareNoBills(t *testing.T) {
	t.Parallel()
	c, guards := startRestorableDev(t, controlVoterCount+1)
	c.requireSuccess("shard", "add", "--replicas", "guard-4")
	restoreVoters := func(rollBack func()) {
		c.stopGuards(guards[:controlVoterCount])
		c.token = ""
		rollBack()
		c.waitUntilNodesAreReady()
		c.requireSuccess("restore", "acknowledge")
	}
	rollBackTooFar := c.snapshotVoters(guards)
	c.requireSuccess("apply", "-f", writeFile(t, "tenants: [{name: idle}]"))
	rollBack := c.snapshotVoters(guards)
	restoreVoters(rollBackTooFar)
	c.requireSuccess("apply", "-f", writeFile(t, "tenants: [{name: billed}]"))
	key := c.createKey("key", "create", "billed").Secret
	c.requireSuccess("shard", "move", "billed", "1")
	c.waitUntilKeyIsServed(key)
	restoreVoters(rollBack)
	usage := c.requireSuccess("usage", "--json", "--tenant", "idle")
	require.Equal(t, "0", gjson.Get(usage, "tenants.0.billed_requests").Raw, usage)
}

func TestReplayAcceptsTheTenantAndModelIDsOfANewEpoch(t *testing.T) {
	t.Parallel()
	c, guards := startRestorableDev(t, controlVoterCount)
	rollBack := c.snapshotVoters(guards)
	c.stopGuards(guards)
	rollBack()
	c.requireSuccess("restore", "acknowledge")
	key := c.serveNewTenantAndModel("new")
	_, usage := sendRequest(t, http.DefaultClient, http.MethodGet,
		c.file.ListNodes(pki.RoleGateway)[0].URL+"/v1/usage", key, "")
	require.Contains(t, usage, `"model":"new"`)
	c.requireSuccess("audit", "replay")
	require.Contains(t, c.requireSuccess("audit", "export", "--tenant", "new"), `"model":"new"`)
}

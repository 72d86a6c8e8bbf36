package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
)

const stablePollCount = 20 // A restored registration expires, and a gateway restarts, within that many polls.

// smallStorage makes a few hundred requests seal segments, take snapshots and evict request IDs.
var smallStorage = []string{"--segment-bytes", "65536", "--request-ids-in-memory", "64"}

type completion struct {
	status int
	ticket string
}

// sendCompletions sends count requests with the IDs PREFIX-0 and up, over all gateways. Each must be answered.
func (c *testCluster) sendCompletions(apiKey, prefix string, count int) []completion {
	c.Helper()
	return c.sendCompletionsWithIDs(apiKey, func(index int) string { return fmt.Sprint(prefix, "-", index) }, count)
}

func (c *testCluster) sendCompletionsWithIDs(apiKey string, getRequestID func(int) string, count int) []completion {
	c.Helper()
	gateways, client := c.file.ListNodes(pki.RoleGateway), &http.Client{Timeout: 15 * time.Second}
	completions := make([]completion, count)
	var requests errgroup.Group
	requests.SetLimit(4)
	for index := range completions {
		requests.Go(func() error {
			request, err := http.NewRequest(http.MethodPost, gateways[index%len(gateways)].URL+"/v1/completions",
				strings.NewReader(`{"model": "sim", "prompt": "Hello"}`))
			if err != nil {
				return err
			}
			request.Close = true
			request.Header.Set("Authorization", "Bearer "+apiKey)
			request.Header.Set("Idempotency-Key", getRequestID(index))
			response, err := client.Do(request)
			if err != nil {
				return err
			}
			defer func() { _ = response.Body.Close() }()
			completions[index] = completion{response.StatusCode, response.Header.Get("Floorguard-Ticket")}
			_, err = io.Copy(io.Discard, response.Body)
			return err
		})
	}
	require.NoError(c, requests.Wait())
	return completions
}

// completeRequests requires that count new requests complete, and returns their tickets.
func (c *testCluster) completeRequests(apiKey, prefix string, count int) (tickets []string) {
	c.Helper()
	for index, result := range c.sendCompletions(apiKey, prefix, count) {
		require.Equal(c, http.StatusOK, result.status, "request %s-%d", prefix, index)
		tickets = append(tickets, result.ticket)
	}
	return tickets
}

func (c *testCluster) stopGuards(guards []clusterfile.Node) {
	for _, guard := range guards {
		c.stopNode(*c.file.FindNode(guard.Name))
	}
}

func (c *testCluster) launchGuard(guard clusterfile.Node, extraArguments ...string) *backgroundProcess {
	process := startProcess(c.T, slices.Concat(guard.Argv[1:], smallStorage, extraArguments)...)
	c.file.FindNode(guard.Name).PID = process.command.Process.Pid
	return process
}

func (c *testCluster) startGuards(guards []clusterfile.Node, extraArguments ...string) {
	for _, guard := range guards {
		c.launchGuard(guard, extraArguments...)
	}
}

// waitUntilServing waits for every node, and for a worker registration that is newer than the last restore.
func (c *testCluster) waitUntilServing(expectedProblems ...string) (status admin.Status) {
	c.Helper()
	expected := regexp.MustCompile(strings.Join(append(expectedProblems, "restored"), "|"))
	for range stablePollCount {
		status = c.waitForStatus(func(status admin.Status) bool {
			return !slices.ContainsFunc(
				status.Problems,
				func(problem string) bool { return !expected.MatchString(problem) },
			) &&
				!slices.ContainsFunc(c.file.Nodes, func(node clusterfile.Node) bool { return !isReady(node) })
		})
		time.Sleep(pollInterval)
	}
	return status
}

func startRestorableDev(t *testing.T, guardCount int) (*testCluster, []clusterfile.Node) {
	c := startDev(t, t.TempDir(), "--guards", fmt.Sprint(guardCount), "--service-time-ms", "2")
	guards := c.file.ListNodes(pki.RoleGuard)
	c.stopGuards(guards)
	c.startGuards(guards)
	c.waitUntilServing()
	return c, guards
}

func replaceDirectory(t *testing.T, target, source string) {
	require.NoError(t, os.RemoveAll(target))
	require.NoError(t, os.CopyFS(target, os.DirFS(source)))
}

func (c *testCluster) requireOffline(arguments ...string) string {
	c.Helper()
	output, err := runCommand(c.T, arguments...)
	require.NoError(c, err, "%v", arguments)
	return output
}

func (c *testCluster) getLastCursor(arguments ...string) string {
	lines := slices.Collect(strings.Lines(c.requireSuccess(append([]string{"audit", "export"}, arguments...)...)))
	var last struct{ Cursor string }
	require.NoError(c, json.Unmarshal([]byte(lines[len(lines)-1]), &last))
	return last.Cursor
}

// TestRestoreStartsAnEpoch rolls all voters back while the gateways and workers keep running.
func TestRestoreStartsAnEpoch(t *testing.T) {
	for _, method := range []string{"restore command", "copies with --restored", "copies with --moved"} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			// The fourth guard has a non-voting control replica. It keeps running, with the lost history.
			// Without --restored, it or a watermark would reveal the rollback, and the cluster would stay down.
			guardCount, isDeclared := 4, method != "copies with --moved"
			if !isDeclared {
				guardCount = 3
			}
			c, allGuards := startRestorableDev(t, guardCount)
			status := c.waitForStatus(isHealthy)
			guards := slices.DeleteFunc(slices.Clone(allGuards), func(guard clusterfile.Node) bool {
				return !slices.ContainsFunc(
					status.Shards[0].Replicas,
					func(r admin.ReplicaStatus) bool { return r.Name == guard.Name },
				)
			})
			key, revoked := c.createKey("key", "create", "acme"), c.createKey("key", "create", "acme")
			revokedToken := c.createKey("token", "create")
			c.waitForKey(revoked.Secret, http.StatusOK)
			savedTickets := c.completeRequests(key.Secret, "saved", 400)
			backups, oldArchive, newArchive := t.TempDir(), t.TempDir(), t.TempDir()
			for _, guard := range guards {
				c.archiveAndPrune(guard.DataDirectory, oldArchive)
			}
			if method == "restore command" {
				c.requireOffline("backup", "--data-dir", guards[0].DataDirectory, "--to", backups)
			} else {
				c.stopGuards(guards)
				for _, guard := range guards {
					replaceDirectory(t, filepath.Join(backups, guard.Name), guard.DataDirectory)
				}
				c.startGuards(guards)
				c.waitUntilServing()
			}
			backedUpAt := time.Now()
			lostTickets := c.completeRequests(key.Secret, "lost", 300)
			c.requireSuccess("token", "revoke", fmt.Sprint(revokedToken.ID))
			c.requireSuccess("key", "revoke", fmt.Sprint(revoked.ID))
			c.waitForKey(revoked.Secret, http.StatusUnauthorized)
			c.requireOffline("audit", "archive", "--data-dir", guards[0].DataDirectory, "--to", oldArchive)
			oldCursor := c.getLastCursor("--archive", oldArchive)
			oldVerification := c.requireOffline("audit", "verify", "--archive", oldArchive)

			c.stopGuards(guards)
			for _, guard := range guards {
				if !isDeclared {
					require.NoError(t, os.RemoveAll(filepath.Join(c.directory, guard.Name, "watermark")))
				}
				if method == "restore command" {
					require.NoError(t, os.RemoveAll(guard.DataDirectory))
					c.requireOffline("restore", "--from", backups, "--name", guard.Name, "--data-dir", guard.DataDirectory)
				} else {
					replaceDirectory(t, guard.DataDirectory, filepath.Join(backups, guard.Name))
				}
			}
			c.startGuards(guards, fmt.Sprint("--restored=", method == "copies with --restored"),
				fmt.Sprint("--moved=", !isDeclared))
			c.recoverToken(guards[0])
			restore := c.waitUntilServing().Restore
			require.NotNil(t, restore)
			require.WithinRange(t, restore.LostAfter, status.Time, backedUpAt)
			require.True(t, restore.APIKeysSuspended)
			for _, result := range c.sendCompletions(key.Secret, "suspended", 4) {
				require.Equal(t, http.StatusServiceUnavailable, result.status)
			}
			c.waitForKey(revoked.Secret, http.StatusUnauthorized)
			c.requireFailure("are lost", "status", "--check")
			c.requireSuccess("restore", "acknowledge")
			c.waitForKey(key.Secret, http.StatusOK)

			newTickets := c.completeRequests(key.Secret, "new", 300)
			tickets := slices.Sorted(slices.Values(slices.Concat(savedTickets, lostTickets, newTickets)))
			require.Len(t, slices.Compact(tickets), 1000)
			for index, result := range c.sendCompletions(key.Secret, "saved", len(savedTickets)) {
				require.Equal(t, savedTickets[index], result.ticket)
			}
			for _, result := range c.sendCompletions(revoked.Secret, "revoked", 4) {
				require.Equal(t, http.StatusUnauthorized, result.status)
			}
			require.True(t, c.waitForStatus(isHealthy).Restore.Acknowledged)
			c.token = revokedToken.Secret
			c.requireFailure("revoked", "token", "list")
			c.token = ""

			dataDirectory := guards[0].DataDirectory
			for _, arguments := range [][]string{
				{"audit", "archive", "--data-dir", dataDirectory, "--to", oldArchive},
				{"audit", "prune", "--data-dir", dataDirectory, "--archive", oldArchive},
				{"usage", "--data-dir", dataDirectory, "--archive", oldArchive},
				{"usage", "--cluster", c.directory, "--archive", oldArchive},
			} {
				_, err := runCommand(t, arguments...)
				require.ErrorContains(t, err, "a restore has replaced", "%v", arguments)
			}
			require.Equal(t, oldVerification, c.requireOffline("audit", "verify", "--archive", oldArchive))
			c.requireOffline("audit", "archive", "--data-dir", dataDirectory, "--to", newArchive, "--copy-from", oldArchive)
			c.archiveAndPrune(dataDirectory, newArchive)
			c.requireBilledCount(700, "--archive", newArchive)
			c.requireSuccess("audit", "replay", "--archive", newArchive)
			c.requireSuccess("audit", "verify", "--archive", newArchive)
			c.requireFailure("precedes the restore", "audit", "export", "--archive", newArchive, "--after", oldCursor)
			c.requireSuccess("audit", "export", "--archive", newArchive, "--after", c.getLastCursor("--archive", newArchive))
			require.Contains(t, c.requireSuccess("audit", "export", "--archive", newArchive), `"type":"restore"`)
		})
	}
}

// TestRestoreWithoutGatewaySuspendsKeys restores a backup whose later revocations no running node has seen.
func TestRestoreWithoutGatewaySuspendsKeys(t *testing.T) {
	c, guards := startRestorableDev(t, 1)
	gateways, backup := c.file.ListNodes(pki.RoleGateway), t.TempDir()
	c.requireSuccess("cert", "issue", "--role", "guard", "--name", "guard-9")
	key, token := c.createKey("key", "create", "acme"), c.createKey("token", "create")
	c.requireFailure("no restore has suspended", "token", "recover", "--credentials", c.getCredentialsDirectory(guards[0]))
	c.requireOffline("backup", "--data-dir", guards[0].DataDirectory, "--to", backup)
	c.requireSuccess("key", "revoke", fmt.Sprint(key.ID))
	c.requireSuccess("token", "revoke", fmt.Sprint(token.ID))
	for _, gateway := range gateways {
		c.stopNode(gateway)
	}
	c.stopGuards(guards)
	require.NoError(t, os.RemoveAll(guards[0].DataDirectory))
	c.requireOffline("restore", "--from", backup, "--name", guards[0].Name, "--data-dir", guards[0].DataDirectory)
	c.startGuards(guards)
	recoveredToken := c.recoverToken(guards[0])
	for _, gateway := range gateways {
		c.file.FindNode(gateway.Name).PID = startProcess(t, gateway.Argv[1:]...).command.Process.Pid
	}
	require.True(t, c.waitUntilServing().Restore.APIKeysSuspended)
	require.Equal(t, http.StatusServiceUnavailable, c.sendCompletions(key.Secret, "suspended", 1)[0].status)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		report, err := c.runCommand("report", "--json", "--tenant", "acme")
		require.NoError(collect, err)
		require.EqualValues(collect, 1, gjson.Get(report, "contracts.0.floor_unknown").Int())
	}, waitTimeout, pollInterval, "the report must count the refusal")
	require.Contains(t, c.requireSuccess("key", "list"), "suspended")
	c.token = token.Secret
	c.requireFailure("token recover", "restore", "acknowledge")
	c.requireFailure(`expected "guard"`, "token", "recover", "--credentials", c.getCredentialsDirectory(gateways[0]))

	c.token = recoveredToken
	c.requireFailure(
		"is not a member",
		"token",
		"recover",
		"--credentials",
		c.getCredentialsDirectory(clusterfile.Node{Name: "guard-9"}),
	)
	c.requireSuccess("key", "revoke", fmt.Sprint(key.ID))
	c.requireSuccess("restore", "acknowledge")
	c.waitForKey(key.Secret, http.StatusUnauthorized)
	c.waitForKey(c.file.APIKeys["acme"], http.StatusOK)
}

func (c *testCluster) getCredentialsDirectory(node clusterfile.Node) string {
	return filepath.Join(c.directory, node.Name, "credentials")
}

// recoverToken waits until a restore has suspended the admin tokens, and makes later commands use a new one.
func (c *testCluster) recoverToken(guard clusterfile.Node) string {
	require.EventuallyWithT(c, func(collect *assert.CollectT) {
		output, err := c.runCommand("token", "recover", "--credentials", c.getCredentialsDirectory(guard))
		require.NoError(collect, err)
		c.token = strings.TrimSpace(output)
	}, waitTimeout, pollInterval)
	return c.token
}

// TestNoLossIsNoRestore restores a minority, and then moves every directory.
func TestNoLossIsNoRestore(t *testing.T) {
	c, guards := startRestorableDev(t, 3)
	key, backup, archive := c.file.APIKeys["acme"], t.TempDir(), t.TempDir()
	c.completeRequests(key, "first", 200)
	c.requireOffline("backup", "--data-dir", guards[0].DataDirectory, "--to", backup)
	c.completeRequests(key, "second", 200)
	c.stopGuards(guards[:1])
	replaceDirectory(t, guards[0].DataDirectory, backup)
	c.startGuards(guards[:1], "--restored")
	require.Less(t, c.waitUntilServing().Control.Term, uint64(1000), "the epoch is still 0")
	c.archiveAndPrune(guards[0].DataDirectory, archive)

	c.stopGuards(guards)
	for _, guard := range guards {
		moved := t.TempDir()
		replaceDirectory(t, moved, guard.DataDirectory)
		replaceDirectory(t, guard.DataDirectory, moved)
	}
	c.startGuards(guards)
	require.Nil(t, c.waitUntilServing().Restore)
	c.completeRequests(key, "third", 200)
	c.archiveAndPrune(guards[0].DataDirectory, archive)
	c.requireBilledCount(600, "--archive", archive)
	c.requireSuccess("status", "--check")
}

func removeIdentityFields(t *testing.T, dataDirectory string, names ...string) {
	path := filepath.Join(dataDirectory, "identity.json")
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(data, &fields))
	for _, name := range names {
		delete(fields, name)
	}
	data, err = json.Marshal(fields)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

func TestDirectoryOfAnotherClusterNeverJoins(t *testing.T) {
	earlier, earlierGuards := startRestorableDev(t, 3)
	earlier.completeRequests(earlier.file.APIKeys["acme"], "earlier", 300) // Its log is the longer one.
	earlier.stopGuards(earlierGuards)
	require.NoError(t, earlier.dev.terminate())

	c, guards := startRestorableDev(t, 3)
	key := c.file.APIKeys["acme"]
	tickets := c.completeRequests(key, "request", 50)
	c.stopGuards(guards)
	wrong := guards[0]
	identityPath := filepath.Join(earlierGuards[0].DataDirectory, "identity.json")
	identity, err := os.ReadFile(identityPath)
	require.NoError(t, err)
	for index, guard := range guards { // The earlier cluster had the same addresses.
		identity = []byte(strings.ReplaceAll(string(identity), earlierGuards[index].Address, guard.Address))
	}
	require.NoError(t, os.WriteFile(identityPath, identity, 0o600))
	require.NoError(t, os.RemoveAll(wrong.DataDirectory))
	require.NoError(t, os.Rename(earlierGuards[0].DataDirectory, wrong.DataDirectory))
	_, err = runCommand(t, wrong.Argv[1:]...)
	require.ErrorContains(t, err, "belongs to cluster "+earlier.file.ClusterID)

	// Without IDs, as in identity format 1, the wrong guard starts first and meets each of the others alone.
	for _, guard := range guards {
		removeIdentityFields(t, guard.DataDirectory, "cluster_id", "genesis")
	}
	process := c.launchGuard(wrong)
	c.startGuards(guards[1:2])
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.Contains(collect, process.readOutput(), "have the data of different clusters")
	}, waitTimeout, pollInterval)
	c.startGuards(guards[2:])
	c.waitForStatus(func(status admin.Status) bool { return !status.Stale && status.Shards[0].Leader != "" })
	// Each guard adopts the cluster ID on its own timer, before it is ready. One is enough to serve the gateways.
	for _, node := range slices.Concat(guards[1:], c.file.ListNodes(pki.RoleGateway)) {
		require.Eventually(t, func() bool { return isReady(node) }, waitTimeout, pollInterval, node.Name)
	}
	for index, result := range c.sendCompletions(key, "request", len(tickets)) {
		require.Equal(t, tickets[index], result.ticket)
	}
	c.requireBilledCount(50)
	require.False(t, isReady(wrong))
	for index, guard := range guards {
		identity, err := os.ReadFile(filepath.Join(guard.DataDirectory, "identity.json"))
		require.NoError(t, err)
		require.Equal(t, index > 0, strings.Contains(string(identity), c.file.ClusterID), guard.Name)
	}

	c.stopGuards(guards[:1])
	require.NoError(t, os.RemoveAll(wrong.DataDirectory))
	c.startGuards(guards[:1])
	c.waitForStatus(isHealthy)
}

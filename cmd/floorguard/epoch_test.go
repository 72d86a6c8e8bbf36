package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
)

func (p *backgroundProcess) waitForOutput(t *testing.T, expected string) {
	t.Helper()
	require.Eventually(t, func() bool { return strings.Contains(p.readOutput(), expected) },
		waitTimeout, pollInterval, expected)
}

// startSecondWorker starts worker-2, the only worker of the model "other".
func (c *deployedCluster) startSecondWorker(extraArguments ...string) *backgroundProcess {
	process := startProcess(c.T, slices.Concat([]string{
		"worker", "--name", "worker-2", "--listen", testsupport.FindFreeAddresses(c.T, 1)[0],
		"--guards", c.addresses[0], "--model", "other", "--slots", "4", "--capacity-rps", "100",
		"--credentials", filepath.Join(c.directory, "worker", "credentials"),
	}, extraArguments)...)
	c.Cleanup(func() { _ = process.command.Process.Kill() })
	return process
}

// sendToOtherModel returns the status of a completion request, or 0 after a connection error.
func (c *deployedCluster) sendToOtherModel(apiKey string, header http.Header) int {
	request, err := http.NewRequestWithContext(c.Context(), http.MethodPost,
		c.file.FindNode("gateway-1").URL+"/v1/completions", strings.NewReader(`{"model": "other", "prompt": "Hello"}`))
	if err != nil {
		return 0
	}
	request.Header, request.Close = header, true
	request.Header.Set("Authorization", "Bearer "+apiKey)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	_ = response.Body.Close()
	return response.StatusCode
}

// The backup has the bill, but not the drain.
func TestStoppingWorkerServesItsResultsInANewEpoch(t *testing.T) {
	t.Parallel()
	c, key := startDeployedCluster(t)
	worker := c.startSecondWorker("--data-dir", t.TempDir(), "--service-time-ms", "2")
	const requestID = "unfetched"
	require.Eventually(t, func() bool {
		header := http.Header{"Idempotency-Key": {requestID}, "Prefer": {"respond-async"}}
		return c.sendToOtherModel(key, header) == http.StatusAccepted
	}, waitTimeout, pollInterval)
	backup := t.TempDir()
	c.waitForDisk(c.getDataDirectory(2), 1)
	c.requireOffline("backup", "--data-dir", c.getDataDirectory(2), "--to", backup)
	c.requireSuccess("worker", "drain", "worker-2", "--wait")
	c.waitForGateways(key)
	require.NoError(t, worker.command.Process.Signal(syscall.SIGTERM))
	worker.waitForOutput(t, "waiting until every result is fetched")

	c.restoreGuards([]int{1, 2, 3}, key, "--from", backup)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, body := sendRequest(collect, http.DefaultClient, http.MethodGet,
			c.file.FindNode("gateway-2").URL+"/v1/requests/"+requestID, key, "")
		require.Contains(collect, body, `"choices"`)
	}, waitTimeout, pollInterval)
	worker.waitForOutput(t, "node stopped")
	require.NoError(t, worker.wait())
}

func TestSignalAroundANewEpochLosesNoResult(t *testing.T) {
	t.Parallel()
	for signalTime, hasDataDirectory := range map[string]bool{
		"before the move": false, "at the restart": false, "at the restart, drained": true,
	} {
		t.Run(signalTime, func(t *testing.T) {
			c, key := startDeployedCluster(t)
			arguments := []string{"--service-time-ms", "2", "--data-dir="}
			if hasDataDirectory {
				arguments = append(arguments, "--data-dir", t.TempDir())
			}
			worker := c.startSecondWorker(arguments...)
			require.Eventually(t, func() bool {
				header := http.Header{"Idempotency-Key": {"unfetched"}, "Prefer": {"respond-async"}}
				return c.sendToOtherModel(key, header) == http.StatusAccepted
			}, waitTimeout, pollInterval)
			c.waitForDisk(c.getDataDirectory(2), 1)
			if hasDataDirectory {
				c.requireSuccess("worker", "drain", "worker-2", "--wait")
				c.waitForGateways(key)
			}
			if signalTime == "before the move" {
				require.NoError(t, worker.command.Process.Signal(syscall.SIGTERM))
				worker.waitForOutput(t, "waiting until every result is fetched")
			} else {
				go func() {
					for t.Context().Err() == nil && !strings.Contains(worker.readOutput(), "node restarting") {
						time.Sleep(time.Millisecond)
					}
					_ = worker.command.Process.Signal(syscall.SIGTERM) // worker.wait shows a failure.
				}()
			}

			c.terminateGuards()
			for number := 1; number <= 3; number++ {
				c.startGuard(number, "--restored")
			}
			c.acknowledgeRestore(key)
			require.EventuallyWithT(t, func(collect *assert.CollectT) {
				_, body := sendRequest(collect, http.DefaultClient, http.MethodGet,
					c.file.FindNode("gateway-2").URL+"/v1/requests/unfetched", key, "")
				require.Contains(collect, body, `"choices"`)
			}, waitTimeout, pollInterval)
			worker.waitForOutput(t, "node stopped")
			require.NoError(t, worker.wait())
		})
	}
}

func TestDrainingGatewayFailsItsRequestsInANewEpoch(t *testing.T) {
	t.Parallel()
	c, key := startDeployedCluster(t)
	executionLog := filepath.Join(t.TempDir(), "executions.jsonl")
	c.startSecondWorker("--service-time-ms", "300000", "--execution-log", executionLog)
	gateway := c.processes["gateway-1"]
	t.Cleanup(func() { _ = gateway.command.Process.Kill() })
	var isRefused atomic.Bool
	var statusCode atomic.Int64
	isRefused.Store(true)
	require.Eventually(t, func() bool {
		if isRefused.Swap(false) { // The gateway may not know the key or the worker yet.
			go func() {
				statusCode.Store(int64(c.sendToOtherModel(key, http.Header{})))
				isRefused.Store(true)
			}()
		}
		content, _ := os.ReadFile(executionLog)
		return len(content) > 0
	}, waitTimeout, pollInterval)
	require.NoError(t, gateway.command.Process.Signal(syscall.SIGTERM))
	gateway.waitForOutput(t, "gateway draining")

	c.terminateGuards()
	for number := 1; number <= 3; number++ {
		c.startGuard(number, "--restored")
	}
	require.Eventually(t, isRefused.Load, waitTimeout, pollInterval, "the open request has no response")
	require.EqualValues(t, http.StatusServiceUnavailable, statusCode.Load())
	gateway.waitForOutput(t, "node stopped")
	require.NoError(t, gateway.wait())
}

// Only guard-4 keeps its address, and as a non-voter it cannot lead the control group.
func TestGatewaysReportToAControlLeaderAtANewAddress(t *testing.T) {
	t.Parallel()
	c, key := startDeployedCluster(t)
	c.requireSuccess("cert", "issue", "--role", "guard", "--name", "guard-4")
	c.startGuard(4, "--peers", c.addresses[0])
	c.requireSuccess("member", "add", c.formatMember(4), "--groups", "none")
	revokedKey, backup := c.createKey("key", "create", "acme"), t.TempDir()
	c.waitForGateways(revokedKey.Secret)
	c.waitForDisk(c.getDataDirectory(2), 0)
	c.requireOffline("backup", "--data-dir", c.getDataDirectory(2), "--to", backup)
	c.requireSuccess("key", "revoke", fmt.Sprint(revokedKey.ID))
	c.waitForCompletionStatus(revokedKey.Secret, http.StatusUnauthorized)

	copy(c.addresses, testsupport.FindFreeAddresses(t, 6))
	c.terminateGuards()
	arguments := []string{"--from", backup}
	for number := 1; number <= 3; number++ {
		name := fmt.Sprint("guard-", number)
		arguments = append(arguments, "--replace", name+"="+c.formatMember(number))
		node := c.file.FindNode(name)
		node.Address, node.AdminURL = c.addresses[2*number-2], "https://"+c.addresses[2*number-1]
	}
	require.NoError(t, c.file.Write(filepath.Join(c.directory, clusterfile.FileName)))
	for number := 1; number <= 4; number++ {
		c.restoreGuard(number, arguments...)
	}
	c.processes["gateway-1"].waitForOutput(t, "node restarting")
	c.acknowledgeRestore(key)
	c.waitForCompletionStatus(revokedKey.Secret, http.StatusUnauthorized)
}

func TestShardFromBeforeAReplicaMoveRestoresHealthy(t *testing.T) {
	t.Parallel()
	c, key := startDeployedCluster(t)
	c.requireSuccess("cert", "issue", "--role", "guard", "--name", "guard-4")
	c.startGuard(4, "--peers", c.addresses[0])
	c.requireSuccess("member", "add", c.formatMember(4), "--groups", "none")
	early, late := t.TempDir(), t.TempDir()
	c.requireOffline("backup", "--data-dir", c.getDataDirectory(2), "--to", early)
	c.requireSuccess("member", "add", "guard-4", "--groups", "shard-0")
	c.requireSuccess("member", "remove", "guard-1", "--groups", "shard-0")
	c.waitForDisk(c.getDataDirectory(2), 0)
	c.requireOffline("backup", "--data-dir", c.getDataDirectory(2), "--to", late)
	require.NoError(t, os.RemoveAll(filepath.Join(late, "shard-0")))

	c.restoreGuards([]int{1, 2, 3, 4}, key, "--from", early, "--from", late)
	waitForReplicas := func(expected ...string) {
		c.waitForStatus(func(status admin.Status) bool {
			return isHealthy(status) && slices.Equal(expected, listReplicaNames(status.Shards[0].GroupStatus))
		})
	}
	waitForReplicas("guard-1", "guard-2", "guard-3")
	c.requireSuccess("member", "add", "guard-4", "--groups", "shard-0")
	waitForReplicas("guard-1", "guard-2", "guard-3", "guard-4")
}

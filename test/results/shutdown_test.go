package results_test

import (
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/ops"
)

// exitTime is several times what a worker needs to exit if it waits for nothing.
const exitTime = 3 * time.Second

// requireServedDuringShutdown stops the worker, which must serve the result of key until it is fetched, and then exit.
func (c cluster) requireServedDuringShutdown(key string) {
	require.NoError(c, c.SignalNode(worker, syscall.SIGTERM))
	require.Never(c, func() bool { return !c.IsNodeRunning(worker) }, exitTime, 20*time.Millisecond)
	lookup := c.send(newLookup(second, assured, key), nil)
	require.EqualValues(c, 1, lookup.get("response.data.#").Int(), lookup)
	require.Eventually(c, func() bool { return !c.IsNodeRunning(worker) }, waitTimeout, 20*time.Millisecond)
}

func TestShutdownTimeoutDropsNoResult(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 5, "--data-dir=", "--shutdown-timeout=1s")
	c.submitAsync(newEmbeddings(assured, "async", 1))
	c.requireServedDuringShutdown("async")
}

func TestDrainedWorkerStopsOnceResultsAreFetched(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 5)
	c.submitAsync(newEmbeddings(assured, "async", 1))
	client, err := admin.NewClientFromFile(c.GetFile())
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.SetWorkerDrained(t.Context(), worker, true, true))
	c.requireServedDuringShutdown("async")
}

func TestDeliveredResultOfARemovedWorkerIsExpired(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 5)
	request := newChat("delivered", 16)
	require.Equal(t, http.StatusOK, c.send(request, nil).status)
	client, err := admin.NewClientFromFile(c.GetFile())
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.SetWorkerDrained(t.Context(), worker, true, true))
	require.NoError(t, c.StopNode(worker, waitTimeout))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		retry := c.send(request, nil)
		require.Equal(t, http.StatusGone, retry.status, retry)
		require.Equal(t, "result_expired", retry.get("error.code").Str)
	}, waitTimeout, 50*time.Millisecond)
	c.waitForUsage(1, 0)
}

func TestFullStopKeepsTheResultsOfADrainedWorker(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 5)
	c.submitAsync(newEmbeddings(assured, "async", 1))
	client, err := admin.NewClientFromFile(c.GetFile())
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.SetWorkerDrained(t.Context(), worker, true, true))
	require.NoError(t, c.StopNode(first, waitTimeout))
	require.NoError(t, c.StopNode(second, waitTimeout))
	require.NoError(t, c.SignalNode(worker, syscall.SIGTERM))
	require.Never(t, func() bool { return !c.IsNodeRunning(worker) }, exitTime, 20*time.Millisecond)
	require.NoError(t, c.KillNode(worker))
	require.NoError(t, c.RestartNode(worker))
	require.NoError(t, c.RestartNode(second))
	require.Eventually(t, func() bool {
		return c.send(newLookup(second, assured, "async"), nil).get("response.data.#").Int() == 1
	}, waitTimeout, 20*time.Millisecond)
}

// No gateway dials the restarted worker before the lookup, so only the guards can tell it that gateways run.
func TestDrainedWorkerWaitsForGatewaysThatHaveNotDialedIt(t *testing.T) {
	c := startCluster(t, 3, 5)
	c.submitAsync(newEmbeddings(assured, "async", 1))
	require.NoError(t, c.StopNode(worker, waitTimeout))
	for _, node := range []string{first, second} {
		require.NoError(t, c.KillNode(node))
	}
	client, err := admin.NewClientFromFile(c.GetFile())
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.SetWorkerDrained(t.Context(), worker, true, true))
	for _, node := range []string{worker, second} {
		require.NoError(t, c.RestartNode(node))
		require.Eventually(t, func() bool {
			request := ops.Request{Method: http.MethodGet, URL: c.GetFile().FindNode(node).OpsURL + "/readyz"}
			_, err := ops.Call(t.Context(), waitTimeout, request)
			return err == nil
		}, waitTimeout, 20*time.Millisecond, node)
	}
	require.NoError(t, c.SignalNode(worker, syscall.SIGTERM))
	require.Never(t, func() bool { return !c.IsNodeRunning(worker) }, 2*exitTime, 20*time.Millisecond)
	lookup := c.send(newLookup(second, assured, "async"), nil)
	require.EqualValues(t, 1, lookup.get("response.data.#").Int(), lookup)
}

// The gateway has written each response, but a proxy or the network may have lost it.
func TestRetryGetsAFetchedResultAfterAGracefulRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 5)
	client, err := admin.NewClientFromFile(c.GetFile())
	require.NoError(t, err)
	defer client.Close()
	requests := []call{
		newEmbeddings(assured, "small", 1), newEmbeddings(bestEffort, "large", 100), newStream(first, "stream", 16),
	}
	var originals []reply
	for _, request := range requests {
		original := c.send(request, nil)
		require.Equal(t, http.StatusOK, original.status, original)
		originals = append(originals, original)
	}
	for _, isDrained := range []bool{false, true} {
		require.NoError(t, client.SetWorkerDrained(t.Context(), worker, isDrained, true))
		require.NoError(t, c.StopNode(worker, waitTimeout))
		require.NoError(t, c.RestartNode(worker))
		for index, request := range requests {
			var retry reply
			require.Eventually(t, func() bool {
				retry = c.send(request, nil)
				return retry.get("error.code").Str != "result_unavailable"
			}, waitTimeout, 20*time.Millisecond)
			require.Equal(t, http.StatusOK, retry.status, retry)
			require.Equal(t, string(originals[index].body), string(retry.body), request.key)
		}
	}
}

func TestUndrainedWorkerThatNeverReturnsServesItsResults(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 5)
	c.setResultStore("file://" + t.TempDir())
	c.submitAsync(newEmbeddings(assured, "async", 1))
	require.NoError(t, c.StopNode(worker, waitTimeout))
	c.requireResult("async", 1)
}

// Nothing can serve a result from the disk of a machine that is gone.
func TestResultInTheDirectoryOfAWorkerThatNeverReturnsIsCredited(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 5, "--result-retention=5s")
	c.submitAsync(newEmbeddings(assured, "async", 1))
	require.NoError(t, c.StopNode(worker, waitTimeout))
	require.Eventually(t, func() bool {
		lookup := c.send(newLookup(second, assured, "async"), nil)
		if lookup.get("response_error.code").Str == "result_unavailable" {
			return false
		}
		assert.Equal(t, "result_lost", lookup.get("response_error.code").Str, lookup)
		return true
	}, waitTimeout, 100*time.Millisecond)
	c.requireUsage(0, 1)
}

func TestDrainedWorkerWaitsThroughARestartOfAllGateways(t *testing.T) {
	t.Parallel()
	requireServedAfterGatewayDowntime(t, 15*time.Second)
}

func TestDrainedWorkerWaitsThroughALongOutageOfAllGateways(t *testing.T) {
	t.Parallel()
	requireServedAfterGatewayDowntime(t, waitTimeout)
}

func requireServedAfterGatewayDowntime(t *testing.T, gatewayDowntime time.Duration) {
	c := startCluster(t, 1, 5)
	c.submitAsync(newEmbeddings(assured, "async", 1))
	client, err := admin.NewClientFromFile(c.GetFile())
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.SetWorkerDrained(t.Context(), worker, true, true))
	require.NoError(t, c.StopNode(first, waitTimeout))
	require.NoError(t, c.StopNode(second, waitTimeout))
	require.NoError(t, c.SignalNode(worker, syscall.SIGTERM))
	for deadline := time.Now().Add(gatewayDowntime); c.IsNodeRunning(worker) && time.Now().Before(deadline); {
		time.Sleep(20 * time.Millisecond)
	}
	require.NoError(t, c.RestartNode(second))
	require.Eventually(t, func() bool {
		return c.send(newLookup(second, assured, "unknown"), nil).get("error.code").Str == "request_not_found"
	}, waitTimeout, 20*time.Millisecond)
	lookup := c.send(newLookup(second, assured, "async"), nil)
	require.True(t, lookup.get("response").Exists(), lookup.get("response_error.code").Str)
}

package results_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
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
	c := startCluster(t, 1, 5, "--data-dir=", "--shutdown-timeout=1s")
	c.submitAsync(newEmbeddings(assured, "async", 1))
	c.requireServedDuringShutdown("async")
}

func TestDrainedWorkerStopsOnceResultsAreFetched(t *testing.T) {
	c := startCluster(t, 1, 5)
	c.submitAsync(newEmbeddings(assured, "async", 1))
	client, err := admin.NewClientFromFile(c.GetFile())
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.SetWorkerDrained(t.Context(), worker, true, true))
	c.requireServedDuringShutdown("async")
}

func TestUndrainedWorkerThatNeverReturnsServesItsResults(t *testing.T) {
	knownbug.ExpectFailure(t, "result_unavailable", func(t *testing.T) {
		c := startCluster(t, 1, 5)
		c.submitAsync(newEmbeddings(assured, "async", 1))
		require.NoError(t, c.SignalNode(worker, syscall.SIGTERM))
		for deadline := time.Now().Add(waitTimeout); c.IsNodeRunning(worker) && time.Now().Before(deadline); {
			time.Sleep(20 * time.Millisecond)
		}
		lookup := c.send(newLookup(second, assured, "async"), nil)
		require.True(t, lookup.get("response").Exists(), lookup.get("response_error.code").Str)
	})
}

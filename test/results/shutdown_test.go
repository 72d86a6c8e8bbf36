package results_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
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

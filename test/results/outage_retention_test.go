package results_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/admin"
)

func TestRetentionExcludesOutages(t *testing.T) {
	const retention = 8 * time.Second
	for name, nodes := range map[string][]string{
		"guards":    {"guard-2", "guard-3"},
		"gateways":  {first, second},
		"full stop": {first, second, worker, "guard-1", "guard-2", "guard-3"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, 5, "--result-retention", retention.String())
			c.submitAsync(newEmbeddings(assured, "async", 1))
			for _, node := range nodes {
				require.NoError(t, c.SignalNode(node, syscall.SIGTERM))
				require.Eventually(t, func() bool { return !c.IsNodeRunning(node) }, waitTimeout, 20*time.Millisecond, node)
			}
			time.Sleep(retention)
			for _, node := range nodes {
				require.NoError(t, c.RestartNode(node))
			}
			require.Eventually(t, func() bool {
				return c.send(newLookup(second, assured, "async"), nil).get("response.data.#").Int() == 1
			}, waitTimeout, 20*time.Millisecond)
		})
	}
}

func TestRetentionOfAStoppingWorkerExcludesAGatewayOutage(t *testing.T) {
	const retention = 8 * time.Second
	c := startCluster(t, 1, 5, "--result-retention", retention.String())
	c.submitAsync(newEmbeddings(assured, "async", 1))
	client, err := admin.NewClientFromFile(c.GetFile())
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.SetWorkerDrained(t.Context(), worker, true, true))
	require.NoError(t, c.SignalNode(worker, syscall.SIGTERM))
	time.Sleep(retention / 2) // Gateways that stop before the worker waits for its clients make a full stop.
	require.NoError(t, c.StopNode(first, waitTimeout))
	require.NoError(t, c.StopNode(second, waitTimeout))
	time.Sleep(retention)
	if !c.IsNodeRunning(worker) {
		require.NoError(t, c.RestartNode(worker))
	}
	require.NoError(t, c.RestartNode(second))
	isDelivered := false
	require.Eventually(t, func() bool {
		lookup := c.send(newLookup(second, assured, "async"), nil)
		isDelivered = lookup.get("response").Exists()
		return isDelivered || lookup.get("response_error.code").Str == "result_expired"
	}, waitTimeout, 20*time.Millisecond)
	require.True(t, isDelivered, "the billed result is lost")
}

// A new gateway does not dial a drained worker unless the worker asks for it.
func TestResultExpiresOnAWorkerThatNoGatewayUses(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 5, "--result-retention=3s", "--data-dir=")
	c.submitAsync(newEmbeddings(assured, "async", 1))
	client, err := admin.NewClientFromFile(c.GetFile())
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.SetWorkerDrained(t.Context(), worker, true, true))
	require.NoError(t, c.KillNode(first))
	require.NoError(t, c.KillNode(second))
	require.NoError(t, c.RestartNode(second))
	require.NoError(t, c.SignalNode(worker, syscall.SIGTERM))
	require.Eventually(t, func() bool { return !c.IsNodeRunning(worker) }, waitTimeout, 20*time.Millisecond)
}

func TestWorkerWithACommittedResultStopsAfterTheGuards(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 5)
	c.submitAsync(newEmbeddings(assured, "async", 1))
	c.send(newLookup(first, assured, "unknown"), nil) // Its answer follows the outcome in the gateway's session.
	require.NoError(t, c.KillNode("guard-1"))
	require.NoError(t, c.SignalNode(worker, syscall.SIGTERM))
	require.Eventually(t, func() bool { return !c.IsNodeRunning(worker) }, waitTimeout, 20*time.Millisecond)
}

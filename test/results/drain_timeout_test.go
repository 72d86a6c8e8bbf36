package results_test

import (
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

// startSmallCluster has one node of each role, and the default tenants.
func startSmallCluster(t *testing.T, options devcluster.Options) cluster {
	options.Directory = t.TempDir()
	options.Guards, options.Gateways, options.Workers, options.Slots, options.CapacityRPS = 1, 1, 1, 32, 1000
	nodes, err := devcluster.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, nodes.Stop()) })
	return cluster{t, nodes}
}

// The response exceeds the sockets' buffers, and its client starts to read 1.5 s after the timeout.
func TestBilledKeylessResponseIsDeliveredAfterTheDrainTimeout(t *testing.T) {
	t.Parallel()
	const inputCount = 1000
	c := startSmallCluster(t, devcluster.Options{ServiceTimeMS: 1,
		ExtraArguments: map[string][]string{first: {"--drain-delay=0s", "--drain-timeout=1ms"}}})
	request := newEmbeddings(assured, "", inputCount)
	result := c.send(request, func() {
		require.NoError(t, c.SignalNode(first, syscall.SIGTERM))
		time.Sleep(1500 * time.Millisecond)
	})
	require.Equal(t, http.StatusOK, result.status, result)
	require.EqualValues(t, inputCount, result.get("data.#").Int())
}

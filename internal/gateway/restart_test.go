package gateway_test

import (
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

// nginx tries another gateway after a refused connection, but passes an error response to its client.
func TestStartingGatewayServesItsFirstConnection(t *testing.T) {
	c := startCluster(t, devcluster.Options{Guards: 1, Gateways: 1, Workers: 1})
	argv := c.getNode(t, "gateway-1").Argv
	require.NoError(t, c.KillNode("gateway-1"))
	gateway := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	require.NoError(t, gateway.Start())
	t.Cleanup(func() { _ = gateway.Wait() })
	var status int
	require.Eventually(t, func() bool {
		response, err := c.open(t.Context(), t, call{method: http.MethodGet, path: "/v1/contracts"})
		if err == nil {
			status, err = response.StatusCode, response.Body.Close()
		}
		return err == nil
	}, 10*time.Second, time.Millisecond)
	require.Equal(t, http.StatusOK, status)
}

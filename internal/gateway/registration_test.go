package gateway_test

import (
	"net/http"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

// No log can show the refusals of a gateway that dies before it reaches a guard, so it must repel traffic and alert.
func TestGatewayThatNeverReachedAGuardIsNotReady(t *testing.T) {
	c := startCluster(t, devcluster.Options{Guards: 1, Gateways: 1, Workers: 1})
	addresses := testsupport.FindFreeAddresses(t, 3)
	c.startGateway(t, "isolated", addresses[0], addresses[1], addresses[2])
	c.waitForResponse(t, addresses[0], http.StatusServiceUnavailable)
	response, err := c.open(t.Context(), t, call{method: http.MethodGet, url: "http://" + addresses[1], path: "/readyz"})
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}

func TestKilledGatewayMarksRowsUntilItIsRetired(t *testing.T) {
	c := startCluster(t, devcluster.Options{Guards: 1, Gateways: 1, Workers: 1})
	argv, addresses := c.getNode(t, "gateway-1").Argv, testsupport.FindFreeAddresses(t, 2)
	gateway := c.startGateway(t, "killed", addresses[0], addresses[1], argv[slices.Index(argv, "--guards")+1])
	c.waitForResponse(t, addresses[0], http.StatusOK)
	require.NoError(t, gateway.Process.Kill())
	killWindow := time.Now().Unix()
	require.True(t, wait.Until(t.Context(), waitTimeout, 200*time.Millisecond, func() bool {
		return strings.Contains(c.runCommand(t, "status"), "send no counts: killed; ")
	}))

	require.Equal(t, "Retired killed.\n",
		c.runCommand(t, "gateway", "retire", "killed", "--stopped-at", strconv.FormatInt(killWindow+2, 10)))
	require.NotContains(t, c.runCommand(t, "status"), "send no counts")
	require.True(t, c.isRefusalReported(t, killWindow+2, killWindow+2))
	require.False(t, c.isRefusalReported(t, killWindow+3, killWindow+4))
}

func (c *cluster) startGateway(t *testing.T, name, address, opsAddress, guardAddress string) *exec.Cmd {
	argv := c.getNode(t, "gateway-1").Argv
	gateway := exec.CommandContext(t.Context(), argv[0], "gateway", "--name", name,
		"--credentials", argv[slices.Index(argv, "--credentials")+1],
		"--listen", address, "--ops-listen", opsAddress, "--guards", guardAddress)
	require.NoError(t, gateway.Start())
	t.Cleanup(func() { _ = gateway.Wait() })
	return gateway
}

func (c *cluster) waitForResponse(t *testing.T, address string, statusCode int) {
	require.True(t, wait.Until(t.Context(), waitTimeout, 50*time.Millisecond, func() bool {
		response, err := c.open(t.Context(), t,
			call{url: "http://" + address, path: "/v1/completions", body: `{"model": "sim", "prompt": "Hello"}`})
		return err == nil && response.Body.Close() == nil && response.StatusCode == statusCode
	}))
}

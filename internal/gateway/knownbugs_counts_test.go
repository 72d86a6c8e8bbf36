package gateway_test

import (
	"net/http"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

func TestRefusalOfAGatewayThatNeverReachedAGuardIsMarked(t *testing.T) {
	c := startCluster(t, devcluster.Options{Guards: 1, Gateways: 1, Workers: 1})
	argv, addresses := c.getNode(t, "gateway-1").Argv, testsupport.FindFreeAddresses(t, 3)
	gateway := exec.CommandContext(t.Context(), argv[0], "gateway", "--name", "isolated",
		"--credentials", argv[slices.Index(argv, "--credentials")+1],
		"--listen", addresses[0], "--ops-listen", addresses[1], "--guards", addresses[2])
	require.NoError(t, gateway.Start())
	t.Cleanup(func() { _ = gateway.Wait() })
	var firstWindow int64
	require.True(t, wait.Until(t.Context(), waitTimeout, 50*time.Millisecond, func() bool {
		firstWindow = time.Now().Unix()
		response, err := c.open(t.Context(), t,
			call{url: "http://" + addresses[0], path: "/v1/completions", body: `{"model": "sim", "prompt": "Hello"}`})
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusServiceUnavailable
	}))
	lastWindow := time.Now().Unix()
	require.NoError(t, gateway.Process.Kill())

	isMarked := c.isRefusalReported(t, firstWindow, lastWindow)
	const reason = "the row is complete and lacks the refusal"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) { require.True(t, isMarked, reason) })
}

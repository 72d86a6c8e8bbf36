package gateway_test

import (
	"net/http"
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
	t.Parallel()
	const reason = "the row is complete and lacks the refusal"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		c := startCluster(t, devcluster.Options{Guards: 1, Gateways: 1, Workers: 1})
		addresses := testsupport.FindFreeAddresses(t, 3)
		gateway := c.startGateway(t, "isolated", addresses[0], addresses[1], addresses[2])
		c.waitForResponse(t, addresses[0], http.StatusServiceUnavailable)
		var spans [][2]int64
		for range 3 { // A busy machine can make one row incomplete.
			time.Sleep(time.Second)
			firstWindow := time.Now().Unix()
			c.waitForResponse(t, addresses[0], http.StatusServiceUnavailable)
			spans = append(spans, [2]int64{firstWindow, time.Now().Unix()})
		}
		require.NoError(t, gateway.Process.Kill())
		for _, span := range spans {
			require.True(t, c.isRefusalReported(t, span[0], span[1]), reason)
		}
	})
}

// The catalog takes 3 s on the link, and the guard is healthy.
func TestGatewayThatStartsSlowlyRefusesNoRequest(t *testing.T) {
	t.Parallel()
	const reason = "the first response is a refusal"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		c := startClusterWithLargeCatalog(t)
		argv, addresses := c.getNode(t, "gateway-1").Argv, testsupport.FindFreeAddresses(t, 2)
		c.startGateway(t, "slow", addresses[0], addresses[1], startSlowProxy(t, argv[slices.Index(argv, "--guards")+1]))
		var statusCode int
		require.True(t, wait.Until(t.Context(), waitTimeout, 50*time.Millisecond, func() bool {
			response, err := c.open(t.Context(), t, call{url: "http://" + addresses[0], body: formatChat(1, false)})
			if err != nil {
				return false
			}
			statusCode = response.StatusCode
			return response.Body.Close() == nil
		}))
		require.Equal(t, http.StatusOK, statusCode, reason)
	})
}

func TestInFloorBodiesAboveTheByteRateAreAdmitted(t *testing.T) {
	t.Parallel()
	const reason = "an in-floor request is not admitted as assured"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		c := startClusterWithContract(t, "deadline_ms: 1000, floor_bytes_per_second: 1048576", 2, 1)
		// This memory covers the contract's floor_bytes_per_second.
		c.restartGateway(t, "gateway-1", "--in-floor-bytes", "4000000", "--max-request-bytes", "1024")
		t.Cleanup(func() { require.NoError(t, c.KillNode("worker-1")) })
		t.Cleanup(func() { require.NoError(t, c.KillNode("gateway-1")) })
		c.send(t, 202, call{tenant: "hobby", async: true, body: formatChat(65_000, false)})
		for range 10 {
			result := c.sendOnce(t, call{tenant: "hobby", async: true, body: formatImageChat(1_000_000)})
			require.Equal(t, "assured", result.Header.Get("Floorguard-Class"), "%s: %s", reason, result.body)
		}
	})
}

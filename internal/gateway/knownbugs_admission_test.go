package gateway_test

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// A request holds its connection until it ends, and the contract states no duration.
func TestInFloorRequestsBeyondTheConnectionLimitAreAdmitted(t *testing.T) {
	t.Parallel()
	const reason, connectionCount = "an in-floor request is not admitted as assured", 16
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		c := startClusterWithContract(t, "deadline_ms: 1000", 2, 2*connectionCount)
		c.restartGateway(t, "gateway-1", "--max-connections", strconv.Itoa(connectionCount))
		t.Cleanup(func() { require.NoError(t, c.KillNode("worker-1")) })
		t.Cleanup(func() { require.NoError(t, c.KillNode("gateway-1")) })
		for range connectionCount {
			response, err := c.open(t.Context(), t, call{tenant: "hobby", body: formatChat(65_000, true)})
			require.NoError(t, err, reason)
			t.Cleanup(func() { _ = response.Body.Close() })
			require.Equal(t, "assured", response.Header.Get("Floorguard-Class"), reason)
		}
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

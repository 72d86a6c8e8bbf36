package gateway_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

func TestRunningRequestsKeepNoLargeBody(t *testing.T) {
	const bodyBytes, requestCount = 1_000_000, 12 // The limit below has room for 3.
	c := startCluster(t, devcluster.Options{
		Guards: 1, Gateways: 1, Workers: 1, Slots: 64, CapacityRPS: 100, ServiceTimeMS: 300_000,
	})
	c.restartGateway(t, "gateway-1", "--max-request-bytes", "1048576", "--in-floor-bytes", "3200000")
	body := `{"model":"sim","messages":[{"role":"user","content":"a"}],"user":"` + strings.Repeat("a", bodyBytes) + `"}`
	for range requestCount {
		ticket := c.send(t, http.StatusAccepted, call{async: true, body: body})
		require.Equal(t, "assured", ticket.Header.Get("Floorguard-Class"))
	}
}

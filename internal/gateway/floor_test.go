package gateway_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

// TestFloors shares one cluster, with one slot, in which acme has a floor of 5.
func TestFloors(t *testing.T) {
	c := startCluster(
		t,
		devcluster.Options{Guards: 1, Gateways: 2, Workers: 1, Slots: 1, CapacityRPS: 100, ServiceTimeMS: 2},
	)
	file := filepath.Join(t.TempDir(), "tenants.yaml")
	const tenants = `tenants: [{name: acme, contracts: [{model: sim, floor_rps: 5, deadline_ms: 5000, max_request_tokens: 8000}]}]`
	require.NoError(t, os.WriteFile(file, []byte(tenants), 0o600))
	c.runCommand(t, "apply", "-f", file)
	for _, gateway := range []string{"gateway-1", "gateway-2"} {
		contracts := call{gateway: gateway, method: http.MethodGet, path: "/v1/contracts"}
		waitUntil(t, func() bool { return c.sendOnce(t, contracts).getField("data.0.floor_rps") == "5" })
	}
	t.Run("size limit", func(t *testing.T) { testSizeLimit(t, c) })
	t.Run("retry while shed", func(t *testing.T) { testRetryWhileShed(t, c) })
	t.Run("refusal at the memory limit", func(t *testing.T) { testMemoryRefusalIsReported(t, c) })
}

func formatImageChat(imageBytes int) string {
	return `{"max_tokens":1,"messages":[{"role":"user","content":[{"type":"image_url","image_url":{"url":"data:;base64,` +
		strings.Repeat("A", imageBytes) + `"}}]}],"model":"sim"}`
}

func testSizeLimit(t *testing.T, c *cluster) {
	for _, covered := range []call{
		{body: formatImageChat(100_000)},
		{body: `{"model":"sim","messages":[{"role":"user","content":"` + strings.Repeat(`\u6f22`, 6000) + `"}]}`},
		{path: "/v1/completions", body: `{"model":"sim","prompt":[` + strings.Repeat("128000,", 4999) + `1]}`},
		{id: "0123456789abcdef0123456789", body: formatChat(1, false)},
	} {
		require.Equal(t, "assured", c.send(t, 200, covered).Header.Get("Floorguard-Class"))
	}
	tooLarge := call{path: "/v1/completions", body: `{"model":"sim","prompt":[` + strings.Repeat("1,", 8000) + `1]}`}
	require.NotEqual(t, "assured", c.sendOnce(t, tooLarge).Header.Get("Floorguard-Class"))
}

func testRetryWhileShed(t *testing.T, c *cluster) {
	original := call{id: "original", body: formatChat(1, false)}
	ticket := c.send(t, 200, original).Header.Get("Floorguard-Ticket")
	for _, gateway := range []string{"gateway-1", "gateway-2"} {
		original.gateway = gateway
		for range 5 {
			// New requests use up the floor and the slot, until the gateway sheds one alone.
			for flood := (call{gateway: gateway, async: true, body: formatChat(100, false)}); ; {
				if shed := c.sendOnce(t, flood); shed.StatusCode == 429 && shed.Header.Get("Floorguard-Refusal") == "" {
					break
				}
			}
			retry := c.sendOnce(t, original)
			require.Equal(t, []any{200, ticket}, []any{retry.StatusCode, retry.Header.Get("Floorguard-Ticket")})
		}
	}
}

// restartGateway can set a memory limit for which apply would refuse the contracts.
func (c *cluster) restartGateway(t *testing.T, gateway string, arguments ...string) {
	require.NoError(t, c.RestartNode(gateway, arguments...))
	waitUntil(t, func() bool {
		response, err := c.open(t.Context(), t, call{gateway: gateway, method: http.MethodGet, path: "/v1/usage"})
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

func testMemoryRefusalIsReported(t *testing.T, c *cluster) {
	c.restartGateway(t, "gateway-2", "--max-request-bytes", "1024", "--in-floor-bytes", "8192")
	time.Sleep(time.Second) // The earlier requests' window ends.
	const refusedCount = 3
	for range refusedCount {
		refusal := c.sendOnce(t, call{gateway: "gateway-2", body: formatImageChat(10_000)})
		require.Equal(t, "guard_unavailable", refusal.getField("error.code"))
	}
	waitUntil(t, func() bool {
		return gjson.Get(c.runCommand(t, "report", "--json"), "contracts.0.floor_missed").Int() == refusedCount
	})
	require.Contains(t, c.runCommand(t, "status"), "gateway-2 has 0 MiB for them")
}

// The gateway has just the memory that apply demands, and holds two windows' bodies, because its worker has one slot.
func TestDefaultByteRateIsShownAndFits(t *testing.T) {
	c := startCluster(t, devcluster.Options{Guards: 1, Gateways: 1, Workers: 1, Slots: 1, CapacityRPS: 1000,
		ServiceTimeMS: 2, ExtraArguments: map[string][]string{"gateway-1": {"--in-floor-bytes", "136000000"}}})
	file := filepath.Join(t.TempDir(), "tenants.yaml")
	const tenants = `tenants: [{name: hobby, contracts: [{model: sim, floor_rps: 400, deadline_ms: 1000}]}]`
	require.NoError(t, os.WriteFile(file, []byte(tenants), 0o600))
	require.Contains(t, c.runCommand(t, "apply", "-f", file), "floor_bytes_per_second 67108864")
	contracts := call{tenant: "hobby", method: http.MethodGet, path: "/v1/contracts"}
	waitUntil(t, func() bool { return c.sendOnce(t, contracts).getField("data.0.floor_bytes_per_second") == "67108864" })

	c.send(t, 202, call{tenant: "hobby", async: true, body: formatChat(65_000, false)})
	large := call{tenant: "hobby", async: true, body: formatImageChat(1<<20 - len(formatImageChat(0)))}
	for range 2 * 64 {
		require.Equal(t, "assured", c.sendOnce(t, large).Header.Get("Floorguard-Class"))
	}
	require.NoError(t, c.KillNode("worker-1"))
	require.NoError(t, c.KillNode("gateway-1"))
}

func TestGatewayThatStartsCutOffExportsItsCatalogAge(t *testing.T) {
	c := startCluster(t, devcluster.Options{Guards: 1, Gateways: 1, Workers: 1})
	guardPID := c.getNode(t, "guard-1").PID
	require.NoError(t, syscall.Kill(guardPID, syscall.SIGSTOP))
	defer func() { require.NoError(t, syscall.Kill(guardPID, syscall.SIGCONT)) }()
	require.NoError(t, c.RestartNode("gateway-1"))
	agePattern := regexp.MustCompile(`(?m)^floorguard_gateway_catalog_age_seconds [1-9]\d?\.`)
	waitUntil(t, func() bool {
		response, err := c.client.Get(c.getNode(t, "gateway-1").OpsURL + "/metrics")
		if err != nil {
			return false
		}
		metrics, err := io.ReadAll(response.Body)
		require.NoError(t, response.Body.Close())
		return err == nil && agePattern.Match(metrics)
	})
}

func TestInFloorBodyAboveTheByteRateIsAssuredOrGetsAnExplicitError(t *testing.T) {
	c := startClusterWithContract(t, "deadline_ms: 1000, floor_bytes_per_second: 1048576", 2, 1)
	// This memory covers the contract's floor_bytes_per_second, and three of the bodies.
	c.restartGateway(t, "gateway-1", "--in-floor-bytes", "4000000", "--max-request-bytes", "1024")
	t.Cleanup(func() { require.NoError(t, c.KillNode("worker-1")) })
	t.Cleanup(func() { require.NoError(t, c.KillNode("gateway-1")) })
	c.send(t, 202, call{tenant: "hobby", async: true, body: formatChat(65_000, false)})
	for index := range 10 {
		result := c.sendOnce(t, call{tenant: "hobby", async: true, body: formatImageChat(1_000_000)})
		if index < 3 || result.StatusCode == 202 {
			require.Equal(t, "assured", result.Header.Get("Floorguard-Class"), "%s", result.body)
			continue
		}
		require.Equal(t, "guard_unavailable", result.getField("error.code"))
		require.Contains(t, result.getField("error.message"), "floor_bytes_per_second")
		require.Empty(t, result.Header.Get("Floorguard-Ticket"))
	}
}

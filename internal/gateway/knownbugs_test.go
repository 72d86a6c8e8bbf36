package gateway_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

// startClusterWithContract starts a cluster of one slot, in which hobby has a contract with floor_rps 40 and fields.
func startClusterWithContract(t *testing.T, fields string, serviceTimeMS float64) *cluster {
	c := startCluster(t, devcluster.Options{Guards: 1, Gateways: 1, Workers: 1, Slots: 1, CapacityRPS: 100,
		ServiceTimeMS: serviceTimeMS})
	file := filepath.Join(t.TempDir(), "tenants.yaml")
	tenants := `tenants: [{name: hobby, contracts: [{model: sim, floor_rps: 40, ` + fields + `}]}]`
	require.NoError(t, os.WriteFile(file, []byte(tenants), 0o600))
	c.runCommand(t, "apply", "-f", file)
	contracts := call{tenant: "hobby", method: http.MethodGet, path: "/v1/contracts"}
	waitUntil(t, func() bool { return c.sendOnce(t, contracts).getField("data.0.floor_rps") == "40" })
	return c
}

func TestInFloorBodiesAboveTheByteRateAreAdmitted(t *testing.T) {
	const reason = "an in-floor request is not admitted as assured"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		c := startClusterWithContract(t, "deadline_ms: 1000, floor_bytes_per_second: 1048576", 2)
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

func TestAssuredRequestWithoutMaxTokensIsNeverPreempted(t *testing.T) {
	const reason = "an assured request was preempted"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		c := startClusterWithContract(t, "deadline_ms: 1000, max_request_tokens: 3", 8000)
		const body = `{"model":"sim","stream":true,"messages":[{"role":"user","content":"a"}]}`
		response, err := c.open(t.Context(), t, call{tenant: "hobby", body: body})
		require.NoError(t, err)
		defer func() { require.NoError(t, response.Body.Close()) }()
		require.Equal(t, "assured", response.Header.Get("Floorguard-Class"))
		reader := bufio.NewReader(response.Body)
		for range 2 * 4 { // An event has two lines.
			_, err = reader.ReadString('\n')
			require.NoError(t, err)
		}
		c.sendOnce(t, call{body: formatChat(1, false)})
		rest, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.NotContains(t, string(rest), "preempted", reason)
	})
}

// startSlowProxy forwards connections to target, and returns its address. Each receives at most 20 KiB a second.
func startSlowProxy(t *testing.T, target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	forwardConn := func(client net.Conn) {
		defer func() { _ = client.Close() }()
		server, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		defer func() { _ = server.Close() }()
		go func() { _, _ = io.Copy(server, client) }()
		for buffer := make([]byte, 1<<10); err == nil; {
			var byteCount int
			if byteCount, err = server.Read(buffer); err == nil {
				time.Sleep(time.Duration(byteCount) * time.Second / (20 << 10))
				_, err = client.Write(buffer[:byteCount])
			}
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go forwardConn(client)
		}
	}()
	return listener.Addr().String()
}

// The tenants' names take 3 s on the link, and the pongs wait behind them.
func TestGatewayStartsOverASlowLinkToTheGuards(t *testing.T) {
	const reason = "the gateway has no catalog"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		c := startCluster(t, devcluster.Options{Guards: 1, Gateways: 1, Workers: 1})
		tenants := []byte("tenants:\n")
		for index := range 1000 {
			tenants = fmt.Appendf(tenants, "  - {name: t%059d}\n", index)
		}
		file := filepath.Join(t.TempDir(), "tenants.yaml")
		require.NoError(t, os.WriteFile(file, tenants, 0o600))
		c.runCommand(t, "apply", "-f", file)
		argv := slices.Clone(c.getNode(t, "gateway-1").Argv)
		guardsIndex := slices.Index(argv, "--guards") + 1
		argv[guardsIndex] = startSlowProxy(t, argv[guardsIndex])
		require.NoError(t, c.KillNode("gateway-1"))
		gateway := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
		require.NoError(t, gateway.Start())
		t.Cleanup(func() { _ = gateway.Wait() })
		require.Eventually(t, func() bool {
			response, err := c.open(t.Context(), t, call{method: http.MethodGet, path: "/v1/contracts"})
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		}, 10*time.Second, 100*time.Millisecond, reason)
	})
}

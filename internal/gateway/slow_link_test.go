package gateway_test

import (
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

	"github.com/floorguard/floorguard/internal/testing/testsupport"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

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

// startClusterWithLargeCatalog returns a cluster whose tenants' names take 3 s through startSlowProxy.
func startClusterWithLargeCatalog(t *testing.T) *cluster {
	c := startCluster(t, devcluster.Options{Guards: 1, Gateways: 1, Workers: 1})
	tenants := []byte("tenants:\n")
	for index := range 1000 {
		tenants = fmt.Appendf(tenants, "  - {name: t%059d}\n", index)
	}
	file := filepath.Join(t.TempDir(), "tenants.yaml")
	require.NoError(t, os.WriteFile(file, tenants, 0o600))
	c.runCommand(t, "apply", "-f", file)
	return c
}

// The pongs wait behind the catalog.
func TestGatewayStartsOverASlowLinkToTheGuards(t *testing.T) {
	c := startClusterWithLargeCatalog(t)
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
	}, 10*time.Second, 100*time.Millisecond, "the gateway has no catalog")
}

// The catalog takes 3 s on the link, and the guard is healthy.
func TestGatewayThatStartsSlowlyRefusesNoRequest(t *testing.T) {
	t.Parallel()
	c := startClusterWithLargeCatalog(t)
	argv, addresses := c.getNode(t, "gateway-1").Argv, testsupport.FindFreeAddresses(t, 2)
	c.startGateway(t, "slow", addresses[0], addresses[1], startSlowProxy(t, argv[slices.Index(argv, "--guards")+1]))
	var statusCode int
	waitUntil(t, func() bool {
		response, err := c.open(t.Context(), t, call{url: "http://" + addresses[0], body: formatChat(1, false)})
		if err != nil {
			return false
		}
		statusCode = response.StatusCode
		return response.Body.Close() == nil
	})
	require.Equal(t, http.StatusOK, statusCode, "the first response")
}

package deploy_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/deploy"
	"github.com/floorguard/floorguard/internal/net/ops"
	"github.com/floorguard/floorguard/internal/testing/testenv"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
)

// startGatewayStub serves a real operations server with the given weight, and an HTTP/2 API that answers with name.
// It returns the rest of a server line.
func startGatewayStub(t *testing.T, name string, weight *atomic.Int64) string {
	operations := ops.New()
	operations.SetReadiness(func() error { return nil })
	operations.SetWeight(func() int { return int(weight.Load()) })
	operationsServer := httptest.NewServer(operations.Mux)
	t.Cleanup(operationsServer.Close)
	api := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, name)
	}))
	api.Config.Protocols = new(http.Protocols)
	api.Config.Protocols.SetUnencryptedHTTP2(true)
	api.Start()
	t.Cleanup(api.Close)
	return fmt.Sprintf(
		"%s port %d agent-port %[2]d",
		api.Listener.Addr(),
		operationsServer.Listener.Addr().(*net.TCPAddr).Port,
	)
}

func TestHAProxyFollowsTheWeights(t *testing.T) {
	haproxy := testenv.RequireProgram(t, "haproxy")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listenerFile, err := listener.(*net.TCPListener).File()
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	var firstWeight, secondWeight atomic.Int64
	config := strings.NewReplacer(
		"bind :8000", "bind fd@3",
		"gateway-1.internal:8080 port 9100 agent-port 9100", startGatewayStub(t, "first", &firstWeight),
		"gateway-2.internal:8080 port 9100 agent-port 9100", startGatewayStub(t, "second", &secondWeight),
	).Replace(deploy.HAProxyConfig)
	path := filepath.Join(t.TempDir(), "haproxy.cfg")
	require.NoError(t, os.WriteFile(path, []byte(config), 0o600))
	firstWeight.Store(100)
	secondWeight.Store(100)
	command := exec.CommandContext(t.Context(), haproxy, "-db", "-f", path)
	command.ExtraFiles = []*os.File{listenerFile}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The context has killed it.
	require.NoError(t, listenerFile.Close())

	const requestCount = 100
	countFirst := func() (count int) {
		for range requestCount {
			response, err := http.Get("http://" + listener.Addr().String())
			require.NoError(t, err)
			name, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusOK, response.StatusCode)
			if string(name) == "first" {
				count++
			}
		}
		return count
	}
	for _, step := range []struct{ first, second, minCount, maxCount int }{{5, 100, 0, 10}, {100, 5, 90, 100}, {100, 100, 35, 65}} {
		firstWeight.Store(int64(step.first))
		secondWeight.Store(int64(step.second))
		testsupport.WaitUntil(t, time.Minute, 50*time.Millisecond, fmt.Sprintf("the shares are %+v", step), func() bool {
			count := countFirst()
			return count >= step.minCount && count <= step.maxCount
		})
	}
}

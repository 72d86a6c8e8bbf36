package backend

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// replaceableServer is a mock of llama.cpp behind a proxy. Its requests wait for release.
type replaceableServer struct {
	engine
	processID atomic.Int64
	// isReloading makes each request for /props lose its connection.
	isReloading atomic.Bool
}

func startReplaceableServer(t *testing.T) (*replaceableServer, *fixture) {
	server := &replaceableServer{engine: engine{release: make(chan struct{})}}
	config := startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		readBody(request)
		server.waitForRelease(request)
		writeFlushed(writer, `{"data":[{"index":0,"embedding":[1]}]}`)
	}, map[string]http.HandlerFunc{
		"/slots": server.serveProgress,
		"/props": func(writer http.ResponseWriter, _ *http.Request) {
			if server.isReloading.Load() {
				panic(http.ErrAbortHandler)
			}
			writeFlushed(writer, fmt.Sprintf(`{"media_marker":"%d"}`, server.processID.Load()))
		},
	})
	return server, startFixture(t, config, 3, 0)
}

func TestProxySwitchBetweenLiveServersFailsNoRequest(t *testing.T) {
	t.Parallel()
	server, f := startReplaceableServer(t)
	id := f.submitRequest(protocol.EndpointEmbeddings, `{"input":"a"}`)
	checkDuration := 20 * f.backend.config.HealthInterval
	server.isReloading.Store(true)
	f.requireHealthyFor(checkDuration)
	server.processID.Store(1)
	server.isReloading.Store(false)
	f.requireHealthyFor(f.backend.config.StallTimeout + 2*checkDuration)
	close(server.release)
	result, _ := f.waitForResult(id)
	require.True(t, result.Outcome.Billed)
}

func TestLlamaServerThatStopsBehindAProxyFailsItsUnaryRequests(t *testing.T) {
	t.Parallel()
	const reason = "the request of the stopped server is still open"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		server, f := startReplaceableServer(t)
		f.submitRequest(protocol.EndpointEmbeddings, `{"input":"a"}`)
		server.processID.Store(1)
		require.Eventually(t, func() bool { return !f.backend.hasCalls() }, 5*time.Second, 10*time.Millisecond, reason)
	})
}

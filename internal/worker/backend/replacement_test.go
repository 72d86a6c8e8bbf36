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

// replaceableServer is a mock of llama.cpp whose requests wait for release.
type replaceableServer struct {
	engine
	processID, checkCount atomic.Int64
	// isStopping makes each check lose its connection.
	isStopping atomic.Bool
	// closesConnection makes the next check end its connection with notice, as llama.cpp does after 100 requests.
	closesConnection atomic.Bool
}

func startReplaceableMock(t *testing.T) (*replaceableServer, Config) {
	server := &replaceableServer{engine: engine{release: make(chan struct{})}}
	config := startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		readBody(request)
		server.waitForRelease(request)
		writeFlushed(writer, "{}")
	}, map[string]http.HandlerFunc{
		"/slots": server.serveProgress,
		"/props": func(writer http.ResponseWriter, _ *http.Request) {
			server.checkCount.Add(1)
			if server.isStopping.Load() {
				panic(http.ErrAbortHandler)
			}
			if server.closesConnection.Swap(false) {
				writer.Header().Set("Connection", "close")
			}
			writeFlushed(writer, fmt.Sprintf(`{"media_marker":"%d"}`, server.processID.Load()))
		},
	})
	return server, config
}

func startReplaceableServer(t *testing.T) (*replaceableServer, *fixture) {
	server, config := startReplaceableMock(t)
	f := startFixture(t, config, 3, 0)
	server.waitForChecks(f)
	return server, f
}

func (s *replaceableServer) waitForChecks(f *fixture) {
	expectedCount := s.checkCount.Load() + 20
	f.waitUntil("checks of the process", func() bool { return s.checkCount.Load() >= expectedCount })
}

func TestProxySwitchBetweenLiveServersFailsNoRequest(t *testing.T) {
	t.Parallel()
	server, f := startReplaceableServer(t)
	id := f.submitRequest(protocol.EndpointEmbeddings, `{"input":"a"}`)
	server.processID.Store(1)
	server.waitForChecks(f)
	f.requireHealthyFor(f.backend.config.StallTimeout)
	server.waitForChecks(f)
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

func TestOnlyRequestsOfAReplacedProcessAreFailed(t *testing.T) {
	t.Parallel()
	server, f := startReplaceableServer(t)
	earlier := f.submitRequest(protocol.EndpointEmbeddings, `{"input":"a"}`)
	server.isStopping.Store(true)
	server.waitForChecks(f)
	server.processID.Store(1)
	server.isStopping.Store(false)
	server.waitForChecks(f)
	later := f.submitRequest(protocol.EndpointEmbeddings, `{"input":"a"}`)
	result, _ := f.waitForResult(earlier)
	require.Equal(t, protocol.CodeWorkerError, result.Outcome.Cause)
	require.False(t, result.Outcome.Billed || result.Outcome.NeverStarted)

	server.processID.Store(0) // Both processes run behind a proxy.
	f.requireHealthyFor(f.backend.config.StallTimeout + 200*time.Millisecond)
	close(server.release)
	result, _ = f.waitForResult(later)
	require.True(t, result.Outcome.Billed)
}

func TestProcessCheckReconnectsAfterAnAnnouncedClose(t *testing.T) {
	server, config := startReplaceableMock(t)
	b := newFixture(t, config, 1, 0).backend
	defer b.processClient.CloseIdleConnections(0)
	server.closesConnection.Store(true)
	require.Equal(t, "0", b.watchProcess(t.Context()))
	require.Greater(t, server.checkCount.Load(), int64(1))
}

package backend

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestOnlyRequestsOfAReplacedProcessAreFailed(t *testing.T) {
	t.Parallel()
	var processID, checkCount atomic.Int64
	server := &engine{release: make(chan struct{})}
	config := startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		readBody(request)
		server.waitForRelease(request)
		writeFlushed(writer, "{}")
	}, map[string]http.HandlerFunc{
		"/slots": server.serveProgress,
		"/props": func(writer http.ResponseWriter, _ *http.Request) {
			checkCount.Add(1)
			writeFlushed(writer, fmt.Sprintf(`{"media_marker":"%d"}`, processID.Load()))
		},
	})
	f := startFixture(t, config, 3, 0)
	earlier := f.submitRequest(protocol.EndpointEmbeddings, `{"input":"a"}`)
	processID.Store(1)
	expectedCount := checkCount.Load() + 20
	f.waitUntil("checks of the new process", func() bool { return checkCount.Load() >= expectedCount })
	later := f.submitRequest(protocol.EndpointEmbeddings, `{"input":"a"}`)
	result, _ := f.waitForResult(earlier)
	require.Equal(t, protocol.CodeWorkerError, result.Outcome.Cause)
	require.False(t, result.Outcome.Billed || result.Outcome.NeverStarted)

	processID.Store(0) // Both processes run behind a proxy.
	f.requireHealthyFor(config.StallTimeout + 200*time.Millisecond)
	close(server.release)
	result, _ = f.waitForResult(later)
	require.True(t, result.Outcome.Billed)
}

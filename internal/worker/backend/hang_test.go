package backend

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// The server prepares a request, such as a large schema, outside its engine.
func TestConstantCountersAreNoHangWhileAProbeIsAnswered(t *testing.T) {
	for path, page := range map[string]string{
		"/slots": `[{"is_processing":false}]`, "/metrics": "vllm:generation_tokens_total 1\n",
	} {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			server, config := startEngine(t, "")
			config.URL = startMock(t, server.serveJob, map[string]http.HandlerFunc{
				path: func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, page) },
			}).URL
			f := startFixture(t, config, 1, 0)
			id := f.submitRequest(protocol.EndpointChatCompletions, `{}`)
			f.requireHealthyFor(detectionTime)
			close(server.release)
			result, _ := f.waitForResult(id)
			require.True(t, result.Outcome.Billed)
		})
	}
}

// Ollama lists a moving expiry from a load until its first moment without a request.
func TestMovingExpiryAfterOutputIsNoLoad(t *testing.T) {
	t.Parallel()
	server, config := startEngine(t, "/api/ps")
	defer close(server.release) // After the worker's last bytes, the mock does not notice a close.
	f := startFixture(t, config, 2, 0)
	server.isLoading.Store(true)
	server.isFrozen.Store(true)
	result, _ := f.runChat(`{"stream":true}`)
	require.Equal(t, protocol.CodeWorkerError, result.Outcome.Cause)
	f.waitForHealth(protocol.WorkerUnhealthy)
}

func TestHungRunnerOfAFullOllamaIsFound(t *testing.T) {
	t.Parallel()
	server, config := startEngine(t, "/api/ps")
	f := startFixture(t, config, 1, 0)
	id := f.submitRequest(protocol.EndpointChatCompletions, `{}`)
	f.requireHealthyFor(detectionTime)
	server.isFrozen.Store(true)
	result, _ := f.waitForResult(id)
	require.Equal(t, protocol.CodeWorkerError, result.Outcome.Cause)
	f.waitForHealth(protocol.WorkerUnhealthy)
}

func TestLlamaCppReloadIsNoHang(t *testing.T) {
	t.Parallel()
	server, config := startEngine(t, "")
	config.URL = startMock(t, server.serveJob, map[string]http.HandlerFunc{
		probeRoute: server.serveProbe,
		"/slots":   func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, `[{"is_processing":false}]`) },
		"/props": func(writer http.ResponseWriter, request *http.Request) {
			if server.isLoading.Load() {
				server.waitForRelease(request)
			}
			fmt.Fprint(writer, `{"is_sleeping":true}`)
		},
	}).URL
	// /health must answer within StallTimeout, which a host without CPU time misses at 100 ms.
	const timeScale = 4
	for _, timeout := range []*time.Duration{
		&config.StallTimeout, &config.ProbeTimeout, &config.HangTimeout, &config.SaturatedStallTimeout, &config.LoadTimeout,
	} {
		*timeout *= timeScale
	}
	f := startFixture(t, config, 2, 0)
	f.waitUntil("the server sleeps", func() bool { return f.backend.asleepAt > f.backend.lastOutput })
	server.isLoading.Store(true)
	id := f.submitRequest(protocol.EndpointChatCompletions, `{}`)
	f.requireHealthyFor(timeScale * detectionTime)
	close(server.release)
	result, _ := f.waitForResult(id)
	require.True(t, result.Outcome.Billed)
}

// Like Ollama, the mock notices no close after an empty line unless it writes.
func TestEarlyCancelStopsOllamasBufferedToolCall(t *testing.T) {
	t.Parallel()
	server := &engine{release: make(chan struct{})}
	defer close(server.release)
	started := make(chan struct{})
	f := startFixture(t, startMock(t, func(_ http.ResponseWriter, request *http.Request) {
		readBody(request)
		close(started)
		server.waitForRelease(request)
	}, map[string]http.HandlerFunc{"/api/ps": server.serveProgress}), 1, 0)
	id := f.submitRequest(protocol.EndpointChatCompletions, `{"stream":true,"tools":[{}]}`)
	<-started
	f.cancelRequest(id)
	f.waitUntil("the server notices the close", func() bool { return server.closedCount.Load() == 1 })
}

package backend

import (
	"fmt"
	"net/http"
	"testing"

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

package backend

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

const testLostTimeout = 400 * time.Millisecond

func (f *fixture) getProblem() (problem string) {
	f.Update(func(protocol.Time, *core.Host) { problem = f.backend.worker.Problem })
	return problem
}

// startSilentServer answers probes, and a tenant's request only once release is closed.
func startSilentServer(t *testing.T, routes map[string]http.HandlerFunc) (*engine, Config) {
	server, config := startEngine(t, "")
	routes[probeRoute] = server.serveProbe
	config.URL = startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		readBody(request)
		server.waitForRelease(request)
		writeFlushed(writer, unaryBody)
	}, routes).URL
	config.LostTimeout = testLostTimeout
	return server, config
}

func buildPageRoute(path, page string) map[string]http.HandlerFunc {
	return map[string]http.HandlerFunc{
		path: func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, page) },
	}
}

func TestLostRequestFailsOnAHealthyServer(t *testing.T) {
	const metrics = "vllm:generation_tokens_total 1\n"
	for name, test := range map[string]struct {
		slots            uint32
		path, page, body string
	}{
		"stream on a full server":   {1, "/metrics", metrics, `{"stream":true}`},
		"unary on a full server":    {1, "/metrics", metrics, `{}`},
		"unary on llama.cpp":        {2, "/slots", `[{"is_processing":false}]`, `{}`},
		"stream without counters":   {2, "", "", `{"stream":true}`},
		"unary without counters":    {2, "", "", `{"max_tokens":2}`},
		"full and without counters": {1, "", "", `{"stream":true}`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, config := startSilentServer(t, buildPageRoute(test.path, test.page))
			f := startFixture(t, config, test.slots, 0)
			id := f.submitRequest(protocol.EndpointChatCompletions, test.body)
			f.requireHealthyFor(detectionTime)
			result, _ := f.waitForResult(id)
			require.Equal(t, protocol.CodeWorkerError, result.Outcome.Cause)
			require.False(t, result.Outcome.Billed)
			close(server.release)
			result, _ = f.runChat(`{}`)
			require.True(t, result.Outcome.Billed, "the slot is free again")
		})
	}
}

func TestLongRequestIsNotLost(t *testing.T) {
	for name, test := range map[string]struct{ path, page, body string }{
		"no limit":           {"", "", `{}`},
		"within its limit":   {"", "", `{"max_tokens":100000}`},
		"tool call":          {"", "", `{"stream":true,"tools":[{}]}`},
		"hidden reasoning":   {"", "", `{"stream":true,"include_reasoning":false}`},
		"buffered reasoning": {"", "", `{"stream":true,"stream_reasoning":false}`},
		"beam search":        {"", "", `{"stream":true,"use_beam_search":true}`},
		"long prompt":        {"", "", `{"stream":true,"prompt":"` + strings.Repeat("a", 1<<20) + `"}`},
		"llama.cpp prompt":   {"/slots", `[{"is_processing":true}]`, `{}`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, config := startSilentServer(t, buildPageRoute(test.path, test.page))
			f := startFixture(t, config, 2, 0)
			f.submitRequest(protocol.EndpointChatCompletions, test.body)
			f.requireHealthyFor(2 * weakEvidenceFactor * testLostTimeout)
			require.Zero(t, server.closedCount.Load())
		})
	}
}

// A server with priorities or several engines can serve later requests while one waits in its queue.
func TestQueuedRequestIsLostOnlyAfterTheQueueIsEmpty(t *testing.T) {
	for name, format := range map[string]string{
		"vLLM":   "vllm:generation_tokens_total %d\nvllm:num_requests_waiting{engine=\"0\"} %d.0\n",
		"SGLang": "sglang:generation_tokens_total %d\nsglang:num_queue_reqs{model_name=\"a b\"} %d.0\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var tokenCount, waitingCount atomic.Int64
			waitingCount.Store(1)
			server, config := startSilentServer(t, map[string]http.HandlerFunc{
				"/metrics": func(writer http.ResponseWriter, _ *http.Request) {
					fmt.Fprintf(writer, format, tokenCount.Add(1), waitingCount.Load())
				},
			})
			f := startFixture(t, config, 2, 0)
			f.submitRequest(protocol.EndpointChatCompletions, `{"stream":true}`)
			isClosedAfterProbe := func() bool {
				f.Update(func(protocol.Time, *core.Host) { f.backend.requestProbe() })
				return server.closedCount.Load() > 0
			}
			require.Never(t, isClosedAfterProbe, 2*weakEvidenceFactor*testLostTimeout, 10*time.Millisecond)
			waitingCount.Store(0)
			require.Eventually(t, isClosedAfterProbe, 30*time.Second, 10*time.Millisecond)
		})
	}
}

// With ignore_eos a model can generate only special tokens, whose events have no text.
func TestStreamOfTokensWithoutTextIsNeitherLostNorFree(t *testing.T) {
	t.Parallel()
	server, config := startEngine(t, "")
	config.URL = startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		readBody(request)
		const event = `data: {"choices":[{"index":0,"delta":{"content":%q},"finish_reason":%s}]}` + "\n\n"
		writeFlushed(writer, fmt.Sprintf(event, "answer", "null"))
		for range 2 * weakEvidenceFactor * 10 {
			time.Sleep(testLostTimeout / 10)
			writeFlushed(writer, fmt.Sprintf(event, "", "null"))
		}
		writeFlushed(writer, fmt.Sprintf(event, "", `"length"`)+"data: [DONE]\n\n")
	}, map[string]http.HandlerFunc{probeRoute: server.serveProbe}).URL
	config.LostTimeout = testLostTimeout
	f := startFixture(t, config, 2, 0)
	result, _ := f.runChat(`{"stream":true,"ignore_eos":true}`)
	require.True(t, result.Outcome.Billed, "cause %s", result.Outcome.Cause)

	f.timeout = 2 * weakEvidenceFactor * testLostTimeout
	result, _ = f.runChat(`{"stream":true,"ignore_eos":true}`)
	require.Equal(t, protocol.CodeTimeout, result.Outcome.Cause)
	require.True(t, result.Outcome.Billed)
}

func TestRequestOnAWithdrawnServerFails(t *testing.T) {
	t.Run("failing health check", func(t *testing.T) {
		t.Parallel()
		var isDown atomic.Bool
		server, config := startSilentServer(t, map[string]http.HandlerFunc{
			"/health": func(writer http.ResponseWriter, _ *http.Request) {
				if isDown.Load() {
					writer.WriteHeader(http.StatusServiceUnavailable)
				}
			},
		})
		f := startFixture(t, config, 2, 0)
		id := f.submitRequest(protocol.EndpointChatCompletions, `{}`)
		server.probeStatus.Store(http.StatusServiceUnavailable)
		isDown.Store(true)
		result, _ := f.waitForResult(id)
		require.Equal(t, protocol.CodeWorkerError, result.Outcome.Cause)
	})
	t.Run("hang that looks like a load", func(t *testing.T) {
		t.Parallel()
		server, config := startSilentServer(t, buildPageRoute("", ""))
		config.LoadTimeout = time.Hour
		f := startFixture(t, config, 2, 0)
		server.isFrozen.Store(true)
		result, _ := f.runChat(`{}`)
		require.Equal(t, protocol.CodeWorkerError, result.Outcome.Cause)
	})
}

// A hang and a long request look the same here, so the worker claims neither.
func TestHangOfAFullServerWithoutCountersIsUnconfirmed(t *testing.T) {
	t.Parallel()
	server, config := startEngine(t, "")
	f := startFixture(t, config, 1, 0)
	require.Empty(t, f.getProblem())
	server.isFrozen.Store(true)
	id := f.submitRequest(protocol.EndpointChatCompletions, `{}`)
	require.Eventually(t, func() bool { return f.getProblem() == errUnconfirmed.Error() }, detectionTime, time.Millisecond)
	server.isFrozen.Store(false)
	close(server.release)
	result, _ := f.waitForResult(id)
	require.True(t, result.Outcome.Billed)
	f.waitUntil("confirmed capacity", func() bool { return f.backend.worker.Problem == "" })
}

func TestDeadlockedLlamaCppIsNotTakenForAReloadingOne(t *testing.T) {
	t.Parallel()
	var isFrozen atomic.Bool // The mock reads it on goroutines that can precede the return of startSilentServer.
	serveUnlessFrozen := func(page string) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			if isFrozen.Load() {
				<-request.Context().Done()
			}
			fmt.Fprint(writer, page)
		}
	}
	server, config := startSilentServer(t, map[string]http.HandlerFunc{
		"/props": serveUnlessFrozen(`{"is_sleeping":false}`), "/slots": serveUnlessFrozen(`[{"is_processing":false}]`),
	})
	f := startFixture(t, config, 2, 0)
	server.isFrozen.Store(true)
	isFrozen.Store(true)
	for range 10 {
		require.False(t, f.backend.isLlamaCppReloading(t.Context()))
	}
	result, _ := f.runChat(`{}`)
	require.Equal(t, protocol.CodeWorkerError, result.Outcome.Cause)
	f.waitForHealth(protocol.WorkerUnhealthy)
}

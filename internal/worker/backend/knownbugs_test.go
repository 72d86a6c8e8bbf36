package backend

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/worker/core"
)

func TestPromptBeyondTheLoadTimeoutKeepsOllamaLive(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "Condition satisfied", func(t *testing.T) {
		server, config := startEngine(t, "/api/ps")
		f := startFixture(t, config, 2, 0)
		f.submitRequest(protocol.EndpointChatCompletions, `{"prompt":"`+strings.Repeat("a", 1<<20)+`"}`)
		server.isFrozen.Store(true) // Ollama generates nothing while it reads a prompt, even a closed one.
		f.requireHealthyFor(30 * time.Second)
	})
}

func TestServerThatClosesAndContinuesKeepsItsSlot(t *testing.T) {
	t.Parallel()
	const reason = "the server runs more requests than --slots"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		var runningCount atomic.Int64
		f := startFixture(t, startMock(t, func(writer http.ResponseWriter, request *http.Request) {
			readBody(request)
			runningCount.Add(1) // The engine goes on after the handler has returned.
			writeFlushed(writer, tokenEvent)
			<-request.Context().Done()
		}, nil), 1, 10*time.Millisecond)
		id := f.submitRequest(protocol.EndpointChatCompletions, `{"stream":true}`)
		f.waitUntil("the first token", func() bool { return f.replies.Streams[id] != "" })
		f.cancelRequest(id)
		f.waitForResult(id)
		f.submitRequest(protocol.EndpointChatCompletions, `{"stream":true}`)
		require.Never(t, func() bool { return runningCount.Load() > 1 }, 30*time.Second, time.Millisecond, reason)
	})
}

func TestSilentStreamOfLlamaCppStopsWithinTheCancelDelay(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "unless the close comes just before the server's poll", func(t *testing.T) {
		config, _ := startLlamaServer(t)
		f := startFixture(t, config, 2, time.Second)
		// Token 229 is a lead byte, for which the server writes no event.
		id := f.submitRequest(protocol.EndpointCompletions,
			`{"prompt":"a","max_tokens":60000,"stream":true,"logit_bias":{"229":100}}`)
		require.Eventually(t, func() bool { return countBusySlots(t, f) == 1 }, 10*time.Second, 100*time.Millisecond)
		start := time.Now()
		f.cancelRequest(id)
		f.waitUntil("a free slot", func() bool { return f.backend.worker.GetUsedSlots() == 0 })
		require.Less(t, time.Since(start), f.backend.worker.CancelDelay+slowCancelDelay)
	})
}

func TestCachedPromptDoesNotHoldAClosedSlot(t *testing.T) {
	t.Parallel()
	const reason = "the slot is held for the time of an uncached prompt"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		require.Less(t, cancelUnaryChat(t, protocol.RequestSize{PromptTokens: 2000}, 0), 2*time.Second, reason)
	})
}

func TestLongPromptFailsNoOtherRequestInAUnifiedCache(t *testing.T) {
	t.Parallel()
	const reason = "a best-effort prompt has failed a conforming request"
	knownbug.ExpectIntermittentFailure(t, "if the prompt arrives before the stream's end", func(t *testing.T) {
		config, _ := startLlamaServer(t, "--kv-unified", "--no-cache-idle-slots", "--ctx-size", "2048")
		f := startFixture(t, config, 2, time.Second)
		f.priority = protocol.PriorityConforming
		id := f.submitRequest(protocol.EndpointCompletions, `{"prompt":"a","max_tokens":2000,"stream":true}`)
		f.waitUntil("20 tokens", func() bool { return strings.Count(f.replies.Streams[id], "data: ") > 20 })
		f.priority = protocol.PriorityBestEffort
		f.submitRequest(protocol.EndpointCompletions, `{"max_tokens":1,"prompt":"`+strings.Repeat("b", 2030)+`"}`)
		result, _ := f.waitForResult(id)
		require.True(t, result.Outcome.Billed, "%s: %s", reason, result.Body)
	})
}

func TestPromptOfAnotherWorkerOnTheSameOllamaIsNoHang(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "Condition satisfied", func(t *testing.T) {
		server, config := startEngine(t, "")
		config.URL = startMock(t, server.serveJob, map[string]http.HandlerFunc{
			"/api/ps": server.serveProgress, probeRoute: server.serveProbe,
			"/api/embed": func(http.ResponseWriter, *http.Request) {}, // The runner answers its health check.
		}).URL
		config.LoadTimeout = time.Minute
		f := startFixture(t, config, 2, 0)
		f.Update(func(protocol.Time, *core.Host) { f.backend.serverSlots = 2 }) // as measured on a real server
		server.isFrozen.Store(true)
		f.submitRequest(protocol.EndpointChatCompletions, `{}`)
		f.requireHealthyFor(30 * time.Second)
	})
}

const toolCallTemplate = "" +
	"{%- if tools %}{{- '<|im_start|>system\\n# Tools\\n<tools>' }}{%- for tool in tools %}{{- '\\n' }}" +
	"{{- tool | tojson }}{%- endfor %}{{- '\\n</tools>\\n<tool_call>\\n{\"name\": <function-name>, \"argum" +
	"ents\": <args-json-object>}\\n</tool_call><|im_end|>\\n' }}{%- endif %}\n{%- for message in message" +
	"s %}\n{%- if message.role != \"tool\" and not message.tool_calls %}{{- '<|im_start|>' + message.ro" +
	"le + '\\n' + message.content + '<|im_end|>\\n' }}\n{%- elif message.role == \"assistant\" %}{{- '<|i" +
	"m_start|>' + message.role }}{%- if message.content %}{{- '\\n' + message.content }}{%- endif %}\n" +
	"{%- for tool_call in message.tool_calls %}{%- if tool_call.function is defined %}{%- set tool_c" +
	"all = tool_call.function %}{%- endif %}{{- '\\n<tool_call>\\n{\"name\": \"' }}{{- tool_call.name }}{" +
	"{- '\", \"arguments\": ' }}{{- tool_call.arguments | tojson }}{{- '}\\n</tool_call>' }}{%- endfor %" +
	"}{{- '<|im_end|>\\n' }}\n{%- else %}{{- '<|im_start|>user\\n<tool_response>\\n' + message.content +" +
	" '\\n</tool_response><|im_end|>\\n' }}{%- endif %}\n{%- endfor %}\n{%- if add_generation_prompt %}{" +
	"{- '<|im_start|>assistant\\n' }}{%- endif %}"

func TestConformingOutputFailsNoOtherRequestInAUnifiedCache(t *testing.T) {
	t.Parallel()
	knownbug.ExpectIntermittentFailure(t, "if the streams overlap for long enough", func(t *testing.T) {
		config, _ := startLlamaServer(t, "--kv-unified", "--no-cache-idle-slots", "--ctx-size", "2048")
		f := startFixture(t, config, 2, time.Second)
		f.priority = protocol.PriorityConforming
		startStream := func(promptTokens, maxTokens int) uint64 {
			id := f.submitRequest(protocol.EndpointCompletions,
				fmt.Sprintf(`{"prompt":%q,"max_tokens":%d,"stream":true}`, strings.Repeat("a", promptTokens), maxTokens))
			f.waitUntil("the first event or a result", func() bool {
				_, hasResult := f.replies.Results[id]
				return f.replies.Streams[id] != "" || hasResult
			})
			return id
		}
		first := startStream(1, 1000)
		startStream(1300, 700)
		result, _ := f.waitForResult(first)
		require.True(t, result.Outcome.Billed, "%s", result.Body)
	})
}

// startPromptTimingFixture sets --cancel-delay on a mock of llama.cpp with --embeddings. It also returns the time for
// which the longest probe occupied the server.
func startPromptTimingFixture(t *testing.T, cancelDelay time.Duration) (*fixture, time.Duration) {
	const byteTime = 500 * time.Microsecond
	var longestTime atomic.Int64
	config := startMock(t, nil, map[string]http.HandlerFunc{
		"/props": serveLlamaCppProperties,
		probeRoute: func(writer http.ResponseWriter, request *http.Request) {
			body := gjson.Parse(readBody(request))
			duration := time.Duration(len(body.Get("input").Str+body.Get("messages.0.content").Str)) * byteTime
			longestTime.Store(max(longestTime.Load(), int64(duration)))
			time.Sleep(duration)
			writeFlushed(writer, "{}")
		},
	})
	config.MeasureCancelDelay = false
	f := startFixture(t, config, 2, cancelDelay)
	return f, time.Duration(longestTime.Load())
}

func TestStartingWorkerDoesNotDelayASharedServer(t *testing.T) {
	t.Parallel()
	const reason = "a probe occupies the server for over a quarter of a deadline of 300 ms"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		_, longestTime := startPromptTimingFixture(t, cancelNever)
		require.Less(t, longestTime, 75*time.Millisecond, reason)
	})
}

func TestUnknownServerThatIgnoresCacheSaltIsRefused(t *testing.T) {
	t.Parallel()
	const reason = "the server is accepted"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		config := startMock(t, nil, nil) // It reads no field, and reports no cached tokens.
		config.AllowSharedCache = false
		require.ErrorIs(t, learnServer(t, config), ErrRefused, reason)
	})
}

func TestUnaryRequestWithoutALimitFailsOnAFullHungServer(t *testing.T) {
	t.Parallel()
	const reason = "the request is still open"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		server, config := startEngine(t, "")
		f := startFixture(t, config, 1, 0)
		server.isFrozen.Store(true)
		f.submitRequest(protocol.EndpointChatCompletions, `{}`)
		require.Eventually(t, func() bool { return !f.backend.hasCalls() }, 2*detectionTime, 10*time.Millisecond, reason)
	})
}

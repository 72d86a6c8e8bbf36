package backend

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestPreemptibleUnaryChatOfLlamaCppFailsOnInvalidUTF8(t *testing.T) {
	t.Parallel()
	const reason = "an output for which the server answers 500 is billed"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		config, _ := startLlamaServer(t)
		f := startFixture(t, config, 2, time.Second)
		const body = llamaChat + `"max_tokens":3,"logit_bias":{"229":100}}` // Token 229 is a lead byte.
		request := message{path: protocol.EndpointPaths[protocol.EndpointChatCompletions], body: []byte(body)}
		expected, err := f.backend.client.fetchReply(t.Context(), request, time.Minute)
		require.NoError(t, err)
		require.Equal(t, http.StatusInternalServerError, expected.status)
		result, _ := f.runChat(body)
		require.False(t, result.Outcome.Billed, reason)
	})
}

func TestHangOfAFullServerWithoutCountersIsFound(t *testing.T) {
	t.Parallel()
	const reason = "the hung server is still live"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		server, config := startEngine(t, "")
		f := startFixture(t, config, 1, 0)
		server.isFrozen.Store(true)
		f.submitRequest(protocol.EndpointChatCompletions, `{}`)
		require.Eventually(t, func() bool {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			return f.host.GetHealth(f.backend.worker) == protocol.WorkerUnhealthy
		}, detectionTime, time.Millisecond, reason)
	})
}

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

func TestAmbiguousRecursiveSchemaKeepsLlamaCppLive(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "when the machine needs over 6 s for a token", func(t *testing.T) {
		config, _ := startLlamaServer(t)
		f := startFixture(t, config, 2, time.Second)
		// Each "[" multiplies the server's parses by the count of the alternatives.
		const list = `{"items":{"$ref":"#/$defs/a"},"minItems":1}`
		f.submitRequest(protocol.EndpointCompletions, `{"prompt":"a","max_tokens":9,"json_schema":`+
			`{"$ref":"#/$defs/a","$defs":{"a":{"anyOf":[`+strings.Repeat(list+",", 23)+list+`]}}}}`)
		f.requireHealthyFor(15 * time.Second)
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

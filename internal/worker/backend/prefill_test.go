package backend

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/workertest"
)

var longPrompt = `{"max_tokens":2,"prompt":"` + strings.Repeat("word ", 10_000) + `"}`

// startBlockingServer answers health checks, but no probe while it reads a tenant's prompt, which takes prefillTime.
func startBlockingServer(t *testing.T, prefillTime time.Duration, abortsPrefill bool) Config {
	var engine sync.Mutex
	config := startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		readBody(request)
		engine.Lock()
		defer engine.Unlock()
		var aborted <-chan struct{}
		if abortsPrefill {
			aborted = request.Context().Done()
		}
		select {
		case <-time.After(prefillTime):
			writeFlushed(writer, unaryBody)
		case <-aborted:
		}
	}, map[string]http.HandlerFunc{probeRoute: func(writer http.ResponseWriter, _ *http.Request) {
		engine.Lock()
		defer engine.Unlock()
		writeFlushed(writer, "{}")
	}})
	config.StallTimeout = 100 * time.Millisecond
	config.ProbeTimeout = 500 * time.Millisecond
	config.HangTimeout = 500 * time.Millisecond
	config.LoadTimeout = 4 * time.Second
	return config
}

func TestLongPrefillWithoutProgressCompletes(t *testing.T) {
	t.Parallel()
	const prefillTime = 3 * time.Second
	f := startFixture(t, startBlockingServer(t, prefillTime, true), 2, 0)
	id := f.submitRequest(protocol.EndpointChatCompletions, longPrompt)
	f.requireHealthyFor(prefillTime)
	result, _ := f.waitForResult(id)
	require.True(t, result.Outcome.Billed)
}

func TestCancelledPrefillThatContinuesIsNotAHang(t *testing.T) {
	t.Parallel()
	const prefillTime = 3 * time.Second
	f := startFixture(t, startBlockingServer(t, prefillTime, false), 2, 0)
	id := f.submitRequest(protocol.EndpointChatCompletions, longPrompt)
	f.requireHealthyFor(100 * time.Millisecond)
	f.cancelRequest(id)
	f.requireHealthyFor(prefillTime)
}

func TestEndlessPrefillFailsOnlyItsOwnRequest(t *testing.T) {
	t.Parallel()
	config := startBlockingServer(t, time.Hour, true)
	f := startFixture(t, config, 2, 0)
	id := f.submitRequest(protocol.EndpointChatCompletions, longPrompt)
	f.requireHealthyFor(config.LoadTimeout + detectionTime)
	result, _ := f.waitForResult(id)
	require.Equal(t, protocol.CodeWorkerError, result.Outcome.Cause)
}

func TestLlamaServerPreemptsAPromptThatDelaysAConformingJob(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t)
	f := startFixture(t, config, 2, 10*time.Millisecond)
	long := f.submitRequest(
		protocol.EndpointCompletions,
		`{"max_tokens":1,"stream":true,"prompt":"`+strings.Repeat("word ", 6000)+`"}`,
	)
	require.Eventually(t, func() bool { return countBusySlots(t, f) == 1 }, 30*time.Second, 20*time.Millisecond)

	f.lastID++
	dispatch := workertest.NewDispatch(f.backend.worker.Incarnation, f.lastID, llamaChat+`"max_tokens":50}`)
	dispatch.Assignment.Preempt = true
	dispatch.Assignment.MaxWait, dispatch.Assignment.Deadline = time.Second, 3*time.Second
	f.Update(func(now protocol.Time, host *core.Host) { host.HandleDispatch(now, f.replies.Session, dispatch) })
	result, _ := f.waitForResult(f.lastID)
	require.True(t, result.Outcome.Billed)
	result, _ = f.waitForResult(long)
	require.Equal(t, protocol.CodePreempted, result.Outcome.Cause)
}

func TestProbesFindWhetherAClosedPromptIsReadToItsEnd(t *testing.T) {
	t.Parallel()
	const byteTime = 500 * time.Microsecond
	for _, abortsPrefill := range []bool{false, true} {
		var engine sync.Mutex
		answerProbe := func(writer http.ResponseWriter, request *http.Request) {
			prompt := gjson.Get(readBody(request), "messages.0.content").Str
			engine.Lock()
			defer engine.Unlock()
			ctx := t.Context()
			if abortsPrefill {
				ctx = request.Context()
			}
			wait.Sleep(ctx, time.Duration(len(prompt))*byteTime)
			writeFlushed(writer, "{}")
		}
		f := startFixture(t, startMock(t, nil, map[string]http.HandlerFunc{probeRoute: answerProbe}), 4, 0)
		tokenTime := f.backend.measureUncancellablePrefill(t.Context(), f.backend.profile.Load(), 0).getTokenTime()
		if abortsPrefill {
			require.Zero(t, tokenTime)
		} else {
			require.InEpsilon(t, wordBytes*byteTime, tokenTime, 0.5)
		}
	}
}

// cancelUnaryChat cancels a chat of the given size on a worker with a PrefillTokenTime of 1 ms, and returns the time
// until its result. The server blocks probes for the first prefillTime of the chat.
func cancelUnaryChat(t *testing.T, size protocol.RequestSize, prefillTime time.Duration) time.Duration {
	var engine sync.Mutex
	started := make(chan struct{})
	config := startMock(t, func(_ http.ResponseWriter, request *http.Request) {
		readBody(request)
		engine.Lock()
		close(started)
		time.Sleep(prefillTime)
		engine.Unlock()
		<-request.Context().Done()
	}, map[string]http.HandlerFunc{probeRoute: func(writer http.ResponseWriter, _ *http.Request) {
		engine.Lock()
		defer engine.Unlock()
		writeFlushed(writer, "{}")
	}})
	config.HangTimeout = 5 * time.Second
	f := startFixture(t, config, 2, 10*time.Millisecond)
	dispatch := workertest.NewDispatch(f.backend.worker.Incarnation, 1, `{}`)
	dispatch.Size = size
	start := time.Now()
	f.Update(func(now protocol.Time, host *core.Host) {
		host.SetPrefillTokenTime(f.backend.worker, time.Millisecond)
		host.HandleDispatch(now, f.replies.Session, dispatch)
	})
	<-started
	f.cancelRequest(1)
	f.waitForResult(1)
	return time.Since(start)
}

func TestEarlierReasoningHoldsAClosedSlotOnlyWhileTheServerReadsIt(t *testing.T) {
	t.Parallel()
	size := protocol.RequestSize{PromptTokens: 4010, EarlierReasoningTokens: 4000}
	require.Less(t, cancelUnaryChat(t, size, 0), 4*time.Second, "the template drops the reasoning")
	require.GreaterOrEqual(t, cancelUnaryChat(t, size, time.Second), time.Second, "the template keeps the reasoning")
}

func TestPrefillTokenTimeIsKnownWithoutAMeasuredCancelDelay(t *testing.T) {
	const byteTime = 500 * time.Microsecond
	for name, test := range map[string]struct {
		isOllama, isEmbeddingModel bool
		// cancelDelay is --cancel-delay, unless 0.
		cancelDelay time.Duration
	}{
		"Ollama, never":         {isOllama: true, cancelDelay: cancelNever},
		"Ollama, timer":         {isOllama: true, cancelDelay: time.Millisecond},
		"Ollama, short answers": {isOllama: true},
		"Ollama, embeddings":    {isOllama: true, isEmbeddingModel: true},
		"llama.cpp, never":      {cancelDelay: cancelNever},
		"llama.cpp, embeddings": {isEmbeddingModel: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			routes := map[string]http.HandlerFunc{"/props": serveLlamaCppProperties}
			if test.isOllama {
				routes = map[string]http.HandlerFunc{"/api/ps": new(engine).serveProgress}
			}
			routes[probeRoute] = func(writer http.ResponseWriter, request *http.Request) {
				body := gjson.Parse(readBody(request))
				if body.Get("input").Exists() != test.isEmbeddingModel {
					writer.WriteHeader(http.StatusBadRequest)
					return
				}
				time.Sleep(time.Duration(len(body.Get("input").Str+body.Get("messages.0.content").Str)) * byteTime)
				writeFlushed(writer, "{}")
			}
			config := startMock(t, nil, routes)
			config.MeasureCancelDelay = test.cancelDelay == 0
			f := startFixture(t, config, 2, test.cancelDelay)
			require.Positive(t, f.backend.worker.PrefillTokenTime)
		})
	}
}

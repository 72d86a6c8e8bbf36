package backend

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

func echoRequest(writer http.ResponseWriter, request *http.Request) {
	writeFlushed(writer, `{`+stopChoices+`,"body":`+readBody(request)+`}`)
}

func TestRefusedFieldsAreLearnedAgainAfterARestart(t *testing.T) {
	var refusedField atomic.Value
	refusedField.Store("priority")
	var isDown atomic.Bool
	f := startFixture(t, startMock(t, echoRequest, map[string]http.HandlerFunc{
		"/health": func(writer http.ResponseWriter, _ *http.Request) {
			if isDown.Load() {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
		},
		probeRoute: func(writer http.ResponseWriter, request *http.Request) {
			if gjson.Get(readBody(request), refusedField.Load().(string)).Exists() {
				writer.WriteHeader(http.StatusBadRequest)
			}
			writeFlushed(writer, "{}")
		},
	}), 1, 0)
	result, _ := f.runChat(`{"priority":-1,"max_completion_tokens":3}`)
	require.JSONEq(t, `{`+f.formatSaltField()+`,"max_tokens":3}`,
		gjson.GetBytes(result.Body, "body").Raw)

	isDown.Store(true)
	f.waitForHealth(protocol.WorkerUnhealthy)
	refusedField.Store("max_tokens")
	isDown.Store(false)
	f.waitForHealth(protocol.WorkerHealthy)
	result, _ = f.runChat(`{"priority":-1,"max_tokens":3}`)
	require.JSONEq(t, `{`+f.formatSaltField()+`,"priority":0,"max_completion_tokens":3}`,
		gjson.GetBytes(result.Body, "body").Raw)
}

func TestProbeUsesAnEndpointThatTheServerHas(t *testing.T) {
	routes := map[string]http.HandlerFunc{"/v1/chat/completions": http.NotFound, "/v1/completions": http.NotFound}
	f := startFixture(t, startMock(t, echoRequest, routes), 1, 0)
	require.Equal(t, protocol.EndpointEmbeddings, f.backend.profile.Load().endpoint)
	result, _ := f.runChat(`{}`)
	require.EqualValues(t, http.StatusNotFound, result.Outcome.BackendStatus)
	f.requireHealthyFor(200 * time.Millisecond)
}

// serveSlots returns a server with two slots. A closed request keeps its slot for the delay of its kind.
func serveSlots(streamDelay, unaryDelay time.Duration) http.HandlerFunc {
	const tokenTime = 4 * time.Millisecond
	slots := make(chan struct{}, 2)
	return func(writer http.ResponseWriter, request *http.Request) {
		body := gjson.Parse(readBody(request))
		slots <- struct{}{}
		defer func() { <-slots }()
		delay, output := unaryDelay, " "
		if body.Get("stream").Bool() {
			delay, output = streamDelay, tokenEvent
		}
		for range body.Get("max_tokens").Int() {
			if request.Context().Err() != nil && delay != cancelNever {
				time.Sleep(delay)
				return
			}
			time.Sleep(tokenTime)
			writeFlushed(writer, output)
		}
		writeFlushed(writer, "{}")
	}
}

func TestCancelDelayIsMeasured(t *testing.T) {
	const tolerance = 150 * time.Millisecond
	for _, test := range []struct{ stream, unary, expected time.Duration }{
		{0, 0, 0},
		{400 * time.Millisecond, 0, 400 * time.Millisecond},
		{0, 400 * time.Millisecond, 400 * time.Millisecond},
		{cancelNever, cancelNever, cancelNever},
		{0, cancelNever, cancelNever},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			config := startMock(t, nil, map[string]http.HandlerFunc{probeRoute: serveSlots(test.stream, test.unary)})
			config.MeasureCancelDelay = true
			f := startFixture(t, config, 2, time.Hour)
			require.InDelta(t, test.expected, f.backend.worker.CancelDelay, float64(tolerance))
		})
	}
}

// doublingWriter repeats its first token event, so that two arrive in one read.
type doublingWriter struct {
	http.ResponseWriter
	hasWritten bool
}

func (w *doublingWriter) Write(data []byte) (int, error) {
	if !w.hasWritten && string(data) == tokenEvent {
		_, _ = w.ResponseWriter.Write(data)
	}
	w.hasWritten = true
	return w.ResponseWriter.Write(data)
}

func (w *doublingWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }

func TestCancelDelayIsMeasuredWhenFirstTokensArriveTogether(t *testing.T) {
	const delay = 400 * time.Millisecond
	serve := serveSlots(delay, 0)
	config := startMock(t, nil, map[string]http.HandlerFunc{
		probeRoute: func(writer http.ResponseWriter, request *http.Request) {
			serve(&doublingWriter{ResponseWriter: writer}, request)
		},
	})
	config.MeasureCancelDelay = true
	f := startFixture(t, config, 2, time.Hour)
	require.Positive(t, f.backend.worker.CancelDelay)
}

func TestTokensAreCountedOverAllChoices(t *testing.T) {
	formatEvent := func(index int, text string, prompt, completion int) string {
		return fmt.Sprintf(`data: {"choices":[{"index":%d,"text":%q}],"usage":{"prompt_tokens":%d,"completion_tokens":%d,`+
			`"prompt_tokens_details":{"cached_tokens":0}}}`+"\n\n", index, text, prompt, completion)
	}
	image := `{"type":"image_url","image_url":{"url":"data:image/png;base64,` + strings.Repeat("A", 1000) + `"}}`
	for name, test := range map[string]struct {
		hasEventUsage      bool
		fields, output     string
		prompt, completion uint32
		isEstimated        bool
	}{
		"usage of each choice": {
			true, `"prompt":["a","b"],"n":2`,
			formatEvent(0, "a", 5, 1) + formatEvent(1, "a", 5, 1) + formatEvent(2, "a", 7, 3) + formatEvent(0, "a", 5, 4),
			12, 8, false,
		},
		"running total of all choices": {
			true, `"prompt":"a b c d e","n":2`,
			formatEvent(0, "a", 5, 2) + formatEvent(1, "a", 5, 2) + formatEvent(0, "a", 5, 3) + formatEvent(1, "a", 5, 4),
			5, 4, true,
		},
		"zero usage": {false, `"prompt":"a b c"`, formatEvent(0, "a", 0, 0) + formatEvent(0, "b c", 0, 0), 3, 3, true},
		"token IDs":  {false, `"prompt":[100000,100001]`, tokenEvent, 2, 1, true},
		"escapes":    {false, `"prompt":"\u4e2d\u4e2d\u4e2d\u4e2d\u4e2d\u4e2d"`, tokenEvent, 1, 1, true},
		"media":      {false, `"messages":[{"role":"user","content":[{"text":"a b"},` + image + `]}]`, tokenEvent, 2, 1, true},
		"echoed prompt": {
			false, `"prompt":"a b c d","echo":true,"n":2`,
			formatEvent(0, "a b c d", 0, 0) + formatEvent(1, "a b c d", 0, 0) + formatEvent(0, " e", 0, 0), 4, 1, true,
		},
		"events without content": {
			false, `"prompt":"a"`, `data: {"choices":[{"delta":{"role":"assistant","content":""}}]}` + "\n\n:\n\n" + tokenEvent,
			1, 1, true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			const lastEvent = `data: {"id":"last"}` + "\n\n"
			serveProbe := func(writer http.ResponseWriter, request *http.Request) {
				if gjson.Get(readBody(request), "stream").Bool() && test.hasEventUsage {
					writeFlushed(writer, formatEvent(0, "a", 1, 1))
				}
				writeFlushed(writer, "{}")
			}
			f := startFixture(t, startMock(t, func(writer http.ResponseWriter, request *http.Request) {
				readBody(request)
				writeFlushed(writer, test.output+lastEvent)
				<-request.Context().Done()
			}, map[string]http.HandlerFunc{probeRoute: serveProbe}), 1, 0)
			endpoint := protocol.EndpointCompletions
			if strings.HasPrefix(test.fields, `"messages"`) {
				endpoint = protocol.EndpointChatCompletions
			}
			id := f.submitRequest(endpoint, `{"stream":true,`+test.fields+`}`)
			f.waitUntil("the last event", func() bool { return strings.HasSuffix(f.replies.Streams[id], lastEvent) })
			f.cancelRequest(id)
			result, stream := f.waitForResult(id)
			require.Equal(t, []uint32{test.prompt, test.completion},
				[]uint32{result.Outcome.PromptTokens, result.Outcome.CompletionTokens})
			require.Equal(t, test.isEstimated, result.Outcome.Estimated)
			if test.hasEventUsage {
				require.NotContains(t, stream, "usage")
			}
		})
	}
}

func TestErrorWithinAStreamKeepsItsStatusAndMessage(t *testing.T) {
	f := startFixture(t, startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		writeFlushed(writer, gjson.Get(readBody(request), "reply").Str+"\n\n"+doneEvent)
	}, nil), 1, 0)
	for event, status := range map[string]uint16{
		`data: {"error":{"message":"m","type":"BadRequestError","code":400}}`: 400,
		`data: {"object":"error","message":"m","code":413}`:                   413,
		`data: {"error":"m","error_type":"validation"}`:                       400,
		`data: {"error":{"message":"m","http_status_code":422}}`:              422,
		`error: {"message":"m","code":400}`:                                   400,
		"event: error\n" + `data: {"message":"m","code":400}`:                 400,
	} {
		result, _ := f.runChat(fmt.Sprintf(`{"stream":true,"reply":%q}`, event))
		require.Equal(t, status, result.Outcome.BackendStatus, event)
		require.Equal(t, "m", gjson.GetBytes(result.Body, "error.message").Str, event)
		require.False(t, result.Outcome.Billed || result.Outcome.NeverStarted, event)
	}
}

// Ollama runs one request at a time by default, whatever --slots says.
func TestServerWithFewerSlotsIsFullAndNotHung(t *testing.T) {
	t.Parallel()
	serveRequest := serveSlots(0, 0)
	config := startMock(t, serveRequest, map[string]http.HandlerFunc{probeRoute: serveRequest})
	config.MeasureCancelDelay = true
	config.StallTimeout = 200 * time.Millisecond
	config.ProbeTimeout = 200 * time.Millisecond
	config.PromptTokenTime = 0
	f := startFixture(t, config, 4, time.Hour)
	for range 2 {
		f.submitRequest(protocol.EndpointChatCompletions, `{"max_tokens":100000}`)
	}
	f.requireHealthyFor(detectionTime)
}

// The streams of the measurement end within StallTimeout, so each gets a slot in turn.
func TestLongUnaryJobOnAServerWithFewerSlotsIsNoHang(t *testing.T) {
	for name, test := range map[string]struct{ isOllama, isMeasured bool }{
		"Ollama": {true, true}, "Ollama with --cancel-delay": {true, false}, "another server": {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			serveRequest := serveSlots(0, 0)
			routes := map[string]http.HandlerFunc{probeRoute: serveRequest}
			if test.isOllama {
				routes["/api/ps"] = new(engine).serveProgress
				routes["/api/embed"] = http.NotFound // A request without input takes no slot.
			}
			config := startMock(t, serveRequest, routes)
			config.MeasureCancelDelay = test.isMeasured
			config.StallTimeout = 4 * time.Second
			config.LoadTimeout = config.StallTimeout
			config.ProbeTimeout = 2 * time.Second // It also limits each health check of a full Ollama.
			config.PromptTokenTime = 0
			f := startFixture(t, config, 4, 0)
			// On busy cores the worker measures a PrefillTokenTime, and would then queue the second job.
			f.Update(func(_ protocol.Time, host *core.Host) { host.SetPrefillTokenTime(f.backend.worker, 0) })
			for range 2 {
				f.submitRequest(protocol.EndpointChatCompletions, `{"max_tokens":100000}`)
			}
			f.requireHealthyFor(config.StallTimeout + config.ProbeTimeout + detectionTime)
			f.waitUntil("both jobs still run", func() bool { return len(f.backend.calls) == 2 })
		})
	}
}

func TestStallDuringTheMeasurementIsNoCancelDelay(t *testing.T) {
	for name, test := range map[string]struct {
		slots uint32
		stall time.Duration
	}{
		"long stall": {2, 2 * time.Second}, "short stall": {2, 600 * time.Millisecond}, "one slot": {1, 2 * time.Second},
		"stall below slowCancelDelay": {2, 220 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			serveRequest := serveSlots(0, 0)
			var stall sync.RWMutex
			var streamCount atomic.Uint32
			config := startMock(t, nil, map[string]http.HandlerFunc{probeRoute: func(w http.ResponseWriter, r *http.Request) {
				body := readBody(r)
				r.Body = io.NopCloser(strings.NewReader(body))
				isLoadStream := gjson.Get(body, "max_tokens").Int() == loadStreamTokens
				if isLoadStream && streamCount.Add(1) == test.slots+1 { // the first replacement
					stall.Lock()
					time.AfterFunc(test.stall, stall.Unlock)
				}
				serveRequest(stallingWriter{w, &stall}, r)
			}})
			config.MeasureCancelDelay = true
			delay := startFixture(t, config, test.slots, time.Hour).backend.worker.CancelDelay
			require.Positive(t, delay)
			require.Less(t, delay, test.stall/2)
		})
	}
}

// stallingWriter flushes nothing while stall is locked.
type stallingWriter struct {
	http.ResponseWriter
	stall *sync.RWMutex
}

func (w stallingWriter) Flush() {
	w.stall.RLock()
	defer w.stall.RUnlock()
	w.ResponseWriter.(http.Flusher).Flush()
}

func TestRepeatedMeasurementFindsAServerThatCannotCancelStreams(t *testing.T) {
	t.Parallel()
	serveRequest := serveSlots(cancelNever, 0)
	var slot sync.Mutex
	config := startMock(t, nil, map[string]http.HandlerFunc{probeRoute: func(w http.ResponseWriter, r *http.Request) {
		slot.Lock()
		defer slot.Unlock()
		serveRequest(w, r)
	}})
	config.MeasureCancelDelay = true
	require.Equal(t, cancelNever, startFixture(t, config, 1, time.Hour).backend.worker.CancelDelay)
}

func TestCancelDelayIsMeasuredOnAServerThatRefusesWhenFull(t *testing.T) {
	t.Parallel()
	const delay = 400 * time.Millisecond
	serveRequest := serveSlots(delay, 0)
	var openCount atomic.Int32
	config := startMock(t, nil, map[string]http.HandlerFunc{probeRoute: func(w http.ResponseWriter, r *http.Request) {
		defer openCount.Add(-1)
		if openCount.Add(1) > 2 {
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		serveRequest(w, r)
	}})
	config.MeasureCancelDelay = true
	require.Greater(t, startFixture(t, config, 2, 0).backend.worker.CancelDelay, delay/2)
}

func TestServerThatRefusesPriorityWithA503IsLearned(t *testing.T) {
	f := startFixture(t, startMock(t, echoRequest, map[string]http.HandlerFunc{
		probeRoute: func(writer http.ResponseWriter, request *http.Request) {
			if gjson.Get(readBody(request), "priority").Exists() {
				http.Error(writer, "priority is disabled", http.StatusServiceUnavailable)
			} else {
				writeFlushed(writer, "{}")
			}
		},
	}), 1, 0)
	result, _ := f.runChat(`{"priority":-1}`)
	require.JSONEq(t, `{`+f.formatSaltField()+`}`,
		gjson.GetBytes(result.Body, "body").Raw)
}

package backend

import (
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/executionlog"
)

const (
	tokenEvent  = `data: {"choices":[{"delta":{"content":"a"}}]}` + "\n\n"
	usageEvent  = `data: {"choices":[],"usage":{"prompt_tokens":7,"completion_tokens":9}}` + "\n\n"
	stopEvent   = `data: {"choices":[{"finish_reason":"stop"}]}` + "\n\n"
	stopChoices = `"choices":[{"finish_reason":"stop"}]`
	doneEvent   = "data: [DONE]\n\n"
	unaryBody   = `{` + stopChoices + `,"usage":{"prompt_tokens":7,"completion_tokens":9}}`
)

func readBody(request *http.Request) string {
	body, _ := io.ReadAll(request.Body)
	return string(body)
}

func writeFlushed(writer http.ResponseWriter, text string) {
	_, _ = io.WriteString(writer, text)
	writer.(http.Flusher).Flush()
}

func TestRequestIsRewritten(t *testing.T) {
	config := startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		writeFlushed(writer, `{`+stopChoices+`,"usage":{"prompt_tokens":7,"completion_tokens":9},"path":"`+
			request.URL.Path+`","worker":"`+
			request.Header.Get(
				"Floorguard-Worker",
			)+`","key":"`+request.Header.Get("Authorization")+`","body":`+readBody(request)+`}`)
	}, nil)
	config.URL += "/v1/"
	body := `{"model":"m","priority":-9,"pri\u006frity":-9,"service_tier":"priority","seed":12345678901234567890,"prompt":"<ü>"}`
	f := startFixture(t, config, 1, 0)
	result, _ := f.runChat(body)
	require.Equal(
		t,
		`{`+f.formatSaltField()+`,"model":"m","priority":0,"prompt":"<ü>","seed":12345678901234567890}`,
		gjson.GetBytes(result.Body, "body").Raw,
	)
	require.Equal(t, `["/v1/chat/completions","w",""]`, gjson.GetBytes(result.Body, "[path,worker,key]").Raw)
	require.Equal(
		t,
		protocol.Outcome{Billed: true, PromptTokens: 7, CompletionTokens: 9, Execution: result.Outcome.Execution},
		result.Outcome,
	)

	config.Model = "real"
	config.APIKey = "secret"
	config.SendPriority = true
	result, _ = startFixture(t, config, 1, 0).runChat(body)
	require.Equal(t, `["real",2,"Bearer secret"]`, gjson.GetBytes(result.Body, "[body.model,body.priority,key]").Raw)
}

func TestUsageEventIsHiddenUnlessRequested(t *testing.T) {
	f := startFixture(t, startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		includeUsage := gjson.Get(readBody(request), "stream_options.include_usage").Bool()
		writeFlushed(
			writer,
			"\uFEFF: comment\r\n\r\n"+strings.ReplaceAll(
				tokenEvent,
				"\n",
				"\r\n",
			)+`data:{"choices":`+"\n"+`data: [{"delta":{"content":"a"}}]}`+"\n\n"+stopEvent,
		)
		if includeUsage {
			writeFlushed(writer, usageEvent)
		}
		writeFlushed(writer, doneEvent)
		<-request.Context().Done()
	}, nil), 1, 0)
	for options, expected := range map[string]string{`null`: "", `{"include_usage":false}`: "", `{"include_usage":true}`: usageEvent} {
		result, stream := f.runChat(`{"stream":true,"stream_options":` + options + `}`)
		require.Equal(t, ": keep-alive\n\n"+tokenEvent+tokenEvent+stopEvent+expected, stream)
		require.True(t, result.Outcome.Billed)
		require.EqualValues(t, 9, result.Outcome.CompletionTokens)
	}
}

func TestFailuresAreExplicitAndNeverRetried(t *testing.T) {
	for name, test := range map[string]struct {
		stream, reset bool
		status        int
		output        string
	}{
		"stream closed at once":   {stream: true, status: 200},
		"stream closed midway":    {stream: true, status: 200, output: tokenEvent + usageEvent},
		"stream reset":            {stream: true, status: 200, output: tokenEvent, reset: true},
		"stream error then done":  {stream: true, status: 200, output: tokenEvent + `data: {"error":{"message":"x"}}` + "\n\n" + doneEvent},
		"stream error event":      {stream: true, status: 200, output: "event: error\ndata: {}\n\n" + doneEvent},
		"stream with a long line": {stream: true, status: 200, output: "data: " + strings.Repeat("x", testMaxOutputBytes)},
		"reset before headers":    {reset: true},
		"reset in body":           {status: 200, output: unaryBody, reset: true},
		"not JSON":                {status: 200, output: "<html>"},
		"oversized":               {status: 200, output: unaryBody + strings.Repeat(" ", testMaxOutputBytes)},
		"aborted":                 {status: 200, output: `{"choices":[{"text":"a","finish_reason":"abort"}]}`},
		"status 500":              {status: 500, output: unaryBody},
		"redirect":                {status: 307},
	} {
		t.Run(name, func(t *testing.T) {
			var requestCount atomic.Int32
			f := startFixture(t, startMock(t, func(writer http.ResponseWriter, request *http.Request) {
				readBody(request)
				requestCount.Add(1)
				if test.status != 0 {
					writer.Header().Set("Location", "/v1/completions")
					writer.WriteHeader(test.status)
					writeFlushed(writer, test.output)
				}
				if test.reset {
					panic(http.ErrAbortHandler)
				}
			}, nil), 1, 0)
			body, err := json.Marshal(map[string]bool{"stream": test.stream})
			require.NoError(t, err)
			result, _ := f.runChat(string(body))
			expected := protocol.CodeWorkerError
			if len(test.output) > testMaxOutputBytes {
				expected = protocol.CodeOutputTooLarge
			}
			require.Equal(t, expected, result.Outcome.Cause)
			require.False(t, result.Outcome.Billed || result.Outcome.NeverStarted)
			require.Zero(t, result.Outcome.BackendStatus)
			require.EqualValues(t, 1, requestCount.Load())
			require.Equal(t, executionlog.Failed, f.records.Ends[0].State)
		})
	}
}

func TestClientErrorPassesThrough(t *testing.T) {
	f := startFixture(t, startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		http.Error(writer, gjson.Get(readBody(request), "reply").String(), http.StatusUnprocessableEntity)
	}, nil), 1, 0)
	for reply, expected := range map[string]string{
		`{"error":{"message":"m","type":"t","param":"p","code":"c"}}`: `"message":"m","type":"t","param":"p","code":"c"`,
		`{"object":"error","message":"m","type":"t","code":422}`:      `"message":"m","type":"t","param":null,"code":"invalid_request"`,
		`"plain text"`: `"message":"plain text","type":"invalid_request_error","param":null,"code":"invalid_request"`,
	} {
		result, _ := f.runChat(`{"stream":true,"reply":` + reply + `}`)
		require.EqualValues(t, http.StatusUnprocessableEntity, result.Outcome.BackendStatus)
		require.False(t, result.Outcome.Billed)
		require.JSONEq(t, `{"error":{`+expected+`}}`, string(result.Body))
	}
	result, _ := f.runChat(`{"stream":true,"stream_options":1}`)
	require.EqualValues(t, http.StatusBadRequest, result.Outcome.BackendStatus)
}

func TestCancellationClosesRequestAndHoldsSlot(t *testing.T) {
	const cancelDelay = 100 * time.Millisecond
	closed := make(chan struct{})
	f := startFixture(t, startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		readBody(request)
		writeFlushed(writer, tokenEvent+tokenEvent)
		<-request.Context().Done()
		close(closed)
	}, nil), 1, cancelDelay)
	id := f.submitRequest(protocol.EndpointChatCompletions, `{"stream":true}`)
	f.waitUntil("two tokens", func() bool { return f.replies.Streams[id] == tokenEvent+tokenEvent })
	f.cancelRequest(id)
	<-closed
	result, _ := f.waitForResult(id)
	require.Equal(t, protocol.CodeCancelled, result.Outcome.Cause)
	require.True(t, result.Outcome.Billed)
	require.EqualValues(t, 2, result.Outcome.CompletionTokens)
	require.GreaterOrEqual(t, result.Outcome.Execution, cancelDelay)
	require.Equal(t, executionlog.Cancelled, f.records.Ends[0].State)
}

func TestUncancellableRequestIsReadToItsEnd(t *testing.T) {
	release := make(chan struct{})
	f := startFixture(t, startMock(t, func(writer http.ResponseWriter, _ *http.Request) {
		<-release
		writeFlushed(writer, unaryBody)
	}, nil), 1, -time.Second)
	f.cancelRequest(f.submitRequest(protocol.EndpointChatCompletions, `{}`))
	close(release)
	result, _ := f.waitForResult(1)
	require.Equal(t, protocol.CodeCancelled, result.Outcome.Cause)
	require.EqualValues(t, 9, result.Outcome.CompletionTokens)
}

func TestInvalidURLIsRefused(t *testing.T) {
	config := NewDefaultConfig()
	for _, config.URL = range []string{"127.0.0.1:8000", "ftp://host", "http://", "http://host?x", "http://user:secret@host"} {
		require.ErrorContains(t, config.Validate(), "--backend", config.URL)
	}
}

func FuzzScanEvents(f *testing.F) {
	for _, seed := range []string{tokenEvent + usageEvent + doneEvent, "data: {\r}\n\n", "data: [DONE]", "data: {\ndata: [DONE]\n\n", "error: x\n"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input string) {
		// Only an event that arrives whole takes the path without a copy.
		expected, wholeErr := scanFuzzedEvents(t, input, 1+len(input))
		actual, splitErr := scanFuzzedEvents(t, input, 1+len(input)%7)
		require.Equal(t, expected, actual)
		require.Equal(t, wholeErr == nil, splitErr == nil)
		require.True(t, wholeErr != nil || strings.Contains(input, "[DONE]"))
		require.Equal(
			t,
			gjson.String,
			gjson.GetBytes(new(Backend).normalizeError([]byte(input), 400, protocol.ModelNames{}), "error.code").Type,
		)
	})
}

// scanFuzzedEvents returns the edited events of input, which it scans in parts of partBytes.
func scanFuzzedEvents(t *testing.T, input string, partBytes int) (events []string, err error) {
	request := &rewrittenRequest{message: message{isStream: true, body: []byte(input)}, choicesPerPrompt: 1}
	request.profile = &profile{isLlamaCpp: len(input)%2 == 0, hasEventUsage: true}
	require.LessOrEqual(t, int(estimatePromptTokens(request)), len(input))
	counter := tokenCounter{request: request}
	scanner := eventScanner{maxEventBytes: 4096, handler: eventFunc(func(data []byte) error {
		d, err := parseDocument(data)
		if err != nil {
			return err
		}
		edited := d.appendEdited(nil, edits{model: `"m"`, dropUsage: true})
		require.True(t, json.Valid(edited))
		require.NotContains(t, string(edited), "\r")
		require.NotContains(t, string(edited), "\n")
		events = append(events, string(edited))
		_, err = counter.addDocument(&d)
		require.GreaterOrEqual(t, min(counter.prompt, counter.completion, int64(counter.estimatedCount)), int64(0))
		return err
	})}
	for part := range slices.Chunk([]byte(input), partBytes) {
		if err := scanner.scanInput(part); err != nil {
			return events, err
		}
	}
	err = scanner.scanEnd()
	return events, err
}

func FuzzRewriteRequest(f *testing.F) {
	for _, seed := range []string{`{}`, `null`, `{"priority":1,"priority":2}`, `{"stream_options":{"include_usage":false}}`, `{"a":[[`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		p := &profile{acceptsPriority: true, acceptsStreamOptions: true}
		if request, err := new(Backend).rewriteRequest(p, &call{job: &core.Job{Stream: true}}, body); err == nil {
			require.True(t, json.Valid(request.body))
			require.Equal(t, `[0,true,true]`, gjson.GetBytes(request.body, "[priority,stream,stream_options.include_usage]").Raw)
		}
	})
}

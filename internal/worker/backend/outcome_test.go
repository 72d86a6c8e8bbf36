package backend

import (
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
	"github.com/floorguard/floorguard/internal/worker/backend/httpclient"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// startReplyingFixture has a server that answers each request with status and output.
func startReplyingFixture(t *testing.T, status int, output string) *fixture {
	return startFixture(t, startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		readBody(request)
		writer.Header().Set("Retry-After", "7")
		writer.WriteHeader(status)
		writeFlushed(writer, output)
	}, nil), 4, 0)
}

func TestOverloadStatusDoesNotFreeTheRequestID(t *testing.T) {
	for _, status := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable} {
		result, _ := startReplyingFixture(t, status, "").runChat(`{}`)
		assert.EqualValues(t, status, result.Outcome.BackendStatus)
		assert.False(t, result.Outcome.FreesRequestID() || result.Outcome.Billed)
		assert.Equal(t, 7*time.Second, result.RetryAfter)
	}
}

func TestUnsentRequestFreesTheRequestID(t *testing.T) {
	config := NewDefaultConfig()
	config.URL = "http://" + testsupport.FindFreeAddresses(t, 1)[0]
	f := newFixture(t, config, 1, 0)
	f.Update(func(now protocol.Time, host *core.Host) { host.SetAvailable(now, f.backend.worker, true) })
	result, _ := f.runChat(`{}`)
	require.EqualValues(t, http.StatusServiceUnavailable, result.Outcome.BackendStatus)
	require.True(t, result.Outcome.FreesRequestID())
}

func TestGenerationWithoutAFinishReasonIsNotBilled(t *testing.T) {
	const finished, unfinished = `{"index":0,"text":"a","finish_reason":"stop"}`, `{"index":1,"text":"a"}`
	for output, isStream := range map[string]bool{
		`{"choices":[{"message":{"content":"aaa"},"finish_reason":null}],"usage":{"prompt_tokens":0}}`: false,
		`{"choices":[` + finished + `,` + unfinished + `]}`:                                            false,
		tokenEvent + usageEvent + doneEvent:                                                            true,
	} {
		result, _ := startReplyingFixture(t, http.StatusOK, output).runChat(fmt.Sprintf(`{"stream":%t}`, isStream))
		assert.Equal(t, protocol.CodeWorkerError, result.Outcome.Cause, output)
		assert.False(t, result.Outcome.Billed, output)
	}
}

func TestCountAboveTheTokenLimitIsNotBilled(t *testing.T) {
	const output = `{"choices":[{"text":"a b","finish_reason":"stop"}],"usage":{"prompt_tokens":1,"completion_tokens":777}}`
	result, _ := startReplyingFixture(t, http.StatusOK, output).runChat(`{"max_tokens":5}`)
	require.EqualValues(t, 2, result.Outcome.CompletionTokens)
	require.True(t, result.Outcome.Estimated)
}

func TestEstimateCountsALongTokenOnce(t *testing.T) {
	for _, test := range []struct {
		progress            progressSource
		token               string
		maxTokens, expected uint32
	}{
		{progressOllama, strings.Repeat("-", 64), 0, 10},
		{progressNone, strings.Repeat("-", 64), 0, 10},
		{progressOllama, ";\n//", 0, 10},
		{progressNone, ";\n//", 15, 15},
	} {
		request := &rewrittenRequest{profile: &profile{progress: test.progress}, message: message{isStream: true}}
		request.size.MaxTokens = test.maxTokens
		counter := newTokenCounter(request)
		event, err := parseDocument(fmt.Appendf(nil, `{"choices":[{"delta":{"content":%q}}]}`, test.token))
		require.NoError(t, err)
		for range 10 {
			_, err := counter.addDocument(&event)
			require.NoError(t, err)
		}
		assert.Equal(t, test.expected, counter.getTokens().Completion, "%+v", test)
	}
}

func TestUsageEventOfEachChoiceIsBilled(t *testing.T) {
	for _, test := range []struct {
		counts      [3]int
		isEstimated bool
	}{{[3]int{10, 10, 10}, true}, {[3]int{10, 20, 30}, false}, {[3]int{30, 30, 30}, false}} {
		var output strings.Builder
		for index, count := range test.counts {
			fmt.Fprintf(&output, `data: {"choices":[{"index":%d,"text":%q,"finish_reason":"length"}]}`+"\n\n"+
				`data: {"choices":[],"usage":{"prompt_tokens":5,"completion_tokens":%d}}`+"\n\n",
				index, strings.Repeat("a ", 10), count)
		}
		result, _ := startReplyingFixture(t, http.StatusOK, output.String()+doneEvent).runChat(`{"stream":true,"n":3}`)
		assert.EqualValues(t, 30, result.Outcome.CompletionTokens, test.counts)
		assert.EqualValues(t, 5, result.Outcome.PromptTokens, test.counts)
		assert.Equal(t, test.isEstimated, result.Outcome.Estimated, test.counts)
	}
}

func TestPromptEstimateOmitsWhatTheServerMayNotRead(t *testing.T) {
	words := strings.Repeat("word ", 5000)
	for _, test := range []struct {
		contextTokens int64
		fields        string
	}{
		{4096, `"messages":[{"role":"user","content":"` + words + `"},{"role":"user","content":"and then"}]`},
		{0, `"messages":[{"role":"assistant","reasoning_content":"` + words + `"},{"role":"user","content":"and then"}]`},
		{0, `"messages":[{"role":"user","content":"and then"}],"prompt":"` + words + `"`},
	} {
		request := &rewrittenRequest{profile: &profile{contextTokens: test.contextTokens}, message: message{
			path: protocol.EndpointChatCompletions.GetAPI().Path, body: []byte("{" + test.fields + "}"),
		}}
		assert.EqualValues(t, 2, estimatePromptTokens(request), "%.60s", test.fields)
	}
}

func TestLostModelIsNoTenantError(t *testing.T) {
	result, _ := startReplyingFixture(t, http.StatusNotFound, `{"error":"model not found"}`).runChat(`{}`)
	require.Equal(t, protocol.CodeWorkerError, result.Outcome.Cause)
	require.Zero(t, result.Outcome.BackendStatus)
}

func TestErrorHidesTheServersModelName(t *testing.T) {
	b := &Backend{config: Config{Model: "internal-name"}, worker: new(core.Worker)}
	b.worker.Model = "public"
	for message, expected := range map[string]string{
		"registry.ollama.ai/library/internal-name:latest does not support tools": "public does not support tools",
		"no model internal-name.":                      "no model public.",
		"`internal-name` is not an internal-namespace": "`public` is not an internal-namespace",
	} {
		body := b.normalizeError([]byte(message), http.StatusBadRequest, protocol.ModelNames{})
		assert.Equal(t, expected, gjson.GetBytes(body, "error.message").Str)
	}
}

// measureAllocatedBytes counts the whole process, so its callers must not be parallel tests.
func measureAllocatedBytes(action func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	action()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestTokenIDsAreCountedWithoutMemory(t *testing.T) {
	const tokenCount = 500_000
	list := "[" + strings.Repeat("1,", tokenCount-1) + "1]"
	for _, prompt := range []string{list, "[" + list + "]"} {
		request := &rewrittenRequest{profile: new(profile), endpoint: protocol.EndpointCompletions, message: message{
			body: []byte(`{"echo":true,"prompt":` + prompt + `}`),
		}}
		byteCount := measureAllocatedBytes(func() { assert.EqualValues(t, tokenCount, estimateEchoTokens(request)) })
		assert.Less(t, byteCount, 4*len(prompt))
	}
}

func TestResponseOfUnknownLengthIsNotMovedOnTheEventLoop(t *testing.T) {
	const partBytes, partCount = 64 << 10, 256
	request := &rewrittenRequest{profile: new(profile)}
	r := &relay{backend: &Backend{maxOutputBytes: 1 << 30}, request: request, counter: newTokenCounter(request)}
	require.NoError(t, r.HandleHead(httpclient.Head{Status: http.StatusOK, ContentLength: -1}))
	expected := `{` + stopChoices + `,"data":"` + strings.Repeat("0123456789abcde", partBytes*partCount/15) + `"}`
	for rest := []byte(expected); len(rest) > 0; rest = rest[min(partBytes, len(rest)):] {
		require.NoError(t, r.HandleBody(rest[:min(partBytes, len(rest))]))
		require.LessOrEqual(t, cap(r.body), 1<<20, "a larger buffer has been copied in one step")
	}
	require.NoError(t, r.finishUnary())
	require.True(t, expected == string(r.body))
}

func TestCancelledJobDoesNotWaitForItsResponseToBeParsed(t *testing.T) {
	server, config := startEngine(t, "")
	f := startFixture(t, config, 1, cancelNever)
	defer close(server.release)
	id := f.submitRequest(protocol.EndpointChatCompletions, `{}`)
	var open *call
	f.Update(func(protocol.Time, *core.Host) {
		for c := range f.backend.calls {
			open = c
		}
	})
	f.backend.beginParsing(open, func() { <-server.release })
	f.cancelRequest(id)
	f.waitUntil("a free slot", func() bool { return f.backend.worker.GetUsedSlots() == 0 })
	result, _ := f.waitForResult(id)
	require.Equal(t, protocol.CodeCancelled, result.Outcome.Cause)
	require.False(t, result.Outcome.Billed)
}

func TestProgressEventOmitsThePreviousRequestsCounts(t *testing.T) {
	const progressEvent = `data: {"choices":[{"text":""}],"prompt_progress":{"total":9},` +
		`"timings":{"predicted_n":777},"__verbose":{"tokens_predicted":777}}` + "\n\n"
	const finalEvent = `data: {"choices":[{"text":"a","finish_reason":"stop"}]}` + "\n\n"
	f := startReplyingFixture(t, http.StatusOK, progressEvent+finalEvent+doneEvent)
	_, stream := f.runChat(`{"stream":true,"return_progress":true,"timings_per_token":true,"verbose":true}`)
	require.Contains(t, stream, `"prompt_progress":{"total":9}`)
	require.NotContains(t, stream, "777")
}

// The host bills a cancelled job for the tokens of its completion, whatever ended the exchange.
func TestClientErrorEventKeepsTheTokenCounts(t *testing.T) {
	request := &rewrittenRequest{profile: new(profile), message: message{isStream: true}}
	r := &relay{
		backend: new(Backend), call: &call{job: new(core.Job)}, request: request,
		counter: newTokenCounter(request), head: httpclient.Head{Status: http.StatusOK}, firstToken: time.Second,
	}
	event, err := parseDocument([]byte(`{"choices":[{"text":"a b c"}]}`))
	require.NoError(t, err)
	_, err = r.counter.addDocument(&event)
	require.NoError(t, err)
	completion := r.buildCompletion(r.handleEvent([]byte(`{"error":{"code":499}}`)))
	require.EqualValues(t, 499, completion.BackendStatus)
	require.Equal(t, core.Tokens{Completion: 3, IsEstimated: true}, completion.Tokens)
}

func TestResponseWithoutAChoiceIsNotBilled(t *testing.T) {
	for _, response := range []string{`{}`, `{"choices":[]}`, `{"choices":[],"usage":{"prompt_tokens":7}}`} {
		f := startFixture(t, startMock(t, func(writer http.ResponseWriter, request *http.Request) {
			if strings.Contains(readBody(request), `"stream":true`) {
				writeFlushed(writer, "data: "+response+"\n\n"+doneEvent)
			} else {
				writeFlushed(writer, response)
			}
		}, nil), 1, 0)
		for _, body := range []string{`{}`, `{"stream":true}`} {
			result, _ := f.runChat(body)
			require.Equal(t, protocol.CodeWorkerError, result.Outcome.Cause, "%s: %s", body, response)
			require.False(t, result.Outcome.Billed)
		}
	}
}

func TestResponseWithoutAnEmbeddingIsNotBilled(t *testing.T) {
	for _, response := range []string{`{}`, `{"data":null}`, `{"data":[{}]}`, `{"data":[{"embedding":null}]}`, `{"data":[],"usage":{"prompt_tokens":7}}`} {
		f := startFixture(t, startMock(t, func(writer http.ResponseWriter, _ *http.Request) {
			writeFlushed(writer, response)
		}, nil), 1, 0)
		result, _ := f.waitForResult(f.submitRequest(protocol.EndpointEmbeddings, `{"input":"a"}`))
		require.Equal(t, protocol.CodeWorkerError, result.Outcome.Cause, response)
		require.False(t, result.Outcome.Billed)
	}
}

package backend

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sort"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/mockserver"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// requestRecorder has the count of sequences of each tenant's request that has reached the server.
type requestRecorder struct {
	mutex          sync.Mutex
	sequenceCounts []int
	// openCount counts the requests that await the head of their response.
	openCount, maxOpenCount int
}

func (r *requestRecorder) takeMaxOpenCount() (count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count, r.maxOpenCount = r.maxOpenCount, 0
	return count
}

func (r *requestRecorder) takeSequenceCounts() (counts []int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	counts, r.sequenceCounts = r.sequenceCounts, nil
	return counts
}

// startRecordingProxy points config at a proxy of its server.
func startRecordingProxy(t *testing.T, config *Config) *requestRecorder {
	target, err := url.Parse(config.URL)
	require.NoError(t, err)
	recorder, proxy := new(requestRecorder), httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{DisableKeepAlives: true}
	proxy.ModifyResponse = func(response *http.Response) error {
		if request := response.Request; request.Method == http.MethodPost && request.Header.Get("Floorguard-Probe") == "" {
			recorder.mutex.Lock()
			recorder.openCount--
			recorder.mutex.Unlock()
		}
		return nil
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			body := readBody(request)
			request.Body = io.NopCloser(strings.NewReader(body))
			if request.Header.Get("Floorguard-Probe") == "" {
				count := max(len(listPrompts(gjson.Get(body, "prompt"))), 1) * max(int(gjson.Get(body, "n").Int()), 1)
				recorder.mutex.Lock()
				recorder.sequenceCounts = append(recorder.sequenceCounts, count)
				recorder.openCount++
				recorder.maxOpenCount = max(recorder.maxOpenCount, recorder.openCount)
				recorder.mutex.Unlock()
			}
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	config.URL = server.URL
	return recorder
}

func getEndpoint(body string) protocol.Endpoint {
	if gjson.Get(body, "messages").Exists() {
		return protocol.EndpointChatCompletions
	}
	return protocol.EndpointCompletions
}

func TestLlamaServerGetsNoMoreSequencesThanTheWorkerHasSlots(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t, "--parallel", "4")
	recorder := startRecordingProxy(t, &config)
	whole, split := startFixture(t, config, 4, time.Second), startFixture(t, config, 2, time.Second)
	for body, expectedCounts := range map[string][]int{
		`{"max_tokens":3,"prompt":["a","bb",[5,6,7],"dddd","e"]}`: {2, 2, 1},
		`{"max_tokens":3,"prompt":["a","bb"],"n":2}`:              {2, 2},
		`{"max_tokens":3,"prompt":["a","bb"],"n":3,"seed":7}`:     {2, 1, 2, 1},
		`{"max_tokens":3,"prompt":[5,6,7],"n":3}`:                 {2, 1},
		llamaChat + `"max_tokens":3,"n":4}`:                       {2, 2},
	} {
		expected, _ := whole.waitForResult(whole.submitRequest(getEndpoint(body), body))
		recorder.takeSequenceCounts()
		recorder.takeMaxOpenCount()
		actual, _ := split.waitForResult(split.submitRequest(getEndpoint(body), body))
		sequenceCount := int(gjson.GetBytes(actual.Body, "choices.#").Int())
		assert.Equal(t, slices.Repeat([]int{1}, sequenceCount), recorder.takeSequenceCounts(), body)
		assert.LessOrEqual(t, recorder.takeMaxOpenCount(), 2, body)
		streamed, _ := split.waitForResult(split.submitRequest(getEndpoint(body), `{"stream":true,`+body[1:]))
		assert.Equal(t, expectedCounts, recorder.takeSequenceCounts(), body)
		assert.Equal(t, actual.Outcome.PromptTokens, streamed.Outcome.PromptTokens, body)
		require.True(t, actual.Outcome.Billed && !actual.Outcome.Estimated, "%s: %s", body, actual.Body)
		const stableFields = "[@keys,object,usage.prompt_tokens,usage.completion_tokens,choices.#.index,choices.#.finish_reason]"
		assert.JSONEq(t, gjson.GetBytes(expected.Body, stableFields).Raw, gjson.GetBytes(actual.Body, stableFields).Raw, body)
		assert.Equal(t, expected.Outcome.PromptTokens, actual.Outcome.PromptTokens, body)
		assert.EqualValues(t, 3*gjson.GetBytes(actual.Body, "choices.#").Int(), actual.Outcome.CompletionTokens, body)
	}

	result, stream := split.waitForResult(split.submitRequest(protocol.EndpointCompletions,
		`{"max_tokens":3,"stream":true,"prompt":["a","b","c","d","e"]}`))
	require.EqualValues(t, 15, result.Outcome.CompletionTokens)
	ids, finishedIndexes := map[string]bool{}, []int64{}
	for _, event := range strings.Split(stream, dataPrefix)[1:] {
		ids[gjson.Get(event, "id").Str] = true
		if gjson.Get(event, "choices.0.finish_reason").Str != "" {
			finishedIndexes = append(finishedIndexes, gjson.Get(event, "choices.0.index").Int())
		}
	}
	assert.Len(t, ids, 1)
	assert.ElementsMatch(t, []int64{0, 1, 2, 3, 4}, finishedIndexes)

	recorder.takeSequenceCounts()
	id := split.submitRequest(protocol.EndpointCompletions,
		`{"max_tokens":30000,"ignore_eos":true,"stream":true,"prompt":["a","b","c"]}`)
	split.waitUntil("the first token", func() bool { return split.replies.Streams[id] != "" })
	split.cancelRequest(id)
	result, _ = split.waitForResult(id)
	assert.Equal(t, protocol.CodeCancelled, result.Outcome.Cause)
	split.waitUntil("free slots", func() bool { return split.backend.worker.GetUsedSlots() == 0 })
	assert.Equal(t, []int{2}, recorder.takeSequenceCounts())
}

func TestLlamaServerGetsNoPromptAboveItsContextWithSeveralChoices(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t, "--ctx-size", "512")
	recorder := startRecordingProxy(t, &config)
	f := startFixture(t, config, 2, time.Second)
	for _, format := range []string{
		`{"max_tokens":1,"n":%d,"messages":[{"role":"user","content":"%s"}]}`,
		`{"max_tokens":1,"n":%d,"prompt":"%s","stream":true}`,
		`{"max_tokens":1,"n":%d,"prompt":["a",[5,"%s"]]}`,
		`{"max_tokens":1,"n":%d,"prompt":{"prompt_string":"%s"}}`,
	} {
		runRequest := func(choiceCount, length int) protocol.Result {
			body := fmt.Sprintf(format, choiceCount, strings.Repeat("w", length))
			result, _ := f.waitForResult(f.submitRequest(getEndpoint(body), body))
			return result
		}
		// With one choice the server itself decides which prompt is the shortest that does not fit.
		length := sort.Search(300, func(length int) bool { return !runRequest(1, length).Outcome.Billed })
		require.Positive(t, length, format)
		require.True(t, runRequest(2, length-1).Outcome.Billed, format)
		expected := runRequest(1, length)
		recorder.takeSequenceCounts()
		actual := runRequest(2, length)
		require.Empty(t, recorder.takeSequenceCounts(), format)
		require.EqualValues(t, http.StatusBadRequest, actual.Outcome.BackendStatus, format)
		require.JSONEq(t, string(expected.Body), string(actual.Body), format)
	}
}

func TestLlamaServerGetsOneChoiceFirstOfAPromptWithMedia(t *testing.T) {
	for part, expectedCounts := range map[string][]int64{`{"type":"image_url"}`: {1, 2}, `{"type":"text"}`: nil} {
		request := &rewrittenRequest{profile: &profile{isLlamaCpp: true}, choicesPerPrompt: 3, message: message{
			isStream: true, body: []byte(`{"n":3,"messages":[{"content":"a"},{"content":[` + part + `]}]}`),
		}}
		job := &core.Job{SlotCount: 3}
		job.Endpoint, job.Size.Sequences = protocol.EndpointChatCompletions, 3
		var counts []int64
		for batch := newSequenceBatch(request, job); batch.hasNextPart(); {
			counts = append(counts, gjson.GetBytes(batch.encodeNextPart(), "n").Int())
		}
		assert.Equal(t, expectedCounts, counts, part)
	}
}

func TestConformingUnaryRequestStaysWithinTheSlotsOnLlamaCpp(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t, "--parallel", "4")
	recorder := startRecordingProxy(t, &config)
	f := startFixture(t, config, 2, time.Second)
	f.priority = protocol.PriorityConforming
	result, _ := f.waitForResult(
		f.submitRequest(protocol.EndpointCompletions, `{"max_tokens":3,"verbose":true,"prompt":["a","b","c"]}`),
	)
	require.Equal(t, []int{1, 1, 1}, recorder.takeSequenceCounts())
	require.LessOrEqual(t, recorder.takeMaxOpenCount(), 2, "the server got more sequences than --slots")
	require.EqualValues(t, 9, result.Outcome.CompletionTokens)
}

// With a multimodal model, llama.cpp aborts after it has refused several choices of media above its context.
func TestLlamaServerGetsOneChoiceFirstOfAnyChatWithMedia(t *testing.T) {
	for _, fields := range []string{
		`"verbose":true,"messages":[{"content":[{"type":"image_url"}]}]`,
		`"logprobs":true,"tools":[{}],"messages":[{"content":[{"type":"image_url"}]}]`,
		`"messages":[{"content":"a","content":[{"type":"image_url"}]}]`,
		`"messages":[{"content":[{"type":"text","type":"image_url"}]}]`,
	} {
		job := &core.Job{SlotCount: 2}
		job.Endpoint, job.Size.Sequences = protocol.EndpointChatCompletions, 2
		job.Assignment.Priority = protocol.PriorityConforming
		request, err := new(Backend).rewriteRequest(&profile{isLlamaCpp: true}, &call{job: job}, []byte(`{"n":2,`+fields+`}`))
		require.NoError(t, err)
		if batch := newSequenceBatch(&request, job); assert.NotNil(t, batch, fields) {
			assert.EqualValues(t, 1, gjson.GetBytes(batch.encodeNextPart(), "n").Int(), fields)
		}
	}
}

func TestStreamedListWithAnInvalidPromptDeliversNothing(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t, "--ctx-size", "512")
	f := startFixture(t, config, 2, time.Second)
	runList := func(lastPrompt string) (protocol.Result, string) {
		body := `{"max_tokens":3,"stream":true,"prompt":["a","b",` + lastPrompt + `]}`
		return f.waitForResult(f.submitRequest(protocol.EndpointCompletions, body))
	}
	for _, prompt := range []string{
		`"` + strings.Repeat("w", 300) + `"`, `[99999]`, `[-1]`, `[5.0]`, `[5,null]`, `["c"]`, `null`, `{}`, `"\ud800"`,
		`{"prompt_string":"c","other":1e999}`, `{"prompt_string":"c","multimodal_data":[]}`,
		`{"prompt_string":"c","prompt_string":"` + strings.Repeat("w", 300) + `"}`,
	} {
		result, stream := runList(prompt)
		assert.EqualValues(t, http.StatusBadRequest, result.Outcome.BackendStatus, prompt)
		assert.Zero(t, len(stream), prompt)
	}
	for _, prompt := range []string{`"c"`, `""`, `"json.exception"`, `[0,5]`, `["c",5]`, `{"prompt_string":"c"}`} {
		result, _ := runList(prompt)
		assert.True(t, result.Outcome.Billed, "%s: %s", prompt, result.Body)
	}
}

func TestBatchingServerGetsNoMoreSequencesThanTheWorkerHasSlots(t *testing.T) {
	for _, serverConfig := range []mockserver.Config{
		{Dialect: mockserver.VLLM}, {Dialect: mockserver.SGLang}, {Dialect: mockserver.VLLM, RejectUnknownFields: true},
	} {
		serverConfig.Model, serverConfig.Slots, serverConfig.TokenInterval = "m", 8, time.Millisecond
		server := httptest.NewServer(mockserver.New(serverConfig))
		t.Cleanup(server.Close)
		config := NewDefaultConfig()
		config.URL, config.MeasureCancelDelay, config.AllowSharedCache = server.URL, false, true
		recorder := startRecordingProxy(t, &config)
		whole, split := startFixture(t, config, 8, 0), startFixture(t, config, 2, 0)
		for _, fields := range []string{
			`"prompt":["a","b b","c c c","d","e"]`, `"prompt":["a","b b"],"n":3`, `"prompt":["a","b b"],"n":2`,
			`"messages":[{"role":"user","content":"a b"}],"n":5`,
		} {
			for _, mode := range []string{"", `"stream":true,"stream_options":{"include_usage":true},`} {
				body := `{"model":"m","max_tokens":3,` + mode + fields + `}`
				expected, _ := whole.waitForResult(whole.submitRequest(getEndpoint(body), body))
				recorder.takeSequenceCounts()
				actual, stream := split.waitForResult(split.submitRequest(getEndpoint(body), body))
				assert.LessOrEqual(t, slices.Max(recorder.takeSequenceCounts()), 2, body)
				require.True(t, actual.Outcome.Billed && !actual.Outcome.Estimated, "%s: %s", body, actual.Body)
				usage := formatUsage(int64(expected.Outcome.PromptTokens), int64(expected.Outcome.CompletionTokens))
				assert.Equal(t, usage, formatUsage(int64(actual.Outcome.PromptTokens), int64(actual.Outcome.CompletionTokens)))
				assert.Equal(t, 1, strings.Count(stream+string(actual.Body), `"usage":`+usage), "%s: %s", body, stream)
			}
		}
	}
}

func TestBeamSearchBeyondTheSlotsIsRefused(t *testing.T) {
	f := startFixture(t, startMock(t, nil, nil), 2, 0)
	result, _ := f.runChat(`{"n":3,"use_beam_search":true}`)
	require.EqualValues(t, http.StatusBadRequest, result.Outcome.BackendStatus)
	require.Contains(t, string(result.Body), "needs 3 sequences at once")
}

// A batching server would refuse the whole list before any output, but sees its last prompt only in the last part.
func TestStreamedListWhoseLaterPromptIsRefusedIsBilledForItsOutput(t *testing.T) {
	for status, isBilled := range map[int]bool{
		http.StatusBadRequest: true, http.StatusRequestEntityTooLarge: true, http.StatusUnprocessableEntity: true,
		http.StatusTooManyRequests: false, http.StatusInternalServerError: false,
	} {
		model := mockserver.New(mockserver.Config{Dialect: mockserver.VLLM, Model: "m", Slots: 8})
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body := readBody(request)
			if strings.Contains(body, "too long") {
				http.Error(writer, `{"error":{"message":"the prompt exceeds the context"}}`, status)
				return
			}
			request.Body = io.NopCloser(strings.NewReader(body))
			model.ServeHTTP(writer, request)
		}))
		t.Cleanup(server.Close)
		config := NewDefaultConfig()
		config.URL, config.MeasureCancelDelay, config.AllowSharedCache = server.URL, false, true
		f := startFixture(t, config, 2, 0)
		runList := func(prompts string) (protocol.Result, string) {
			body := `{"model":"m","max_tokens":3,"stream":true,"prompt":[` + prompts + `]}`
			return f.waitForResult(f.submitRequest(protocol.EndpointCompletions, body))
		}
		result, stream := runList(`"too long","a","b"`)
		assert.Empty(t, stream, status)
		assert.False(t, result.Outcome.Billed, status)

		expected, _ := runList(`"a","b"`)
		result, stream = runList(`"a","b","too long"`)
		require.NotEmpty(t, stream, status)
		assert.NotEqual(t, protocol.CodeNone, result.Outcome.Cause, status)
		if assert.Equal(t, isBilled, result.Outcome.Billed, status) && isBilled {
			assert.Equal(t, expected.Outcome.PromptTokens, result.Outcome.PromptTokens, status)
			assert.Equal(t, expected.Outcome.CompletionTokens, result.Outcome.CompletionTokens, status)
		}
	}
}

func TestLlamaServerGetsOneChoiceFirstOfATextCompletionWithMedia(t *testing.T) {
	const prompt = `{"prompt_string":"a","multimodal_data":["AA"]}`
	for prompts, expectedCounts := range map[string][]int64{
		prompt: {1, 2}, "[" + prompt + "]": {1, 2}, `["a",` + prompt + "]": {1, 2, 1, 2}, `{"prompt_string":"a"}`: nil,
	} {
		request := &rewrittenRequest{profile: &profile{isLlamaCpp: true}, choicesPerPrompt: 3, message: message{
			isStream: true, body: []byte(`{"n":3,"prompt":` + prompts + `}`),
		}}
		job := &core.Job{SlotCount: 6}
		job.Endpoint, job.Size.Sequences = protocol.EndpointCompletions, uint32(3*len(listPrompts(gjson.Parse(prompts))))
		var counts []int64
		for batch := newSequenceBatch(request, job); batch.hasNextPart(); {
			counts = append(counts, gjson.GetBytes(batch.encodeNextPart(), "n").Int())
		}
		assert.Equal(t, expectedCounts, counts, prompts)
	}
}

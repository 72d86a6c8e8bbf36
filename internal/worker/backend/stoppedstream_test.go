package backend

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// runCancelledStream cancels a stream once the client has output, which the server follows with no end.
func runCancelledStream(t *testing.T, output string, hasEventUsage bool) protocol.Outcome {
	f := startFixture(t, startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		readBody(request)
		writeFlushed(writer, output)
		<-request.Context().Done()
	}, nil), 1, 0)
	f.backend.profile.Store(&profile{hasEventUsage: hasEventUsage})
	id := f.submitRequest(protocol.EndpointChatCompletions, `{"stream":true}`)
	f.waitUntil("the whole output", func() bool {
		return strings.Count(f.replies.Streams[id], "data: ") == strings.Count(output, "data: ")
	})
	f.cancelRequest(id)
	result, _ := f.waitForResult(id)
	return result.Outcome
}

func TestTokensOutsideTheTextAreBilled(t *testing.T) {
	const eventCount = 10
	for members, tokenCount := range map[string]int{
		`"choices":[{"text":"","logprobs":{"content":[{"token":"a"},{"token":"b"}]}}]`: 2,
		`"choices":[{"text":"","logprobs":{"tokens":["a","b","c"]}}]`:                  3,
		`"choices":[{"delta":{},"token_ids":[0,0]}]`:                                   2,
		`"choices":[{"delta":{"audio":{"data":"AA"}}}]`:                                1,
		`"choices":[{"delta":{},"future_field":"a"}]`:                                  1,
		`"choices":[{"text":""}],"__verbose":{"tokens":[7]}`:                           1,
		`"choices":[],"sglext":{"output_ids":[7]}`:                                     1,
	} {
		event := `data: {` + members + "}\n\n"
		outcome := runCancelledStream(t, strings.Repeat(event, eventCount), false)
		assert.True(t, outcome.Billed, members)
		assert.EqualValues(t, eventCount*tokenCount, outcome.CompletionTokens, members)
	}
}

func TestEventWithoutTokensIsNoOutput(t *testing.T) {
	counter := newTokenCounter(&rewrittenRequest{profile: new(profile)})
	event, err := parseDocument([]byte(`{"id":"a","prompt_token_ids":[1],"usage":{"prompt_tokens":1},"choices":[{"index":0,
		"delta":{"role":"assistant","content":"","tool_calls":[]},"logprobs":{"content":[],"refusal":null},
		"token_ids":null,"prompt_token_ids":[1],"matched_stop":2,"finish_reason":"stop"}]}`))
	require.NoError(t, err)
	summary, err := counter.addDocument(&event)
	require.NoError(t, err)
	require.False(t, summary.hasContent)
}

func TestWithheldTextIsEstimatedOnce(t *testing.T) {
	const withheld = `data: {"choices":[{"text":"","logprobs":{"tokens":["a"]}}]}` + "\n\n"
	output := withheld + withheld + `data: {"choices":[{"text":"a a a"}]}` + "\n\n"
	require.EqualValues(t, 3, runCancelledStream(t, output, false).CompletionTokens)
}

func TestStoppedStreamWithoutACachedCountIsEstimated(t *testing.T) {
	const format = `data: {"choices":[{"delta":{"content":"a"}}],"usage":{"prompt_tokens":500,"completion_tokens":1%s}}`
	for details, expected := range map[string]protocol.Outcome{
		``: {Estimated: true},
		`,"prompt_tokens_details":{"cached_tokens":20}`: {CachedTokens: 20},
	} {
		outcome := runCancelledStream(t, fmt.Sprintf(format, details)+"\n\n", true)
		assert.EqualValues(t, 500, outcome.PromptTokens)
		assert.Equal(t, expected, protocol.Outcome{CachedTokens: outcome.CachedTokens, Estimated: outcome.Estimated})
	}
}

// vLLM would report the 499 cached tokens only in the last event of a whole stream.
func TestStoppedStreamIsNotChargedForItsCachedPrompt(t *testing.T) {
	t.Parallel()
	const reason = "a cached prompt is charged as uncached"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		const event = `data: {"choices":[{"delta":{"content":"a"}}],"usage":{"prompt_tokens":500,"completion_tokens":1}}`
		require.GreaterOrEqual(t, runCancelledStream(t, event+"\n\n", true).CachedTokens, uint32(499), reason)
	})
}

func TestSGLangsAbortOnNaNIsAFailure(t *testing.T) {
	const choices = `{"choices":[{"text":"a","finish_reason":"stop","matched_stop":"NaN happened"}]}`
	for output, stream := range map[string]string{choices: "false", "data: " + choices + "\n\n" + doneEvent: "true"} {
		f := startReplyingFixture(t, http.StatusOK, output)
		for stop, expected := range map[string]protocol.Code{
			`"stop":"x"`: protocol.CodeWorkerError,
			// A tenant must not end its own stream for free.
			`"stop":["x","NaN h\u0061ppened"]`: protocol.CodeNone, `"stop_regex":"NaN happened"`: protocol.CodeNone,
		} {
			result, _ := f.runChat(`{"stream":` + stream + `,` + stop + `}`)
			assert.Equal(t, expected, result.Outcome.Cause, stop)
			assert.Equal(t, expected == protocol.CodeNone, result.Outcome.Billed, stop)
		}
	}
}

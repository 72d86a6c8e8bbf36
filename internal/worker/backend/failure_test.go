package backend

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func formatError(status int, message string) string {
	return fmt.Sprintf(`{"error":{"code":%d,"message":%q}}`, status, message)
}

func TestErrorEventIsBilledOnlyIfTheOutputCausedIt(t *testing.T) {
	for ending, isBilled := range map[string]bool{
		formatError(500, "Failed to parse input at pos 0: SECRET"):            true,
		formatError(500, "error parsing tool call: raw='SECRET'"):             true,
		formatError(500, "incomplete GLM tool call: SECRET"):                  true,
		formatError(400, "1 validation error: SECRET"):                        true,
		formatError(400, "EngineCore encountered an issue. SECRET"):           false,
		formatError(500, "CUDA out of memory SECRET"):                         false,
		formatError(500, "Context size has been exceeded. SECRET"):            false,
		formatError(503, "Request running timeout reached in a tool. SECRET"): false,
		formatError(429, "SECRET"):                                            false,
		`{"choices":[{"index":0,"finish_reason":"abort"}]}`:                   false,
	} {
		output := tokenEvent + tokenEvent + dataPrefix + ending + "\n\n" + doneEvent
		result, stream := startReplyingFixture(t, http.StatusOK, output).runChat(`{"stream":true}`)
		assert.Equal(t, isBilled, result.Outcome.Billed, ending)
		assert.Equal(t, isBilled, result.Outcome.Cause == protocol.CodeInvalidOutput, ending)
		assert.NotEqual(t, protocol.CodeNone, result.Outcome.Cause, ending)
		assert.EqualValues(t, 2, result.Outcome.CompletionTokens, ending)
		assert.NotContains(t, stream+string(result.Body), "SECRET")
	}
}

func TestUnbilledErrorQuotesNoOutput(t *testing.T) {
	for _, test := range []struct {
		status  int
		message string
		cause   protocol.Code
	}{
		{500, "Failed to parse input at pos 0: SECRET", protocol.CodeInvalidOutput},
		{400, "unexpected tokens remaining in message header: SECRET", protocol.CodeInvalidOutput},
		{500, "SECRET", protocol.CodeWorkerError},
		{503, "SECRET", protocol.CodeWorkerError},
	} {
		f := startReplyingFixture(t, test.status, formatError(test.status, test.message))
		for _, body := range []string{`{}`, `{"stream":true}`} {
			result, _ := f.runChat(body)
			assert.Equal(t, test.cause, result.Outcome.Cause, test)
			assert.False(t, result.Outcome.Billed, test)
			assert.NotContains(t, string(result.Body), "SECRET")
		}
	}
}

func TestEachFormOfATransientRefusalKeepsItsMeaning(t *testing.T) {
	const roleEvent = `data: {"choices":[{"index":0,"delta":{"role":"assistant","content":""}}]}` + "\n\n"
	for _, document := range []string{
		formatError(503, "The request queue is full."),
		formatError(429, "too many requests"),
		formatError(500, "Internal server error: 503: The request queue is full."),
		formatError(500, "Context size has been exceeded."),
		`{"object":"error","message":"Request waiting timeout reached.","type":"503","code":503}`,
		`{"error":{"message":"server busy, please try again.  maximum pending requests exceeded","code":null}}`,
		`{"error":{"message":"Loading model","type":"unavailable_error"}}`,
		`{"error":"Model is overloaded","error_type":"overloaded"}`,
		`{"choices":[{"index":0,"delta":{},"finish_reason":"abort"}]}`,
		`{"choices":[{"index":0,"message":{"content":null},"finish_reason":"abort"}],"usage":{"prompt_tokens":5}}`,
	} {
		event := dataPrefix + document + "\n\n" + doneEvent
		for output, body := range map[string]string{document: `{}`, event: `{"stream":true}`, roleEvent + event: `{"stream":true}`} {
			result, stream := startReplyingFixture(t, http.StatusOK, output).runChat(body)
			assert.True(t, result.Outcome.IsTransientRefusal(), output)
			assert.False(t, result.Outcome.Billed || result.Outcome.FreesRequestID(), output)
			assert.Empty(t, stream, "an event would send status 200")
		}
	}
	result, _ := startReplyingFixture(t, 500, `{"error":"llm busy - no slots available"}`).runChat(`{}`)
	assert.EqualValues(t, http.StatusServiceUnavailable, result.Outcome.BackendStatus)
}

func TestOllamasRepetitionLimitIsCausedByTheOutput(t *testing.T) {
	for _, eventCount := range []int{maxOllamaRepeatCount, maxOllamaRepeatCount + 1} {
		request := &rewrittenRequest{profile: &profile{progress: progressOllama}, message: message{isStream: true}}
		counter := newTokenCounter(request)
		for _, token := range strings.Split("b"+strings.Repeat("a", eventCount), "") {
			event, err := parseDocument(fmt.Appendf(nil, `{"choices":[{"delta":{"content":%q}}]}`, token))
			require.NoError(t, err)
			_, err = counter.addDocument(&event)
			require.NoError(t, err)
		}
		assert.Equal(t, eventCount > maxOllamaRepeatCount, counter.checkRepetition() != nil)
	}
}

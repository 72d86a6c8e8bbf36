package backend

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	unrelatedModelEntry = `{"name":"unrelated:latest","context_length":512,"expires_at":"0"}`
	aliasModelEntry     = `{"name":"alias:latest","context_length":4096,"expires_at":"0"}`
)

// newOllamaBackend has a mock that lists entries as loaded. The models "m" and "alias" have the same weights.
func newOllamaBackend(t *testing.T, entries string) *Backend {
	return newFixture(t, startMock(t, http.NotFound, map[string]http.HandlerFunc{
		"/api/ps": func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintf(writer, `{"models":[%s]}`, entries) },
		"/api/show": func(writer http.ResponseWriter, request *http.Request) {
			name := gjson.Get(readBody(request), "model").Str
			blob := map[string]string{"m": "a", "alias:latest": "a", "unrelated:latest": "b"}[name]
			writeFlushed(writer, `{"modelfile":"# FROM `+name+`\n\nFROM /blobs/`+blob+`\nFROM /blobs/projector\n"}`)
		},
	}), 1, 0).backend
}

func TestOllamaIsRecognizedUnderAnyModelName(t *testing.T) {
	for entries, expectedContextTokens := range map[string]int64{
		unrelatedModelEntry + "," + aliasModelEntry: 4096, unrelatedModelEntry: 0, "": 0,
	} {
		p, err := newOllamaBackend(t, entries).learnProfile(t.Context())
		require.NoError(t, err)
		assert.Equal(t, progressOllama, p.progress, entries)
		assert.Equal(t, expectedContextTokens, p.contextTokens, entries)
	}
}

func TestModelLoadedUnderAnAliasIsNotLoading(t *testing.T) {
	for entries, expected := range map[string]bool{aliasModelEntry: false, unrelatedModelEntry: true, "": true} {
		isAbsent, hasMovingExpiry := newOllamaBackend(t, entries).readOllamaModelState(t.Context())
		assert.Equal(t, expected, isAbsent, entries)
		assert.False(t, hasMovingExpiry, entries)
	}
}

func TestOllamaPromptEstimateIsALowerBound(t *testing.T) {
	document := `{"type":"text","text":"` + strings.Repeat("word ", 5000) + `"}`
	for _, test := range []struct {
		contextTokens int64
		parts         string
		expected      uint32
	}{
		{4096, document + `,{"type":"text","text":"Summarize the text."}`, 3},
		{4096, document + `,{"type":"image_url","image_url":"data:,"}`, 0},
		{4096, document, 2048},
		{0, document, 2},
	} {
		request := &rewrittenRequest{
			profile: &profile{progress: progressOllama, contextTokens: test.contextTokens},
			message: message{
				path: protocol.EndpointChatCompletions.GetAPI().Path,
				body: []byte(`{"messages":[{"role":"user","content":[` + test.parts + `]}]}`),
			},
		}
		assert.Equal(t, test.expected, estimatePromptTokens(request))
	}
}

func TestOllamaAbortAfterAToolCallIsNotBilled(t *testing.T) {
	const format = `{"system_fingerprint":%q,"usage":{"prompt_tokens":0,"completion_tokens":%d},"choices":[` +
		`{"message":{"tool_calls":[{"function":{"name":"f","arguments":"{}"}}]},"finish_reason":"tool_calls"}]}`
	for output, isBilled := range map[string]bool{
		fmt.Sprintf(format, "fp_ollama", 0): false,
		fmt.Sprintf(format, "fp_ollama", 9): true,
		fmt.Sprintf(format, "fp_other", 0):  true,
	} {
		result, _ := startReplyingFixture(t, http.StatusOK, output).runChat(`{}`)
		assert.Equal(t, isBilled, result.Outcome.Billed, output)
		assert.Equal(t, !isBilled, result.Outcome.Cause == protocol.CodeWorkerError, output)
	}
}

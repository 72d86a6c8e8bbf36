package backend

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestCancelledStreamIsBilledForThePromptThatItHasFreed(t *testing.T) {
	f := startFixture(t, startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		writeFlushed(writer, `data: {"choices":[{"index":0,"delta":{"content":"word"}}]}`+"\n\n")
		<-request.Context().Done()
	}, nil), 8, 0)
	wordCounts := map[uint64]int{}
	for _, wordCount := range []int{100, 2000, 3000, 2500, 40_000, 50_000, 30_000} { // Later ones reuse the buffers.
		id := f.submitRequest(protocol.EndpointChatCompletions,
			`{"stream":true,"messages":[{"role":"user","content":"`+strings.Repeat("word ", wordCount)+`"}]}`)
		f.waitUntil("the first token", func() bool { return f.replies.Streams[id] != "" })
		wordCounts[id] = wordCount
	}
	for id, wordCount := range wordCounts {
		f.cancelRequest(id)
		result, _ := f.waitForResult(id)
		require.True(t, result.Outcome.Billed && result.Outcome.Estimated)
		require.EqualValues(t, wordCount, result.Outcome.PromptTokens)
	}
}

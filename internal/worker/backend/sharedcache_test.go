package backend

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func startUnifiedCacheFixture(t *testing.T) *fixture {
	config, _ := startLlamaServer(t, "--kv-unified", "--ctx-size", "2048")
	f := startFixture(t, config, 2, time.Second)
	require.EqualValues(t, 2048, f.backend.profile.Load().sharedCacheTokens)
	return f
}

// startLongStream returns after the stream's first event.
func (f *fixture) startLongStream(priority protocol.Priority, promptTokens, maxTokens int) uint64 {
	f.priority = priority
	id := f.submitRequest(protocol.EndpointCompletions,
		fmt.Sprintf(`{"prompt":%q,"max_tokens":%d,"stream":true}`, strings.Repeat("a", promptTokens), maxTokens))
	f.waitUntil("the first event", func() bool { return f.replies.Streams[id] != "" })
	return id
}

func TestLongPromptFailsNoOtherRequestInAUnifiedCache(t *testing.T) {
	t.Parallel()
	f := startUnifiedCacheFixture(t)
	stream := f.startLongStream(protocol.PriorityConforming, 1, 2000)
	f.waitUntil("20 tokens", func() bool { return strings.Count(f.replies.Streams[stream], "data: ") > 20 })
	f.priority = protocol.PriorityBestEffort
	prompt := f.submitRequest(protocol.EndpointCompletions, `{"max_tokens":1,"prompt":"`+strings.Repeat("b", 2030)+`"}`)
	for _, id := range []uint64{stream, prompt} {
		result, _ := f.waitForResult(id)
		require.True(t, result.Outcome.Billed, "%s", result.Body)
	}
}

func TestConformingPromptPreemptsInAUnifiedCache(t *testing.T) {
	t.Parallel()
	f := startUnifiedCacheFixture(t)
	bestEffort := f.startLongStream(protocol.PriorityBestEffort, 600, 1400)
	result, _ := f.waitForResult(f.startLongStream(protocol.PriorityConforming, 1500, 4))
	require.True(t, result.Outcome.Billed, "%s", result.Body)
	result, _ = f.waitForResult(bestEffort)
	require.Contains(t, []protocol.Code{protocol.CodePreempted, protocol.CodeNone}, result.Outcome.Cause)
}

func TestSeparateCachesAreNotTakenForShared(t *testing.T) {
	t.Parallel()
	config, _ := startLlamaServer(t)
	require.Zero(t, startFixture(t, config, 2, time.Second).backend.profile.Load().sharedCacheTokens)
}

func TestGrowingOutputPreemptsBeforeAUnifiedCacheIsFull(t *testing.T) {
	t.Parallel()
	f := startFixture(t, startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		readBody(request)
		writeFlushed(writer, strings.Repeat(tokenEvent, 400))
		<-request.Context().Done()
	}, nil), 4, 10*time.Millisecond)
	p := *f.backend.profile.Load()
	p.sharedCacheTokens = 1400
	f.backend.profile.Store(&p)
	startStream := func(priority protocol.Priority) uint64 {
		f.priority = priority
		id := f.submitRequest(protocol.EndpointChatCompletions, `{"stream":true}`)
		f.waitUntil("400 tokens", func() bool { return strings.Count(f.replies.Streams[id], "data: ") == 400 })
		return id
	}
	bestEffort, borrowed := startStream(protocol.PriorityBestEffort), startStream(protocol.PriorityBorrowed)
	f.waitUntil("no result", func() bool { return len(f.replies.Results) == 0 })
	conforming := startStream(protocol.PriorityConforming)
	result, _ := f.waitForResult(bestEffort)
	require.Equal(t, protocol.CodePreempted, result.Outcome.Cause)

	f.priority = protocol.PriorityBestEffort
	waiting := f.submitRequest(protocol.EndpointChatCompletions, `{"stream":true,"user":"`+strings.Repeat("a", 4000)+`"}`)
	for _, id := range []uint64{waiting, borrowed, conforming} {
		f.cancelRequest(id)
		result, _ = f.waitForResult(id)
		require.Equal(t, protocol.CodeCancelled, result.Outcome.Cause)
		require.Equal(t, id != waiting, result.Outcome.Billed)
	}
}

package backend

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestStreamThatItsTenantPreemptsIsBilled(t *testing.T) {
	t.Parallel()
	const reason = "the delivered output is not billed"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		_, config := startEngine(t, "/metrics")
		f := startFixture(t, config, 1, 0)
		id := f.submitRequest(protocol.EndpointChatCompletions, `{"stream":true}`)
		f.waitUntil("the first token", func() bool { return f.replies.Streams[id] != "" })
		f.priority, f.preempts = protocol.PriorityConforming, true
		f.submitRequest(protocol.EndpointChatCompletions, `{}`)
		result, _ := f.waitForResult(id)
		require.Equal(t, protocol.CodePreempted, result.Outcome.Cause)
		require.True(t, result.Outcome.Billed, reason)
	})
}

func TestStreamThatEndsWithAnUnlistedErrorAboutItsOutputIsBilled(t *testing.T) {
	t.Parallel()
	const reason = "the delivered output is not billed"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		const errorEvent = `data: {"error":{"code":500,"message":"the output has a forbidden word"}}` + "\n\n"
		result, _ := startReplyingFixture(t, http.StatusOK, tokenEvent+errorEvent).runChat(`{"stream":true}`)
		require.True(t, result.Outcome.Billed, reason)
	})
}

func TestStreamThatOllamaAbortsIsNotBilled(t *testing.T) {
	t.Parallel()
	const reason = "a generation that the server aborted is billed"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f := startReplyingFixture(t, http.StatusOK, strings.Repeat(tokenEvent, maxOllamaRepeatCount+1))
		f.backend.profile.Store(&profile{progress: progressOllama})
		result, _ := f.runChat(`{"stream":true}`)
		require.False(t, result.Outcome.Billed, reason)
	})
}

package backend

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// llama.cpp stops a sequence at the end of its context, so "Context size has been exceeded" needs several in one cache.
func TestStreamThatFillsItsOwnContextIsBilled(t *testing.T) {
	t.Parallel()
	for flag, prompt := range map[string]string{"--no-kv-unified": `["a","b"]`, "--kv-unified": `"a"`} {
		config, _ := startLlamaServer(t, flag, "--ctx-size", "512")
		config.AllowSharedCache = true
		f := startFixture(t, config, 2, time.Second)
		result, stream := f.waitForResult(f.submitRequest(protocol.EndpointCompletions,
			`{"prompt":`+prompt+`,"max_tokens":5000,"ignore_eos":true,"stream":true}`))
		require.Equal(t, protocol.CodeNone, result.Outcome.Cause, flag)
		require.True(t, result.Outcome.Billed, flag)
		require.InDelta(t, 512, result.Outcome.CompletionTokens, 16, flag)
		require.Contains(t, stream, `"finish_reason":"length"`, flag)
	}
}

func TestStreamWhoseOwnSequencesFillAUnifiedCacheIsBilled(t *testing.T) {
	t.Parallel()
	const reason = "the delivered output is not billed"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		config, _ := startLlamaServer(t, "--kv-unified", "--no-cache-idle-slots", "--ctx-size", "512")
		f := startFixture(t, config, 2, time.Second)
		result, stream := f.waitForResult(f.submitRequest(protocol.EndpointCompletions,
			`{"prompt":["a","b"],"max_tokens":5000,"ignore_eos":true,"stream":true}`))
		require.Contains(t, stream, `"text"`)
		require.True(t, result.Outcome.Billed, "%s: %d tokens", reason, result.Outcome.CompletionTokens)
	})
}

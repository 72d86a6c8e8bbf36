package conformance_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestOllamaBehindAProxyLosesNoSlot(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "when a close wins a race in Ollama", func(t *testing.T) {
		url := startCountingProxy(t, startOllama(t).url, new(atomic.Int64))
		checkStoppedStreamsLoseNoSlot(startCluster(t, pool{
			urls: []string{url}, slots: serverSlots, capacityRPS: 100, floorRPS: 50, deadline: 10 * time.Second,
			workerFlags: []string{"--cancel-delay", "50ms"}, // as measured behind a proxy that the worker cannot detect
		}))
	})
}

func TestPromptOverMaxRequestTokensIsNeverAssured(t *testing.T) {
	t.Parallel()
	const reason = "an assured request exceeds max_request_tokens"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		c := startCluster(t, pool{
			urls: []string{startLlamaServer(t).url}, slots: serverSlots, capacityRPS: 40, floorRPS: 10, deadline: time.Minute,
			otherTenants: ", {name: limited, contracts: [{model: " + publicModel +
				", floor_rps: 10, deadline_ms: 60000, max_request_tokens: 50}]}",
		})
		result := c.requireCompletion(newPromptCall("limited", 30))
		require.Greater(t, result.body.Get("usage.prompt_tokens").Int(), int64(50))
		require.NotEqual(t, "assured", result.header.Get("Floorguard-Class"), reason)
	})
}

func TestLongConformingPromptDelaysNoOtherContract(t *testing.T) {
	const reason, deadline = "a conforming request waited for another contract's prompt", 500 * time.Millisecond
	for name, test := range map[string]struct {
		startServer func(*testing.T) server
		wordCount   int
	}{"llama.cpp": {startLlamaServer, 2000}, "Ollama": {startOllama, ollamaPromptWords}} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, reason, func(t *testing.T) {
				c := startCluster(t, pool{
					urls: []string{test.startServer(t).url}, slots: serverSlots, capacityRPS: 40, floorRPS: 20,
					deadline:     deadline,
					otherTenants: ", {name: other, contracts: [{model: " + publicModel + ", floor_rps: 1, deadline_ms: 60000}]}",
				})
				results := make(chan reply, 1)
				go func() { results <- c.sendCall(newPromptCall("other", test.wordCount)) }()
				var longest time.Duration
				for ; len(results) == 0; time.Sleep(deadline / 4) {
					longest = max(longest, c.sendCall(newUserCall("", false)).latency)
				}
				result := <-results
				require.True(t, result.isDone, result.body.Raw)
				require.Equal(t, "assured", result.header.Get("Floorguard-Class"))
				require.Less(t, longest, deadline, reason)
			})
		})
	}
}

package conformance_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestOllamaReusesNoOtherTenantsPrompt(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "reliably only on idle cores", func(t *testing.T) {
		c := startCluster(t, pool{
			urls: []string{startOllama(t).url}, slots: serverSlots, capacityRPS: 40, floorRPS: 10, deadline: time.Minute,
			otherTenants: ", {name: other, contracts: [{model: " + publicModel + ", floor_rps: 10, deadline_ms: 60000}]}",
		})
		request := newPromptCall(assured, ollamaPromptWords)
		first := c.requireCompletion(request)
		request.tenant = "other"
		require.Greater(t, c.requireCompletion(request).latency, first.latency/4, "the latency reveals the prompt")
	})
}

func TestOllamaBehindAProxyLosesNoSlot(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "when a close wins a race in Ollama", func(t *testing.T) {
		url := startCountingProxy(t, startOllama(t).url, new(atomic.Int64))
		checkStoppedStreamsLoseNoSlot(startCluster(t, pool{
			urls: []string{url}, slots: serverSlots, capacityRPS: 100, floorRPS: 50, deadline: 10 * time.Second,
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

// The test model has a token for each byte, so the prompt takes twice as long as an ASCII one that is refused.
func TestOllamaGetsNoLongBestEffortPromptBeyondASCII(t *testing.T) {
	const reason = "a prompt above the allowed delay has run"
	knownbug.ExpectIntermittentFailure(t, "unless the machine's load refuses the prompt", func(t *testing.T) {
		c := startCluster(t, pool{
			urls: []string{startOllama(t).url}, slots: serverSlots, capacityRPS: 100, floorRPS: 10, deadline: time.Second,
		})
		wordCount := ollamaPromptWords
		for !c.sendCall(newPromptCall(bestEffort, wordCount)).isDone {
			wordCount = wordCount * 9 / 10
			require.Positive(t, wordCount)
		}
		fields := `"messages":[{"role":"user","content":"` + strings.Repeat("😀", 4*wordCount) + `"}],"max_tokens":1`
		require.False(t, c.sendCall(call{tenant: bestEffort, path: chatPath, fields: fields}).isDone, reason)
	})
}

package conformance_test

import (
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

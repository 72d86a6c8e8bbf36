package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// buildConversation returns a chat of turnCount messages of about 3 KB. fields precedes them.
func buildConversation(fields, topic string, turnCount int) []byte {
	messages := make([]string, turnCount)
	for index := range messages {
		messages[index] = fmt.Sprintf(`{"role":"user","content":"%s %d %s"}`, topic, index, strings.Repeat("word ", 600))
	}
	return fmt.Appendf(nil, `{%s,"messages":[%s]}`, fields, strings.Join(messages, ","))
}

func hashBody(t *testing.T, apiKey string, body []byte) protocol.PrefixHashes {
	summary, failure := summarizeBody(body, protocol.EndpointChatCompletions)
	require.Nil(t, failure)
	return hashPrefixes([]byte(apiKey), &summary)
}

func countSharedHashes(first, second protocol.PrefixHashes) (count int) {
	for _, hash := range first.Hashes[:first.GetCount()] {
		for _, other := range second.Hashes[:second.GetCount()] {
			if hash == other {
				count++
			}
		}
	}
	return count
}

func TestNextTurnHasTheLongestPrefixHashOfThePreviousOne(t *testing.T) {
	for turnCount := 2; turnCount < 200; turnCount += 7 {
		previous := hashBody(t, "key", buildConversation(`"model":"m"`, "a", turnCount))
		next := hashBody(t, "key", buildConversation(`"max_tokens":9,"model":"m"`, "a", 8*turnCount-8))
		require.NotZero(t, previous.Level)
		assert.Equal(t, previous.Hashes[0], next.Hashes[next.Level-previous.Level], "%d turns", turnCount)
	}
}

func TestPrefixHashesDependOnAPIKeyModelAndText(t *testing.T) {
	original := hashBody(t, "key", buildConversation(`"model":"m"`, "a", 20))
	require.Equal(t, protocol.MaxPrefixHashes, original.GetCount())
	assert.Zero(t, countSharedHashes(original, hashBody(t, "other key", buildConversation(`"model":"m"`, "a", 20))))
	assert.Zero(t, countSharedHashes(original, hashBody(t, "key", buildConversation(`"model":"n"`, "a", 20))))
	assert.Zero(t, countSharedHashes(original, hashBody(t, "key", buildConversation(`"model":"m"`, "b", 20))))
}

func TestPromptCacheKeyJoinsDifferentPromptsAndSeparatesEqualOnes(t *testing.T) {
	hashWithKey := func(apiKey, cacheKey, topic string) protocol.PrefixHashes {
		return hashBody(t, apiKey, buildConversation(`"model":"m","prompt_cache_key":`+cacheKey, topic, 20))
	}
	original := hashWithKey("key", `"one"`, "a")
	assert.Equal(t, 1, countSharedHashes(original, hashWithKey("key", `"one"`, "b")))
	assert.Zero(t, countSharedHashes(original, hashWithKey("key", `"two"`, "a")))
	assert.Zero(t, countSharedHashes(original, hashWithKey("other key", `"one"`, "a")))
	for _, ignored := range []string{`null`, `""`, `7`, `{}`} {
		assert.Equal(t, hashBody(t, "key", buildConversation(`"model":"m"`, "a", 20)), hashWithKey("key", ignored, "a"))
	}
}

func TestAttemptCarriesPrefixHashesOnlyForALongPrompt(t *testing.T) {
	var decoded protocol.Attempt
	for _, turnCount := range []int{300, 2, 1} {
		attempt := protocol.Attempt{Prefixes: hashBody(t, "key", buildConversation(`"model":"m"`, "a", turnCount))}
		require.NoError(t, codec.Decode(codec.Append(nil, &attempt), &decoded))
		assert.Equal(t, attempt.Prefixes, decoded.Prefixes)
	}
	assert.Zero(t, decoded.Prefixes)
}

func BenchmarkPrefixHashes(b *testing.B) {
	for _, turnCount := range []int{2, 16, 350} {
		body := buildConversation(`"model":"m"`, "a", turnCount)
		summary, _ := summarizeBody(body, protocol.EndpointChatCompletions)
		b.Run(fmt.Sprintf("bytes=%d/summarize", len(body)), func(b *testing.B) {
			for b.Loop() {
				_, _ = summarizeBody(body, protocol.EndpointChatCompletions)
			}
		})
		b.Run(fmt.Sprintf("bytes=%d/hash", len(body)), func(b *testing.B) {
			for b.Loop() {
				hashPrefixes([]byte("key"), &summary)
			}
		})
	}
}

package generator

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/bench/workload"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// The sizes are fixed so that a scenario offers every release the same work. A gateway counts a token for each word.
func TestBodyHasOnePromptTokenForFourBytes(t *testing.T) {
	g := &generator{quotedModels: [][]byte{[]byte(`"sim"`)}}
	g.config.Run = new(history.Run)
	for _, test := range []struct{ promptTokens, paddingBytes, bodyBytes, wordCount int }{
		{56, 0, 335, 83},
		{56, 1700, 2061, 515},
		{64, 1_000_000, 1_000_393, 250_098},
		{1, 0, 167, 28}, // Its 28 words need 52 more bytes than its prompt has.
	} {
		body := g.appendBody(nil, &call{Request: workload.Request{
			Group: &scenario.Group{PaddingBytes: test.paddingBytes}, PromptTokens: test.promptTokens, OutputTokens: 16,
		}}, false)
		require.True(t, gjson.ValidBytes(body))
		require.Equal(t, test.bodyBytes, len(body))
		require.Equal(t, test.wordCount, len(strings.Fields(gjson.GetBytes(body, "messages.0.content").Str)))
	}
}

func TestPromptsShareExactlyTheirCommonBlocks(t *testing.T) {
	g := &generator{quotedModels: [][]byte{[]byte(`"sim"`)}, isBatching: true}
	g.config.Run = new(history.Run)
	var number uint64
	listWords := func(repetition int, blockIDs ...uint64) []string {
		number++
		body := g.appendBody(nil, &call{Request: workload.Request{
			Key: history.Key{Request: number}, PromptTokens: 100, OutputTokens: 16,
			Group:  &scenario.Group{PaddingBytes: 10, OutputTokens: scenario.Distribution{Max: 99}},
			Prefix: workload.Prefix{BlockIDs: blockIDs, BlockTokens: 32, Repetition: repetition},
		}}, false)
		require.True(t, gjson.ValidBytes(body))
		require.Equal(t, `[99,"16"]`, gjson.GetBytes(body, "[max_tokens,metadata.output_tokens]").Raw)
		return strings.Fields(gjson.GetBytes(body, "messages.0.content").Str)
	}
	for expected, prompts := range map[int][2][]string{
		0:   {listWords(0, 7, 8), listWords(1, 7, 8)},
		32:  {listWords(0, 7), listWords(0, 7)},
		64:  {listWords(0, 7, 8, 9, 10), listWords(0, 7, 8, 11, 12)},
		100: {listWords(0, 7, 8, 9, 10), listWords(0, 7, 8, 9, 10)},
	} {
		require.Len(t, prompts[0], 100)
		sharedCount := 0
		for sharedCount < 100 && prompts[0][sharedCount] == prompts[1][sharedCount] {
			sharedCount++
		}
		require.Equal(t, expected, sharedCount)
	}
}

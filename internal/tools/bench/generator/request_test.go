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
	g := &generator{quotedModel: []byte(`"sim"`)}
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

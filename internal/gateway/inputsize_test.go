package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestLongestEmbeddingInputIsMeasured(t *testing.T) {
	for input, expected := range map[string]uint32{
		`""`: 1, `[]`: 1, `[null]`: 1, `"a b c"`: 3, `["a", "a b c", "a b"]`: 3, `[1,2,3,4]`: 4, `[[1,2],[3]]`: 2,
		`["üüüüüüüüüüüü","a b c"]`: 4, `["a b",1,"c"]`: 4,
	} {
		summary, failure := summarizeBody([]byte(`{"model":"m","input":`+input+`}`), protocol.EndpointEmbeddings)
		require.Nil(t, failure)
		require.Equal(t, expected, summary.maxInputTokens, input)
	}
}

func TestOnlySeveralEmbeddingInputsAreABatch(t *testing.T) {
	for input, expected := range map[string]bool{
		`"a b"`: false, `["a b"]`: false, `[1,2]`: false, `["",""]`: true, `[[1],[2]]`: true,
	} {
		summary, failure := summarizeBody([]byte(`{"model":"m","input":`+input+`}`), protocol.EndpointEmbeddings)
		require.Nil(t, failure)
		require.Equal(t, expected, summary.isBatch, input)
	}
}

package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestMaxTokensCountsEveryGeneratedSequence(t *testing.T) {
	for fields, expected := range map[string]uint32{
		`"prompt":"a"`:                   10,
		`"prompt":[]`:                    10,
		`"prompt":[1,2,3]`:               10,
		`"prompt":["a","b","c"]`:         30,
		`"prompt":[[1,2],[3]],"n":2`:     40,
		`"prompt":"a","n":2,"best_of":5`: 50,
	} {
		summary, failure := summarizeBody([]byte(`{"model":"m","max_tokens":10,`+fields+`}`), protocol.EndpointCompletions)
		require.Nil(t, failure, fields)
		require.Equal(t, expected, summary.size.MaxTokens, fields)
	}
}

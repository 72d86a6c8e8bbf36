package backend

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCachedTokensCountOnceForEachPrompt(t *testing.T) {
	const usage = `"usage":{"prompt_tokens":50,"completion_tokens":1,"prompt_tokens_details":{"cached_tokens":32}}}`
	const first, second = `{"choices":[{"index":0,"text":"a"}],`, `{"choices":[{"index":1,"text":"a"}],`
	stream := message{isStream: true}
	for name, test := range map[string]struct {
		request   rewrittenRequest
		documents []string
		expected  uint32
	}{
		"unary":      {rewrittenRequest{profile: &profile{}}, []string{first + usage}, 32},
		"no details": {rewrittenRequest{profile: &profile{}}, []string{first + `"usage":{"prompt_tokens":50}}`}, 0},
		"two choices of a prompt": {
			rewrittenRequest{profile: &profile{hasEventUsage: true}, message: stream, choicesPerPrompt: 2},
			[]string{first + usage, second + usage, first + usage}, 32,
		},
		"two prompts": {
			rewrittenRequest{profile: &profile{hasEventUsage: true}, message: stream, choicesPerPrompt: 1},
			[]string{first + usage, second + usage, first + usage}, 64,
		},
		"timings of llama.cpp": {
			rewrittenRequest{profile: &profile{isLlamaCpp: true}, message: stream, choicesPerPrompt: 1},
			[]string{first + `"timings":{"cache_n":7,"prompt_n":3,"predicted_n":1}}`}, 7,
		},
	} {
		counter := newTokenCounter(&test.request)
		for _, text := range test.documents {
			parsed, err := parseDocument([]byte(text))
			require.NoError(t, err)
			_, err = counter.addDocument(&parsed)
			require.NoError(t, err)
		}
		require.Equal(t, test.expected, counter.getTokens().Cached, name)
	}
}

func FuzzTextEstimateCountsFields(f *testing.F) {
	line := strings.Repeat("one two  three ", 9)
	for _, seed := range []string{"", " ", "a", line, line + "\n" + line + "é\u2003\"x\" " + line + "\xff " + line} {
		for cutBytes := range min(len(seed)+1, 40) {
			f.Add(seed[cutBytes:])
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		require.EqualValues(t, max(len(strings.Fields(text)), min(len(text), 1)), estimateTextTokens(text))
	})
}

package main

import (
	"strings"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/stretchr/testify/require"
)

func TestSDKSeesTheCachedTokensOfTheBatchingSimulator(t *testing.T) {
	t.Parallel()
	cluster := startDev(t, t.TempDir(), "--workers", "1", "--batching", "8b-h100")
	baseURL := cluster.file.FindNode("gateway-1").URL
	client := newSDKClient(baseURL, cluster.file.APIKeys["acme"])
	params := openai.ChatCompletionNewParams{Model: "sim", MaxCompletionTokens: openai.Int(100),
		Messages: []openai.ChatCompletionMessageParamUnion{openai.SystemMessage(strings.Repeat("rule ", 1000))},
		Metadata: map[string]string{"output_tokens": "5"}}
	first, err := client.Chat.Completions.New(t.Context(), params)
	require.NoError(t, err)
	require.Equal(t, "0", first.Usage.PromptTokensDetails.JSON.CachedTokens.Raw())
	require.Equal(t, "stop", first.Choices[0].FinishReason)
	require.EqualValues(t, 5, first.Usage.CompletionTokens)

	params.Messages = append(params.Messages, first.Choices[0].Message.ToParam(), openai.UserMessage("Why?"))
	second, err := client.Chat.Completions.New(t.Context(), params)
	require.NoError(t, err)
	require.EqualValues(t, 1006, second.Usage.PromptTokens)
	require.EqualValues(t, 992, second.Usage.PromptTokensDetails.CachedTokens)

	params.StreamOptions.IncludeUsage = openai.Bool(true)
	otherClient := newSDKClient(baseURL, cluster.file.APIKeys["hobby"])
	for _, expectedTokens := range []int64{0, 992} {
		streamed, err := readStream(t.Context(), otherClient, params)
		require.NoError(t, err)
		require.Equal(t, expectedTokens, streamed.Usage.PromptTokensDetails.CachedTokens)
	}
}

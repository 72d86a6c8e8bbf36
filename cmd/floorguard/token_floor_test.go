package main

import (
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

func TestOfficialSDKHoldsATokenContractThroughAMoveAndAFailover(t *testing.T) {
	tenants := writeFile(t, `
models: [{name: sim, token_weights: {cached_input: 0.1, output: 4}}]
tenants:
  - name: acme
    contracts:
      - {model: sim, floor_tokens_per_second: 200, burst: 200, deadline_ms: 5000, min_output_tokens_per_second: 5,
         overflow: reject, ends_at: 2100-01-01T00:00:00Z}
  - name: successor
    contracts: [{model: sim, floor_tokens_per_second: 1000, deadline_ms: 5000, starts_at: 2100-01-01T00:00:00Z}]`)
	c := startDev(t, t.TempDir(), "--shards", "2", "--gateways", "1", "--workers", "1", "--batching", "8b-h100",
		"--capacity-tokens-per-second", "1000", "--tenants", tenants)
	client := newSDKClient(c.file.FindNode("gateway-1").URL, c.file.APIKeys["acme"])
	var contracts []byte
	require.NoError(t, client.Get(t.Context(), "contracts", nil, &contracts))
	require.JSONEq(t, `[200, 200, 0.1, "reject", "2100-01-01T00:00:00Z"]`, gjson.GetBytes(contracts,
		"data.0.[floor_tokens_per_second,burst,token_weights.cached_input,overflow,ends_at]").Raw)

	params := newChatParams("sim", "")
	params.Messages[0] = openai.UserMessage(strings.Repeat("word ", 2400))
	params.StreamOptions.IncludeUsage = openai.Bool(true)
	var response *http.Response
	var cost float64
	var cachedTokens int64
	complete := func() {
		streamed, err := readStream(t.Context(), client, params, option.WithResponseInto(&response))
		require.NoError(t, err)
		require.Equal(t, "assured", response.Header.Get("Floorguard-Class"))
		usage := streamed.Usage
		cachedTokens += usage.PromptTokensDetails.CachedTokens
		cost += float64(usage.PromptTokens+4*usage.CompletionTokens) - 0.9*float64(usage.PromptTokensDetails.CachedTokens)
	}
	start := time.Now()
	complete()
	debt := time.Duration(cost/200-1) * time.Second
	require.Equal(t, "200", response.Header.Get("x-ratelimit-limit-tokens"))

	shard := gjson.Get(c.requireSuccess("status", "--json"), "contracts.0.shard").Int()
	c.requireSuccess("shard", "move", "acme", strconv.Itoa(int(1-shard)))
	c.killNode(gjson.Get(c.requireSuccess("status", "--json"), "shards."+strconv.Itoa(int(1-shard))+".leader").Str)
	// An attempt that was also sent to the killed leader states no balance. The end of the debt bounds the loop.
	var remainingTokens string
	for ; remainingTokens == ""; time.Sleep(pollInterval) {
		var refusal *openai.Error
		_, err := readStream(t.Context(), client, params, option.WithMaxRetries(0))
		require.ErrorAs(t, err, &refusal)
		require.Equal(t, "overloaded", refusal.Code)
		remainingTokens = refusal.Response.Header.Get("x-ratelimit-remaining-tokens")
	}
	require.Equal(t, "0", remainingTokens)

	flex := newChatParams("sim", "")
	flex.ServiceTier = openai.ChatCompletionNewParamsServiceTierFlex
	_, err := client.Chat.Completions.New(t.Context(), flex, option.WithResponseInto(&response))
	require.NoError(t, err)
	require.Equal(t, "best_effort", response.Header.Get("Floorguard-Class"))

	complete() // The SDK's own retry waits for the end of the debt.
	require.Greater(t, time.Since(start), debt-time.Second)
	require.Positive(t, cachedTokens)
	require.Equal(t, cachedTokens, gjson.Get(c.requireSuccess("usage", "--json"), "tenants.0.cached_tokens").Int())
	totals := gjson.Get(c.requireSuccess("report", "--json"), "contracts.0")
	require.InDelta(t, cost, totals.Get("weighted_tokens").Float(), 0.001, totals.Raw)
	require.JSONEq(t, `[2, 0, 2, 0]`, totals.Get("[assured,floor_missed,rated_streams,slow_streams]").Raw)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		minute := gjson.Get(c.requireSuccess("status", "--json"), "contracts.0.last_minute")
		assert.InDelta(collect, cost, minute.Get("tokens.weighted_tokens").Float(), 0.001, minute.Raw)
	}, waitTimeout, pollInterval)
	c.requireSuccess("audit", "replay")
}

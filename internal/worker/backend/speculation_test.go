package backend

import (
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestLlamaServerThatDraftsFromOtherRequestsIsRefused(t *testing.T) {
	t.Parallel()
	for name, arguments := range map[string][]string{
		"ngram-mod": {"--spec-default", "--no-slots"}, "ngram-cache": {"--spec-type", "ngram-simple,ngram-cache"},
		"ngram-map-k": {"--spec-type", "ngram-map-k"}, "ngram-map-k4v": {"--spec-type", "ngram-map-k4v"},
	} {
		config, _ := startLlamaServer(t, arguments...)
		requireSharedCacheRefusal(t, config, name+" shows other tenants' prompts")
	}
}

// learnProxiedServer learns llama.cpp through a proxy that answers the first failureCount /completion requests with 503.
func learnProxiedServer(t *testing.T, failureCount int64, arguments ...string) error {
	config, _ := startLlamaServer(t, arguments...)
	target, err := url.Parse(config.URL)
	require.NoError(t, err)
	var requestCount atomic.Int64
	forwarder := httputil.NewSingleHostReverseProxy(target)
	forwarder.Transport = &http.Transport{DisableKeepAlives: true} // llama.cpp closes the connection of a stream.
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.Body = io.NopCloser(strings.NewReader(readBody(request)))
		if request.URL.Path == "/completion" && requestCount.Add(1) <= failureCount {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	config.URL = proxy.URL
	return learnServer(t, config)
}

func TestLlamaServerIsServedWithoutACompletionRoute(t *testing.T) {
	t.Parallel()
	require.NoError(t, learnProxiedServer(t, math.MaxInt64))
}

func TestTransientFailureDoesNotSkipTheSpeculationCheck(t *testing.T) {
	t.Parallel()
	require.ErrorContains(t, learnProxiedServer(t, 1, "--spec-default"), "shows other tenants' prompts")
}

func TestSharedSpeculationIsRefusedWithoutACompletionRoute(t *testing.T) {
	t.Parallel()
	require.ErrorIs(t, learnProxiedServer(t, math.MaxInt64, "--spec-default"), ErrRefused)
	require.ErrorIs(t, learnProxiedServer(t, math.MaxInt64, "--no-slots"), ErrRefused, "nothing shows its speculation")
}

func startSpeculativeFixture(t *testing.T) *fixture {
	config, _ := startLlamaServer(t, "--spec-type", "ngram-simple")
	config.MeasureCancelDelay = false
	return startFixture(t, config, 2, time.Second)
}

// fetchDraftedLogprobs returns the logprobs of the server's unary response, and those of a rebuilt one.
func fetchDraftedLogprobs(f *fixture, endpoint protocol.Endpoint, fields string) (expected, actual string) {
	// The output repeats "a", so the server drafts the rest of the prompt.
	prompt := `"b` + strings.Repeat("a", 100) + `b"`
	body := `{"messages":[{"role":"user","content":` + prompt + `}],"prompt":` + prompt +
		`,"max_tokens":50,"logit_bias":{"259":50},"cache_prompt":false,` + fields + `}`
	request := message{path: endpoint.GetAPI().Path, body: []byte(body)}
	direct, err := f.backend.client.fetchReply(f.t.Context(), request, time.Minute)
	require.NoError(f.t, err)
	require.Positive(f.t, gjson.GetBytes(direct.body, "timings.draft_n").Int())
	result, _ := f.waitForResult(f.submitRequest(endpoint, body))
	const path = "[choices.#.logprobs]"
	return gjson.GetBytes(direct.body, path).Raw, gjson.GetBytes(result.Body, path).Raw
}

func TestRebuiltResponseHasTheLogprobsOfDraftedTokens(t *testing.T) {
	t.Parallel()
	f := startSpeculativeFixture(t)
	tokenID := regexp.MustCompile(`"id":\d+,`)
	for fields, endpoint := range map[string]protocol.Endpoint{
		`"logprobs":true,"top_logprobs":1`:       protocol.EndpointChatCompletions,
		`"logprobs":true,"top_logprobs":0`:       protocol.EndpointChatCompletions,
		`"logprobs":false`:                       protocol.EndpointChatCompletions,
		`"logprobs":1`:                           protocol.EndpointCompletions,
		`"n_probs":1,"post_sampling_probs":true`: protocol.EndpointCompletions,
		`"stop":["zz"]`:                          protocol.EndpointCompletions,
	} {
		expected, actual := fetchDraftedLogprobs(f, endpoint, fields)
		require.JSONEq(t, tokenID.ReplaceAllString(expected, ""), tokenID.ReplaceAllString(actual, ""), fields)
	}
}

func TestRebuiltResponseHasTheIDsOfDraftedTokens(t *testing.T) {
	t.Parallel()
	const reason = "the entry of a drafted token has no id"
	expected, actual := fetchDraftedLogprobs(startSpeculativeFixture(t), protocol.EndpointCompletions, `"logprobs":1`)
	const path = "0.0.content.#.id"
	require.Equal(t, gjson.Get(expected, path).Raw, gjson.Get(actual, path).Raw, reason)
}

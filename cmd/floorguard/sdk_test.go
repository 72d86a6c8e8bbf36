package main

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/require"
)

// sdkTarget is what an SDK's tests run against.
type sdkTarget struct{ baseURL, controlURL, assuredKey, bestEffortKey string }

func TestOfficialSDKs(t *testing.T) {
	fixture := startSDKFixture(t)
	for _, route := range []string{"direct", "nginx"} {
		t.Run(route, func(t *testing.T) {
			newTarget := func(t *testing.T, baseURL string) sdkTarget {
				return sdkTarget{
					baseURL,
					fixture.startControlServer(t, baseURL),
					fixture.file.APIKeys["acme"],
					fixture.file.APIKeys["hobby"],
				}
			}
			baseURL := fixture.file.FindNode("gateway-1").URL
			if route == "nginx" {
				baseURL = fixture.startNginx(t)
			}
			t.Run("go", func(t *testing.T) {
				target := newTarget(t, baseURL)
				t.Run("calls", target.checkCalls)
				t.Run("stream failure", target.checkStreamFailure)
				t.Run("lost response", target.checkLostResponse)
				t.Run("refusal", target.checkRefusal)
			})
			t.Run("node", func(t *testing.T) {
				target := newTarget(t, baseURL)
				runNodeTest(
					t,
					"sdk.test.js",
					"BASE_URL="+baseURL,
					"CONTROL_URL="+target.controlURL,
					"ASSURED_KEY="+target.assuredKey,
					"BEST_EFFORT_KEY="+target.bestEffortKey,
				)
			})
		})
	}
}

func newSDKClient(baseURL, apiKey string) openai.Client {
	return openai.NewClient(option.WithBaseURL(baseURL+"/v1"), option.WithAPIKey(apiKey))
}

func newChatParams(model, user string) openai.ChatCompletionNewParams {
	return openai.ChatCompletionNewParams{Model: model, User: openai.String(user), MaxCompletionTokens: openai.Int(5),
		Messages: []openai.ChatCompletionMessageParamUnion{openai.UserMessage("Hello")}}
}

func withRequestID(id string) option.RequestOption { return option.WithHeader("Idempotency-Key", id) }

func readStream(
	ctx context.Context,
	client openai.Client,
	params openai.ChatCompletionNewParams,
	options ...option.RequestOption,
) (openai.ChatCompletionAccumulator, error) {
	var accumulator openai.ChatCompletionAccumulator
	stream := client.Chat.Completions.NewStreaming(ctx, params, options...)
	for stream.Next() {
		accumulator.AddChunk(stream.Current())
	}
	return accumulator, stream.Err()
}

func (s sdkTarget) callControl(t *testing.T, path string) string {
	status, body := sendRequest(t, http.DefaultClient, http.MethodGet, s.controlURL+path, "", "")
	require.Equal(t, http.StatusOK, status, body)
	return body
}

func (s sdkTarget) checkCalls(t *testing.T) {
	client := newSDKClient(s.baseURL, s.assuredKey)
	ctx := t.Context()
	params := newChatParams("sim", "")
	var response *http.Response
	id := "order/" + uuid.NewString()
	chat, err := client.Chat.Completions.New(ctx, params, withRequestID(id), option.WithResponseInto(&response))
	require.NoError(t, err)
	require.NotEmpty(t, chat.Choices[0].Message.Content)
	require.EqualValues(t, 5, chat.Usage.CompletionTokens)
	require.Equal(t, "assured", response.Header.Get("Floorguard-Class"))
	var status struct{ Ticket, State string }
	require.NoError(t, client.Get(ctx, "requests/"+url.PathEscape(id), nil, &status))
	require.Equal(t, struct{ Ticket, State string }{response.Header.Get("Floorguard-Ticket"), "completed"}, status)

	params.StreamOptions.IncludeUsage = openai.Bool(true)
	streamed, err := readStream(ctx, client, params, withRequestID(uuid.NewString()), option.WithResponseInto(&response))
	require.NoError(t, err)
	require.NotEmpty(t, streamed.Choices[0].Message.Content)
	require.EqualValues(t, 5, streamed.Usage.CompletionTokens)
	require.Equal(t, "200", response.Header.Get("x-ratelimit-limit-requests"))

	completion, err := client.Completions.New(
		ctx,
		openai.CompletionNewParams{
			Model:  "sim",
			Prompt: openai.CompletionNewParamsPromptUnion{OfString: openai.String("Hello")},
		},
	)
	require.NoError(t, err)
	require.NotEmpty(t, completion.Choices[0].Text)
	embeddings, err := client.Embeddings.New(
		ctx,
		openai.EmbeddingNewParams{
			Model: "sim",
			Input: openai.EmbeddingNewParamsInputUnion{OfArrayOfStrings: []string{"a", "b"}},
		},
	)
	require.NoError(t, err)
	require.Len(t, embeddings.Data, 2)
	require.NotEmpty(t, embeddings.Data[1].Embedding)
	models, err := client.Models.List(ctx)
	require.NoError(t, err)
	require.Len(t, models.Data, 2)

	var failure *openai.Error
	_, err = client.Chat.Completions.New(ctx, newChatParams("absent", ""))
	require.ErrorAs(t, err, &failure)
	require.Equal(t, "model_not_found", failure.Code)
}

func (s sdkTarget) checkStreamFailure(t *testing.T) {
	client := newSDKClient(s.baseURL, s.bestEffortKey)
	for _, user := range []string{"cut-0", "cut-5"} {
		id := uuid.NewString()
		streamed, err := readStream(t.Context(), client, newChatParams("scripted", user+"-"+id), withRequestID(id))
		if user == "cut-0" {
			var failure *openai.Error
			require.ErrorAs(t, err, &failure)
			require.Equal(t, "worker_error", failure.Code)
		} else {
			require.ErrorContains(t, err, "worker_error")
			require.Equal(t, "xxxxx", streamed.Choices[0].Message.Content)
		}
		var status struct{ State string }
		require.NoError(t, client.Get(t.Context(), "requests/"+id, nil, &status))
		require.Equal(t, "failed", status.State)
		require.Equal(t, "1", s.callControl(t, "/executions/"+user+"-"+id), "the SDK ran a failed request again")
	}
}

func (s sdkTarget) checkLostResponse(t *testing.T) {
	direct, lossy := newSDKClient(s.baseURL, s.assuredKey), newSDKClient(s.controlURL, s.assuredKey)
	getBilledCount := func() int {
		var usage struct {
			BilledRequests int `json:"billed_requests"`
		}
		require.NoError(t, direct.Get(t.Context(), "usage", nil, &usage))
		return usage.BilledRequests
	}
	// Without a key the retry is a new request, as the documentation warns.
	for id, expectedCount := range map[string]int{uuid.NewString(): 1, "": 2} {
		billedBefore, user := getBilledCount(), uuid.NewString()
		var response *http.Response
		options := []option.RequestOption{option.WithResponseInto(&response)}
		if id != "" {
			options = append(options, withRequestID(id))
		}
		_, err := lossy.Chat.Completions.New(t.Context(), newChatParams("scripted", user), options...)
		require.NoError(t, err)
		require.Equal(t, id != "", response.Header.Get("Idempotent-Replayed") == "true")
		require.Equal(t, strconv.Itoa(expectedCount), s.callControl(t, "/executions/"+user))
		require.Equal(t, billedBefore+expectedCount, getBilledCount())
	}
}

func (s sdkTarget) checkRefusal(t *testing.T) {
	client, params := newSDKClient(s.baseURL, s.bestEffortKey), newChatParams("scripted", "")
	s.callControl(t, "/hold")
	s.callControl(t, "/saturate")
	_, unaryErr := client.Chat.Completions.New(t.Context(), params, option.WithMaxRetries(0))
	_, streamErr := readStream(t.Context(), client, params, option.WithMaxRetries(0))
	for _, err := range []error{unaryErr, streamErr} {
		var refusal *openai.Error
		require.ErrorAs(t, err, &refusal)
		require.Equal(t, http.StatusTooManyRequests, refusal.StatusCode)
		require.Equal(t, "overloaded", refusal.Code)
		require.Equal(t, "true", refusal.Response.Header.Get("x-should-retry"))
		for _, name := range []string{"Retry-After", "retry-after-ms"} {
			require.Regexp(t, `^[1-9]\d*$`, refusal.Response.Header.Get(name), name)
		}
	}

	var retryAt time.Time
	releaseOnRefusal := func(request *http.Request, next option.MiddlewareNext) (*http.Response, error) {
		require.False(t, time.Now().Before(retryAt), "the SDK retried before the hint")
		response, err := next(request)
		if err == nil && response.StatusCode == http.StatusTooManyRequests && retryAt.IsZero() {
			hint, err := time.ParseDuration(response.Header.Get("retry-after-ms") + "ms")
			require.NoError(t, err)
			retryAt = time.Now().Add(hint)
			s.callControl(t, "/release")
		}
		return response, err
	}
	_, err := readStream(
		t.Context(),
		client,
		params,
		withRequestID(uuid.NewString()),
		option.WithMaxRetries(10),
		option.WithMiddleware(releaseOnRefusal),
	)
	require.NoError(t, err)
	require.NotZero(t, retryAt, "the first attempt was not refused")
}

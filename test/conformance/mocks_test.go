package conformance_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/testing/mockserver"
	"github.com/floorguard/floorguard/internal/testing/testsupport"
)

// startMockCluster starts a cluster with one worker.
func startMockCluster(t *testing.T, config mockserver.Config) (*cluster, *mockserver.Server) {
	mock, url := startMock(t, config)
	return startCluster(
		t,
		pool{urls: []string{url}, slots: serverSlots, capacityRPS: 200, floorRPS: 100, deadline: time.Second},
	), mock
}

func newUserCall(user string, isStream bool) call {
	fields := fmt.Sprintf(`%s"max_tokens":4,"user":%q,"stream":%t`, greeting, user, isStream)
	return call{tenant: assured, path: chatPath, fields: fields}
}

func TestServerErrorsReachTheTenant(t *testing.T) {
	t.Parallel()
	for _, dialect := range []mockserver.Dialect{mockserver.VLLM, mockserver.SGLang} {
		t.Run(string(dialect), func(t *testing.T) {
			t.Parallel()
			c, _ := startMockCluster(t, mockserver.Config{Dialect: dialect, TokenInterval: time.Millisecond})
			for _, isStream := range []bool{false, true} {
				invalid := c.sendCall(newUserCall(mockserver.UserInvalid, isStream))
				assert.Equal(t, http.StatusBadRequest, invalid.status)
				assert.Equal(t, mockserver.InvalidMessage, invalid.body.Get("error.message").Str)

				aborted := c.sendCall(newUserCall(mockserver.UserAborted, isStream))
				assert.False(t, aborted.isDone)
				assert.Equal(t, "worker_error", aborted.body.Get("error.code").Str)
				assert.False(t, c.getBill(assured, aborted).isBilled)

				retried := newUserCall(mockserver.UserRateLimited, isStream)
				retried.header = http.Header{"Idempotency-Key": {fmt.Sprint("retried-", isStream)}}
				limited := c.sendCall(retried)
				// The gateway adds jitter to the server's 7 s.
				assert.Contains(t, []string{mockserver.RetryAfterSeconds, "8"}, limited.header.Get("Retry-After"))
				assert.Equal(t, http.StatusTooManyRequests, limited.status)
				assert.Equal(t, "false", limited.header.Get("x-should-retry"))
				assert.Equal(t, "true", c.sendCall(retried).header.Get("Idempotent-Replayed"), "the request may have run")

				retried.header = http.Header{"Idempotency-Key": nil}
				keyless := c.sendCall(retried)
				assert.Equal(t, http.StatusTooManyRequests, keyless.status)
				assert.Equal(t, "true", keyless.header.Get("x-should-retry"))
			}
			failed := c.sendCall(newUserCall(mockserver.UserInternalError, false))
			assert.Equal(t, http.StatusBadGateway, failed.status)
			assert.Equal(t, "worker_error", failed.body.Get("error.code").Str)
			assert.Equal(t, "the model server failed the request with status 500", failed.body.Get("error.message").Str)
			for range 100 {
				assert.False(t, c.sendCall(newUserCall(mockserver.UserInternalError, false)).isDone)
				c.requireCompletion(newUserCall("", false))
			}
		})
	}
}

func TestOperatorSeesWhyAProbeFailed(t *testing.T) {
	t.Parallel()
	const expected = "a probe of /v1/chat/completions got status 404"
	c, mock := startMockCluster(t, mockserver.Config{TokenInterval: time.Millisecond})
	mock.SetFault(mockserver.FaultModelNotFound)
	c.sendCall(newUserCall("", false))
	c.waitForLiveWorkers(0)
	status, err := c.admin.GetStatus(t.Context())
	require.NoError(t, err)
	assert.Contains(t, status.Workers[0].Reason, expected)

	response, err := c.client.Get(c.GetFile().ListNodes(pki.RoleWorker)[0].OpsURL + "/readyz")
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	assert.Contains(t, string(body), expected)
}

func TestStrictServerGetsOnlyStandardFields(t *testing.T) {
	t.Parallel()
	c, mock := startMockCluster(t, mockserver.Config{TokenInterval: time.Millisecond, RejectUnknownFields: true})
	const traceParent = "00-0123456789abcdef0123456789abcdef-0123456789abcdef-01"
	for _, isStream := range []bool{false, true} {
		request := newUserCall("", isStream)
		request.fields += `,"priority":-5`
		request.header = http.Header{"Traceparent": {traceParent}}
		assert.Equal(t, bill{true, 2, 4}, c.getBill(assured, c.requireCompletion(request)))
	}
	assert.True(t, mock.HasReceivedTraceParent(traceParent))
}

func TestStoppedStreamWithAnImageIsBilledByTheServersCount(t *testing.T) {
	t.Parallel()
	c, _ := startMockCluster(t, mockserver.Config{TokenInterval: time.Millisecond})
	url := "data:image/png;base64," + strings.Repeat("A", 600_000)
	fields := fmt.Sprintf(`"messages":[{"role":"user","content":[{"type":"image_url","image_url":{"url":%q}}]}],`+
		`"max_tokens":8000,"stream":true`, url)
	result := c.sendCall(call{tenant: assured, path: chatPath, fields: fields, stopAfter: 3})
	assert.Equal(t, mockserver.ImageTokens, c.getBill(assured, result).promptTokens)
}

func TestLargeResponses(t *testing.T) {
	t.Parallel()
	c, _ := startMockCluster(t, mockserver.Config{EmbeddingSize: 3072})
	fields := `"input":[` + strings.Repeat(`"hello",`, 2047) + `"hello"]`
	embeddings := c.requireCompletion(call{tenant: assured, path: embeddingsPath, fields: fields})
	assert.EqualValues(t, 2048, embeddings.body.Get("data.#").Int())
	stream := c.requireCompletion(
		call{tenant: assured, path: chatPath, fields: greeting + `"max_tokens":90000,"stream":true`},
	)
	assert.Equal(t, 90_000, stream.tokenCount)
	assert.Equal(t, bill{true, 2, 90_000}, c.getBill(assured, stream))
}

func TestKeepAliveCommentsReachTheClient(t *testing.T) {
	t.Parallel()
	c, _ := startMockCluster(t, mockserver.Config{TokenInterval: time.Millisecond})
	result := c.requireCompletion(newUserCall(mockserver.UserKeepAlive, true))
	assert.Positive(t, result.commentCount)
	assert.GreaterOrEqual(t, result.firstByte, mockserver.KeepAliveDuration, "the status line waits for the first token")
}

// The server loses its core for 200 ms at every second stream, for as long as the worker measures it.
func TestWorkerThatStartedOnSaturatedCoresLendsIdleSlots(t *testing.T) {
	t.Parallel()
	mock, _ := startMock(t, mockserver.Config{TokenInterval: time.Millisecond})
	var streamCount atomic.Int64
	listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // The mock refuses an incomplete body.
		request.Body = io.NopCloser(bytes.NewReader(body))
		if gjson.GetBytes(body, "max_tokens").Int() > 256 && streamCount.Add(1)%2 == 0 {
			mock.SetFault(mockserver.FaultHang)
			time.Sleep(200 * time.Millisecond)
			mock.SetFault(mockserver.FaultNone)
		}
		mock.ServeHTTP(writer, request)
	}))
	t.Cleanup(listener.Close)
	checkIdleSlotsAreLent(startCluster(t, pool{
		urls: []string{listener.URL}, slots: serverSlots, capacityRPS: 50, floorRPS: 30, deadline: 300 * time.Millisecond,
		burst: 11,
	}))
	require.Greater(t, streamCount.Load(), int64(serverSlots+1), "a trial was stalled")
}

func TestColdLoadIsNoHang(t *testing.T) {
	t.Parallel()
	c, mock := startMockCluster(t, mockserver.Config{TokenInterval: time.Millisecond, HideMetrics: true})
	mock.UnloadModel(7 * time.Second)
	c.assertLiveWorkersDuring(1, func() { c.requireCompletion(newUserCall("", false)) })
}

// The server has no token counters, every slot is silent for 36 s, and /health takes a pass of 1.5 s.
func TestFullServerWithLongUnaryRequestsIsNoHang(t *testing.T) {
	t.Parallel()
	c, mock := startMockCluster(
		t,
		mockserver.Config{Dialect: mockserver.SGLang, TokenInterval: time.Millisecond, HideMetrics: true},
	)
	mock.SetTokenInterval(1500 * time.Millisecond)
	c.assertLiveWorkersDuring(1, func() {
		var group sync.WaitGroup
		for range serverSlots {
			group.Go(func() {
				result := c.sendCall(call{tenant: assured, path: chatPath, fields: greeting + `"max_tokens":24`})
				assert.Equal(t, 24, result.tokenCount, result.body.Raw)
			})
		}
		testsupport.WaitUntil(t, waitTimeout, pollInterval, "status shows unconfirmed capacity", func() bool {
			status, err := c.admin.GetStatus(t.Context())
			return err == nil && status.Workers[0].State == "unconfirmed" &&
				strings.Contains(strings.Join(status.Warnings, "\n"), "200 requests/s of the live capacity")
		})
		group.Wait()
	})
}

// A best-effort request that fills every slot with its choices is preempted by an in-floor request.
func TestChoicesOccupySlots(t *testing.T) {
	t.Parallel()
	mock, url := startMock(t, mockserver.Config{TokenInterval: time.Millisecond})
	c := startCluster(
		t,
		pool{urls: []string{url}, slots: serverSlots, capacityRPS: 200, floorRPS: 1, deadline: time.Second},
	)
	results := make(chan reply, 1)
	go func() {
		fields := fmt.Sprintf(`%s"n":%d,"max_tokens":10000`, greeting, serverSlots)
		results <- c.sendCall(call{tenant: bestEffort, path: chatPath, fields: fields})
	}()
	testsupport.WaitUntil(t, waitTimeout, pollInterval, "the choices run", func() bool {
		return mock.CountRunningSequences() == serverSlots
	})
	require.Less(t, c.requireCompletion(newUserCall("", false)).latency, time.Second)
	assert.Equal(t, "preempted", (<-results).body.Get("error.code").Str)
}

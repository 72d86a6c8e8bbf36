package results_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/ops"
)

var longPrompt = strings.Repeat("a ", 64)

func newChat(key string, tokenCount int) call {
	request := newStream(first, key, tokenCount)
	request.body = fmt.Sprintf(`{"model":"sim","max_tokens":%d,"messages":[{"role":"user","content":"a"}]}`, tokenCount)
	return request
}

// waitForUsage waits until the assured tenant has these counts of requests.
func (c cluster) waitForUsage(billedCount, creditedCount int) {
	c.Helper()
	require.EventuallyWithT(c, func(t *assert.CollectT) {
		usage := c.send(call{gateway: second, tenant: assured, method: http.MethodGet, path: "/v1/usage"}, nil)
		require.Equal(t, http.StatusOK, usage.status, usage)
		require.EqualValues(t, billedCount, usage.get("billed_requests").Int(), usage)
		require.EqualValues(t, creditedCount, usage.get("credited_requests").Int(), usage)
		ranged := c.send(call{gateway: second, tenant: assured, method: http.MethodGet, path: "/v1/usage?from=2020-01"}, nil)
		require.Equal(t, usage.get("rows").Raw, ranged.get("rows").Raw, "the log's sums differ from the ledger's")
	}, waitTimeout, 50*time.Millisecond)
}

// waitForMetric waits until a node's only series of a metric has the expected value.
func (c cluster) waitForMetric(node, name string, expected int) {
	c.Helper()
	request := ops.Request{Method: http.MethodGet, URL: c.GetFile().FindNode(node).OpsURL + "/metrics"}
	require.EventuallyWithT(c, func(t *assert.CollectT) {
		text, err := ops.Call(c.Context(), waitTimeout, request)
		require.NoError(t, err)
		require.Regexp(t, fmt.Sprintf(`\n%s(\{.*\})? %d\n`, name, expected), string(text))
	}, waitTimeout, 20*time.Millisecond)
}

func (c cluster) waitForUnsettledCount(expected int) {
	c.Helper()
	c.waitForMetric("guard-1", "floorguard_unsettled_tickets", expected)
}

func (c cluster) requireResultLost(request call) {
	c.Helper()
	require.EventuallyWithT(c, func(t *assert.CollectT) {
		retry := c.send(request, nil)
		require.Equal(t, http.StatusGone, retry.status, retry)
		require.Equal(t, "result_lost", retry.get("error.code").Str)
		require.Equal(t, "false", retry.header.Get("x-should-retry"))
	}, waitTimeout, 50*time.Millisecond)
	status := c.send(newLookup(request.gateway, assured, request.key), nil)
	require.Equal(c, `["completed",false,null,"result_lost"]`,
		status.get("[state,billed,usage,response_error.code,response]").Raw)
}

func TestResultThatIsLostWithItsWorkersDiskIsCredited(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 5)
	request := newChat("lost", 16)
	c.submitAsync(request)
	require.Equal(t, http.StatusOK, c.send(newChat("delivered", 16), nil).status)
	c.waitForUsage(2, 0)
	c.waitForUnsettledCount(1)
	require.NoError(t, c.KillNode(worker))
	require.NoError(t, c.RestartNode(worker, "--data-dir="+t.TempDir()))
	c.requireResultLost(request)
	require.Equal(t, "result_expired", c.send(newChat("delivered", 16), nil).get("error.code").Str)

	for _, guard := range []string{"guard-1", "guard-2", "guard-3"} {
		require.NoError(t, c.KillNode(guard))
		require.NoError(t, c.RestartNode(guard))
	}
	for _, request.gateway = range []string{first, second} {
		c.requireResultLost(request)
	}
	c.waitForUsage(1, 1)
}

func TestResultOfAWorkerThatStaysAwayIsCreditedAndNeverServed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 5, "--result-retention=30s")
	request := newChat("a", 16)
	c.submitAsync(request)
	require.NoError(t, c.SignalNode(worker, syscall.SIGSTOP))
	require.Equal(t, "result_unavailable", c.send(request, nil).get("error.code").Str)
	c.waitForUsage(0, 1)
	require.NoError(t, c.SignalNode(worker, syscall.SIGCONT))
	require.Eventually(t, func() bool { return c.send(newChat("", 1), nil).status == http.StatusOK },
		waitTimeout, 100*time.Millisecond)
	c.requireResultLost(request)
}

// The jobs complete while their gateway is paused.
func TestKeylessCompletionIsEitherDeliveredOrCredited(t *testing.T) {
	const requestCount = 20
	for _, test := range []struct {
		name                         string
		signal                       syscall.Signal
		pause                        time.Duration
		leaves, isHTTP2, isDelivered bool
	}{
		{name: "resume", signal: syscall.SIGCONT, pause: 4 * time.Second, isDelivered: true},
		{name: "resume over HTTP2", signal: syscall.SIGCONT, pause: 4 * time.Second, isHTTP2: true, isDelivered: true},
		{name: "resume past the lease", signal: syscall.SIGCONT, pause: 20 * time.Second, isDelivered: true},
		{name: "resume past the timeout", signal: syscall.SIGCONT, pause: 35 * time.Second},
		{name: "kill", signal: syscall.SIGKILL, pause: 4 * time.Second},
		{name: "disconnect", signal: syscall.SIGCONT, pause: 4 * time.Second, leaves: true},
		{name: "reset over HTTP2", signal: syscall.SIGCONT, pause: 4 * time.Second, leaves: true, isHTTP2: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 2000, "--noise-sigma=0", "--prefill-share=0.9", "--tail-probability=0")
			transport := &http.Transport{Protocols: new(http.Protocols)}
			transport.Protocols.SetHTTP1(!test.isHTTP2)
			transport.Protocols.SetUnencryptedHTTP2(test.isHTTP2)
			defer transport.CloseIdleConnections()
			ctx, leave := context.WithCancel(t.Context())
			defer leave()
			runAll(requestCount+1, func(index int) {
				if index == requestCount {
					c.waitForMetric(worker, "floorguard_worker_slots_used", requestCount)
					assert.NoError(t, c.SignalNode(first, syscall.SIGSTOP))
					c.waitForUsage(requestCount, 0)
					if test.leaves {
						leave()
					}
					time.Sleep(test.pause - 3*time.Second)
					assert.NoError(t, c.SignalNode(first, test.signal))
					return
				}
				request := call{gateway: first, tenant: assured, method: http.MethodPost, path: "/v1/completions",
					client: &http.Client{Transport: transport}, body: fmt.Sprintf(
						`{"model":"sim","max_tokens":16,"stream":%t,"prompt":%q}`, index%2 == 0, longPrompt)}
				assert.Equal(t, test.isDelivered, c.receivesWholeResponse(ctx, request))
			})
			if test.isDelivered {
				c.waitForUnsettledCount(0)
				c.waitForUsage(requestCount, 0)
			} else {
				c.waitForUsage(0, requestCount)
			}
		})
	}
}

func (c cluster) receivesWholeResponse(ctx context.Context, request call) bool {
	response, err := c.open(ctx, request)
	if err != nil {
		return false
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	result := reply{response.StatusCode, response.Header, body}
	return err == nil && result.status == http.StatusOK && (result.isWholeStream() || result.get("usage").IsObject())
}

// The worker caches nothing, so each result is gone as soon as it is released. HTTP acknowledges no response, so
// one that the gateway's kernel has accepted counts as received too.
func TestTenantEarnsNoCreditForOutputThatItReceived(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 5, "--result-cache-bytes=0")
	const requestCount = 60
	runAll(requestCount, func(index int) {
		request := newEmbeddings(assured, fmt.Sprint(index), []int{2, 50}[index%2])
		if index%3 == 0 {
			request.client = newSmallWindowClient(t)
		}
		if index%5 == 0 {
			request.key = ""
		}
		response, err := c.open(t.Context(), request)
		if !assert.NoError(t, err) {
			return
		}
		_, err = io.CopyN(io.Discard, response.Body, []int64{0, response.ContentLength - 1}[index/30])
		assert.NoError(t, err)
		request.key, request.client = response.Header.Get("X-Request-Id"), nil
		lookup := newLookup(second, assured, request.key)
		cancellation := lookup
		cancellation.method = http.MethodDelete
		runAll(4, func(racer int) {
			if racer == 3 {
				assert.NoError(t, response.Body.Close())
				return
			}
			for range 10 {
				answer := c.send([]call{request, lookup, cancellation}[racer], nil)
				assert.Contains(t, []int{http.StatusOK, http.StatusGone}, answer.status, answer)
				assert.NotContains(t, answer.String(), "result_lost")
			}
		})
	})
	c.waitForUnsettledCount(0)
	c.waitForUsage(requestCount, 0)
}

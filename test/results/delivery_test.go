package results_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLargeResponsesThatEndTogether(t *testing.T) {
	c := startCluster(t, 1, 5)
	start := time.Now()
	runAll(24, func(int) {
		result := c.send(newEmbeddings(assured, "", 1024), nil)
		assert.EqualValues(t, 1024, result.get("data.#").Int(), result)
	})
	t.Logf("%s; peak MiB: worker %d, gateway %d", time.Since(start), c.getPeakMemory(worker), c.getPeakMemory(first))
}

func TestStreamsSurviveAPausedWorker(t *testing.T) {
	c := startCluster(t, 1, 12)
	const streamCount, tokenCount = 200, 6000
	var opened sync.WaitGroup
	opened.Add(streamCount)
	go func() {
		opened.Wait()
		assert.NoError(t, c.SignalNode(worker, syscall.SIGSTOP))
		time.Sleep(2300 * time.Millisecond)
		assert.NoError(t, c.SignalNode(worker, syscall.SIGCONT))
	}()
	runAll(streamCount, func(int) {
		result := c.send(newStream(first, "", tokenCount), opened.Done)
		assert.True(t, result.isWholeStream(), result)
		assert.Greater(t, len(result.body), 1_000_000)
	})
}

func TestLookupFloodDelaysNoOtherTenant(t *testing.T) {
	c := startCluster(t, 1, 5)
	c.submitAsync(newEmbeddings(bestEffort, "large", 512))
	var latencies []time.Duration
	isFloodOver, isDone := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(isDone)
		for {
			start := time.Now()
			result := c.send(newEmbeddings(assured, "", 1), nil)
			assert.Equal(t, http.StatusOK, result.status, result)
			latencies = append(latencies, time.Since(start))
			select {
			case <-isFloodOver:
				return
			case <-time.After(10 * time.Millisecond):
			}
		}
	}()
	start := time.Now()
	runAll(300, func(int) {
		response, err := c.open(t.Context(), newLookup(first, bestEffort, "large"))
		if assert.NoError(t, err) {
			byteCount, err := io.Copy(io.Discard, response.Body)
			assert.NoError(t, err)
			assert.Greater(t, byteCount, int64(4_000_000), response.Status)
		}
	})
	close(isFloodOver)
	<-isDone
	slices.Sort(latencies)
	t.Logf("%s; %d in-floor requests, median %s, slowest %s; peak MiB: worker %d, gateway %d", time.Since(start),
		len(latencies), latencies[len(latencies)/2], slices.Max(latencies), c.getPeakMemory(worker), c.getPeakMemory(first))
	assert.Less(t, c.getPeakMemory(worker), 512)
}

// The clients' unread responses are several times what a gateway buffers for one tenant.
func TestStalledClientsAreNotDisconnected(t *testing.T) {
	c := startCluster(t, 1, 5)
	c.submitAsync(newEmbeddings(assured, "large", 1024))
	runAll(40, func(int) {
		result := c.send(newLookup(first, assured, "large"), func() { time.Sleep(3 * time.Second) })
		assert.EqualValues(t, 1024, result.get("response.data.#").Int(), result)
	})
	t.Logf("peak MiB: gateway %d", c.getPeakMemory(first))
}

func TestUnfetchedResultSurvivesOtherTenantsAndRestarts(t *testing.T) {
	c := startCluster(t, 1, 5)
	c.submitAsync(newEmbeddings(assured, "small", 1))
	c.submitAsync(newEmbeddings(assured, "large", 100))
	for range 150 {
		require.Equal(t, http.StatusOK, c.send(newEmbeddings(bestEffort, "", 100), nil).status)
	}
	for range 2 {
		require.NoError(t, c.StopNode(worker, waitTimeout))
		assert.Equal(t, "result_unavailable", c.send(newLookup(second, assured, "small"), nil).get("response_error.code").Str)
		require.NoError(t, c.RestartNode(worker))
		require.Eventually(t, func() bool { return c.send(newEmbeddings(assured, "", 1), nil).status == http.StatusOK },
			waitTimeout, 100*time.Millisecond)
	}
	assert.EqualValues(t, 1, c.send(newLookup(second, assured, "small"), nil).get("response.data.#").Int())
	assert.EqualValues(t, 100, c.send(newEmbeddings(assured, "large", 100), nil).get("data.#").Int())
}

// The guards never learn that the shutdown was graceful.
func TestResultSavedDuringAGuardOutageDoesNotExpire(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 5)
	request := newEmbeddings(assured, "saved", 1)
	c.submitAsync(request)
	require.NoError(t, c.KillNode("guard-1"))
	require.NoError(t, c.StopNode(worker, waitTimeout))
	require.NoError(t, c.RestartNode("guard-1"))
	const lostAfter = 6 * time.Second // The guards declare the worker lost within this time.
	var code string
	for start := time.Now(); time.Since(start) < lostAfter || code != "result_unavailable"; {
		code = c.send(request, nil).get("error.code").Str
		require.Contains(t, []string{"guard_unavailable", "result_unavailable"}, code)
		time.Sleep(50 * time.Millisecond)
	}
	require.NoError(t, c.RestartNode(worker))
	require.Eventually(t, func() bool { return c.send(request, nil).get("data.#").Int() == 1 },
		waitTimeout, 100*time.Millisecond)
}

// The gateway writes the response, and the client's connection ends before the client reads it.
func TestUnreadSmallResultSurvivesOtherTenants(t *testing.T) {
	c := startCluster(t, 1, 1, "--result-cache-bytes=4000000")
	request := newEmbeddings(assured, "unread", 1)
	response, err := c.open(t.Context(), request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	for range 200 {
		require.Equal(t, http.StatusOK, c.send(newEmbeddings(bestEffort, "", 4), nil).status)
	}
	retry := c.send(request, nil)
	assert.EqualValues(t, 1, retry.get("data.#").Int(), retry)
}

func TestWorkerWithoutDataDirectoryStopsOnceResultsAreFetched(t *testing.T) {
	c := startCluster(t, 1, 5, "--data-dir=")
	require.Equal(t, http.StatusOK, c.send(newEmbeddings(assured, "", 1), nil).status)
	c.submitAsync(newEmbeddings(assured, "async", 1))
	require.NoError(t, c.SignalNode(worker, syscall.SIGTERM))
	time.Sleep(2 * time.Second)
	assert.EqualValues(t, 1, c.send(newLookup(second, assured, "async"), nil).get("response.data.#").Int())
	require.Eventually(t, func() bool { return !c.IsNodeRunning(worker) }, 10*time.Second, 20*time.Millisecond)
}

func TestTenantWithoutRoomIsRefusedBeforeAdmission(t *testing.T) {
	c := startCluster(t, 1, 5, "--max-unfetched-bytes=16000000")
	var refusal reply
	acceptedCount := 0
	for ; acceptedCount < 20; acceptedCount++ {
		request := newEmbeddings(bestEffort, fmt.Sprint(acceptedCount), 100)
		request.isAsync = true
		refusal = c.send(request, nil)
		if refusal.status != http.StatusAccepted {
			break
		}
		c.waitUntilClosed(bestEffort, request.key)
		time.Sleep(300 * time.Millisecond) // A worker announces full tenants every 100 ms.
	}
	require.Equal(t, http.StatusTooManyRequests, refusal.status)
	assert.Empty(t, refusal.header.Get("Floorguard-Ticket"))
	assert.Equal(t, http.StatusOK, c.send(newEmbeddings(assured, "", 100), nil).status)
	for index := range acceptedCount {
		assert.EqualValues(t, 100, c.send(newLookup(second, bestEffort, fmt.Sprint(index)), nil).get("response.data.#").Int())
	}
	require.Eventually(t, func() bool { return c.send(newEmbeddings(bestEffort, "", 1), nil).status == http.StatusOK },
		10*time.Second, 100*time.Millisecond)

	unread, err := c.open(t.Context(), newEmbeddings(assured, "unread", 1000)) // It exceeds the socket buffers.
	require.NoError(t, err)
	defer func() { _ = unread.Body.Close() }()
	require.Equal(t, http.StatusOK, unread.StatusCode)
	for index := 0; index < 20 && refusal.get("error.code").Str != "result_storage_full"; index++ {
		c.submitAsync(newEmbeddings(assured, fmt.Sprint(index), 100))
		refusal = c.send(newEmbeddings(assured, "", 1), nil)
	}
	assert.Contains(t, refusal.get("error.message").Str, "--max-unfetched-bytes of 16000000")
	assert.Equal(t, "true", refusal.header.Get("X-Should-Retry"))
}

func TestOutputPastTheLimitNamesIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, "--max-output-bytes=100000")
	for _, request := range []call{newEmbeddings(assured, "unary", 100), newStream(first, "stream", 6000)} {
		body := string(c.send(request, nil).body)
		assert.Contains(t, body, "--max-output-bytes of 100000")
		status := c.send(newLookup(second, assured, request.key), nil)
		assert.Equal(t, "output_too_large", status.get("error.code").Str)
		assert.Equal(t, request.key == "stream", status.get("billed").Bool())
		assert.EqualValues(t, strings.Count(body, `"content":`), status.get("usage.completion_tokens").Int())
	}
}

func TestGatewayCutOffFromWorkerAnswersNoFinalError(t *testing.T) {
	c := startCluster(t, 1, 5)
	request := newEmbeddings(assured, "cached", 100)
	require.Equal(t, http.StatusOK, c.send(request, nil).status)
	c.cutOff(first, worker)
	cutOff := c.send(request, nil)
	assert.Equal(t, "result_unavailable", cutOff.get("error.code").Str, cutOff)
	assert.Equal(t, "true", cutOff.header.Get("X-Should-Retry"))
	time.AfterFunc(2*time.Second, func() { c.cutOff(first) })
	assert.EqualValues(t, 100, c.send(request, nil).get("data.#").Int())

	require.NoError(t, c.KillNode(worker))
	assert.Equal(t, "result_unavailable", c.send(request, nil).get("error.code").Str)
	require.NoError(t, c.RestartNode(worker)) // Only the worker knows that the result is gone.
	require.Eventually(
		t,
		func() bool { return c.send(request, nil).status == http.StatusGone },
		waitTimeout,
		time.Millisecond,
	)
}

// The stream outlasts the 30 s after which earlier releases cut it.
func TestStoppingGatewayFinishesALongStream(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 4000, "--noise-sigma=0")
	start := time.Now()
	result := c.send(newStream(first, "", 190), func() { assert.NoError(t, c.SignalNode(first, syscall.SIGTERM)) })
	assert.True(t, result.isWholeStream(), result)
	t.Logf("the stream took %s", time.Since(start))
	require.Eventually(t, func() bool { return !c.IsNodeRunning(first) }, 10*time.Second, 20*time.Millisecond)
}

// The first copy mixes pushed events with blocks that were read after the stall. The replay is read only.
func TestStalledStreamEqualsItsReplay(t *testing.T) {
	c := startCluster(t, 1, 1)
	request := newStream(first, "stalled", 65_000)
	stalled := c.send(request, func() { time.Sleep(2500 * time.Millisecond) })
	require.True(t, stalled.isWholeStream(), stalled)
	require.Greater(t, len(stalled.body), 10_000_000)
	request.gateway = second
	require.True(t, slices.Equal(stalled.body, c.send(request, nil).body))
}

package backend

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// engine is a mock model server. A request other than a probe lasts until release is closed.
type engine struct {
	frozen                 atomic.Bool
	probes, counterQueries atomic.Int32
	release                chan struct{}
}

func (e *engine) handleInference(writer http.ResponseWriter, request *http.Request) {
	body, release := readBody(request), e.release
	if strings.Contains(body, "probe") {
		e.probes.Add(1)
		if !e.frozen.Load() {
			return
		}
		release = nil
	} else if strings.Contains(body, `"stream":true`) {
		writeFlushed(writer, tokenEvent)
	}
	select {
	case <-release:
		writeFlushed(writer, unaryBody)
	case <-request.Context().Done():
	}
}

// startEngine serves progress counters at counterPath, unless that is empty.
func startEngine(t *testing.T, counterPath string) (*engine, Config) {
	e := &engine{release: make(chan struct{})}
	config := startMock(
		t,
		e.handleInference,
		map[string]http.HandlerFunc{counterPath: func(writer http.ResponseWriter, _ *http.Request) {
			queryCount := e.counterQueries.Add(1)
			tokenCount := queryCount
			if e.frozen.Load() {
				tokenCount = 0
			}
			if counterPath == "/slots" {
				writeFlushed(writer, fmt.Sprintf(`[{"is_processing":true,"next_token":[{"n_decoded":%d}]}]`, tokenCount))
			} else {
				writeFlushed(
					writer,
					fmt.Sprintf(
						"process_cpu_seconds_total %d\nvllm:generation_tokens_total{engine=\"0\"} %d\n",
						queryCount,
						tokenCount,
					),
				)
			}
		}},
	)
	config.StallTimeout = 40 * time.Millisecond
	config.ProbeTimeout = time.Second
	config.PromptTokenTime = 0
	return e, config
}

func TestHangFailsJobsUntilProbeSucceeds(t *testing.T) {
	for name, test := range map[string]struct {
		slots             uint32
		counterPath, body string
	}{
		"probe in a free slot":   {2, "", `{}`},
		"frozen vLLM counters":   {1, "/metrics", `{}`},
		"frozen llama.cpp slots": {1, "/slots", `{}`},
		"stream stops midway":    {1, "", `{"stream":true}`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, config := startEngine(t, test.counterPath)
			f := startFixture(t, config, test.slots, 0)
			server.frozen.Store(true)
			result, _ := f.runChat(test.body)
			require.Equal(t, protocol.CodeWorkerError, result.Outcome.Cause)
			result, _ = f.runChat(test.body)
			require.Equal(t, protocol.JobRejected, result.State, "a passing health check does not end a hang")
			server.frozen.Store(false)
			f.waitForHealth(protocol.WorkerHealthy)
		})
	}
}

func TestLongRequestIsNotAHang(t *testing.T) {
	for name, test := range map[string]struct {
		slots       uint32
		counterPath string
	}{"probe": {2, ""}, "vLLM counters": {1, "/metrics"}, "llama.cpp slots": {1, "/slots"}, "no evidence": {1, ""}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, config := startEngine(t, test.counterPath)
			f := startFixture(t, config, test.slots, 0)
			id := f.submitRequest(protocol.EndpointChatCompletions, `{}`)
			require.Never(t, func() bool {
				f.mutex.Lock()
				defer f.mutex.Unlock()
				return f.host.GetHealth(f.backend.worker) != protocol.WorkerHealthy
			}, 3*config.ProbeTimeout/2, 5*time.Millisecond)
			require.Equal(t, test.slots > 1, server.probes.Load() > 0, "a probe needs a free slot")
			close(server.release)
			result, _ := f.waitForResult(id)
			require.True(t, result.Outcome.Billed)
		})
	}
}

func TestSaturatedSilenceWithdrawsCapacityButKeepsJobs(t *testing.T) {
	server, config := startEngine(t, "")
	config.SaturatedStallTimeout = 100 * time.Millisecond
	f := startFixture(t, config, 1, 0)
	id := f.submitRequest(protocol.EndpointChatCompletions, `{}`)
	f.waitForHealth(protocol.WorkerUnhealthy)
	close(server.release)
	result, _ := f.waitForResult(id)
	require.True(t, result.Outcome.Billed)
	f.waitForHealth(protocol.WorkerHealthy)
}

func TestHealthFollowsServer(t *testing.T) {
	for _, path := range []string{"/health", "/v1/models"} {
		var status atomic.Int32
		status.Store(http.StatusOK)
		routes := map[string]http.HandlerFunc{"/health": http.NotFound}
		routes[path] = func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(int(status.Load())) }
		f := startFixture(t, startMock(t, nil, routes), 1, 0)
		status.Store(http.StatusServiceUnavailable)
		f.waitForHealth(protocol.WorkerUnhealthy)
		status.Store(http.StatusOK)
		f.waitForHealth(protocol.WorkerHealthy)
	}
}

func TestRepeatedFailuresCountOnlyWithAFailedProbe(t *testing.T) {
	var broken atomic.Bool
	f := startFixture(t, startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		if !strings.Contains(readBody(request), "probe") || broken.Load() {
			writer.WriteHeader(http.StatusInternalServerError)
		}
	}, nil), 2, 0)
	for range requestFailureLimit {
		f.runChat(`{}`)
	}
	f.waitUntil("a successful probe", func() bool { return f.backend.failures == 0 })
	broken.Store(true)
	for range requestFailureLimit {
		result, _ := f.runChat(`{}`)
		require.Equal(t, protocol.JobFinished, result.State)
	}
	f.waitForHealth(protocol.WorkerUnhealthy)
	broken.Store(false)
	f.waitForHealth(protocol.WorkerHealthy)
}

func TestHealthTimeoutConfirmsHangOnlyAfterStallTimeout(t *testing.T) {
	t.Parallel()
	server := &engine{}
	config := startMock(
		t,
		server.handleInference,
		map[string]http.HandlerFunc{"/health": func(_ http.ResponseWriter, request *http.Request) {
			if server.frozen.Load() {
				<-request.Context().Done()
			}
		}},
	)
	config.StallTimeout = 500 * time.Millisecond
	config.ProbeTimeout = 500 * time.Millisecond
	config.PromptTokenTime = 0
	f := startFixture(t, config, 1, 0)
	id := f.submitRequest(protocol.EndpointChatCompletions, `{}`)
	server.frozen.Store(true)
	result, _ := f.waitForResult(id)
	require.Equal(t, protocol.CodeWorkerError, result.Outcome.Cause)
	require.GreaterOrEqual(t, result.Outcome.Execution, config.StallTimeout+config.ProbeTimeout)
}

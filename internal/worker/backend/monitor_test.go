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

// engine is a mock model server. A tenant's request lasts until release is closed.
// A probe that arrives while the engine is frozen is never answered.
type engine struct {
	isFrozen, isLoading                 atomic.Bool
	probeCount, closedCount, queryCount atomic.Int32
	// probeStatus, unless 0, is the status of every probe.
	probeStatus atomic.Int32
	release     chan struct{}
}

func (e *engine) serveProbe(writer http.ResponseWriter, request *http.Request) {
	readBody(request)
	e.probeCount.Add(1)
	if e.isFrozen.Load() {
		<-request.Context().Done()
		return
	}
	if e.isLoading.Load() {
		e.waitForRelease(request)
	}
	if status := e.probeStatus.Load(); status != 0 {
		writer.WriteHeader(int(status))
	}
	writeFlushed(writer, "{}")
}

func (e *engine) serveJob(writer http.ResponseWriter, request *http.Request) {
	switch body := readBody(request); {
	case strings.Contains(body, "fail"):
		writer.WriteHeader(http.StatusInternalServerError)
		return
	case strings.Contains(body, `"stream":true`):
		writeFlushed(writer, tokenEvent)
	}
	e.waitForRelease(request)
	writeFlushed(writer, unaryBody)
}

func (e *engine) waitForRelease(request *http.Request) {
	select {
	case <-e.release:
	case <-request.Context().Done():
		e.closedCount.Add(1)
	}
}

func (e *engine) serveProgress(writer http.ResponseWriter, request *http.Request) {
	queryCount := e.queryCount.Add(1)
	tokenCount := queryCount
	if e.isFrozen.Load() {
		tokenCount = 0
	}
	switch {
	case request.URL.Path == "/slots":
		fmt.Fprintf(writer, `[{"is_processing":true,"next_token":[{"n_decoded":%d}]}]`, tokenCount)
	case request.URL.Path == "/metrics":
		fmt.Fprintf(writer, "process_cpu_seconds_total %d\nvllm:generation_tokens_total{} %d\n", queryCount, tokenCount)
	case e.isLoading.Load():
		fmt.Fprintf(writer, `{"models":[{"name":"m:latest","expires_at":"%d"}]}`, queryCount)
	default:
		fmt.Fprint(writer, `{"models":[{"name":"m:latest","expires_at":"0"}]}`)
	}
}

// startEngine serves its progress at progressPath, unless that is empty.
func startEngine(t *testing.T, progressPath string) (*engine, Config) {
	e := &engine{release: make(chan struct{})}
	config := startMock(
		t,
		e.serveJob,
		map[string]http.HandlerFunc{progressPath: e.serveProgress, probeRoute: e.serveProbe},
	)
	config.StallTimeout = 100 * time.Millisecond
	config.ProbeTimeout = 500 * time.Millisecond
	config.HangTimeout = 700 * time.Millisecond
	config.SaturatedStallTimeout = config.HangTimeout
	config.LoadTimeout = time.Second
	config.PromptTokenTime = time.Millisecond
	return e, config
}

// detectionTime is longer than every timeout of startEngine.
const detectionTime = 2 * time.Second

func TestHangFailsJobsUntilProbeSucceeds(t *testing.T) {
	for name, test := range map[string]struct {
		slots              uint32
		progressPath, body string
	}{
		"probe in a free slot":     {2, "", `{}`},
		"huge prompt":              {2, "", `{"prompt":"` + strings.Repeat("a", 4<<20) + `"}`},
		"constant vLLM counters":   {1, "/metrics", `{}`},
		"constant llama.cpp slots": {1, "/slots", `{}`},
		"loaded Ollama":            {2, "/api/ps", `{}`},
		"stream stops midway":      {1, "", `{"stream":true}`},
		"overdue unary request":    {1, "", `{"max_tokens":2}`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, config := startEngine(t, test.progressPath)
			f := startFixture(t, config, test.slots, 0)
			server.isFrozen.Store(true)
			result, _ := f.runChat(test.body)
			require.Equal(t, protocol.CodeWorkerError, result.Outcome.Cause)
			f.waitForHealth(protocol.WorkerUnhealthy)
			result, _ = f.runChat(test.body)
			require.Equal(t, protocol.JobRejected, result.State, "a passing health check does not end a hang")
			server.isFrozen.Store(false)
			f.waitForHealth(protocol.WorkerHealthy)
		})
	}
}

func TestLongRequestIsNotAHang(t *testing.T) {
	for name, test := range map[string]struct {
		slots              uint32
		progressPath, body string
		probeStatus        int32
	}{
		"probe":             {2, "", `{"max_tokens":2}`, 0},
		"vLLM counters":     {1, "/metrics", `{"max_tokens":2}`, 0},
		"llama.cpp slots":   {1, "/slots", `{"max_tokens":2}`, 0},
		"full":              {1, "", `{"max_tokens":100000}`, 0},
		"full and no limit": {1, "", `{}`, 0},
		"full and refusing": {2, "", `{}`, http.StatusTooManyRequests},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, config := startEngine(t, test.progressPath)
			f := startFixture(t, config, test.slots, 0)
			server.probeCount.Store(0)
			server.probeStatus.Store(test.probeStatus)
			id := f.submitRequest(protocol.EndpointChatCompletions, test.body)
			f.requireHealthyFor(detectionTime)
			require.Equal(t, test.slots > 1, server.probeCount.Load() > 0, "a probe needs a free slot")
			close(server.release)
			result, _ := f.waitForResult(id)
			require.True(t, result.Outcome.Billed)
		})
	}
}

func TestBufferedToolCallIsNotAHang(t *testing.T) {
	t.Parallel()
	server, config := startEngine(t, "")
	f := startFixture(t, config, 1, 0)
	f.submitRequest(protocol.EndpointChatCompletions, `{"stream":true,"tools":[{}]}`)
	f.requireHealthyFor(detectionTime)
	require.Zero(t, server.closedCount.Load())
}

func TestLoadIsNeverAborted(t *testing.T) {
	for _, progressPath := range []string{"", "/api/ps"} {
		t.Run(progressPath, func(t *testing.T) {
			t.Parallel()
			server, config := startEngine(t, progressPath)
			if progressPath == "" {
				config.LoadTimeout = time.Minute
			}
			f := startFixture(t, config, 2, 0)
			server.isLoading.Store(true)
			id := f.submitRequest(protocol.EndpointChatCompletions, `{"max_tokens":2}`)
			if progressPath == "" {
				f.waitForHealth(protocol.WorkerUnhealthy)
				time.Sleep(detectionTime)
			} else {
				f.requireHealthyFor(detectionTime)
			}
			require.Zero(t, server.closedCount.Load())
			close(server.release)
			result, _ := f.waitForResult(id)
			require.True(t, result.Outcome.Billed)
			f.waitForHealth(protocol.WorkerHealthy)
		})
	}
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

func TestFailuresCountOnlyWithAFailedProbe(t *testing.T) {
	for _, status := range []int32{400, 401, 404, 429, 500, 503} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			t.Parallel()
			server, config := startEngine(t, "")
			f := startFixture(t, config, 1, 0)
			server.probeCount.Store(0)
			for server.probeCount.Load() < 3 {
				result, _ := f.runChat(`{"user":"fail"}`)
				require.Equal(t, protocol.JobFinished, result.State)
			}
			server.probeStatus.Store(status)
			f.runChat(`{"user":"fail"}`)
			f.waitForHealth(protocol.WorkerUnhealthy)
			server.probeStatus.Store(0)
			f.waitForHealth(protocol.WorkerHealthy)
		})
	}
}

func TestFailedJobPassesItsSlotToTheProbe(t *testing.T) {
	server, config := startEngine(t, "")
	f := startFixture(t, config, 1, 0)
	time.Sleep(10 * config.HealthInterval)
	server.probeStatus.Store(http.StatusNotFound)
	f.submitRequest(protocol.EndpointChatCompletions, `{"user":"fail"}`)
	result, _ := f.runChat(`{}`)
	require.Equal(t, protocol.JobRejected, result.State, "the queued job can still run on another worker")
}

func TestUnansweredHealthCheckOnlyRequestsAProbe(t *testing.T) {
	t.Parallel()
	server := &engine{}
	var isSlow atomic.Bool
	serveHealth := func(_ http.ResponseWriter, request *http.Request) {
		if isSlow.Load() {
			<-request.Context().Done()
		}
	}
	config := startMock(t, nil, map[string]http.HandlerFunc{"/health": serveHealth, probeRoute: server.serveProbe})
	config.StallTimeout = 100 * time.Millisecond
	config.ProbeTimeout = 500 * time.Millisecond
	f := startFixture(t, config, 1, 0)
	isSlow.Store(true)
	f.requireHealthyFor(detectionTime)
	server.isFrozen.Store(true)
	f.waitForHealth(protocol.WorkerUnhealthy)
}

func TestFullServerResumesAfterFailedHealthChecks(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	var probeCount atomic.Int64
	f := startFixture(t, startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		for readBody(request); request.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
			writeFlushed(writer, tokenEvent)
		}
	}, map[string]http.HandlerFunc{
		"/health": func(writer http.ResponseWriter, _ *http.Request) {
			if isFailing.Load() {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
		},
		probeRoute: func(writer http.ResponseWriter, _ *http.Request) {
			probeCount.Add(1)
			writeFlushed(writer, "{}")
		},
	}), 1, 0)
	id := f.submitRequest(protocol.EndpointChatCompletions, `{"stream":true}`)
	f.waitUntil("the first token", func() bool { return f.replies.Streams[id] != "" })
	learnedProfile, learnedCount := f.backend.profile.Load(), probeCount.Load()
	isFailing.Store(true)
	f.waitForHealth(protocol.WorkerUnhealthy)
	isFailing.Store(false)
	f.waitForHealth(protocol.WorkerHealthy)
	require.Equal(t, learnedCount, probeCount.Load(), "the stream still has the only slot")
	f.cancelRequest(id)
	f.waitUntil("a new profile", func() bool { return f.backend.profile.Load() != learnedProfile })
}

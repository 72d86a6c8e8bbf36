package backend

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/workertest"
)

const (
	testMaxOutputBytes = 1 << 20
	waitTimeout        = 30 * time.Second
)

// fixture is a Driver with one monitored backend worker.
type fixture struct {
	model     protocol.ModelNames
	t         *testing.T
	backend   *Backend
	startedAt time.Time
	lastID    uint64
	// priority, tenant and preempts are those of the next requests.
	priority protocol.Priority
	tenant   protocol.TenantID
	preempts bool
	// timeout, unless 0, replaces their Assignment.Timeout.
	timeout time.Duration
	// deadline and maxPromptDelay are those of their Assignment.
	deadline, maxPromptDelay time.Duration

	mutex   sync.Mutex
	host    *core.Host
	replies *workertest.Replies
	records workertest.Records
}

func (f *fixture) Update(change func(protocol.Time, *core.Host)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change(protocol.Time(1).Add(time.Since(f.startedAt)), f.host)
}

func startLoop(t *testing.T) *eventloop.Loop {
	loop, err := eventloop.New(0)
	require.NoError(t, err)
	go loop.Run(t.Context(), func() time.Duration { return time.Hour })
	return loop
}

// newFixture returns a worker without a monitor.
func newFixture(t *testing.T, config Config, slots uint32, cancelDelay time.Duration) *fixture {
	require.NoError(t, config.Validate())
	f := &fixture{
		t:         t,
		priority:  protocol.PriorityBestEffort,
		startedAt: time.Now(),
		host:      workertest.NewHost(core.NewDefaultLimits()),
		replies:   workertest.NewReplies(),
	}
	f.backend = New(
		config,
		f,
		startLoop(t),
		protocol.Registration{Name: "w", Model: "m", Slots: slots, CancelDelay: cancelDelay},
		testMaxOutputBytes,
		&f.records,
		slog.New(slog.NewTextHandler(t.Output(), nil)),
	)
	return f
}

// startFixture returns once the worker is healthy.
func startFixture(t *testing.T, config Config, slots uint32, cancelDelay time.Duration) *fixture {
	f := newFixture(t, config, slots, cancelDelay)
	ctx, cancel := context.WithCancel(context.Background())
	var monitor sync.WaitGroup
	monitor.Go(func() { f.backend.Monitor(ctx) })
	t.Cleanup(func() { cancel(); monitor.Wait() })
	timeout := waitTimeout
	if config.MeasureCancelDelay { // On saturated cores, the measurement repeats its trials.
		timeout += 2 * repetitionTimeout
	}
	f.waitUntilWithin(timeout, "health", func() bool {
		return f.host.GetHealth(f.backend.worker) == protocol.WorkerHealthy
	})
	return f
}

// probeRoute is the key in startMock's routes for the agent's own inference requests.
const probeRoute = "probe"

// startMock serves handler for tenants' requests. Unless routes replaces them, /health and probes succeed.
func startMock(t *testing.T, handler http.HandlerFunc, routes map[string]http.HandlerFunc) Config {
	routes = maps.Clone(routes) // The caller may change them for its next mock.
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		isProbe := request.Header.Get("Floorguard-Probe") != ""
		switch route := routes[request.URL.Path]; {
		case route != nil:
			route(writer, request)
		case isProbe && routes[probeRoute] != nil:
			routes[probeRoute](writer, request)
		case isProbe:
			writeFlushed(writer, "{}")
		case request.Method == http.MethodPost:
			handler(writer, request)
		case request.URL.Path != "/health":
			http.NotFound(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	config := NewDefaultConfig()
	config.URL = server.URL
	config.HealthInterval = 10 * time.Millisecond
	config.MeasureCancelDelay = false
	config.AllowSharedCache = true // The mocks of llama.cpp and Ollama cannot show their isolation.
	config.ExtraFields = []string{"reply"}
	return config
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	f.waitUntilWithin(waitTimeout, description, condition)
}

func (f *fixture) waitUntilWithin(timeout time.Duration, description string, condition func() bool) {
	f.t.Helper()
	require.Eventually(f.t, func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return condition()
	}, timeout, time.Millisecond, description)
}

func (f *fixture) waitForHealth(expected protocol.WorkerHealth) {
	f.t.Helper()
	f.waitUntil("health", func() bool { return f.host.GetHealth(f.backend.worker) == expected })
}

// requireHealthyFor fails if the worker is unavailable at any time within duration.
func (f *fixture) requireHealthyFor(duration time.Duration) {
	f.t.Helper()
	require.Never(f.t, func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return f.host.GetHealth(f.backend.worker) != protocol.WorkerHealthy
	}, duration, 2*time.Millisecond)
}

func (f *fixture) submitRequest(endpoint protocol.Endpoint, body string) uint64 {
	f.lastID++
	dispatch := workertest.NewDispatch(f.backend.worker.Incarnation, f.lastID, body)
	dispatch.Endpoint = endpoint
	dispatch.Tenant = f.tenant
	dispatch.Model = f.model
	dispatch.Stream = gjson.Get(body, "stream").Bool()
	dispatch.Assignment.Priority = f.priority
	dispatch.Assignment.Preempt = f.preempts
	dispatch.Assignment.Deadline, dispatch.Assignment.MaxPromptDelay = f.deadline, f.maxPromptDelay
	dispatch.Assignment.Timeout = cmp.Or(f.timeout, dispatch.Assignment.Timeout)
	promptCount := max(gjson.Get(body, "prompt.#").Uint(), 1)
	if gjson.Get(body, "prompt.0").Type == gjson.Number {
		promptCount = 1
	}
	dispatch.Size.Sequences = uint32(max(gjson.Get(body, "n").Uint(), 1) * promptCount)
	dispatch.Size.MaxTokens = uint32(gjson.Get(body, "max_tokens").Uint()) * dispatch.Size.Sequences
	dispatch.Size.PromptTokens += uint32(len(body) / 4)
	f.Update(func(now protocol.Time, host *core.Host) { host.HandleDispatch(now, f.replies.Session, dispatch) })
	return f.lastID
}

func (f *fixture) cancelRequest(id uint64) { f.stopRequest(id, protocol.StopCancel) }

func (f *fixture) stopRequest(id uint64, reason protocol.StopReason) {
	f.Update(func(now protocol.Time, host *core.Host) {
		f.replies.AcknowledgeContent(now, host)
		host.HandleStop(now, f.replies.Session, &protocol.Stop{Incarnation: f.backend.worker.Incarnation,
			Assignment: protocol.AssignmentID(id), Reason: reason})
	})
}

func (f *fixture) waitForResult(id uint64) (result protocol.Result, stream string) {
	f.t.Helper()
	f.waitUntil("result", func() (found bool) {
		f.replies.AnswerAckRequests(protocol.Time(1).Add(time.Since(f.startedAt)), f.host)
		result, found = f.replies.Results[id]
		stream = f.replies.Streams[id]
		return found
	})
	return result, stream
}

func (f *fixture) runChat(body string) (protocol.Result, string) {
	f.t.Helper()
	return f.waitForResult(f.submitRequest(protocol.EndpointChatCompletions, body))
}

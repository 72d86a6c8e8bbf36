// Package backend is the executor that forwards jobs to an OpenAI-compatible
// model server, and watches that server's health and progress.
package backend

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/executionlog"
)

// idleConnectionTimeout is well below a server's keep-alive timeout (5 s in vLLM). A
// POST is never retried, so it must not be written to a connection that the server is closing.
const idleConnectionTimeout = time.Second

// connectTimeoutFactor times ProbeTimeout bounds the TCP and the TLS handshake each. net/http
// continues both after their request has ended.
const connectTimeoutFactor = 5

// Driver serializes access to a core.Host.
type Driver interface {
	// Update calls change with exclusive access to the host.
	Update(change func(now protocol.Time, host *core.Host))
}

// Backend is the executor of one worker. It implements core.Executor.
type Backend struct {
	config         Config
	driver         Driver
	worker         *core.Worker
	maxOutputBytes int
	recorder       executionlog.Recorder
	logger         *slog.Logger
	transport      *http.Transport
	requests       sync.WaitGroup

	// The driver protects the fields below.
	calls        map[*call]struct{} // the open requests
	busySince    protocol.Time      // when calls last became non-empty
	lastProgress protocol.Time      // when output last arrived
	failures     int                // consecutive requests that the server failed
	lastEndpoint protocol.Endpoint  // of the latest job; probes use it
}

// call is the HTTP request of one job.
type call struct {
	job       *core.Job
	id        []byte
	close     context.CancelFunc
	start     protocol.Time
	cancelled protocol.Time // when the request was closed by Cancel, or 0
	discarded bool          // Cancel was called
	// firstToken is the time from start to the first event of a stream, or 0.
	firstToken time.Duration
	// outputEventCount counts the events with tokens. A stream's first event may hold only the role and precede the prefill.
	outputEventCount uint32
	// isStream says that the server answers with a stream. It is set before the request is sent.
	isStream atomic.Bool
}

// New adds a worker to the driver's host. It is unavailable until Monitor finds
// the server healthy. config must be valid, and recorder may be nil.
func New(config Config, driver Driver, registration protocol.Registration, maxOutputBytes int,
	recorder executionlog.Recorder, logger *slog.Logger) *Backend {
	// Using the transport directly follows no redirect, and a nil Proxy ignores the environment. HTTP/2
	// is off because its transport resends requests.
	connectTimeout := connectTimeoutFactor * config.ProbeTimeout
	transport := &http.Transport{Protocols: new(http.Protocols), DisableCompression: true,
		DialContext: (&net.Dialer{Timeout: connectTimeout}).DialContext, TLSHandshakeTimeout: connectTimeout,
		MaxIdleConnsPerHost: int(registration.Slots) + 1, IdleConnTimeout: idleConnectionTimeout}
	transport.Protocols.SetHTTP1(true)
	b := &Backend{config: config, driver: driver, maxOutputBytes: maxOutputBytes, recorder: recorder,
		logger: logger.With("worker", registration.Name), transport: transport, calls: map[*call]struct{}{}}
	driver.Update(func(now protocol.Time, host *core.Host) {
		b.worker = host.AddWorker(registration, b)
		host.SetAvailable(now, b.worker, false)
	})
	return b
}

// Start implements core.Executor.
func (b *Backend) Start(now protocol.Time, job *core.Job, body []byte) {
	ctx, cancel := context.WithCancel(context.Background())
	c := &call{job: job, id: []byte(uuid.NewString()), close: cancel, start: now}
	if len(b.calls) == 0 {
		b.busySince = now
	}
	job.Execution, b.calls[c], b.lastEndpoint = c, struct{}{}, job.Endpoint
	body = bytes.Clone(body)
	b.requests.Go(func() { b.runCall(ctx, c, body) })
}

// Cancel implements core.Executor. It closes the request, unless the worker
// declares that its jobs cannot be cancelled: the response is then read to its end.
func (b *Backend) Cancel(now protocol.Time, job *core.Job) {
	c := job.Execution.(*call)
	c.discarded = true
	if b.worker.CancelDelay >= 0 {
		c.cancelled = now
		c.close()
	}
}

// CountTokens implements core.Executor. An event with several tokens counts as one.
func (b *Backend) CountTokens(_ protocol.Time, job *core.Job) (count uint32, isVisible bool) {
	c := job.Execution.(*call)
	return c.outputEventCount, c.isStream.Load()
}

func (b *Backend) runCall(ctx context.Context, c *call, body []byte) {
	defer c.close()
	request, err := b.rewriteRequest(c.job, body)
	c.isStream.Store(request.isStream)
	if b.recorder != nil {
		b.recorder.RecordStart(
			executionlog.Start{Worker: b.worker.Name, Slots: b.worker.Slots, Execution: c.id, User: request.user,
				Shard: c.job.Shard, Ticket: c.job.Ticket, Time: c.start},
		)
	}
	completion := core.Completion{BackendStatus: http.StatusBadRequest}
	if err != nil {
		completion.Body = normalizeError([]byte(err.Error()), http.StatusBadRequest)
	} else if completion, err = b.forwardRequest(ctx, c, request); err != nil {
		completion.Failed = true
		if ctx.Err() == nil {
			b.logger.Warn("backend request failed", "ticket", string(c.job.Ticket.AppendText(nil, c.job.Shard)), "error", err)
		}
	}

	// A closed connection does not prove that the server has stopped, so the slot stays occupied for CancelDelay.
	var remaining time.Duration
	b.driver.Update(func(now protocol.Time, host *core.Host) {
		delete(b.calls, c)
		if err != nil && c.cancelled != 0 {
			remaining = c.cancelled.Add(b.worker.CancelDelay).Sub(now)
		}
		if err == nil && completion.BackendStatus == 0 {
			b.lastProgress, b.failures = now, 0
		} else if completion.Failed && !c.discarded {
			b.failures++
		}
		if remaining <= 0 {
			b.completeCall(now, host, c, completion)
		}
	})
	if remaining > 0 {
		time.Sleep(remaining)
		b.driver.Update(func(now protocol.Time, host *core.Host) { b.completeCall(now, host, c, completion) })
	}
}

func (b *Backend) completeCall(now protocol.Time, host *core.Host, c *call, completion core.Completion) {
	if b.recorder != nil {
		state := executionlog.Completed
		if c.discarded {
			state = executionlog.Cancelled
		} else if completion.Failed || completion.BackendStatus != 0 {
			state = executionlog.Failed
		}
		b.recorder.RecordEnd(executionlog.End{Worker: b.worker.Name, Execution: c.id, Time: now, State: state,
			Tokens: completion.Tokens, FirstToken: c.firstToken, HealthyService: now.Sub(c.start)})
	}
	host.Complete(now, c.job, completion)
}

// sendRequest sends a POST with body, or a GET if body is nil.
func (b *Backend) sendRequest(ctx context.Context, path string, body []byte, isStream bool) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, b.config.getRootURL()+path, nil)
	if err != nil {
		return nil, err
	}
	if body != nil {
		// Without GetBody, net/http cannot resend the request.
		request.Method = http.MethodPost
		request.Body = io.NopCloser(bytes.NewReader(body))
		request.ContentLength = int64(len(body))
		request.Header.Set("Content-Type", "application/json")
	}
	// llama.cpp closes a connection after a stream without announcing it, and a POST that was written to it would fail.
	request.Close = isStream
	request.Header.Set("Floorguard-Worker", b.worker.Name)
	if b.config.APIKey != "" {
		request.Header.Set("Authorization", "Bearer "+b.config.APIKey)
	}
	return b.transport.RoundTrip(request)
}

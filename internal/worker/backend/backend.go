// Package backend is the executor that forwards jobs to an OpenAI-compatible model server.
//
// The agent first learns its server (profile.go, canceldelay.go). From then on a job's failure or
// silence only prompts a probe, and the probe decides whether the worker is available (monitor.go).
package backend

import (
	"bytes"
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/executionlog"
)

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
	client         *client
	requests       sync.WaitGroup
	// profile is replaced whole each time that the agent learns the server.
	profile atomic.Pointer[profile]
	// probeDue wakes runProbes.
	probeDue chan struct{}

	// The driver protects the fields below.
	calls map[*call]struct{} // the open requests
	health
}

// call is the HTTP request of one job. The driver protects the fields that are not atomic.
type call struct {
	job   *core.Job
	id    []byte
	close context.CancelFunc
	start protocol.Time
	// closedAt is when the agent closed the request, or 0.
	closedAt    protocol.Time
	isCancelled bool
	// isPromptTooLong says that failLongPrompts closed the request.
	isPromptTooLong bool
	// firstToken is the time from start to the first generated content, or 0.
	firstToken time.Duration
	// contentEventCount counts the events with generated content.
	contentEventCount uint32

	// The fields below are set before the request is sent.
	isStream atomic.Bool // the server answers with a stream
	hasTools atomic.Bool // the server may buffer a stream's output, to parse a tool call
	// ignoresClose says that the server would continue the request after its connection closed.
	ignoresClose atomic.Bool
}

// New adds a worker to the driver's host. It is unavailable until Monitor has learned
// the server. config must be valid, and recorder may be nil.
func New(config Config, driver Driver, registration protocol.Registration, maxOutputBytes int,
	recorder executionlog.Recorder, logger *slog.Logger) *Backend {
	b := &Backend{
		config:         config,
		driver:         driver,
		maxOutputBytes: maxOutputBytes,
		recorder:       recorder,
		logger:         logger.With("worker", registration.Name),
		client:         newClient(&config, registration.Name),
		probeDue:       make(chan struct{}, 1),
		calls:          map[*call]struct{}{},
		health:         health{checkError: errStarting, probeError: errStarting, problem: errStarting},
	}
	b.serverSlots = int(registration.Slots)
	b.profile.Store(new(profile))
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
	job.Execution = c
	b.calls[c] = struct{}{}
	body = bytes.Clone(body)
	b.requests.Go(func() { b.runCall(ctx, c, body) })
}

// Cancel implements core.Executor. It closes the request if that stops the server.
// Otherwise the response is read to its end, so that the slot stays occupied.
func (b *Backend) Cancel(now protocol.Time, job *core.Job) {
	c := job.Execution.(*call)
	c.isCancelled = true
	if b.worker.CancelDelay >= 0 && !c.ignoresClose.Load() {
		c.closeRequest(now)
	}
}

func (c *call) closeRequest(now protocol.Time) {
	c.closedAt = now
	c.close()
}

// CountTokens implements core.Executor. It measures speed, so an event with several tokens counts as one.
func (b *Backend) CountTokens(_ protocol.Time, job *core.Job) (count uint32, isVisible bool) {
	c := job.Execution.(*call)
	return c.contentEventCount, c.isStream.Load()
}

func (b *Backend) runCall(ctx context.Context, c *call, body []byte) {
	defer c.close()
	request, err := b.rewriteRequest(b.profile.Load(), c.job, body)
	c.isStream.Store(request.isStream)
	c.hasTools.Store(request.hasTools)
	c.ignoresClose.Store(request.ignoresClose)
	if b.recorder != nil {
		b.recorder.RecordStart(executionlog.Start{Worker: b.worker.Name, Slots: b.worker.Slots, Execution: c.id,
			User: request.user, Shard: c.job.Shard, Ticket: c.job.Ticket, Time: c.start})
	}
	var completion core.Completion
	if err != nil {
		completion.BackendStatus = http.StatusBadRequest
		completion.Body = b.normalizeError([]byte(err.Error()), http.StatusBadRequest)
	} else {
		completion = b.forwardRequest(ctx, c, &request)
	}

	// A closed connection does not prove that the server has stopped, so the slot stays occupied for CancelDelay.
	var remaining time.Duration
	b.driver.Update(func(now protocol.Time, host *core.Host) {
		if completion.Failed && c.closedAt != 0 {
			remaining = c.closedAt.Add(b.worker.CancelDelay).Sub(now)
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
	if c.isPromptTooLong && completion.Failed {
		completion.Body = b.normalizeError([]byte(errPromptTooLong.Error()), http.StatusBadGateway)
	}
	hasSucceeded := !completion.Failed && completion.BackendStatus == 0
	if b.recorder != nil {
		state := executionlog.Completed
		if c.isCancelled {
			state = executionlog.Cancelled
		} else if !hasSucceeded {
			state = executionlog.Failed
		}
		b.recorder.RecordEnd(executionlog.End{Worker: b.worker.Name, Execution: c.id, Time: now, State: state,
			Tokens: completion.Tokens, FirstToken: c.firstToken, HealthyService: now.Sub(c.start)})
	}
	needsSlot := b.removeCall(now, c, hasSucceeded)
	if needsSlot {
		b.hasProbeSlot = true
		host.CompleteAndReserveSlot(now, c.job, completion)
	} else {
		host.Complete(now, c.job, completion)
	}
}

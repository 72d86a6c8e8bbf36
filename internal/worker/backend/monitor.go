package backend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/executionlog"
)

const (
	// healthFailureLimit is the count of consecutive failed health checks that withdraws capacity.
	healthFailureLimit = 2
	// requestFailureLimit is the count of consecutive failed requests that causes a probe.
	requestFailureLimit = 5
	maxStatusBytes      = 8 << 20
)

// vllmProgressMetrics are the counters that a running vLLM engine increments.
var vllmProgressMetrics = [...]string{"vllm:generation_tokens_total", "vllm:prompt_tokens_total"}

// probeFields completes the body of a probe for each protocol.Endpoint.
var probeFields = [...]string{
	`"messages":[{"role":"user","content":"probe"}],"max_tokens":1`,
	`"prompt":"probe","max_tokens":1`,
	`"input":"probe"`,
}

// monitor is the state of Monitor.
type monitor struct {
	*Backend
	available      bool
	healthFailures int
	// probeError is set from a failed probe or a hang until a probe succeeds.
	probeError error
	// counters is the last value of the server's progress counters.
	counters string
	// verified is when a probe or a change of the counters last showed the server working.
	verified protocol.Time
}

// activity is a snapshot of the open calls.
type activity struct {
	now, lastProgress protocol.Time
	// silence is how long all calls have been without progress, beyond their prefill allowance; 0 without calls.
	silence time.Duration
	// generating says that a stream has delivered a token, so its next one is overdue.
	generating bool
	failures   int
	endpoint   protocol.Endpoint
}

// Monitor keeps the worker's availability up to date until ctx ends. It then closes every request.
func (b *Backend) Monitor(ctx context.Context) {
	m := &monitor{Backend: b}
	ticker := time.NewTicker(b.config.HealthInterval)
	defer ticker.Stop()
	for first := true; ; first = false {
		problem := m.checkServer(ctx)
		if ctx.Err() != nil {
			break
		}
		available := problem == nil
		b.driver.Update(func(now protocol.Time, host *core.Host) { host.SetAvailable(now, b.worker, available) })
		if available != m.available || first {
			m.available = available
			if available {
				b.logger.Info("backend is healthy")
			} else {
				b.logger.Warn("backend is unavailable", "error", problem)
			}
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
	b.abortCalls(protocol.CodeWorkerLost)
	b.requests.Wait()
	b.transport.CloseIdleConnections()
}

// abortCalls makes the worker unavailable, fails its jobs and closes their requests.
func (b *Backend) abortCalls(cause protocol.Code) {
	b.driver.Update(func(now protocol.Time, host *core.Host) {
		host.SetAvailable(now, b.worker, false)
		host.AbortJobs(now, b.worker, cause)
		for c := range b.calls {
			c.close()
		}
	})
}

func (m *monitor) getActivity() (state activity) {
	m.driver.Update(func(now protocol.Time, _ *core.Host) {
		state = activity{now: now, lastProgress: m.lastProgress, endpoint: m.lastEndpoint, failures: m.failures}
		var promptTokens uint32
		for c := range m.calls {
			if c.outputEventCount > 0 {
				state.generating = true
			} else {
				promptTokens = max(promptTokens, c.job.Size.PromptTokens)
			}
		}
		if len(m.calls) > 0 {
			state.silence = now.Sub(
				max(m.busySince, m.lastProgress, m.verified),
			) - m.config.PromptTokenTime*time.Duration(
				promptTokens,
			)
		}
	})
	return state
}

// checkServer returns why the worker is unavailable, or nil.
func (m *monitor) checkServer(ctx context.Context) error {
	before := m.getActivity()
	healthError := m.checkHealth(ctx)
	state := m.getActivity()
	// A health check that times out while output arrives shows only a busy server.
	if isTimeout(healthError) && state.lastProgress != before.lastProgress {
		healthError = nil
	}
	m.healthFailures++
	if healthError == nil {
		m.healthFailures = 0
	}
	if err := m.checkProgress(ctx, state, healthError); err != nil {
		return err
	}
	if healthError != nil && (!m.available || m.healthFailures >= healthFailureLimit || isTimeout(healthError)) {
		return healthError
	}
	// One tenant's requests can fail by themselves, so failures count only once a probe fails too.
	if m.probeError != nil || state.failures >= requestFailureLimit {
		m.sendProbe(ctx, state.endpoint)
	}
	return m.probeError
}

func isTimeout(err error) bool { return errors.Is(err, context.DeadlineExceeded) }

// checkProgress looks for a hang. Silence alone is never one, because a unary request is silent until it ends.
func (m *monitor) checkProgress(ctx context.Context, state activity, healthError error) error {
	// Counters are read late and rarely: llama.cpp notices a closed unary request only after a second without any result.
	if state.silence < m.config.StallTimeout*3/4 {
		return nil
	}
	var counters string
	if healthError == nil {
		counters = m.readCounters(ctx)
		if counters != "" && counters != m.counters {
			m.counters, m.verified = counters, state.now
			return nil
		}
	}
	if state.silence < m.config.StallTimeout {
		return nil
	}
	var evidence error
	switch {
	case isTimeout(healthError):
		// The health check ran during the silence, so it counts only once it began after StallTimeout.
		if state.silence < m.config.StallTimeout+m.config.ProbeTimeout {
			return nil
		}
		evidence = healthError
	case m.sendProbe(ctx, state.endpoint):
		evidence = m.probeError
		if !isTimeout(evidence) {
			return evidence
		}
	case counters == "" && !state.generating:
		if state.silence >= m.config.SaturatedStallTimeout {
			return fmt.Errorf("every slot has been silent for %s", state.silence.Round(time.Second))
		}
		return nil
	case state.silence < m.config.StallTimeout+m.config.ProbeTimeout:
		return nil
	default:
		evidence = errors.New("every slot is occupied and no tokens are generated")
	}
	// The checks took time, in which the server may have made progress.
	var latest string
	if counters != "" {
		latest = m.readCounters(ctx)
	}
	if (latest != "" && latest != counters) || m.getActivity().lastProgress != state.lastProgress || ctx.Err() != nil {
		m.probeError = nil
		return nil
	}
	m.probeError = fmt.Errorf("the backend is hung, so its jobs were failed: %w", evidence)
	m.abortCalls(protocol.CodeWorkerError)
	return m.probeError
}

// fetchResponse is sendRequest within ProbeTimeout, with the whole body read.
func (m *monitor) fetchResponse(ctx context.Context, path string, body []byte) (status int, content []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, m.config.ProbeTimeout)
	defer cancel()
	response, err := m.sendRequest(ctx, path, body, false)
	if err != nil {
		return 0, nil, fmt.Errorf("%s: %w", path, err)
	}
	defer func() { _ = response.Body.Close() }()
	content, err = io.ReadAll(io.LimitReader(response.Body, maxStatusBytes))
	return response.StatusCode, content, err
}

// checkHealth asks /health or, on a server without it, /v1/models.
func (m *monitor) checkHealth(ctx context.Context) error {
	status, _, err := m.fetchResponse(ctx, "/health", nil)
	if status == http.StatusNotFound {
		status, _, err = m.fetchResponse(ctx, "/v1/models", nil)
	}
	if err == nil && status != http.StatusOK {
		return fmt.Errorf("the health check answered with status %d", status)
	}
	return err
}

// readCounters returns a text that changes while the server generates tokens,
// from llama.cpp's /slots or vLLM's /metrics, or "" if the server has neither.
func (m *monitor) readCounters(ctx context.Context) string {
	if status, content, err := m.fetchResponse(ctx, "/slots", nil); err == nil && status == http.StatusOK &&
		gjson.GetBytes(content, "0.is_processing").Exists() {
		return string(content)
	}
	var counters strings.Builder
	if status, content, err := m.fetchResponse(ctx, "/metrics", nil); err == nil && status == http.StatusOK {
		for line := range strings.Lines(string(content)) {
			for _, name := range vllmProgressMetrics {
				if strings.HasPrefix(line, name) {
					counters.WriteString(line)
				}
			}
		}
	}
	return counters.String()
}

// sendProbe runs a one-token request in a slot of its own and sets probeError. It returns false if no slot is free.
func (m *monitor) sendProbe(ctx context.Context, endpoint protocol.Endpoint) (probed bool) {
	m.driver.Update(func(_ protocol.Time, host *core.Host) { probed = host.ReserveSlot(m.worker) })
	if !probed {
		return false
	}
	model := executionlog.AppendJSONString(nil, cmp.Or(m.config.Model, m.worker.Model))
	status, _, err := m.fetchResponse(
		ctx,
		protocol.EndpointPaths[endpoint],
		fmt.Appendf(nil, `{"model":%s,%s}`, model, probeFields[endpoint]),
	)
	m.probeError = err
	if err == nil && status >= http.StatusBadRequest && !isTenantError(status) {
		m.probeError = fmt.Errorf("the probe answered with status %d", status)
	}
	m.driver.Update(func(now protocol.Time, host *core.Host) {
		if m.probeError == nil {
			m.verified, m.failures = now, 0
		} else {
			// The slot must not go to a queued job, which can still run on another worker.
			host.SetAvailable(now, m.worker, false)
		}
		host.ReleaseSlot(now, m.worker)
	})
	return true
}

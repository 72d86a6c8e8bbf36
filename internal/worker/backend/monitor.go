package backend

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"time"
	"unicode"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/backend/httpclient"
	"github.com/floorguard/floorguard/internal/worker/core"
)

const (
	// checkFailureLimit is the count of consecutive failed health checks that withdraws capacity.
	checkFailureLimit = 2
	// checkTimeout is above the 20 s for which SGLang's /health waits for a forward pass.
	checkTimeout = 30 * time.Second
	// overdueFactor times the probe's latency bounds the time of a token in a full batch.
	overdueFactor = 10
)

var (
	errStarting = errors.New("the agent is learning the model server")
	errStalled  = errors.New("the model server answers no probe and makes no progress")
	errHung     = errors.New("the model server is hung, so its jobs were failed")
)

// health decides a worker's availability. Only answers to the agent's own requests make it unavailable:
// what happens to a job can request a probe or show progress, and nothing else.
type health struct {
	// monitorContext is that of Monitor. It ends the probes that calls start.
	monitorContext context.Context
	// checkError is the result of the health checks. checkStart is when the open one began, or 0.
	checkError error
	checkStart protocol.Time
	// probeError is set from a failed probe, a failed health check or a hang, until the server is learned again.
	probeError error
	// problem is why the worker is unavailable, or nil.
	problem error

	// serverSlots is the count of requests that the server runs at once: --slots, unless fewer were measured.
	// For Ollama it is 1, unless more were measured.
	serverSlots      int
	isProbeRequested bool
	// hasProbeSlot says that a slot is reserved for a probe. probeStart is when that began, or 0.
	hasProbeSlot          bool
	probeStart, nextProbe protocol.Time

	// lastProgress is the latest generated content, successful response, change of counters or sign of a load.
	lastProgress protocol.Time
	// lastOutput is the latest generated content or successful response, which only a loaded model gives.
	lastOutput protocol.Time
	// silentCheckCount counts the consecutive calls of checkTimeouts during which the counters were being read.
	silentCheckCount int
	// cancelExtraProbe is set while a probe runs without a slot.
	cancelExtraProbe context.CancelFunc
	// busySince is when calls last became non-empty.
	busySince protocol.Time

	// closedPrefillTime is the longest prefill time of the calls that were cancelled, at closedPrefillAt or before,
	// without output. A server may finish such a prompt first: Ollama always does.
	closedPrefillTime time.Duration
	closedPrefillAt   protocol.Time
	// promptsFailedAt is when failLongPrompts last closed a request.
	promptsFailedAt protocol.Time
}

// Monitor keeps the worker's availability up to date until ctx ends. It then closes every request.
func (b *Backend) Monitor(ctx context.Context) {
	b.driver.Update(func(protocol.Time, *core.Host) { b.monitorContext = ctx })
	var loops sync.WaitGroup
	loops.Go(func() { b.runHealthChecks(ctx) })
	loops.Go(func() { b.runProgressChecks(ctx) })
	loops.Go(func() { b.runProbes(ctx) })
	for sleep(ctx, min(b.config.HealthInterval, b.config.StallTimeout/4)) {
		b.driver.Update(b.checkTimeouts)
		b.client.CloseIdleConnections(httpclient.IdleTimeout)
	}
	loops.Wait()
	b.driver.Update(func(now protocol.Time, host *core.Host) { b.abortCalls(now, host, protocol.CodeWorkerLost) })
	b.requests.Wait()
	b.client.CloseIdleConnections(0)
}

// removeCall reports whether the ended call's slot must pass to a probe. On a
// worker whose queue is never empty, no probe would find a free slot otherwise.
func (b *Backend) removeCall(now protocol.Time, c *call, hasSucceeded bool) (needsSlot bool) {
	silence := b.getSilence(now)
	delete(b.calls, c)
	if c.isCancelled && !hasSucceeded && !c.isPromptTooLong {
		b.closedPrefillTime = max(b.getClosedPrefillTime(), b.getPrefillTimeOf(c))
		b.closedPrefillAt = now
	}
	switch {
	case hasSucceeded:
		b.recordOutput(now)
		return false
	case c.isCancelled && silence < b.config.HangTimeout:
		// A preempting job must not wait for a probe. But clients that leave early must not hide a hang.
		if len(b.calls) == 0 && b.worker.GetQueueLength() == 0 && b.lastProgress < c.start {
			b.requestProbe()
		}
		return false
	default:
		b.requestProbe()
		return b.mayStartProbe(now)
	}
}

func (b *Backend) recordOutput(now protocol.Time) {
	b.lastProgress = now
	b.lastOutput = now
}

func (b *Backend) requestProbe() {
	b.isProbeRequested = true
	b.wakeProbes()
}

// getSilence returns how long the worker has had jobs and no progress.
func (b *Backend) getSilence(now protocol.Time) time.Duration {
	if len(b.calls) == 0 {
		return 0
	}
	return now.Sub(max(b.busySince, b.lastProgress))
}

// getProbeWait returns how long the server has owed an answer without any progress, beyond the time
// that it may need.
func (b *Backend) getProbeWait(now protocol.Time) (wait time.Duration) {
	p := b.profile.Load()
	if b.probeStart != 0 {
		wait = now.Sub(max(b.probeStart, b.lastProgress))
	}
	if p.progress == progressOllama && b.checkStart != 0 {
		// A full Ollama has neither counters nor a slot for a probe, but it always answers a health check.
		wait = max(wait, now.Sub(max(b.checkStart, b.lastProgress)))
	}
	if wait <= 0 {
		return 0
	}
	if b.promptsFailedAt > b.lastProgress {
		// The prompts have had their time, so only the wait since they were closed counts.
		wait = min(wait, now.Sub(b.promptsFailedAt))
	} else {
		wait -= b.getPrefillTime(now)
	}
	return wait - min(p.probeTime, b.config.HangTimeout)
}

func (b *Backend) checkTimeouts(now protocol.Time, host *core.Host) {
	b.silentCheckCount++
	if b.getSilence(now) < b.config.StallTimeout/2 {
		b.silentCheckCount = 0
	}
	if b.cancelExtraProbe != nil && b.lastProgress > b.probeStart {
		b.cancelExtraProbe() // The server is full and works, so the probe would wait for a job's end.
	}
	isCheckSlow := b.checkStart != 0 && now.Sub(max(b.checkStart, b.lastProgress)) >= b.config.StallTimeout/2
	if b.probeStart == 0 && (isCheckSlow || b.getSilence(now) >= b.config.StallTimeout) {
		b.requestProbe()
	}
	b.preemptLongPrompts(now, host)
	b.failLongPrompts(now)
	b.failHungCalls(now, host)
	b.updateAvailability(now, host)
}

// mayBeLoading reports whether the server could be loading its model without showing it: it has been
// silent since it was idle, has no page that would tell, and answers health checks.
func (b *Backend) mayBeLoading(now protocol.Time) bool {
	return b.profile.Load().progress == progressNone && b.lastProgress <= b.busySince && !b.isCheckOverdue(now) &&
		b.checkError == nil && now.Sub(b.busySince) < b.config.LoadTimeout
}

func (b *Backend) isCheckOverdue(now protocol.Time) bool {
	return b.checkStart != 0 && now.Sub(b.checkStart) >= b.config.ProbeTimeout
}

func (b *Backend) failHungCalls(now protocol.Time, host *core.Host) {
	if len(b.calls) == 0 || b.mayBeLoading(now) {
		return
	}
	// On SIGTERM llama.cpp closes its listener and stops generating, but keeps the connections of unary requests.
	// A new server on its port would hide that, so there is no wait.
	isStopped := b.profile.Load().isLlamaCpp && errors.Is(b.checkError, syscall.ECONNREFUSED)
	if isStopped || b.getProbeWait(now) >= max(b.config.HangTimeout, b.config.ProbeTimeout) {
		b.probeError = errHung
		b.abortCalls(now, host, protocol.CodeWorkerError)
	}
	if b.probeStart == 0 {
		b.closeOverdueCall(now)
	}
}

// closeOverdueCall frees a slot for a probe on a full server that shows no progress. Such a server looks
// the same whether it is hung or not, so a job is given up only if it should have had output long ago.
func (b *Backend) closeOverdueCall(now protocol.Time) {
	silence := b.getSilence(now) - b.getPrefillTime(now)
	if silence < min(b.config.HangTimeout, b.config.SaturatedStallTimeout) {
		return
	}
	maxTokenTime := overdueFactor * b.profile.Load().probeTime
	var overdue *call
	for c := range b.calls {
		if c.closedAt != 0 {
			return
		}
		timeout := b.config.HangTimeout
		if c.contentEventCount == 0 || c.getRequest().hasTools {
			if c.job.Size.MaxTokens == 0 && c.job.Endpoint != protocol.EndpointEmbeddings {
				continue
			}
			seconds := maxTokenTime.Seconds()*float64(c.job.Size.MaxTokens) +
				b.getPromptTime(c).Seconds()
			if seconds > now.Sub(c.start).Seconds() {
				continue
			}
			timeout = b.config.SaturatedStallTimeout
		}
		if min(silence, now.Sub(c.start)) >= timeout {
			overdue = c
		}
	}
	if overdue != nil {
		b.logger.Warn("failing an overdue request, to probe the backend in its slot")
		b.closeCall(now, overdue)
	}
}

func (b *Backend) updateAvailability(now protocol.Time, host *core.Host) {
	timeout := b.config.ProbeTimeout
	if b.mayBeLoading(now) {
		// A small model loads within this time, and its capacity is then never withdrawn.
		timeout += b.config.StallTimeout
	}
	b.failLongPrompts(now)
	var problem error
	switch {
	case b.checkError != nil:
		problem = b.checkError
	case b.probeError != nil:
		problem = b.probeError
	case b.getProbeWait(now) >= timeout:
		problem = errStalled
	}
	if problem == nil && b.problem != nil {
		b.logger.Info("backend is healthy")
	} else if problem != nil && !errors.Is(problem, errStarting) &&
		(b.problem == nil || errors.Is(b.problem, errStarting)) {
		b.logger.Warn("backend is unavailable", "error", problem)
	}
	b.problem = problem
	b.worker.Problem = describeProblem(problem)
	host.SetAvailable(now, b.worker, problem == nil)
}

// describeProblem returns one printable line, because a problem may quote the server.
func describeProblem(problem error) string {
	if problem == nil {
		return ""
	}
	text := problem.Error()
	words := strings.FieldsFunc(strings.ToValidUTF8(text[:min(len(text), protocol.MaxProblemBytes)], ""),
		func(character rune) bool { return !unicode.IsPrint(character) })
	return strings.Join(words, " ")
}

// abortCalls makes the worker unavailable, fails its jobs and closes their requests.
func (b *Backend) abortCalls(now protocol.Time, host *core.Host, cause protocol.Code) {
	host.SetAvailable(now, b.worker, false)
	host.AbortJobs(now, b.worker, cause)
	for c := range b.calls {
		if c.contentEventCount > 0 {
			b.client.Close(&c.exchange, c.getRequest().lastBytes)
		} else {
			b.client.Close(&c.exchange, nil) // After lastBytes, a server that resumes would read the whole prompt.
		}
	}
}

// runHealthChecks asks /health or, on a server without it, /v1/models. A slow answer only requests a probe.
func (b *Backend) runHealthChecks(ctx context.Context) {
	failureCount := checkFailureLimit
	for isActive := true; isActive; isActive = sleep(ctx, b.config.HealthInterval) {
		b.driver.Update(func(now protocol.Time, _ *core.Host) { b.checkStart = now })
		err := b.checkHealth(ctx)
		if err == nil {
			b.pingOllamaRunner(ctx)
		}
		if ctx.Err() != nil {
			return
		}
		failureCount++
		if err == nil {
			failureCount = 0
		}
		b.driver.Update(func(now protocol.Time, host *core.Host) {
			b.checkStart = 0
			if failureCount >= checkFailureLimit {
				b.checkError = err
				b.probeError = errStarting
			} else if err == nil && b.checkError != nil {
				b.checkError = nil
				b.wakeProbes()
			}
			b.updateAvailability(now, host)
		})
	}
}

func (b *Backend) checkHealth(ctx context.Context) error {
	for _, path := range []string{"/health", "/v1/models"} {
		result, err := b.client.fetchReply(ctx, message{path: path}, checkTimeout)
		switch {
		case errors.Is(err, context.DeadlineExceeded), result.status == http.StatusOK:
			return nil
		case err != nil:
			return err
		case result.status != http.StatusNotFound:
			return fmt.Errorf("%s answered with status %d", path, result.status)
		}
	}
	return nil
}

// runProgressChecks reads the server's own signs of progress, once its silence has lasted for half of StallTimeout.
func (b *Backend) runProgressChecks(ctx context.Context) {
	var previous string
	var loadStart time.Time
	var absentAt protocol.Time
	for sleep(ctx, min(b.config.HealthInterval, b.config.StallTimeout/4)) {
		var isSilent, isWaiting, isLoaded bool
		var checkedAt protocol.Time
		b.driver.Update(func(now protocol.Time, _ *core.Host) {
			isWaiting = len(b.calls) > 0 || b.probeStart != 0
			isLoaded = b.lastOutput > max(b.busySince, absentAt)
			checkedAt = now
			isSilent = isWaiting && now.Sub(max(b.lastProgress, b.busySince)) >= b.config.StallTimeout/2
		})
		if !isWaiting {
			loadStart = time.Time{}
		}
		if !isSilent {
			previous = ""
			continue
		}
		source := b.profile.Load().progress
		var counters string
		isAbsent := source == progressSlots && b.isLlamaCppReloading(ctx)
		if !isAbsent { // /slots waits for the load.
			counters = b.readCounters(ctx, source)
		}
		hasProgress := previous != "" && counters != "" && counters != previous
		previous = counters
		var hasMovingExpiry bool
		if source == progressOllama {
			isAbsent, hasMovingExpiry = b.readOllamaModelState(ctx)
		}
		if isAbsent {
			absentAt = checkedAt
		}
		if isLoading := isAbsent || hasMovingExpiry && !isLoaded; !isLoading {
			loadStart = time.Time{}
		} else if loadStart.IsZero() {
			loadStart = time.Now()
		}
		if hasProgress || !loadStart.IsZero() && time.Since(loadStart) < maxLoadTime {
			b.driver.Update(func(now protocol.Time, _ *core.Host) { b.lastProgress = now })
		}
	}
}

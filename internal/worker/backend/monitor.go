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

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/backend/httpclient"
	"github.com/floorguard/floorguard/internal/worker/core"
)

const (
	// checkFailureLimit is the count of consecutive failed health checks that withdraws capacity.
	checkFailureLimit = 2
	// checkTimeout is above the 20 s for which SGLang's /health waits for a forward pass.
	checkTimeout = 30 * time.Second
)

var (
	errStarting = errors.New("the agent is learning the model server")
	errStalled  = errors.New("the model server answers no probe and makes no progress")
	errHung     = errors.New("the model server is hung, so its jobs were failed")
	// errUnconfirmed is the Problem of a worker that still offers its capacity.
	errUnconfirmed = errors.New("the model server shows no progress: it runs long requests, loads its model or is hung")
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
	// mayResume says that only failed health checks have withdrawn a learned server. They passed again at recoveredAt.
	mayResume   bool
	recoveredAt protocol.Time
	// isLearningDue says that the next probe learns the server, although the worker is available.
	isLearningDue bool
	// problem is why the worker is unavailable, or nil.
	problem error
	// withdrawnAt is when problem was last nil.
	withdrawnAt protocol.Time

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
	// lastJobProgress is lastProgress without probes and loads.
	lastJobProgress protocol.Time
	// lastServedStart is the latest start of a job or probe that got output.
	lastServedStart protocol.Time
	// engineIdleAt is when the server's counters last showed that it generated nothing.
	engineIdleAt protocol.Time
	// asleepAt is when llama.cpp last reported that it had unloaded its model.
	asleepAt protocol.Time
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
	// lastStall is the latest long silence during a probe that the server ended with output, at stallEndedAt.
	lastStall    time.Duration
	stallEndedAt protocol.Time
}

// Monitor keeps the worker's availability up to date until ctx ends. It then closes every request.
func (b *Backend) Monitor(ctx context.Context) {
	b.driver.Update(func(protocol.Time, *core.Host) { b.monitorContext = ctx })
	var loops sync.WaitGroup
	loops.Go(func() { b.runHealthChecks(ctx) })
	loops.Go(func() { b.runProgressChecks(ctx) })
	loops.Go(func() { b.runProbes(ctx) })
	for wait.Sleep(ctx, min(b.config.HealthInterval, b.config.StallTimeout/4)) {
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
		b.lastServedStart = max(b.lastServedStart, c.start)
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

// recordOutput takes the output of a job.
func (b *Backend) recordOutput(now protocol.Time) {
	b.recordStall(now)
	b.lastProgress, b.lastJobProgress, b.lastOutput = now, now, now
}

// recordPart takes a finished part of a call's request, or a batch of its prompt.
func (b *Backend) recordPart(now protocol.Time, c *call) {
	b.recordOutput(now)
	c.lastPart = now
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
	b.closeLostCalls(now)
	b.resumeFullServer()
	b.updateAvailability(now, host)
}

// resumeFullServer ends an outage of the health checks that jobs in all slots have survived. No probe can run beside
// them, and a withdrawn worker preempts none. Their progress shows that the server has not restarted.
func (b *Backend) resumeFullServer() {
	if !b.mayResume || b.checkError != nil || !errors.Is(b.probeError, errStarting) || b.hasProbeSlot ||
		b.lastJobProgress <= b.recoveredAt || b.countUsedSlots() < b.serverSlots {
		return
	}
	b.probeError, b.isLearningDue = nil, true
}

// mayBeLoading reports whether the server could be loading its model without showing it: it has been
// silent since it was idle, has no page that would tell, and answers health checks. A hang looks the same.
func (b *Backend) mayBeLoading(now protocol.Time) bool {
	return b.profile.Load().progress == progressNone && b.lastProgress <= b.busySince && !b.isCheckOverdue(now) &&
		b.checkError == nil && now.Sub(b.busySince) < min(b.config.LoadTimeout, b.config.LostTimeout)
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
	if isStopped || errors.Is(b.checkError, errWrongModel) ||
		b.getProbeWait(now) >= max(b.config.HangTimeout, b.config.ProbeTimeout) {
		b.probeError = errHung
		b.abortCalls(now, host, protocol.CodeWorkerError)
	}
	if b.probeStart == 0 {
		b.closeOverdueCall(now)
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
	} else if problem != nil && !errors.Is(problem, errStarting) && (b.problem == nil ||
		errors.Is(b.problem, errStarting) || errors.Is(problem, ErrRefused) && !errors.Is(b.problem, ErrRefused)) {
		b.logger.Warn("backend is unavailable", "error", problem)
	}
	b.problem = problem
	if problem == nil {
		b.withdrawnAt = now
		silence := now.Sub(max(b.busySince, b.lastOutput, b.lastJobProgress))
		if len(b.calls) > 0 && silence >= b.config.StallTimeout+b.config.ProbeTimeout {
			problem = errUnconfirmed
		}
	}
	b.worker.Problem = describeProblem(problem)
	host.SetAvailable(now, b.worker, b.problem == nil)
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

// runHealthChecks asks /health or, on a server without it, /v1/models, and then checks the model.
// A slow answer only requests a probe.
func (b *Backend) runHealthChecks(ctx context.Context) {
	failureCount := checkFailureLimit
	for isActive := true; isActive; isActive = wait.Sleep(ctx, b.config.HealthInterval) {
		b.driver.Update(func(now protocol.Time, _ *core.Host) { b.checkStart = now })
		err := b.checkHealth(ctx)
		if err == nil {
			b.pingOllamaRunner(ctx)
			err = b.models.checkModel(ctx, b, b.fetchModels(ctx))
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
			if failureCount >= checkFailureLimit || errors.Is(err, errWrongModel) {
				b.mayResume = !errors.Is(err, errWrongModel) &&
					(b.probeError == nil || b.mayResume && errors.Is(b.probeError, errStarting))
				b.checkError = err
				b.probeError = errStarting
			} else if err == nil && b.checkError != nil {
				b.checkError, b.recoveredAt = nil, now
				b.wakeProbes()
			}
			b.updateAvailability(now, host)
			b.failHungCalls(now, host)
		})
	}
}

func (b *Backend) checkHealth(ctx context.Context) error {
	for _, path := range []string{"/health", modelsPath} {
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

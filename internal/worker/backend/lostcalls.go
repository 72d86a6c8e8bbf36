package backend

import (
	"context"
	"regexp"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// A probe shows that the server works, and nothing about another request. This file judges each call by its own
// progress, and closes it only with evidence besides its duration.

const (
	// overdueFactor times the probe's latency bounds the time of a token in a full batch.
	overdueFactor = 10
	// weakEvidenceFactor times LostTimeout applies if a call hides its tokens, or no other job needs its slot.
	weakEvidenceFactor = 3
)

// nonEmptyQueuePattern matches a positive gauge of the requests that wait within vLLM or SGLang, preempted ones too.
var nonEmptyQueuePattern = regexp.MustCompile(`(?m)^(vllm:num_requests_waiting|sglang:num_queue_reqs)(\{.*\})? [1-9]`)

// getLastProgress returns the time of the call's latest content, batch of its prompt or part, or else its start.
func (c *call) getLastProgress() protocol.Time { return max(c.start, c.lastContent, c.lastPart) }

// showsTokens reports whether the server sends each token of the call as it generates it.
func (c *call) showsTokens() bool {
	request := c.getRequest()
	return request.isStream && !request.hasTools && !request.hidesTokens
}

// hasExceededOutputTime reports whether the call has run for longer than its prompt and its token limit can explain.
func (b *Backend) hasExceededOutputTime(now protocol.Time, c *call) bool {
	if c.job.Size.MaxTokens == 0 && c.job.Endpoint != protocol.EndpointEmbeddings {
		return false
	}
	maxTokenTime := overdueFactor * b.profile.Load().probeTime
	runTime := now.Sub(max(c.start, c.queuedAt))
	return runTime.Seconds() > maxTokenTime.Seconds()*float64(c.job.Size.MaxTokens)+b.getPromptTime(c).Seconds()
}

// checkServerQueue sets queuedAt or dequeuedAt of each silent call that may still wait within the server.
func (b *Backend) checkServerQueue(ctx context.Context) {
	if source := b.profile.Load().progress; source != progressVLLM && source != progressSGLang {
		return
	}
	var silentCalls []*call
	b.driver.Update(func(now protocol.Time, _ *core.Host) {
		for c := range b.calls {
			if progress := c.getLastProgress(); c.dequeuedAt <= progress && now.Sub(progress) >= b.config.LostTimeout/2 {
				silentCalls = append(silentCalls, c)
			}
		}
	})
	if len(silentCalls) == 0 {
		return
	}
	hasQueue := nonEmptyQueuePattern.MatchString(b.fetchStatus(ctx, "/metrics"))
	b.driver.Update(func(now protocol.Time, _ *core.Host) {
		for _, c := range silentCalls {
			if hasQueue {
				c.queuedAt = now
			} else {
				c.dequeuedAt = now
			}
		}
	})
}

// closeLostCalls fails each call that the server has lost, or that waits for a withdrawn server.
func (b *Backend) closeLostCalls(now protocol.Time) {
	for c := range b.calls {
		if c.contentEventCount > 0 {
			b.lastServedStart = max(b.lastServedStart, c.start)
		}
	}
	prefillTime := b.getPrefillTime(now)
	for c := range b.calls {
		progress := c.getLastProgress()
		if c.overtakenAt <= progress && b.lastServedStart > progress {
			c.overtakenAt = now
		}
		if c.closedAt != 0 || c.isParsing || now.Sub(progress) < b.config.LostTimeout {
			continue
		}
		if reason := b.findLossEvidence(now, c, max(prefillTime, b.getPrefillTimeOf(c))); reason != "" {
			b.logger.Warn("failing a request without progress", "reason", reason,
				"ticket", string(c.job.Ticket.AppendText(nil, c.job.Shard)), "silence", now.Sub(progress).String())
			b.closeCall(now, c)
		}
	}
}

// findLossEvidence returns why the server will not answer a silent call, or "". Prompts may explain prefillTime.
func (b *Backend) findLossEvidence(now protocol.Time, c *call, prefillTime time.Duration) string {
	progress, showsTokens := c.getLastProgress(), c.showsTokens()
	timeout, longTimeout := b.config.LostTimeout+prefillTime, weakEvidenceFactor*b.config.LostTimeout+prefillTime
	// One stall of the whole server overtakes a call at most at its end, so the overtaking must have lasted.
	isOvertaken := c.overtakenAt > progress && b.lastServedStart.Sub(c.overtakenAt) >= b.config.LostTimeout/4
	silence := b.lastServedStart.Sub(max(progress, c.queuedAt))
	switch {
	case b.problem != nil && showsTokens && now.Sub(max(progress, b.withdrawnAt)) >= timeout,
		b.problem != nil && now.Sub(max(progress, b.withdrawnAt, b.lastJobProgress)) >= longTimeout:
		return "the server is unavailable"
	case !isOvertaken:
		return ""
	case b.engineIdleAt.Sub(max(progress, b.lastJobProgress)) >= timeout:
		return "the server answers probes, and its counters show no other work"
	case showsTokens && silence >= timeout && b.countUsedSlots() >= int(b.worker.Slots),
		silence >= longTimeout && (showsTokens || b.hasExceededOutputTime(now, c)):
		return "the server answers later requests"
	}
	return ""
}

// closeOverdueCall frees a slot for a probe on a full server that shows no progress. Such a server looks
// the same whether it is hung or not, so a job is given up only if it should have had output long ago.
func (b *Backend) closeOverdueCall(now protocol.Time) {
	silence := b.getSilence(now) - b.getPrefillTime(now)
	if silence < min(b.config.HangTimeout, b.config.SaturatedStallTimeout) {
		return
	}
	var overdue *call
	for c := range b.calls {
		var timeout time.Duration
		switch {
		case c.closedAt != 0:
			return
		case c.showsTokens() && c.contentEventCount > 0:
			timeout = b.config.HangTimeout
		case c.showsTokens():
			timeout = b.config.LostTimeout
		case b.hasExceededOutputTime(now, c):
			timeout = b.config.SaturatedStallTimeout
		default:
			continue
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

func (b *Backend) countUsedSlots() (count int) {
	for c := range b.calls {
		count += c.job.SlotCount
	}
	return count
}

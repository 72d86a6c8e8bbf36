package backend

import (
	"context"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// bufferingSilence is the silence after which a stream with tools counts as buffered by the server.
const bufferingSilence = 250 * time.Millisecond

// partWaitDivisor gives the part of CancelDelay for which a part of a cancelled embeddings job may stay open. Its
// response frees its slots at once, and a close only after CancelDelay.
const partWaitDivisor = 4

// Cancel implements core.Executor. The request stays open, and its slot occupied,
// for as long as its connection can show that the server still runs it.
func (b *Backend) Cancel(now protocol.Time, job *core.Job) {
	c := job.Execution.(*call)
	c.isCancelled = true
	if c.cancelSchemaWork != nil {
		c.cancelSchemaWork()
	}
	if c.rewriteTurn != nil {
		c.rewriteTurn.cancel()
	}
	request := c.getRequest()
	mayFinishPrompt := b.getClosedPromptTokenTime() != 0 && c.contentEventCount == 0 && c.isRewritten.Load()
	switch {
	case c.isParsing:
		b.requests.Go(func() { b.endCall(c, core.Completion{Failed: true}) })
	case c.isPreparing:
		b.closeCall(now, c)
	case b.worker.CancelDelay < 0:
	case request.ignoresClose && job.Endpoint == protocol.EndpointEmbeddings: // It ends after one batch of the server.
	case request.ignoresClose:
		job.IgnoresCancel = true
		if b.stopsOnHalfClose {
			// llama.cpp notices that after a second without any output, and then ends the response.
			b.client.CloseWrite(&c.exchange)
		}
	case mayFinishPrompt && job.Endpoint == protocol.EndpointEmbeddings:
	case job.Endpoint == protocol.EndpointEmbeddings && b.hasShortPart(c):
		b.stopAfterPart(now, c)
	case mayFinishPrompt && request.isStream && !request.hasTools:
		c.closesAtFirstToken = true
	case request.hasTools && len(request.lastBytes) > 0:
		b.closeAtContentOrSilence(now, c)
	default:
		b.stopCall(now, c)
	}
}

func (b *Backend) hasShortPart(c *call) bool {
	return c.expectedPartTime < b.worker.CancelDelay/partWaitDivisor
}

// stopAfterPart closes an embeddings request only if its part takes longer than expected.
func (b *Backend) stopAfterPart(now protocol.Time, c *call) {
	c.closeTimer = time.AfterFunc(b.worker.CancelDelay/partWaitDivisor-now.Sub(c.partStart), func() {
		b.driver.Update(func(now protocol.Time, _ *core.Host) {
			if c.closedAt == 0 && !c.isCompleted {
				b.stopCall(now, c)
			}
		})
	})
}

// closeAtContentOrSilence waits until a stream with tools shows which close Ollama needs. After lastBytes it notices
// only a failed write, and it writes nothing during a tool call.
func (b *Backend) closeAtContentOrSilence(now protocol.Time, c *call) {
	c.closesAtFirstToken = true
	c.closeTimer = time.AfterFunc(bufferingSilence-now.Sub(max(c.start, c.lastContent)), func() {
		b.driver.Update(func(now protocol.Time, _ *core.Host) {
			if c.closedAt == 0 && !c.isCompleted {
				c.closedAt = now
				b.client.Close(&c.exchange, nil)
			}
		})
	})
}

func (b *Backend) stopCall(now protocol.Time, c *call) {
	if b.stopsOnHalfClose {
		c.closedAt = now
		b.client.CloseWrite(&c.exchange)
		c.closeTimer = time.AfterFunc(b.config.StallTimeout, func() { b.client.Close(&c.exchange, nil) })
	} else {
		b.closeCall(now, c)
	}
}

func (b *Backend) closeCall(now protocol.Time, c *call) {
	c.closedAt = now
	request := c.getRequest()
	if request.hasTools && now.Sub(max(c.start, c.lastContent)) >= bufferingSilence {
		// The server writes nothing, so only the end of the connection stops it.
		b.client.Close(&c.exchange, nil)
	} else {
		b.client.Close(&c.exchange, request.lastBytes)
	}
}

// getReleaseTime returns the earliest time at which the slot of a closed request is free, or 0 for any other request.
// Even a server that has closed its side may need CancelDelay: uvicorn does so before it tells the engine.
func (b *Backend) getReleaseTime(c *call) protocol.Time {
	if c.closedAt == 0 {
		return 0
	}
	stoppedAt := c.closedAt
	if c.contentEventCount == 0 && !c.isPromptTooLong {
		// Nothing shows the end of this prompt. Probes cover the reasoning that a chat template may drop.
		minPromptTime := b.getClosedPromptTokenTime() * time.Duration(c.job.Size.GetMinPromptTokens())
		stoppedAt = max(stoppedAt, c.start.Add(min(minPromptTime, b.estimateUncancellableTime(c))))
	}
	return stoppedAt.Add(b.worker.CancelDelay)
}

// getClosedPromptTokenTime returns 0 if a close stops a prompt. On llama.cpp, PrefillTokenTime is that of the requests
// that Cancel leaves open.
func (b *Backend) getClosedPromptTokenTime() time.Duration {
	if b.profile.Load().isLlamaCpp {
		return 0
	}
	return b.worker.PrefillTokenTime
}

func (b *Backend) estimateUncancellableTime(c *call) time.Duration {
	return min(b.getClosedPromptTokenTime()*time.Duration(b.countPromptTokens(c)), b.getMaxBatchTime())
}

// mayStillReadPrompt reports whether a closed call's long prompt may outlast its estimate, which is linear in its size.
func (b *Backend) mayStillReadPrompt(now protocol.Time, c *call) bool {
	estimate := b.estimateUncancellableTime(c)
	return c.closedAt != 0 && c.contentEventCount == 0 && !c.isPromptTooLong &&
		estimate >= minPrefillTime && now.Sub(c.start) < overdueFactor*estimate
}

// waitForPromptEnd sends probes in a closed call's slot until no prompt delays one, at most for getMaxBatchTime.
func (b *Backend) waitForPromptEnd(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, b.getMaxBatchTime())
	defer cancel()
	for p := b.profile.Load(); ; {
		start := time.Now()
		_, err := b.sendUnaryProbe(ctx, p)
		if err != nil || time.Since(start) < max(overdueFactor*p.probeTime, minPrefillTime) {
			return
		}
	}
}

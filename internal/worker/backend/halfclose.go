package backend

import (
	"context"
	"errors"
	"time"
)

// halfCloseTokens outlast a check, yet end soon on a server that ignores the half-close.
const halfCloseTokens = 128

// measureHalfClose reports whether, and how soon, the server ends a stream once the client has ended its sending side.
// Unlike a full close, that leaves the connection able to show when the server has noticed.
func (b *Backend) measureHalfClose(ctx context.Context, p *profile) (closeTime time.Duration, isStopped bool) {
	if p.progress == progressOllama {
		return 0, false // It could lose the slot; see ollamaStreamEnd.
	}
	probe := b.buildProbe(p, halfCloseTokens, probeFields{"stream": true})
	probe.halfCloseTimeout = trialTimeout
	probe.stopped = ctx.Done()
	start := time.Now()
	ctx, halfClose := context.WithTimeout(ctx, trialTimeout)
	defer halfClose()
	var closedAt time.Time
	var hasFinished bool
	scanner := eventScanner{maxEventBytes: maxReplyBytes, handler: eventFunc(func(data []byte) error {
		d, err := parseDocument(data)
		estimate, finishReason := d.readFirstChoice()
		hasFinished = hasFinished || isNormalFinish(finishReason)
		if estimate > 0 && closedAt.IsZero() {
			closedAt = time.Now()
			halfClose()
		}
		return err
	})}
	_, err := b.client.exchangeMessage(ctx, probe, scanner.scanInput)
	if !errors.Is(err, context.Canceled) || closedAt.IsZero() || hasFinished || time.Since(start) >= trialTimeout {
		return 0, false
	}
	return time.Since(closedAt), true
}

func isNormalFinish(finishReason string) bool { return finishReason != "" && finishReason != "abort" }

// ignoresUnaryClose reports whether the server runs a half-closed unary request to its end. Until it writes, it
// cannot tell that from a closed one. Timing a replacement misses this on a server with more slots than --slots.
func (b *Backend) ignoresUnaryClose(ctx context.Context, p *profile) bool {
	probe := b.buildProbe(p, loadUnaryTokens, nil)
	probe.halfCloseTimeout = trialTimeout
	probe.stopped = ctx.Done()
	closedAt := time.Now().Add(p.probeTime + cancelDelayMargin)
	ctx, cancel := context.WithDeadline(ctx, closedAt)
	defer cancel()
	var body []byte
	// The error is that of ctx, or else leaves no valid body.
	_, _ = b.client.exchangeMessage(ctx, probe, func(data []byte) error {
		body = appendLimited(body, data, maxReplyBytes)
		return nil
	})
	d, _ := parseDocument(body) // An invalid body has no finish_reason.
	_, finishReason := d.readFirstChoice()
	wait := time.Since(closedAt)
	return wait >= trialTimeout || wait > slowCancelDelay && isNormalFinish(finishReason)
}

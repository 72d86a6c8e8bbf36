package backend

import (
	"errors"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
)

// maxBatchFactor times HangTimeout bounds the time allowed for one batch of a prompt.
const maxBatchFactor = 3

// stallGrowthFactor bounds the ratio of two consecutive stalls during one prompt.
const stallGrowthFactor = 3

var errPromptTooLong = errors.New(
	"the model server made no progress while it read this prompt, and served no other request; " +
		"shorten the prompt, or ask the operator to raise the worker's --prompt-token-time or --load-timeout",
)

func (b *Backend) getMaxBatchTime() time.Duration { return maxBatchFactor * b.config.HangTimeout }

// countPromptTokens returns the size of the call's prompts after the server's truncation.
func (b *Backend) countPromptTokens(c *call) int64 {
	tokenCount := int64(c.job.Size.GetPrefillTokens())
	if limit := b.profile.Load().contextTokens; limit > 0 {
		return min(tokenCount, limit*int64(c.job.Size.GetSequences()))
	}
	return tokenCount
}

// getPromptTime returns how long the server may need to read the call's prompt.
func (b *Backend) getPromptTime(c *call) time.Duration {
	p := b.profile.Load()
	tokenTime := b.config.PromptTokenTime
	if !p.progress.showsPrefill() {
		// No server reads a token of a prompt more slowly than it generates one.
		tokenTime = max(tokenTime, min(p.probeTime, time.Second))
	}
	return tokenTime * time.Duration(b.countPromptTokens(c))
}

// getPrefillTimeOf is getPromptTime for a call without output, and otherwise 0.
func (b *Backend) getPrefillTimeOf(c *call) time.Duration {
	if c.contentEventCount > 0 {
		return 0
	}
	return b.getPromptTime(c)
}

func (b *Backend) getClosedPrefillTime() time.Duration {
	if b.closedPrefillAt <= b.lastProgress {
		return 0
	}
	return b.closedPrefillTime
}

// recordStall precedes the update of lastProgress for output.
func (b *Backend) recordStall(now protocol.Time) {
	if b.probeStart == 0 || b.problem != nil && !errors.Is(b.problem, errStalled) {
		return
	}
	if stall := now.Sub(max(b.probeStart, b.lastProgress)); stall >= b.config.ProbeTimeout/4 {
		b.lastStall, b.stallEndedAt = stall, now
	}
}

// getExternalPrefillTime returns how long the prompt of another client of Ollama may delay output. Ollama has no
// counters, but serves its other requests between the batches of a prompt, which lengthen gradually. So the last stall
// bounds the next, and a hang without an earlier stall gets no time.
func (b *Backend) getExternalPrefillTime() time.Duration {
	silenceStart := max(b.busySince, b.probeStart, b.lastProgress)
	if b.profile.Load().progress != progressOllama || silenceStart.Sub(b.stallEndedAt) > b.config.HangTimeout {
		return 0
	}
	return min(stallGrowthFactor*b.lastStall, b.getMaxBatchTime())
}

// getPrefillTime returns how long the prompts may keep the server from showing any progress.
func (b *Backend) getPrefillTime(now protocol.Time) time.Duration {
	longest := max(b.getClosedPrefillTime(), b.getExternalPrefillTime())
	for c := range b.calls {
		longest = max(longest, b.getPrefillTimeOf(c))
	}
	return min(longest, b.getMaxPrefillTime(now))
}

// getMaxPrefillTime bounds getPrefillTime, so that no size of a request hides a hang.
func (b *Backend) getMaxPrefillTime(now protocol.Time) time.Duration {
	switch progress := b.profile.Load().progress; {
	case b.isCheckOverdue(now) && progress.hasIndependentHealth():
		return 0
	case b.isCheckOverdue(now), progress.showsPrefill():
		return b.getMaxBatchTime()
	default:
		return max(b.getMaxBatchTime(), b.config.LoadTimeout)
	}
}

// failLongPrompts closes the requests whose prompts could explain a stall that is about to withdraw the capacity.
// A healthy server then answers its probe. It acts once for each stall, so a hang is found ProbeTimeout later.
func (b *Backend) failLongPrompts(now protocol.Time) {
	if b.problem != nil || b.promptsFailedAt > b.lastProgress || b.getProbeWait(now) < b.config.ProbeTimeout {
		return
	}
	if b.mayBeLoading(now) || b.getMaxPrefillTime(now) == 0 {
		return
	}
	for c := range b.calls {
		if c.closedAt == 0 && b.getPrefillTimeOf(c) >= b.config.ProbeTimeout {
			b.logger.Warn("failing a request whose prompt may block the backend", "prompt_tokens", c.job.Size.PromptTokens)
			b.promptsFailedAt = now
			c.isPromptTooLong = true
			b.closeCall(now, c)
		}
	}
}

// preemptLongPrompts is for llama.cpp, which fills each batch with the prompts in slot order, and notices a closed
// request only between batches.
// So a job waits for the whole of other slots' prompts, and a prompt's cancel delay is long.
func (b *Backend) preemptLongPrompts(now protocol.Time, host *core.Host) {
	if !b.profile.Load().isLlamaCpp {
		return
	}
	for c := range b.calls {
		if c.contentEventCount == 0 && c.getRequest().isStream {
			host.PreemptPrompt(now, c.job)
		}
	}
}

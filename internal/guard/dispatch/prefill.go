package dispatch

import (
	"cmp"
	"math"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Some workers read a cancelled prompt to its end, and delay all their slots meanwhile. A best-effort job whose prompt
// outlasts the longest allowed cancel delay therefore pins a whole worker, which must be beyond the reserve.

// tokenTime is a time.Duration of at most 4 s in 32 bits, so that a worker fits its cache lines.
type tokenTime uint32

func newTokenTime(duration time.Duration) tokenTime {
	return tokenTime(min(max(duration, 0), math.MaxUint32))
}

func (t tokenTime) getSeconds() float64 { return time.Duration(t).Seconds() }

// updatePromptLimit sets maxSharedPromptTokens from the slowest such worker.
func (p *pool) updatePromptLimit() {
	p.prefillTokenTime, p.limitsStreamPrompts = 0, false
	for _, w := range p.workers {
		p.prefillTokenTime = max(p.prefillTokenTime, w.prefillTokenTime.getSeconds())
		cancelsStreamPrompts := w.prefillTokenTime == 0 || w.unaryTokenTime != 0 && w.cancelDelay >= 0
		p.limitsStreamPrompts = p.limitsStreamPrompts || !cancelsStreamPrompts
	}
	p.maxSharedPromptTokens = 0
	if p.prefillTokenTime > 0 && p.minDeadline > 0 {
		p.maxSharedPromptTokens = uint32(min(max(p.getMaxCancelDelay()/p.prefillTokenTime, 1), math.MaxUint32))
	}
}

// countPrefillTokens returns the tokens that a worker reads without a break. It embeds one input at a time.
func (p *pool) countPrefillTokens(job *Job) float64 {
	size := &job.Features.Size
	if p.unaryTokenTime != 0 && job.isUnaryGeneration() {
		return float64(size.GetPrefillTokens()) * float64(size.GetSequences())
	}
	return float64(cmp.Or(job.MaxInputTokens, size.GetPrefillTokens()))
}

// classifyPrompt makes a best-effort job with a longer prompt exclusive.
func (p *pool) classifyPrompt(job *Job) {
	job.isExclusive = p.maxSharedPromptTokens != 0 && job.Class != protocol.Assured &&
		(p.limitsStreamPrompts || !job.Features.Stream) && p.countPrefillTokens(job) > float64(p.maxSharedPromptTokens)
	if job.isExclusive {
		job.slotCount = int32(p.maxWorkerSlots)
		job.length = lengthLong
	}
}

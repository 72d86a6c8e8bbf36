package dispatch

import (
	"cmp"
	"math"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Some workers read a cancelled prompt to its end, and delay all their slots meanwhile. A best-effort job whose prompt
// outlasts the longest allowed cancel delay therefore pins a whole worker, which must be beyond the reserve.

// updatePromptLimit sets maxSharedPromptTokens from the slowest such worker.
func (p *pool) updatePromptLimit() {
	var tokenTime float64
	for _, w := range p.workers {
		tokenTime = max(tokenTime, w.prefillTokenTime)
	}
	p.maxSharedPromptTokens = 0
	if tokenTime > 0 && p.minDeadline > 0 {
		p.maxSharedPromptTokens = uint32(min(max(p.getMaxCancelDelay()/tokenTime, 1), math.MaxUint32))
	}
}

// classifyPrompt makes a best-effort job with a longer prompt exclusive. A worker embeds one input at a time.
func (p *pool) classifyPrompt(job *Job) {
	job.isExclusive = p.maxSharedPromptTokens != 0 && job.Class != protocol.Assured &&
		cmp.Or(job.MaxInputTokens, job.Features.Size.GetPrefillTokens()) > p.maxSharedPromptTokens
	if job.isExclusive {
		job.slotCount = int32(p.maxWorkerSlots)
		job.length = lengthLong
	}
}

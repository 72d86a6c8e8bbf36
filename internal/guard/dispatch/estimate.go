package dispatch

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// untrainedLongTokens is the MaxTokens above which a job is long until the cost model is trained.
	untrainedLongTokens = 512
	// Until then, each token of an embeddings request counts as at least untrainedInputSeconds.
	untrainedInputSeconds = 0.004
	// staleSeconds is the time without a job after which a refusal discards the pool's measurements.
	staleSeconds = 10
)

// estimateJob sets the job's slots and its estimates, for workers of up to maxWorkerSlots.
func (p *pool) estimateJob(now protocol.Time, job *Job, maxWorkerSlots uint32) {
	f := job.flow
	if f.counts == [rankCount]int32{} {
		f.progressAt = now
	}
	job.slotCount = int32(min(job.Features.Size.GetSequences(), max(maxWorkerSlots, 1)))
	job.isWidthUnknown = maxWorkerSlots == 0 && job.Features.Size.GetSequences() > 1
	maxTokens := job.getTokensPerSlot(job.Features.Size.MaxTokens)
	job.expected, job.bound = f.meanExecution, 0
	if maxTokens != 0 && p.cost.isTrained() {
		job.bound = p.cost.predict(job.Features.Size.PromptTokens, maxTokens)
		job.expected = job.bound * f.outputFraction
	}
	// A job of several sequences frees its slots together, so a free slot is as rare as behind one job of their summed
	// time. Without a bound, the only sign of long jobs is that none ends.
	job.isLong = job.expected*float64(job.slotCount) > p.longSeconds ||
		job.bound == 0 && (maxTokens > untrainedLongTokens || getSecondsBetween(f.progressAt, now) > p.longSeconds)
	job.isShort, job.isExclusive = false, false
	if p.hasNonPreemptive || p.maxSharedPromptTokens != 0 {
		p.classifyUncancellableJob(job, maxTokens)
	}
}

// classifyUncancellableJob sets isShort and isExclusive. On a server that runs a job's sequences a few at a time, an
// assured job that is wider than its contract's concurrency is narrowed to it.
func (p *pool) classifyUncancellableJob(job *Job, maxTokensPerSlot uint32) {
	limit := p.shortSeconds
	if job.Class == protocol.Assured {
		limit = minRunFraction * p.minDeadline
	}
	seconds := p.getLongestSeconds(job, maxTokensPerSlot)
	job.isShort = seconds != 0 && seconds <= limit
	switch concurrency := job.flow.concurrency; {
	case job.Class != protocol.Assured:
		if p.maxSharedPromptTokens != 0 && (p.limitsStreamPrompts || !job.Features.Stream) &&
			p.countPrefillTokens(job) > float64(p.maxSharedPromptTokens) {
			job.slotCount = int32(p.maxWorkerSlots)
			job.isExclusive, job.isLong, job.isShort = true, true, false
		}
	case p.unaryTokenTime != 0 && job.isUnaryGeneration() && !job.isShort && job.slotCount > max(concurrency, 1):
		job.slotCount, job.bound = max(concurrency, 1), 0
	}
}

// getLongestSeconds returns the time for which the job's stated size lets it run, or 0 if that is unknown. Until the
// cost model is trained it uses the workers' declared times. Otherwise a pool whose reserve has every slot
// would refuse all best-effort requests, and never be trained.
func (p *pool) getLongestSeconds(job *Job, maxTokensPerSlot uint32) float64 {
	size := &job.Features.Size
	switch {
	case job.bound != 0:
		return job.bound * p.cost.tailFactor
	case job.MaxInputTokens != 0 && p.cost.isTrained():
		// Each input takes an exchange, and every input but the longest may be one token.
		otherTokens := size.PromptTokens - min(job.MaxInputTokens, size.PromptTokens)
		return (p.cost.predict(size.PromptTokens, 0) + float64(otherTokens)*p.cost.predict(1, 0)) * p.cost.tailFactor
	case job.MaxInputTokens != 0:
		return float64(max(size.GetPrefillTokens(), 1)) * (p.prefillTokenTime + untrainedInputSeconds)
	case p.isTimed && maxTokensPerSlot != 0:
		return p.prefillTokenTime*p.countPrefillTokens(job) + p.unaryTokenTime*(float64(maxTokensPerSlot)+1)
	default:
		return 0
	}
}

// isNarrowed reports whether the job has fewer slots than it could use on w.
func (j *Job) isNarrowed(w *worker) bool {
	return uint32(j.slotCount) < min(j.Features.Size.GetSequences(), w.declaredSlots)
}

// discardStaleMeasurements is called for a job that is too long to be lent a slot. If measurements from an overload
// refuse every job, no completion corrects them. So an idle pool returns to the workers' declared times.
func (p *pool) discardStaleMeasurements(now protocol.Time) {
	isIdle := p.counts == [rankCount]int32{} && getSecondsBetween(p.lastCompletion, now) >= staleSeconds
	if p.completionCount == 0 || !isIdle {
		return
	}
	p.completionCount, p.overhead = 0, min(p.overhead, initialOverhead)
	if p.isTimed {
		p.cost.sampleCount = 0
	}
	p.updateLimits()
}

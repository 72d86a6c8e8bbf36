package dispatch

import (
	"math"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// An in-floor job without MaxTokens may outgrow its contract's max_request_tokens. Its worker counts the tokens, and
// then preempts it like a best-effort job. The scheduler estimates that time, so that it sends other jobs there.

// outputLimitMargin keeps a job that is merely slow, and whose tokens are hidden, from counting as over its limit.
const outputLimitMargin = 1.5

// scheduleOutputLimit returns the limit of a job that is assigned to w, and should start by start.
func (a *assignedJobs) scheduleOutputLimit(start protocol.Time, job *Job, w *worker) (limit protocol.OutputLimit) {
	f, p, size := job.flow, w.pool, &job.Features.Size
	if size.MaxTokens != 0 || f.maxRequestTokens == 0 || job.Class != protocol.Assured || !w.canPreempt(job) {
		return limit
	}
	limit.Tokens = f.maxRequestTokens - min(size.GetMinPromptTokens(), f.maxRequestTokens-1)
	// P7 covers no unary job that runs for the whole deadline, so an estimate that is too low breaks no promise.
	seconds := f.deadline
	if p.cost.isTrained() {
		predicted := p.cost.predict(size.PromptTokens, job.getTokensPerSlot(limit.Tokens))
		seconds = max(seconds, predicted*p.cost.tailFactor*outputLimitMargin)
	}
	limit.Milliseconds = uint32(min(math.Ceil(seconds*1000), math.MaxUint32))
	// A provisional job has a demotion of its own.
	if !job.isProvisional {
		// The worker also allows for such a prompt in every slot. Until then it cannot preempt the job, so the job
		// must stay in its contract's share.
		promptSeconds := w.prefillTokenTime.getSeconds() * float64(size.GetMinPromptTokens())
		seconds += outputLimitMargin * promptSeconds * float64(w.slots)
		job.hasOutputLimit = true
		a.outputLimits.push(&job.queueNode, job, float64(start.Add(toDuration(seconds+2*p.overhead))))
	}
	return limit
}

// demoteJobsOverOutputLimit counts the jobs that should have exceeded their limit as long best-effort jobs.
func (a *assignedJobs) demoteJobsOverOutputLimit(now protocol.Time) {
	for len(a.outputLimits) > 0 && a.outputLimits[0].key <= float64(now) {
		job := a.outputLimits.getMin()
		a.outputLimits.remove(&job.queueNode)
		job.hasOutputLimit = false
		job.flow.removePromotableJob(job)
		job.worker.pool.countJob(now, job, -1)
		job.priority = protocol.PriorityBestEffort
		job.length = lengthLong
		job.worker.pool.countJob(now, job, 1)
	}
}

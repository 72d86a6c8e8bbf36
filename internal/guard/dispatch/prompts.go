package dispatch

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// On a batching server, prompts wait for each other beside free slots. The worker enforces the contracts' budgets for
// that (worker/core/promptbudget.go). This file only steers jobs away from long waits.

const (
	// typicalPromptTokenTime is that of a small model and a short prompt. On a slower worker, rejections extend
	// the avoidance.
	typicalPromptTokenTime = 20 * time.Microsecond
	// promptWaitDivisor gives the part of queue_timeout for which a best-effort prompt should wait on its worker.
	promptWaitDivisor = 5
	// promptLimitGain is the weight of one job in worker.promptExcess.
	promptLimitGain = 0.25
	// A deadline's worth of unread prompts weighs as much as promptScoreFactor times a full worker.
	promptScoreFactor = 4
)

func (j *Job) hasLargePrompt() bool {
	return j.Features.Size.GetPrefillTokens() >= protocol.LargePromptTokens
}

// waitsForPrompts reports whether a batching server would read the job's prompt only after the earlier ones.
func (j *Job) waitsForPrompts() bool {
	p := j.flow.pool
	return j.hasLargePrompt() && !j.isTimely && p.minDeadline > 0 && p.prefillTokenTime == 0 && p.unaryTokenTime == 0
}

func getTypicalPromptTime(tokenCount uint32) time.Duration {
	return time.Duration(protocol.GetAttentionFactor(float64(tokenCount))*float64(typicalPromptTokenTime)) *
		time.Duration(tokenCount)
}

// recordLargePrompt steers timely jobs away from w while it should be reading an assured prompt.
func (w *worker) recordLargePrompt(now protocol.Time, job *Job, cachedTokens uint32) {
	job.promptTime = getTypicalPromptTime(job.Features.Size.GetPrefillTokens()) - getTypicalPromptTime(cachedTokens)
	w.pool.largePromptAt = now
	w.promptsEndAt = max(w.promptsEndAt, now).Add(job.promptTime)
	if job.rank != rankBestEffort {
		w.reportedSlowUntil = max(w.reportedSlowUntil, now).Add(job.promptTime)
	}
}

// getPromptScore returns the part of w's load that a timely job would wait for as unread prompts.
func (w *worker) getPromptScore(job *Job) float32 {
	if !job.isTimely || w.promptsEndAt <= job.Arrival || !job.hasLargePrompt() {
		return 0
	}
	return float32(
		min(promptScoreFactor*getSecondsBetween(job.Arrival, w.promptsEndAt)/job.flow.deadline, outsidePenalty/2),
	)
}

// undoLargePrompt reverses recordLargePrompt for a job that w has not started.
func (w *worker) undoLargePrompt(job *Job) {
	w.promptsEndAt = w.promptsEndAt.Add(-job.promptTime)
	if job.rank != rankBestEffort && w.reportedSlowUntil != 0 {
		w.reportedSlowUntil = w.reportedSlowUntil.Add(-job.promptTime)
	}
}

// adjustPromptLimit moves w.promptExcess toward the value with which job would have waited for targetWait.
func (w *worker) adjustPromptLimit(job *Job, wait, targetWait time.Duration) {
	execution := w.pool.meanExecution
	limit := float32(float64(job.assignedAtStart) * (targetWait.Seconds() + execution) / (wait.Seconds() + execution))
	current := float32(w.declaredSlots) - w.promptExcess
	if wait < targetWait {
		limit = max(limit, current)
	}
	w.promptExcess = max(w.promptExcess+promptLimitGain*(current-limit), 0)
}

// hasRoomForPrompt reports whether a job with waitsForPrompts should start on w in time.
func (w *worker) hasRoomForPrompt() bool {
	return float32(w.assigned)+w.promptExcess <= float32(w.declaredSlots) || w.counts[rankBestEffort] == 0
}

package core

import (
	"cmp"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// On a worker with a PrefillTokenTime, a prompt delays every slot and cannot be preempted. The guard bounds the length
// of a best-effort prompt. The worker bounds their sum: it reads one at a time, and none that would delay a running
// assured job by more than its Deadline over delayDivisor.

// HandleFirstToken lets the next prompt start, after a running job's first token.
func (h *Host) HandleFirstToken(now protocol.Time, job *Job) {
	job.hasToken = true
	if job == job.Worker.promptJob {
		job.Worker.promptJob = nil
	}
	job.Worker.prompts.remove(now, job, true)
	if job.Worker.PrefillTokenTime != 0 || job.Worker.SharesSteps {
		h.scheduleJobs(now, job.Worker)
	}
}

// getLentPromptTime returns how long the job's prompt delays others, or 0 if this file's rules do not apply to it.
func (w *Worker) getLentPromptTime(job *Job) time.Duration {
	switch promptTime := w.PrefillTokenTime * time.Duration(cmp.Or(job.maxInputTokens, job.Size.GetPrefillTokens())); {
	case job.Assignment.Priority != protocol.PriorityBestEffort, job.Stream && w.UnaryTokenTime != 0 && w.CancelDelay >= 0:
		return 0
	case job.RunsToItsEnd():
		return promptTime * time.Duration(job.Size.GetSequences())
	default:
		return promptTime
	}
}

// getRemainingPromptTime returns the rest of the best-effort prompt that is being read, or 0.
func (w *Worker) getRemainingPromptTime(now protocol.Time) time.Duration {
	if w.promptJob == nil {
		return 0
	}
	return max(w.getLentPromptTime(w.promptJob)-now.Sub(w.promptJob.start), 0)
}

func (w *Worker) mayReadPrompt(now protocol.Time, job *Job) bool {
	promptTime := w.getLentPromptTime(job)
	if promptTime == 0 {
		return true
	}
	for other := range w.iterateRunningAssuredJobs {
		deadline := other.Assignment.Deadline
		hasOpenDeadline := now.Sub(other.arrival) < deadline && (!other.Stream || !other.hasToken)
		if hasOpenDeadline && other.promptDelay+promptTime > deadline/delayDivisor {
			return false
		}
	}
	return w.getRemainingPromptTime(now) == 0 && !w.exceedsInputTime(job)
}

// exceedsInputTime applies the MaxPromptDelay of a best-effort job. A batch of embeddings reads inputs until its end.
func (w *Worker) exceedsInputTime(job *Job) bool {
	limit := job.Assignment.MaxPromptDelay
	var inputTime time.Duration
	for other := w.running[protocol.PriorityBestEffort].first; other != nil && limit != 0; other = other.next {
		if other.maxInputTokens != 0 {
			inputTime += w.getLentPromptTime(other)
		}
	}
	return inputTime != 0 && inputTime+w.getLentPromptTime(job) > limit
}

// recordPromptDelays is called as job starts.
func (w *Worker) recordPromptDelays(now protocol.Time, job *Job) {
	job.promptDelay = w.getRemainingPromptTime(now)
	promptTime := w.getLentPromptTime(job)
	if promptTime == 0 {
		return
	}
	w.promptJob = job
	for other := range w.iterateRunningAssuredJobs {
		other.promptDelay += promptTime
	}
}

// scheduleAfterPrompt wakes a queued job at the expected end of a prompt, because its first token may be hidden.
func (h *Host) scheduleAfterPrompt(now protocol.Time, job *Job) {
	if remaining := job.Worker.getRemainingPromptTime(now); remaining > 0 {
		h.timers.Schedule(&job.timer, min(job.deadline, now.Add(max(remaining, time.Millisecond))))
	}
}

// iterateRunningAssuredJobs is an iter.Seq.
func (w *Worker) iterateRunningAssuredJobs(yield func(*Job) bool) {
	for priority := range protocol.PriorityBestEffort {
		for job := w.running[priority].first; job != nil; job = job.next {
			if !yield(job) {
				return
			}
		}
	}
}

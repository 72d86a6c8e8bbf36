package core

import (
	"math"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Each step of a batching server reads the contexts of all running jobs, so long ones slow a unary job, which needs all
// its tokens by its Deadline. Its progress is hidden, but it has the steps of the streams beside it. The worker assumes
// that it is the longest job that P7 covers and its MaxTokens allow. Most end earlier, so the best-effort jobs with the
// largest contexts are preempted only at the last time at which that still saves the Deadline.
const (
	stepSampleInterval = 100 * time.Millisecond
	// minSampleSteps bounds the rounding error of a sample.
	minSampleSteps = 4
	// The idle time returns to its upper bound, because events that arrive together make a sample too short.
	idleTimeGain    = 1.0 / 256
	contextTimeGain = 0.125
	// coveredFraction is the part of its deadline that a request of P7 may need on an idle server.
	coveredFraction = 2.0 / 3
	// usableFraction is the part of its Deadline by which a job should end. The rest is for the guard and the gateway.
	usableFraction = 0.95
	// slowdownMargin is added to the slowdown from the assured jobs' contexts, for those that start later.
	slowdownMargin = 0.25
	// minSlowdownGain is the slowdown from best-effort contexts for which none is preempted.
	minSlowdownGain = 0.05
)

// stepTimes is the speed of a batching server. A step takes idleTime, plus contextTime for each token of context.
type stepTimes struct {
	sampledAt protocol.Time
	// hasReadPrompt says that a large prompt has been in the server since sampledAt.
	hasReadPrompt bool
	// The times are in nanoseconds, and 0 before SetIdleStepTime.
	maxIdleTime, idleTime, contextTime float64
}

// SetIdleStepTime takes an upper bound of the time of a step without long contexts. An executor measures it as it
// starts, because under a flood no sample shows it.
func (w *Worker) SetIdleStepTime(duration time.Duration) {
	w.steps.maxIdleTime, w.steps.idleTime = float64(duration), float64(duration)
}

func (t *stepTimes) getSlowdown(contextTokens float64) float64 {
	return 1 + t.contextTime*contextTokens/t.idleTime
}

func (t *stepTimes) train(stepTime, contextTokens float64) {
	t.idleTime = min(t.idleTime+(t.maxIdleTime-t.idleTime)*idleTimeGain, stepTime)
	if !t.hasReadPrompt && contextTokens >= protocol.LargePromptTokens {
		t.contextTime += ((stepTime-t.idleTime)/contextTokens - t.contextTime) * contextTimeGain
	}
}

func (j *Job) getContextTokens() float64 {
	return float64(j.Size.GetPrefillTokens()) + float64(j.sampledTokens)
}

func (w *Worker) countContextTokens() (assured, total float64) {
	for priority := range w.running {
		assured = total // PriorityBestEffort is the last.
		for job := w.running[priority].first; job != nil; job = job.next {
			total += job.getContextTokens()
		}
	}
	return assured, total
}

// sampleSteps updates w.steps and each unary job's stepCount. It reports false if no sample is due.
func (w *Worker) sampleSteps(now protocol.Time) bool {
	t := &w.steps
	t.hasReadPrompt = t.hasReadPrompt || len(w.prompts.jobs) > 0
	window := now.Sub(t.sampledAt)
	if window < stepSampleInterval {
		return false
	}
	stepCount := -1.0
	for priority := range w.running {
		for job := w.running[priority].first; job != nil; job = job.next {
			if !job.hasToken {
				continue
			}
			tokenCount, _ := w.executor.CountTokens(now, job)
			if job.sampledTokens != 0 {
				stepCount = max(stepCount, float64((tokenCount-job.sampledTokens)/job.getParallelism()))
			}
			job.sampledTokens = tokenCount
		}
	}
	_, contextTokens := w.countContextTokens()
	if stepCount >= minSampleSteps {
		t.train(float64(window)/stepCount, contextTokens)
	} else if stepCount < 0 && !t.hasReadPrompt {
		stepCount = float64(window) / t.idleTime / t.getSlowdown(contextTokens)
	}
	for job := range w.iterateRunningAssuredJobs {
		if !job.Stream && job.start <= t.sampledAt && !w.prompts.contains(job) {
			job.stepCount += max(stepCount, 0)
		}
	}
	t.sampledAt, t.hasReadPrompt = now, len(w.prompts.jobs) > 0
	return true
}

// getMaxSlowdown returns the slowdown of steps that the job can afford after a further delay.
// It is infinite for a stream, and for a job that would have ended if P7 covered it.
func (w *Worker) getMaxSlowdown(now protocol.Time, job *Job, delay time.Duration) float64 {
	if !job.hasUnaryBudget(now) {
		return math.Inf(1)
	}
	deadline, t := float64(job.Assignment.Deadline), &w.steps
	var promptTime float64
	if w.hasBudgetedPrompt(job) {
		promptTime = float64(w.prompts.predict(job)) / 2 // a lower estimate
	}
	maxSteps := (coveredFraction*deadline - promptTime) / t.idleTime / t.getSlowdown(job.getContextTokens())
	if job.Size.MaxTokens != 0 {
		maxSteps = min(maxSteps, float64(job.getMaxTokensPerSlot()))
	}
	if maxSteps <= job.stepCount {
		return math.Inf(1)
	}
	timeLeft := usableFraction*deadline - float64(now.Sub(job.arrival)+delay)
	return timeLeft / ((maxSteps - job.stepCount) * t.idleTime)
}

func (j *Job) hasUnaryBudget(now protocol.Time) bool {
	return j.isUnaryInTime(now) && j.Endpoint.GetAPI().Generates()
}

// enforceUnaryBudgets preempts the best-effort jobs whose contexts would make a unary job late.
func (h *Host) enforceUnaryBudgets(now protocol.Time, w *Worker) {
	if !w.SharesSteps || w.steps.idleTime == 0 {
		return
	}
	if w.sampleSteps(now) && w.CancelDelay >= 0 {
		h.preemptContexts(now, w)
	}
	for job := range w.iterateRunningAssuredJobs {
		if job.hasUnaryBudget(now) && !w.prompts.contains(job) { // enforcePromptBudgets has the timer of a prompt.
			h.timers.Schedule(&job.timer, min(job.deadline, w.steps.sampledAt.Add(stepSampleInterval)))
			return
		}
	}
}

func (h *Host) preemptContexts(now protocol.Time, w *Worker) {
	delay := w.prompts.getBacklog(now)
	for index := range deadlineQueueCount {
		for job := w.queued[index].first; job != nil; job = job.next {
			if w.hasBudgetedPrompt(job) {
				delay += w.prompts.predict(job)
			}
		}
	}
	maxSlowdown := math.Inf(1)
	for job := range w.iterateRunningAssuredJobs {
		if job.Assignment.Preempt {
			maxSlowdown = min(maxSlowdown, w.getMaxSlowdown(now, job, delay))
		}
	}
	assured, total := w.countContextTokens()
	minSlowdown := w.steps.getSlowdown(assured)
	if maxSlowdown > minSlowdown+slowdownMargin {
		return
	}
	for w.steps.getSlowdown(total) > max(maxSlowdown, minSlowdown+minSlowdownGain) {
		largest := w.running[protocol.PriorityBestEffort].first
		for job := largest; job != nil; job = job.next {
			if job.getContextTokens() > largest.getContextTokens() {
				largest = job
			}
		}
		total -= largest.getContextTokens()
		h.cancelJob(now, largest, protocol.CodePreempted)
	}
}

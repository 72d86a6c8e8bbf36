package core

import (
	"math"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A batching server reads prompts in their order of arrival, whatever their priority, and each step that has a part of
// one delays a token of every running job. So the worker keeps that queue itself, and gives the server a prompt only
// within the budgets of the assured jobs:
//
//   - First token: a job with a Deadline goes before the waiting prompts. One that is being read has
//     Deadline / promptWaitDivisor (see getMaxWait) to end, and is then preempted if it is best-effort.
//   - Token rate: a stream with a TokenInterval has a credit, which is the time by which it is ahead of that rate.
//     A prompt starts when every credit covers it. A best-effort one is preempted if a credit runs out.
//   - A unary job needs all its tokens by its Deadline, so prompts without one may take only that part of it in all.
//     Every sequence lengthens its steps too, so after Deadline / unaryAgeDivisor no best-effort job starts beside it.
//
// A job with a Deadline that would exceed one of these budgets is rejected while another worker can still take it.
//
// The estimate of a prompt's time decides when it starts, and when a unary job's prompt counts as read.
// The measurements are in journal/prompt-budgets.md.
const (
	promptWaitDivisor = 8
	unaryAgeDivisor   = 3
	// maxBatchedPromptTime is the summed time of the prompts that a server may have at once, unless it has only one.
	maxBatchedPromptTime = 100 * time.Millisecond
	// A prompt without a Deadline starts only within this part of each TokenInterval. The rest is for those with one.
	lentIntervalFraction = 0.7
	// creditPollInterval is the time between two checks of the credits while a prompt waits for them.
	creditPollInterval = 10 * time.Millisecond
	// initialPromptTokenTime is promptTimes before the first measurement, for up to initialPromptTokens.
	initialPromptTokenTime = 50 * time.Microsecond
	initialPromptTokens    = 64_000
	// slowOutputTokenTime is an upper estimate of a step without prompts.
	slowOutputTokenTime = 30 * time.Millisecond
	// unmeasuredPromptFactor bounds the error of an estimate from shorter prompts, whose tokens are faster.
	unmeasuredPromptFactor = 3
	// An estimate moves halfway to a longer sample. It moves slowly to a shorter one, which may have been cached.
	promptTimeDecayDivisor = 16
)

// promptTimes is an upper estimate of the nanoseconds for each token, or 0, by getPromptClass.
type promptTimes [promptClassCount]time.Duration

// promptClassCount covers prompts of up to 2 million tokens.
const promptClassCount = 48

// getPromptClass has four classes for each doubling from protocol.LargePromptTokens.
func getPromptClass(tokenCount uint32) int {
	return min(int(4*math.Log2(float64(tokenCount)/protocol.LargePromptTokens)), promptClassCount-1)
}

// predict extrapolates from the nearest measured class of shorter prompts.
func (t *promptTimes) predict(tokenCount uint32) time.Duration {
	tokenTime, measuredCount := initialPromptTokenTime, float64(initialPromptTokens)
	for class := getPromptClass(tokenCount); class >= 0 && t != nil; class-- {
		if t[class] != 0 {
			tokenTime, measuredCount = t[class], protocol.LargePromptTokens*math.Exp2(float64(class+1)/4)
			break
		}
	}
	growth := protocol.GetAttentionFactor(float64(tokenCount)) / protocol.GetAttentionFactor(measuredCount)
	return time.Duration(float64(tokenTime*time.Duration(tokenCount)) * max(growth, 1))
}

// EstimatePromptTokens returns the tokens that a server without measurements reads in duration.
func EstimatePromptTokens(duration time.Duration) int { return int(duration / initialPromptTokenTime) }

func (t *promptTimes) train(tokenCount uint32, duration time.Duration) {
	estimate, sample := &t[getPromptClass(tokenCount)], max(duration/time.Duration(tokenCount), 1)
	switch {
	case *estimate == 0:
		*estimate = sample
	case sample > *estimate:
		*estimate += (sample - *estimate) / 2
	default:
		*estimate -= (*estimate - sample) / promptTimeDecayDivisor
	}
}

// promptQueue is the large prompts that a batching server has, in order.
type promptQueue struct {
	jobs []*Job
	// firstStart is when the server began the first of them.
	firstStart protocol.Time
	times      *promptTimes // nil until the first measurement
}

func (w *Worker) hasBudgetedPrompt(job *Job) bool {
	return w.SharesSteps && job.Size.GetPrefillTokens() >= protocol.LargePromptTokens
}

func (q *promptQueue) predict(job *Job) time.Duration {
	return q.times.predict(job.Size.GetPrefillTokens())
}

// addPrompt is called as job starts.
func (w *Worker) addPrompt(now protocol.Time, job *Job) {
	q := &w.prompts
	for other := range w.iterateRunningAssuredJobs {
		if other != job {
			other.promptDelay += q.predict(job)
		}
	}
	if len(q.jobs) == 0 {
		q.firstStart = now
	}
	q.jobs = append(q.jobs, job)
}

// remove forgets job, if it is in the queue.
func (q *promptQueue) remove(now protocol.Time, job *Job, hasFirstToken bool) {
	index := slices.Index(q.jobs, job)
	if index == 0 {
		// Prompts that end in the same step have been read together.
		isCached := job.Assignment.CachedTokens != 0
		if duration := now.Sub(q.firstStart); hasFirstToken && duration >= time.Millisecond && !isCached {
			if q.times == nil {
				q.times = new(promptTimes)
			}
			q.times.train(job.Size.GetPrefillTokens(), duration)
		}
		q.firstStart = now
	}
	if index >= 0 {
		q.jobs = slices.Delete(q.jobs, index, index+1)
	}
}

// getBacklog returns the estimated time that the server still needs for the prompts.
func (q *promptQueue) getBacklog(now protocol.Time) (backlog time.Duration) {
	for index, job := range q.jobs {
		duration := q.predict(job)
		if index == 0 {
			duration = max(duration-now.Sub(q.firstStart), duration/promptWaitDivisor)
		}
		backlog += duration
	}
	return backlog
}

// getCredit returns the time for which the job's next token can wait, if it counts intervalFraction of its
// TokenInterval, and false if it has no such limit.
func (w *Worker) getCredit(
	now protocol.Time,
	job *Job,
	intervalFraction float64,
) (credit time.Duration, isLimited bool) {
	interval := time.Duration(float64(job.Assignment.TokenInterval) * intervalFraction)
	if interval == 0 || !job.hasToken {
		return interval, interval != 0
	}
	tokenCount, _ := w.executor.CountTokens(now, job)
	return interval*time.Duration(tokenCount/job.getParallelism()) - now.Sub(job.start.Add(job.outcome.FirstToken)), true
}

// fitsPromptBudgets reports whether a batching server may get the job's prompt now.
func (w *Worker) fitsPromptBudgets(now protocol.Time, job *Job) bool {
	assignment := &job.Assignment
	if w.SharesSteps && assignment.Priority == protocol.PriorityBestEffort && w.hasOldUnaryJob(now) {
		return false
	} else if !w.hasBudgetedPrompt(job) {
		return true
	}
	duration, backlog := w.prompts.predict(job), w.prompts.getBacklog(now)
	if assignment.Deadline != 0 {
		maxWait := w.prompts.getMaxCreditWait(assignment.Deadline, job.Size, backlog)
		return now >= min(job.arrival.Add(maxWait), job.deadline.Add(-2*creditPollInterval)) ||
			w.hasCredit(now, 1, duration, backlog)
	}
	if assignment.MaxPromptDelay != 0 && backlog != 0 &&
		backlog+duration > min(assignment.MaxPromptDelay, maxBatchedPromptTime) {
		return false
	}
	return w.fitsUnaryBudgets(now, duration) && w.hasCredit(now, lentIntervalFraction, duration, backlog)
}

// getMaxCreditWait returns how long the prompt of a job with a deadline can wait for the streams' credits.
func (q *promptQueue) getMaxCreditWait(
	deadline time.Duration,
	size protocol.RequestSize,
	backlog time.Duration,
) time.Duration {
	duration := q.times.predict(size.GetPrefillTokens())
	if duration > deadline-deadline/promptWaitDivisor {
		return deadline // P7 does not cover it.
	}
	if q.times == nil || q.times[getPromptClass(size.GetPrefillTokens())] == 0 {
		duration *= unmeasuredPromptFactor
	}
	return min(max(deadline-deadline/delayDivisor-backlog-duration, deadline/delayDivisor), deadline/2)
}

// hasCredit reports whether every assured stream can wait for a prompt of duration that follows backlog.
func (w *Worker) hasCredit(now protocol.Time, intervalFraction float64, duration, backlog time.Duration) bool {
	for job := range w.iterateRunningAssuredJobs {
		credit, isLimited := w.getCredit(now, job, intervalFraction)
		if job.hasToken {
			credit -= backlog
		}
		if isLimited && credit < duration {
			return false
		}
	}
	return true
}

// isUnaryInTime reports whether the job is unary and can still meet its Deadline.
func (j *Job) isUnaryInTime(now protocol.Time) bool {
	return !j.Stream && now.Sub(j.arrival) < j.Assignment.Deadline
}

func (w *Worker) hasOldUnaryJob(now protocol.Time) bool {
	for job := range w.iterateRunningAssuredJobs {
		if job.isUnaryInTime(now) && now.Sub(job.arrival) > job.Assignment.Deadline/unaryAgeDivisor {
			return true
		}
	}
	return false
}

// fitsUnaryBudgets reports whether every unary job can wait for another prompt of duration.
func (w *Worker) fitsUnaryBudgets(now protocol.Time, duration time.Duration) bool {
	for job := range w.iterateRunningAssuredJobs {
		if job.isUnaryInTime(now) && job.promptDelay+duration > job.Assignment.Deadline/promptWaitDivisor {
			return false
		}
	}
	return true
}

// expectsPromptInTime reports whether a new job's prompt should start before it would preempt another, and
// within the budgets of the running jobs.
func (w *Worker) expectsPromptInTime(now protocol.Time, dispatch *protocol.Dispatch) bool {
	assignment := &dispatch.Assignment
	backlog := w.prompts.getBacklog(now)
	if tokenCount := dispatch.Size.GetPrefillTokens(); w.SharesSteps && tokenCount >= protocol.LargePromptTokens &&
		assignment.Deadline != 0 {
		// A stream's credit grows at least as fast as the prompt waits, if its steps take half of its TokenInterval.
		duration := w.prompts.times.predict(tokenCount)
		maxWait := w.prompts.getMaxCreditWait(assignment.Deadline, dispatch.Size, backlog)
		if !w.fitsUnaryBudgets(now, duration) || duration > maxWait && !w.hasCredit(now, 1, duration-maxWait, backlog) {
			return false
		}
	}
	longestBacklog := backlog // if each queued prompt waits for credits as long as it may
	for index := range deadlineQueueCount {
		for job := w.queued[index].first; job != nil; job = job.next {
			if w.hasBudgetedPrompt(job) {
				duration := w.prompts.predict(job)
				backlog += duration
				longestBacklog = max(longestBacklog, job.arrival.Add(job.Assignment.Deadline/2).Sub(now)) + duration
			}
		}
	}
	return assignment.Deadline == 0 || backlog <= assignment.Deadline/promptWaitDivisor ||
		longestBacklog <= w.prompts.getMaxWait(assignment, dispatch.Size)
}

// getMaxWait returns how long a job with a Deadline may wait for other prompts. One with CachedTokens would lose them
// on another worker, so it waits while a cache miss would still be in time. If a miss never is, it relies on a hit.
func (q *promptQueue) getMaxWait(assignment *protocol.Assignment, size protocol.RequestSize) time.Duration {
	maxWait, tokenCount := assignment.Deadline/promptWaitDivisor, size.GetPrefillTokens()
	cachedCount := min(assignment.CachedTokens, tokenCount)
	if cachedCount < protocol.LargePromptTokens {
		return maxWait
	}
	spareTime := assignment.Deadline - maxWait - q.times.predict(tokenCount)
	if spareTime < 0 {
		spareTime = q.times.predict(cachedCount)
	}
	return max(maxWait, spareTime)
}

// enforcePromptBudgets preempts the best-effort prompts that have used up an assured job's budget.
func (h *Host) enforcePromptBudgets(now protocol.Time, w *Worker) {
	if len(w.prompts.jobs) == 0 {
		return
	}
	for _, job := range slices.Clone(w.prompts.jobs) {
		if job.phase != phaseRunning {
			continue
		}
		wakeup := job.deadline
		if !job.Stream && job == w.prompts.jobs[0] { // Its first token is hidden.
			wakeup = min(wakeup, w.prompts.firstStart.Add(w.prompts.predict(job)))
			if wakeup <= now {
				w.prompts.remove(now, job, false)
				continue
			}
		}
		if job.Assignment.Priority == protocol.PriorityBestEffort && w.CancelDelay >= 0 {
			budgetEnd := w.getPromptBudgetEnd(now, job)
			// A batch of embeddings delays other prompts only by its current part.
			if budgetEnd <= now && job.Endpoint != protocol.EndpointEmbeddings {
				h.cancelJob(now, job, protocol.CodePreempted)
				continue
			}
			wakeup = min(wakeup, max(budgetEnd, now.Add(creditPollInterval)))
		}
		h.timers.Schedule(&job.timer, wakeup)
	}
}

// getPromptBudgetEnd returns when the first assured job can wait no longer for the prompt of reading.
func (w *Worker) getPromptBudgetEnd(now protocol.Time, reading *Job) protocol.Time {
	end := reading.deadline
	addFirstToken := func(job *Job) {
		deadline := job.Assignment.Deadline
		if deadline == 0 || !job.Assignment.Preempt || now.Sub(job.arrival) >= deadline {
			return
		}
		maxWait := w.prompts.getMaxWait(&job.Assignment, job.Size)
		if !job.Stream && !reading.Stream {
			// Both first tokens are hidden, so only a job that should have ended shows that the prompt has not.
			if job.Size.MaxTokens == 0 {
				return
			}
			maxWait += time.Duration(job.getMaxTokensPerSlot()-1) * slowOutputTokenTime
		}
		end = min(end, job.arrival.Add(maxWait))
	}
	for index := range deadlineQueueCount {
		for job := w.queued[index].first; job != nil; job = job.next {
			addFirstToken(job)
		}
	}
	for job := range w.iterateRunningAssuredJobs {
		if !job.hasToken && job.start >= reading.start {
			addFirstToken(job)
		} else if credit, isLimited := w.getCredit(now, job, 1); isLimited && job.hasToken {
			end = min(end, now.Add(credit))
		}
	}
	return end
}

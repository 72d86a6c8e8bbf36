package core

import (
	"maps"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A guard learns of a slowdown from completions, several execution times later. The worker sees it at the
// first overdue token of any shard's job, and then rejects the assignments that allow it. A wrong rejection
// costs one commit. The constants are measured in journal/slot-shares-and-worker-health.md.
const (
	// minTokenSampleCount completions precede the first stall check, and the means cover about maxSampleCount.
	minTokenSampleCount = 8
	maxSampleCount      = 64
	// A token is overdue at 1 + max(minExcess, excessFactor × tokenTimes.excess) times its usual time.
	minExcess    = 0.5
	excessFactor = 10
	// minOverdueSeconds keeps the jitter of timers and sockets from counting as a slowdown.
	minOverdueSeconds = 0.003
	// onsetFactor times the usual time to a first token is the age up to which a job is recent, and an alarm's duration.
	onsetFactor = 4
	// A tenant may raise alarmBurst alarms, and one more for each startsPerAlarm jobs that the worker starts.
	alarmBurst     = 2
	startsPerAlarm = 256
	// maxBytesPerToken is far above any text's. A larger body has media, whose time the size does not predict.
	maxBytesPerToken = 64
)

// tokenTimes is the usual speed of one worker. Times are in seconds.
type tokenTimes struct {
	sampleCount int32
	// The means of the time to the first token, of the prompt's size, and of the time between tokens.
	firstToken, promptTokens, interval float32
	// excess is the mean fraction by which a completion exceeds its prediction, counting 0 for an early one.
	excess float32
}

// predict returns the usual time from a job's start to its token with that number, from 1.
// It is an upper bound for any prefill time that is a constant plus a cost for each prompt token.
func (t *tokenTimes) predict(promptTokens, number uint32) float32 {
	return t.firstToken*max(float32(promptTokens)/max(t.promptTokens, 1), 1) + t.interval*float32(number-1)
}

func (t *tokenTimes) getOverdueFactor() float32 { return 1 + max(minExcess, excessFactor*t.excess) }

// train adds a completion whose first token was observed.
func (t *tokenTimes) train(promptTokens, tokenCount uint32, firstToken, execution time.Duration) {
	if firstToken <= 0 || tokenCount < 2 {
		return
	}
	first, total := float32(firstToken.Seconds()), float32(execution.Seconds())
	t.sampleCount = min(t.sampleCount+1, maxSampleCount)
	gain := 1 / float32(t.sampleCount)
	if t.sampleCount > 1 {
		ratio := max(first/t.predict(promptTokens, 1), total/t.predict(promptTokens, tokenCount))
		if limit := t.getOverdueFactor(); ratio > limit && t.sampleCount > minTokenSampleCount {
			// A lasting change of speed becomes the usual speed gradually, after the guards have measured it.
			first = first * limit / ratio
			total = total * limit / ratio
			ratio = limit
		}
		t.excess += (max(ratio-1, 0) - t.excess) * gain
	}
	t.firstToken += (first - t.firstToken) * gain
	t.promptTokens += (float32(promptTokens) - t.promptTokens) * gain
	t.interval += ((total-first)/float32(tokenCount-1) - t.interval) * gain
}

// tenantAlarms limits how often one tenant's overdue jobs make a worker count as slow. A request can delay its own
// tokens in ways that its size does not show, and that looks like the onset of a slowdown. But a slowdown is rare.
type tenantAlarms struct {
	// activeUntil is the end of the latest alarm.
	activeUntil protocol.Time
	// refilledAt is the Worker.startCount at which the tenant may again raise alarmBurst alarms.
	refilledAt int64
}

// detectSlowdown reports whether a job's next token is overdue, no later job has shown
// the usual speed, and that job's tenant may raise an alarm.
func (w *Worker) detectSlowdown(now protocol.Time) bool {
	if w.tokenTimes.sampleCount < minTokenSampleCount {
		return false
	}
	var onTimeStart protocol.Time // of the latest job that shows the usual speed, or 0
	hasOverdueJob := false
	for priority := range w.running {
		for job := w.running[priority].last; job != nil && job.start >= onTimeStart; job = job.previous {
			isOnTime, isOverdue := w.checkProgress(now, job)
			hasOverdueJob = hasOverdueJob || isOverdue
			if isOnTime {
				onTimeStart = job.start
				break
			}
		}
	}
	return hasOverdueJob && w.detectSlowdownSince(now, onTimeStart)
}

// detectSlowdownSince takes the start of the latest job with the usual speed, or 0. Beside such a job, a later
// overdue one counts only while it is recent, or if another tenant has one too.
func (w *Worker) detectSlowdownSince(now, onTimeStart protocol.Time) bool {
	var overdueJob *Job
	for priority := range w.running {
		for job := w.running[priority].last; job != nil && job.start >= onTimeStart; job = job.previous {
			if _, isOverdue := w.checkProgress(now, job); !isOverdue {
				continue
			}
			isRecent := float32(now.Sub(job.start).Seconds()) < onsetFactor*w.tokenTimes.predict(job.Size.PromptTokens, 1)
			if onTimeStart == 0 || isRecent || overdueJob != nil && overdueJob.Tenant != job.Tenant {
				isActive := w.raiseAlarm(now, job.Tenant)
				if isActive {
					return true
				}
			}
			overdueJob = job
		}
	}
	return false
}

// raiseAlarm starts an alarm if the tenant has none and is within its limit. It reports whether one is active.
func (w *Worker) raiseAlarm(now protocol.Time, tenant protocol.TenantID) (isActive bool) {
	alarms := w.alarms[tenant]
	if now < alarms.activeUntil {
		return true
	}
	refilledAt := max(alarms.refilledAt, w.startCount) + startsPerAlarm
	if refilledAt > w.startCount+alarmBurst*startsPerAlarm {
		return false
	}
	if w.alarms == nil {
		w.alarms = map[protocol.TenantID]tenantAlarms{}
	}
	maps.DeleteFunc(
		w.alarms,
		func(_ protocol.TenantID, other tenantAlarms) bool { return other.refilledAt <= w.startCount },
	)
	duration := time.Duration(onsetFactor * w.tokenTimes.firstToken * float32(time.Second))
	w.alarms[tenant] = tenantAlarms{activeUntil: now.Add(duration), refilledAt: refilledAt}
	return true
}

// checkProgress returns false twice if the job's tokens are hidden, or its first token is not yet overdue.
// A job with media is never overdue.
func (w *Worker) checkProgress(now protocol.Time, job *Job) (isOnTime, isOverdue bool) {
	tokenCount, isVisible := w.executor.CountTokens(now, job)
	if !isVisible {
		return false, false
	}
	expected := w.tokenTimes.predict(job.Size.PromptTokens, tokenCount/job.getParallelism()+1)
	elapsed := float32(now.Sub(job.start).Seconds())
	isOverdue = elapsed > max(expected*w.tokenTimes.getOverdueFactor(), expected+minOverdueSeconds)
	hasMedia := job.Size.BodyBytes >= protocol.LargeBodyBytes &&
		job.Size.BodyBytes/maxBytesPerToken > job.Size.PromptTokens
	return tokenCount > 0 && !isOverdue, isOverdue && !hasMedia
}

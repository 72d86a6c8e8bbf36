package core

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// A shard does not know other shards' jobs, so it may send a conforming job to a worker that cannot start it
// in time. The worker knows them all, and returns such a job at once instead of after its MaxWait.

// maxWaitFraction is the part of a job's MaxWait within which a slot must be expected.
const maxWaitFraction = 0.8

// jobDurations describes the execution times of a worker's recent completions.
type jobDurations struct {
	sampleCount int32
	mean        time.Duration
	// seconds and maxTokens are decayed sums over the jobs with MaxTokens.
	seconds, maxTokens float32
}

func (d *jobDurations) train(maxTokens uint32, execution time.Duration) {
	d.sampleCount = min(d.sampleCount+1, maxSampleCount)
	d.mean += (execution - d.mean) / time.Duration(d.sampleCount)
	if maxTokens != 0 {
		d.seconds += (float32(execution.Seconds()) - d.seconds) / maxSampleCount
		d.maxTokens += (float32(maxTokens) - d.maxTokens) / maxSampleCount
	}
}

// predictRemaining returns the time that a running job still needs. One without MaxTokens
// is assumed to need the mean time or, once it has run for twice that, to be half done.
func (d *jobDurations) predictRemaining(now protocol.Time, job *Job) time.Duration {
	age := now.Sub(job.start)
	if job.Size.MaxTokens == 0 || d.maxTokens == 0 {
		if age < 2*d.mean || d.sampleCount == 0 {
			return d.mean - age
		}
		return age
	}
	const maxSeconds = 1e6 // keeps the duration from overflowing
	seconds := min(float32(job.getMaxTokensPerSlot())*d.seconds/d.maxTokens, maxSeconds)
	return time.Duration(seconds*float32(time.Second)) - age
}

// expectsSlots reports whether a new assured job will probably get its slots well within its MaxWait.
func (w *Worker) expectsSlots(now protocol.Time, dispatch *protocol.Dispatch) bool {
	assignment := &dispatch.Assignment
	missingCount := w.getSlotCount(dispatch) - w.getFreeSlots()
	for index := range getQueueIndex(assignment) + 1 {
		missingCount += w.queued[index].slotCount
	}
	if missingCount <= 0 || assignment.MaxWait == 0 {
		return true
	}
	limit := time.Duration(maxWaitFraction * float64(assignment.MaxWait))
	for job := w.cancelling.first; job != nil; job = job.next {
		if w.CancelDelay >= 0 && w.CancelDelay <= limit && !job.IgnoresCancel && !job.Assignment.IsExclusive {
			missingCount -= job.SlotCount
		}
	}
	for priority := range w.running {
		for job := w.running[priority].first; job != nil && missingCount > 0; job = job.next {
			// An exclusive job may be in a prompt that cannot be cancelled.
			if !job.Assignment.IsExclusive &&
				(job.mayYieldTo(now.Add(limit), assignment) || w.durations.predictRemaining(now, job) <= limit) {
				missingCount -= job.SlotCount
			}
		}
	}
	return missingCount <= 0
}

package core

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// delayDivisor gives the part of its Deadline for which other jobs may delay a job on the worker.
const delayDivisor = 4

// mayYieldTo is the rule of preemption: it reports whether the running job yields, at now, to a waiting one.
func (j *Job) mayYieldTo(now protocol.Time, waiting *protocol.Assignment) bool {
	switch {
	case !waiting.Preempt || !j.isPreemptible():
		return false
	case j.Assignment.Priority == protocol.PriorityConforming:
		return waiting.ExcessTenant != 0 && waiting.ExcessTenant == j.Tenant && now >= j.getMinRunEnd(waiting)
	case j.Assignment.Priority == protocol.PriorityBestEffort:
		return true
	default:
		return waiting.PreemptsBorrowed && now >= j.getMinRunEnd(waiting)
	}
}

// maxExcessRunTime bounds the wait for a job of Assignment.ExcessTenant, which a long deadline could not afford.
const maxExcessRunTime = 2 * time.Second

// getMinRunEnd returns when a running assured job can first yield to waiting. A leader's ExcessTenant can result from
// outcomes that it has not read, so a job of PriorityConforming must have run longer than P7 covers for waiting.
func (j *Job) getMinRunEnd(waiting *protocol.Assignment) protocol.Time {
	if j.Assignment.Priority == protocol.PriorityConforming {
		return j.start.Add(min(waiting.Deadline*2/3, maxExcessRunTime))
	}
	return j.start.Add(j.Assignment.MinRunTime)
}

// preemptJobs cancels running jobs until enough slots are free or being freed for each queued job
// that may preempt. Slots go to the queue in order, so a job also needs the slots of those before it.
func (h *Host) preemptJobs(now protocol.Time, worker *Worker) {
	requiredSlots := 0
	for index := range queueCount - 1 {
		for job := worker.queued[index].first; job != nil; job = job.next {
			if worker.wouldPinReserve(job) {
				continue
			}
			requiredSlots += job.SlotCount
			if !job.Assignment.Preempt || now < job.arrival.Add(job.Assignment.PreemptAfter) {
				continue
			}
			for missing := requiredSlots - worker.getFreeSlots() - worker.countStoppingSlots(); missing > 0; {
				preempted, yieldingSlots := worker.findJobToPreempt(now, &job.Assignment, nil)
				if yieldingSlots < missing {
					h.scheduleAfterMinRunTime(now, job)
					return
				}
				missing -= preempted.SlotCount
				if preempted.Assignment.Priority == protocol.PriorityConforming {
					job.Assignment.ExcessTenant = 0
				}
				h.cancelJob(now, preempted, protocol.CodePreempted)
			}
		}
	}
}

// findJobToPreempt returns the job that loses least, or nil, and the slots of all jobs that yield to waiting.
// Best-effort jobs go first, then those with IsLight, the borrowed ones, and those of the ExcessTenant.
// Within a class, the loss is the slot time so far. isExempt may be nil.
func (w *Worker) findJobToPreempt(
	now protocol.Time,
	waiting *protocol.Assignment,
	isExempt func(*Job) bool,
) (best *Job, yieldingSlots int) {
	var bestClass int
	var bestLoss time.Duration
	for priority := range protocol.PriorityBestEffort + 1 {
		for job := w.running[priority].last; job != nil; job = job.previous {
			if !job.mayYieldTo(now, waiting) || isExempt != nil && isExempt(job) {
				continue
			}
			yieldingSlots += job.SlotCount
			class, runTime := 2*int(protocol.PriorityBestEffort-priority), now.Sub(job.start)
			loss := runTime * time.Duration(job.SlotCount)
			if job.Assignment.IsLight {
				class++
			}
			if best == nil || class < bestClass || class == bestClass && loss < bestLoss {
				best, bestClass, bestLoss = job, class, loss
			}
		}
	}
	return best, yieldingSlots
}

// scheduleAfterMinRunTime wakes a queued job when the next assured job yields to it.
func (h *Host) scheduleAfterMinRunTime(now protocol.Time, job *Job) {
	wakeup := job.deadline
	for priority := range protocol.PriorityBestEffort {
		for other := job.Worker.running[priority].first; other != nil; other = other.next {
			if end := other.getMinRunEnd(&job.Assignment); end > now && other.mayYieldTo(end, &job.Assignment) {
				wakeup = min(wakeup, end)
			}
		}
	}
	h.timers.Schedule(&job.timer, wakeup)
}

// countStoppingSlots returns the slots of the cancelled jobs that end within CancelDelay.
func (w *Worker) countStoppingSlots() (slotCount int) {
	for job := w.cancelling.first; job != nil; job = job.next {
		if !job.IgnoresCancel {
			slotCount += job.SlotCount + job.extraSlots
		}
	}
	return slotCount
}

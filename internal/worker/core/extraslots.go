package core

import (
	"math"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// An executor runs a batch of embeddings in parts, and widens each part with extra slots. A conforming batch claims the
// slots that it would get without best-effort jobs: none of those starts in them. They are preempted only for the width
// that its Deadline requires. Assured jobs take a claimed slot between two parts.
const (
	// The extra slots leave this fraction of the worker's slots to other jobs.
	freeSlotDivisor = 4
	// A batch preempts after this part of its PreemptAfter, because it may have waited a cancel delay for its own slot.
	claimWaitDivisor = 2
	// The required width ends a batch within this part of its remaining time. The rest covers a last, incomplete part.
	remainingTimeDivisor = 2
)

// BatchRemainder describes the inputs that a batch has not sent.
type BatchRemainder struct {
	// MaxExtraSlots is the count of extra slots that the next part can use.
	MaxExtraSlots int
	InputCount    int
	// InputTime estimates the mean time of an input in one slot.
	InputTime time.Duration
}

// ReserveExtraSlots takes slots for the next part of a running job that holds no extra slots.
// If isPending, it has taken none because more are being freed, and the executor calls it again.
func (h *Host) ReserveExtraSlots(now protocol.Time, job *Job, remainder BatchRemainder) (count int, isPending bool) {
	w := job.Worker
	limit := int(w.Slots - w.Slots/freeSlotDivisor)
	if job.mayClaimSlots(now) {
		count, isPending = h.claimSlots(now, job, remainder, limit)
	} else if w.setExtraSlots(job, 0, 0); w.GetQueueLength() == 0 {
		count = max(min(remainder.MaxExtraSlots, limit-w.usedSlots-w.unfilledClaims), 0)
	}
	w.setExtraSlots(job, count, job.claimedSlots)
	h.scheduleJobs(now, w)
	return count, isPending
}

// ReleaseExtraSlots follows a part. The job keeps its claim. Complete releases both.
func (h *Host) ReleaseExtraSlots(now protocol.Time, job *Job) {
	job.Worker.setExtraSlots(job, 0, job.claimedSlots)
	h.scheduleJobs(now, job.Worker)
}

func (j *Job) mayClaimSlots(now protocol.Time) bool {
	if j.phase != phaseRunning {
		return false
	} else if j.Assignment.Deadline != 0 {
		return now.Sub(j.arrival) < j.Assignment.Deadline
	}
	return j.Assignment.Priority == protocol.PriorityConforming
}

// countRequiredExtraSlots returns the extra slots with which a batch that continues at start meets its Deadline.
// One that cannot, or has none, requires all.
func (j *Job) countRequiredExtraSlots(start protocol.Time, remainder BatchRemainder) int {
	remainingTime := j.Assignment.Deadline - start.Sub(j.arrival)
	if remainingTime <= 0 {
		return math.MaxInt
	}
	slotTime := remainder.InputTime * time.Duration(remainder.InputCount)
	return int(remainingTimeDivisor*slotTime/remainingTime) + 1 - j.SlotCount
}

func (w *Worker) setExtraSlots(job *Job, extraSlots, claimedSlots int) {
	w.usedSlots += extraSlots - job.extraSlots
	w.unfilledClaims += max(claimedSlots-extraSlots, 0) - max(job.claimedSlots-job.extraSlots, 0)
	job.extraSlots, job.claimedSlots = extraSlots, claimedSlots
}

// claimSlots updates the job's claim, and returns the results of ReserveExtraSlots. Several batches get equal shares.
func (h *Host) claimSlots(
	now protocol.Time,
	job *Job,
	remainder BatchRemainder,
	limit int,
) (count int, isPending bool) {
	w := job.Worker
	var queuedSlots, otherClaims, otherExtraSlots int
	for index := range queueCount - 1 {
		queuedSlots += w.queued[index].slotCount
	}
	room, batchCount := limit-queuedSlots, 1
	for other := range w.iterateRunningAssuredJobs {
		room -= other.SlotCount
		if other != job && other.claimedSlots != 0 {
			otherClaims, otherExtraSlots = otherClaims+other.claimedSlots, otherExtraSlots+other.extraSlots
			batchCount++
		}
	}
	w.setExtraSlots(job, 0, max(min(remainder.MaxExtraSlots, max(room-otherClaims, room/batchCount)), 0))
	target := min(job.claimedSlots, room-otherExtraSlots)
	freeSlots := w.getFreeSlots() - queuedSlots
	requiredCount := min(job.countRequiredExtraSlots(now, remainder), target)
	if requiredCount > max(freeSlots, 0) && w.CancelDelay >= 0 &&
		now.Sub(job.arrival) >= job.Assignment.PreemptAfter/claimWaitDivisor {
		if expectedSlots := freeSlots + w.countReleasingSlots(); expectedSlots < requiredCount {
			// The required width grows until the slots are free, which must not start another preemption.
			laterCount := min(job.countRequiredExtraSlots(now.Add(job.getMaxStopTime()), remainder), target)
			h.preemptForClaims(now, job, laterCount-expectedSlots)
		}
		if remainder.InputTime >= w.CancelDelay && w.countReleasingSlots() > 0 {
			return 0, true // A narrow part would take longer than the wait.
		}
	}
	return max(min(target, freeSlots), 0), false
}

// countReleasingSlots returns the slots of stopping jobs, and the extra slots of best-effort ones.
func (w *Worker) countReleasingSlots() int {
	slotCount := w.countStoppingSlots()
	for job := w.running[protocol.PriorityBestEffort].first; job != nil; job = job.next {
		slotCount += job.extraSlots
	}
	return slotCount
}

// getMaxStopTime returns the longest cancellation of a job that j preempts for its claim.
func (j *Job) getMaxStopTime() time.Duration {
	if j.Assignment.Preempt {
		return j.Worker.CancelDelay
	}
	return j.Assignment.Deadline / delayDivisor
}

// preemptForClaims preempts best-effort jobs with missingSlots, but no stream of the job's own tenant, whose output
// would be free. Without Preempt, the CancelDelay is too long for the job, so it preempts only jobs that stop sooner.
func (h *Host) preemptForClaims(now protocol.Time, job *Job, missingSlots int) {
	assignment := job.Assignment
	assignment.Preempt = true
	isExempt := func(other *Job) bool {
		stopsInTime := job.Assignment.Preempt || other.StopsWithin != 0 && other.StopsWithin <= job.getMaxStopTime()
		return !stopsInTime || other.Stream && other.Tenant == job.Tenant
	}
	for missingSlots > 0 {
		preempted, _ := job.Worker.findJobToPreempt(now, &assignment, isExempt)
		if preempted == nil || preempted.Assignment.Priority != protocol.PriorityBestEffort {
			return
		}
		missingSlots -= preempted.SlotCount
		h.cancelJob(now, preempted, protocol.CodePreempted)
	}
}

// countUsableSlots returns the free slots in which job may start.
func (w *Worker) countUsableSlots(job *Job) int {
	if job.Assignment.Priority == protocol.PriorityBestEffort {
		return w.getFreeSlots() - w.unfilledClaims
	}
	return w.getFreeSlots()
}

package core

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// An executor runs a batch of embeddings in parts, and widens each part with extra slots. A conforming batch claims the
// slots that it would get without best-effort jobs: none of those starts in them, and they are preempted for it.
// Assured jobs take a claimed slot between two parts.
const (
	// The extra slots leave this fraction of the worker's slots to other jobs.
	freeSlotDivisor = 4
	// A batch preempts after this part of its PreemptAfter, because it may have waited a cancel delay for its own slot.
	claimWaitDivisor = 2
)

// ReserveExtraSlots takes up to maxCount slots for the next part of a running job that holds no extra slots.
// If isPending, it has taken none because more are being freed, and the executor calls it again.
func (h *Host) ReserveExtraSlots(now protocol.Time, job *Job, maxCount int) (count int, isPending bool) {
	w := job.Worker
	limit := int(w.Slots - w.Slots/freeSlotDivisor)
	if job.mayClaimSlots(now) {
		count, isPending = h.claimSlots(now, job, maxCount, limit)
	} else if w.setExtraSlots(job, 0, 0); w.GetQueueLength() == 0 {
		count = max(min(maxCount, limit-w.usedSlots-w.unfilledClaims), 0)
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

func (w *Worker) setExtraSlots(job *Job, extraSlots, claimedSlots int) {
	w.usedSlots += extraSlots - job.extraSlots
	w.unfilledClaims += max(claimedSlots-extraSlots, 0) - max(job.claimedSlots-job.extraSlots, 0)
	job.extraSlots, job.claimedSlots = extraSlots, claimedSlots
}

// claimSlots updates the job's claim, and returns the results of ReserveExtraSlots. Several batches get equal shares.
func (h *Host) claimSlots(now protocol.Time, job *Job, maxCount, limit int) (count int, isPending bool) {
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
	w.setExtraSlots(job, 0, max(min(maxCount, max(room-otherClaims, room/batchCount)), 0))
	target := min(job.claimedSlots, room-otherExtraSlots)
	if w.CancelDelay >= 0 && now.Sub(job.arrival) >= job.Assignment.PreemptAfter/claimWaitDivisor {
		requiredSlots := min(w.unfilledClaims, room-otherExtraSlots) + queuedSlots
		releasedSlots := h.preemptForClaims(now, job, requiredSlots-w.getFreeSlots())
		if releasedSlots > 0 && target > max(w.getFreeSlots()-queuedSlots, 0) {
			return 0, true
		}
	}
	return max(min(target, w.getFreeSlots()-queuedSlots), 0), false
}

// preemptForClaims preempts best-effort jobs until missingSlots are being released, and returns how many are.
func (h *Host) preemptForClaims(now protocol.Time, job *Job, missingSlots int) (releasedSlots int) {
	w := job.Worker
	releasedSlots = w.countStoppingSlots()
	for other := w.running[protocol.PriorityBestEffort].first; other != nil; other = other.next {
		releasedSlots += other.extraSlots
	}
	for releasedSlots < missingSlots {
		preempted, _ := w.findJobToPreempt(now, job)
		if preempted == nil || preempted.Assignment.Priority != protocol.PriorityBestEffort {
			break
		}
		releasedSlots += preempted.SlotCount
		h.cancelJob(now, preempted, protocol.CodePreempted)
	}
	return releasedSlots
}

// countUsableSlots returns the free slots in which job may start.
func (w *Worker) countUsableSlots(job *Job) int {
	if job.Assignment.Priority == protocol.PriorityBestEffort {
		return w.getFreeSlots() - w.unfilledClaims
	}
	return w.getFreeSlots()
}

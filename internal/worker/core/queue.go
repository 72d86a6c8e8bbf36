package core

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// The jobs with a Deadline have one queue for each assured priority. They precede the others, which have one for each.
const (
	deadlineQueueCount = int(protocol.PriorityBestEffort)
	queueCount         = deadlineQueueCount + priorityCount
)

func getQueueIndex(assignment *protocol.Assignment) int {
	if assignment.Deadline != 0 && assignment.Priority != protocol.PriorityBestEffort {
		return int(assignment.Priority)
	}
	return deadlineQueueCount + int(assignment.Priority)
}

// canStart reports whether a new job finds enough free slots, which no job ahead of it awaits.
func (w *Worker) canStart(now protocol.Time, job *Job) bool {
	for index := range getQueueIndex(&job.Assignment) + 1 {
		if w.queued[index].first != nil {
			return false
		}
	}
	return job.SlotCount <= w.countUsableSlots(job) && w.mayReadPrompt(now, job) && !w.wouldPinReserve(job) &&
		w.fitsPromptBudgets(now, job) && !w.waitsForAdapter(now, job)
}

// wouldPinReserve reports whether starting job would exceed its UnreservedSlots.
// Only the worker knows the jobs of all shards.
func (w *Worker) wouldPinReserve(job *Job) bool {
	return job.Assignment.UnreservedSlots != 0 && w.pinnedSlots+job.SlotCount > int(job.Assignment.UnreservedSlots)
}

// countSlots adds (sign 1) or removes (sign -1) the slots of a started job.
func (w *Worker) countSlots(job *Job, sign int) {
	w.usedSlots += sign * job.SlotCount
	if job.Assignment.UnreservedSlots != 0 {
		w.pinnedSlots += sign * job.SlotCount
	}
}

// submitJob starts a new job or queues it.
func (h *Host) submitJob(now protocol.Time, job *Job, body []byte) {
	worker, assignment := job.Worker, &job.Assignment
	job.deadline = now.Add(assignment.Timeout)
	if assignment.MaxWait > 0 {
		job.deadline = min(job.deadline, now.Add(assignment.MaxWait))
	}
	if worker.canStart(now, job) {
		h.startJob(now, job, body)
		return
	}
	job.buffer = append(job.buffer, body...)
	h.queuedBytes[assignment.Priority] += len(body)
	worker.queued[getQueueIndex(assignment)].pushBack(job)
	wakeup := job.deadline
	if assignment.Preempt && assignment.PreemptAfter > 0 {
		wakeup = min(wakeup, now.Add(assignment.PreemptAfter))
	}
	h.timers.Schedule(&job.timer, wakeup)
	if h.queuedBytes[assignment.Priority] > h.limits.MaxQueuedBytes {
		h.rejectJob(now, job)
	}
}

func (h *Host) dequeueJob(job *Job) {
	job.Worker.queued[getQueueIndex(&job.Assignment)].remove(job)
	h.queuedBytes[job.Assignment.Priority] -= len(job.buffer)
}

func (h *Host) startJob(now protocol.Time, job *Job, body []byte) {
	worker := job.Worker
	job.phase = phaseRunning
	job.start = now
	job.deadline = job.arrival.Add(job.Assignment.Timeout)
	job.delivery.timeoutAt = job.deadline
	job.setTimeoutMargin(job.deadline.Add(-protocol.GetTimeoutMargin(job.Assignment.Timeout)))
	job.outcome.WorkerQueue = now.Sub(job.arrival)
	worker.running[job.Assignment.Priority].pushBack(job)
	worker.countSlots(job, 1)
	worker.startCount++
	worker.recordPromptDelays(now, job)
	if worker.hasBudgetedPrompt(job) {
		worker.addPrompt(now, job)
	}
	h.Counters.Started++
	h.timers.Schedule(&job.timer, job.deadline)
	for _, target := range job.attachments {
		h.announceStart(target, job)
	}
	worker.executor.Start(now, job, body)
	job.buffer = job.buffer[:0]
}

// scheduleJobs fills the free slots from the queue, then preempts for the jobs that remain.
func (h *Host) scheduleJobs(now protocol.Time, worker *Worker) {
	h.enforcePromptBudgets(now, worker) // It may end a prompt.
	h.startQueuedJobs(now, worker)
	h.enforcePromptBudgets(now, worker)
	if worker.CancelDelay >= 0 {
		h.preemptJobs(now, worker)
	}
}

// startQueuedJobs starts jobs strictly in order: the free slots stay idle until there are enough for the first job.
// Only a job that waits for unreserved slots, its adapter or its prompt is overtaken, by those that need not.
// A best-effort prompt that lacks credit is also overtaken by shorter ones.
func (h *Host) startQueuedJobs(now protocol.Time, worker *Worker) {
	areUnreservedSlotsAwaited, isPromptAwaited := false, false
	for index := range worker.queued {
		for next := worker.queued[index].first; next != nil; {
			job := next
			next = job.next
			h.preemptAdapters(now, job)
			switch {
			case job.Assignment.UnreservedSlots != 0 && areUnreservedSlotsAwaited || worker.wouldPinReserve(job):
				areUnreservedSlotsAwaited = true
			case job.SlotCount > worker.countUsableSlots(job):
				return
			case job.deadline <= now:
				h.rejectJob(now, job)
			case worker.waitsForAdapter(now, job):
			case !worker.mayReadPrompt(now, job):
				h.scheduleAfterPrompt(now, job)
				return
			case isPromptAwaited && worker.hasBudgetedPrompt(job) && job.Assignment.Deadline == 0:
			case !worker.fitsPromptBudgets(now, job):
				isPromptAwaited = isPromptAwaited || index < queueCount-1 || len(worker.prompts.jobs) > 0
				if job.Assignment.Deadline != 0 || len(worker.prompts.jobs) == 0 {
					h.timers.Schedule(&job.timer, min(job.deadline, now.Add(creditPollInterval)))
				}
			default:
				h.dequeueJob(job)
				h.startJob(now, job, job.buffer)
			}
		}
	}
}

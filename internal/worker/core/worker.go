package core

import (
	"cmp"
	"math"
	"time"
	"unsafe"

	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Worker is one hosted worker. Its exported fields are read-only.
type Worker struct {
	protocol.Registration
	Incarnation protocol.Incarnation
	// Lease is the latest answer for Incarnation; LeasePending before the first.
	Lease protocol.Lease
	// Problem is the executor's reason while the worker is unavailable or its capacity is unconfirmed, or "".
	Problem string
	// MeasuredTokenTime is the time between a sequence's tokens as the executor measured it at its start, or 0.
	MeasuredTokenTime time.Duration

	executor   Executor
	available  bool
	registered bool
	// hasNewCancelDelay is set once CancelDelay has changed. Every later heartbeat then carries it.
	hasNewCancelDelay bool
	checks            []startCheck // one for each shard that has assigned to this incarnation
	queued            [priorityCount]jobList
	running           [priorityCount]jobList
	cancelling        jobList // phaseCancelling and phaseAborted
	storing           jobList // phaseStoring
	// usedSlots counts the slots of running and cancelling jobs, and reserved slots. It never exceeds Slots.
	usedSlots  int
	tokenTimes tokenTimes
	durations  jobDurations
	startCount int64
	alarms     map[protocol.TenantID]tenantAlarms
	// promptJob is the best-effort job whose uncancellable prompt may still be in progress, or nil.
	promptJob *Job
	// reservation is for a job of several sequences that this worker has rejected.
	reservation slotReservation
	// borrowedReservation is for one that waits for slots within its protocol.PinLimit.
	borrowedReservation slotReservation
}

// GetUsedSlots returns the count of occupied slots.
func (w *Worker) GetUsedSlots() int { return w.usedSlots }

// GetQueueLength returns the count of jobs that wait for a slot.
func (w *Worker) GetQueueLength() (length int) {
	for priority := range w.queued {
		length += w.queued[priority].length
	}
	return length
}

// Prefetch starts to load the worker's name and its first start check.
func (w *Worker) Prefetch() {
	prefetch.Value(unsafe.StringData(w.Name))
	if len(w.checks) > 0 {
		prefetch.Slice(w.checks[0].GetEntries())
	}
}

func (w *Worker) getFreeSlots() int { return int(w.Slots) - w.usedSlots }

// getSlotCount returns Job.SlotCount for the job of dispatch.
func (w *Worker) getSlotCount(dispatch *protocol.Dispatch) int {
	if dispatch.Assignment.IsExclusive {
		return int(max(w.Slots, 1))
	}
	return int(min(dispatch.Size.GetSequences(), max(w.Slots, 1), cmp.Or(dispatch.Assignment.MaxSlots, math.MaxUint32)))
}

// canStart reports whether a new job finds enough free slots, which no queued job of its priority or above awaits.
func (w *Worker) canStart(now protocol.Time, job *Job) bool {
	for priority := range job.Assignment.Priority + 1 {
		if w.queued[priority].first != nil {
			return false
		}
	}
	return job.SlotCount <= w.getFreeSlots() && w.mayReadPrompt(now, job) && !w.wouldPinReserve(now, job)
}

// SetCancelDelay replaces the worker's CancelDelay with a measurement. The next heartbeat reports it to the guards.
func (h *Host) SetCancelDelay(worker *Worker, delay time.Duration) {
	h.updateDeclaredTime(worker, &worker.CancelDelay, delay)
}

// SetPrefillTokenTime is SetCancelDelay for PrefillTokenTime.
func (h *Host) SetPrefillTokenTime(worker *Worker, tokenTime time.Duration) {
	h.updateDeclaredTime(worker, &worker.PrefillTokenTime, tokenTime)
}

// SetUnaryTokenTime is SetCancelDelay for UnaryTokenTime.
func (h *Host) SetUnaryTokenTime(worker *Worker, tokenTime time.Duration) {
	h.updateDeclaredTime(worker, &worker.UnaryTokenTime, tokenTime)
}

func (h *Host) updateDeclaredTime(worker *Worker, declared *time.Duration, measured time.Duration) {
	if measured != *declared {
		*declared = measured
		worker.hasNewCancelDelay = true
		h.heartbeatDue = true
	}
}

// getStartCheck returns a pointer that is valid until a call with another shard.
func (w *Worker) getStartCheck(shard protocol.ShardID) *startCheck {
	for index := range w.checks {
		if w.checks[index].shard == shard {
			return &w.checks[index]
		}
	}
	w.checks = append(w.checks, startCheck{shard: shard})
	return &w.checks[len(w.checks)-1]
}

// ReserveSlot takes a free slot, if there is one, for an executor's own probe.
func (h *Host) ReserveSlot(worker *Worker) bool {
	if worker.getFreeSlots() == 0 {
		return false
	}
	worker.usedSlots++
	return true
}

// ReleaseSlot returns a slot that ReserveSlot took.
func (h *Host) ReleaseSlot(now protocol.Time, worker *Worker) {
	worker.usedSlots--
	h.scheduleJobs(now, worker)
}

// submitJob starts a new job or queues it.
func (h *Host) submitJob(now protocol.Time, job *Job, body []byte) {
	worker, assignment := job.Worker, &job.Assignment
	if worker.canStart(now, job) {
		h.startJob(now, job, body)
		return
	}
	job.buffer = append(job.buffer, body...)
	h.queuedBytes[assignment.Priority] += len(body)
	worker.queued[assignment.Priority].pushBack(job)
	job.deadline = now.Add(assignment.Timeout)
	if assignment.MaxWait > 0 {
		job.deadline = min(job.deadline, now.Add(assignment.MaxWait))
	}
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
	job.Worker.queued[job.Assignment.Priority].remove(job)
	h.queuedBytes[job.Assignment.Priority] -= len(job.buffer)
}

func (h *Host) startJob(now protocol.Time, job *Job, body []byte) {
	worker := job.Worker
	job.phase = phaseRunning
	job.start = now
	job.deadline = job.arrival.Add(job.Assignment.Timeout)
	job.outcome.WorkerQueue = now.Sub(job.arrival)
	worker.running[job.Assignment.Priority].pushBack(job)
	worker.usedSlots += job.SlotCount
	worker.startCount++
	worker.releaseBorrowedReservation(job)
	worker.recordPromptDelays(now, job)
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
	h.startQueuedJobs(now, worker)
	if worker.CancelDelay >= 0 {
		h.preemptJobs(now, worker)
	}
}

// startQueuedJobs starts jobs strictly in order: the free slots stay idle until there are enough for the first job.
// Only a job that waits for its PinLimit is overtaken.
func (h *Host) startQueuedJobs(now protocol.Time, worker *Worker) {
	for priority := range worker.queued {
		for next := worker.queued[priority].first; next != nil; {
			job := next
			next = job.next
			switch {
			case worker.wouldPinReserve(now, job):
			case job.SlotCount > worker.getFreeSlots():
				return
			case job.deadline <= now:
				h.rejectJob(now, job)
			case !worker.mayReadPrompt(now, job):
				h.scheduleAfterPrompt(now, job)
				return
			default:
				h.dequeueJob(job)
				h.startJob(now, job, job.buffer)
			}
		}
	}
}

// preemptJobs cancels running jobs until enough slots are free or being freed for each queued job
// that may preempt. Slots go to the queue in order, so a job also needs the slots of those before it.
func (h *Host) preemptJobs(now protocol.Time, worker *Worker) {
	requiredSlots := 0
	for priority := range protocol.PriorityBestEffort {
		for job := worker.queued[priority].first; job != nil; job = job.next {
			if worker.wouldPinReserve(now, job) {
				continue
			}
			requiredSlots += job.SlotCount
			due := job.Assignment.Preempt && job.arrival.Add(job.Assignment.PreemptAfter) <= now
			for due && worker.getFreeSlots()+worker.countStoppingSlots() < requiredSlots {
				preempted := worker.findJobToPreempt(now, priority)
				if preempted == nil {
					h.scheduleAfterMinRunTime(now, job)
					return
				}
				h.cancelJob(now, preempted, protocol.CodePreempted)
			}
		}
	}
}

// scheduleAfterMinRunTime wakes a queued job when the next running job's MinRunTime ends.
func (h *Host) scheduleAfterMinRunTime(now protocol.Time, job *Job) {
	wakeup := job.deadline
	for other := job.Worker.running[protocol.PriorityBorrowed].first; other != nil; other = other.next {
		if end := other.start.Add(other.Assignment.MinRunTime); end > now {
			wakeup = min(wakeup, end)
		}
	}
	h.timers.Schedule(&job.timer, wakeup)
}

// countStoppingSlots returns the slots of the cancelled jobs that end within CancelDelay.
func (w *Worker) countStoppingSlots() (slotCount int) {
	for job := w.cancelling.first; job != nil; job = job.next {
		if !job.IgnoresCancel {
			slotCount += job.SlotCount
		}
	}
	return slotCount
}

// findJobToPreempt returns the most recently started job of the lowest priority below the given one, or nil.
// A job over its OutputLimit ranks just above PriorityBestEffort, and a conforming job past its DemoteAfter
// just below PriorityConforming. above is not PriorityBestEffort.
func (w *Worker) findJobToPreempt(now protocol.Time, above protocol.Priority) *Job {
	for job := w.running[protocol.PriorityBestEffort].last; job != nil; job = job.previous {
		if job.isPreemptible() {
			return job
		}
	}
	for _, priority := range [...]protocol.Priority{protocol.PriorityBorrowed, protocol.PriorityConforming} {
		for job := w.running[priority].last; job != nil; job = job.previous {
			if w.isOverOutputLimit(now, job) && job.isPreemptible() {
				return job
			}
		}
	}
	if above != protocol.PriorityConforming {
		return nil
	}
	for job := w.running[protocol.PriorityBorrowed].last; job != nil; job = job.previous {
		if now.Sub(job.start) >= job.Assignment.MinRunTime && job.isPreemptible() {
			return job
		}
	}
	for job := w.running[protocol.PriorityConforming].last; job != nil; job = job.previous {
		if job.isDemoted(now) && job.isPreemptible() {
			return job
		}
	}
	return nil
}

func (w *Worker) isOverOutputLimit(now protocol.Time, job *Job) bool {
	limit := job.Assignment.OutputLimit
	if limit.Tokens == 0 || job.Endpoint == protocol.EndpointEmbeddings {
		return false
	}
	if tokenCount, isVisible := w.executor.CountTokens(now, job); isVisible {
		return tokenCount > limit.Tokens
	}
	// A new leader has no estimate, and sends the contract's deadline as limit.Milliseconds.
	age := now.Sub(job.start)
	return limit.Milliseconds != 0 && age.Milliseconds() >= int64(limit.Milliseconds) &&
		age.Seconds() >= w.estimateOutputLimitSeconds(job)
}

// measuredTimeMargin allows for a server that is slower at a long context than when the executor measured it.
const measuredTimeMargin = 1.5

// estimateOutputLimitSeconds returns the time that a job may need to reach its OutputLimit. A server with a
// PrefillTokenTime reads one prompt at a time, so the job may wait for one like its own in every slot.
func (w *Worker) estimateOutputLimitSeconds(job *Job) float64 {
	promptSeconds := w.PrefillTokenTime.Seconds() * float64(job.Size.GetMinPromptTokens()) * float64(w.Slots)
	tokensPerSlot := float64(job.Assignment.OutputLimit.Tokens) / float64(job.getParallelism())
	return measuredTimeMargin * (promptSeconds + w.MeasuredTokenTime.Seconds()*tokensPerSlot)
}

// SetAvailable records whether the worker's executor can take work. An
// unavailable worker reports WorkerUnhealthy and rejects its queued and new jobs.
func (h *Host) SetAvailable(now protocol.Time, worker *Worker, available bool) {
	h.heartbeatDue = h.heartbeatDue || worker.available != available
	worker.available = available
	if !available {
		h.rejectQueuedJobs(now, worker)
	}
}

func (h *Host) rejectQueuedJobs(now protocol.Time, worker *Worker) {
	for priority := range worker.queued {
		for queue := &worker.queued[priority]; queue.first != nil; {
			h.rejectJob(now, queue.first)
		}
	}
}

// AbortJobs rejects the worker's queued jobs and fails the started ones at once
// with cause. Their slots stay occupied until the executor stops.
func (h *Host) AbortJobs(now protocol.Time, worker *Worker, cause protocol.Code) {
	h.rejectQueuedJobs(now, worker)
	for priority := range worker.running {
		for list := &worker.running[priority]; list.first != nil; {
			h.cancelJob(now, list.first, cause)
		}
	}
	for job := worker.cancelling.first; job != nil; job = job.next {
		h.abortJob(now, job, cause)
	}
	for worker.storing.first != nil {
		h.abortJob(now, worker.storing.first, cause)
	}
}

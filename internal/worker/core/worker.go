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
	// SharesSteps is set by an executor whose server batches the jobs, and can cancel a prompt; see promptbudget.go.
	// It must call Host.HandleFirstToken for each stream.
	SharesSteps bool
	// Adapters is set by the executor.
	Adapters AdapterLimit

	executor   Executor
	available  bool
	registered bool
	// hasNewCancelDelay is set once CancelDelay has changed. Every later heartbeat then carries it.
	hasNewCancelDelay bool
	checks            []startCheck        // one for each shard that has assigned to this incarnation
	queued            [queueCount]jobList // by Job.getQueueIndex
	running           [priorityCount]jobList
	cancelling        jobList // phaseCancelling and phaseAborted
	storing           jobList // phaseStoring
	// usedSlots counts the slots of running and cancelling jobs, and reserved slots. It never exceeds Slots.
	usedSlots int
	// unfilledClaims sums the Job.claimedSlots that their jobs do not hold.
	unfilledClaims int
	// pinnedSlots is the part of usedSlots whose jobs have Assignment.UnreservedSlots.
	pinnedSlots int
	tokenTimes  tokenTimes
	durations   jobDurations
	startCount  int64
	alarms      map[protocol.TenantID]tenantAlarms
	// promptJob is the best-effort job whose uncancellable prompt may still be in progress, or nil.
	promptJob *Job
	prompts   promptQueue
}

// GetUsedSlots returns the count of occupied slots.
func (w *Worker) GetUsedSlots() int { return w.usedSlots }

// GetQueueLength returns the count of jobs that wait for a slot.
func (w *Worker) GetQueueLength() (length int) {
	for index := range w.queued {
		length += w.queued[index].length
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
	for index := range worker.queued {
		for queue := &worker.queued[index]; queue.first != nil; {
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
	// A failure of the executor does not concern the jobs that it has finished.
	for cause != protocol.CodeWorkerError && worker.storing.first != nil {
		h.abortJob(now, worker.storing.first, cause)
	}
}

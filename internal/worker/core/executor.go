package core

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// SetCancelDelay declares a CancelDelay that the executor has measured. A Registration is
// immutable for its incarnation, so the worker fails its open jobs and registers under a new one.
func (h *Host) SetCancelDelay(now protocol.Time, worker *Worker, delay time.Duration) {
	h.AbortJobs(now, worker, protocol.CodeWorkerLost)
	worker.CancelDelay = delay
	h.renewIncarnation(worker)
}

// CompleteAndReserveSlot is Complete and then ReserveSlot, without a queued job taking the slot in between.
func (h *Host) CompleteAndReserveSlot(now protocol.Time, job *Job, completion Completion) {
	job.Worker.usedSlots++
	h.Complete(now, job, completion)
}

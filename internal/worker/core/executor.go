package core

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// CompleteAndReserveSlot is Complete and then ReserveSlot, without a queued job taking the slot in between.
func (h *Host) CompleteAndReserveSlot(now protocol.Time, job *Job, completion Completion) {
	job.Worker.usedSlots++
	h.Complete(now, job, completion)
}

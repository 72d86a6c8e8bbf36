package core

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// reservationDuration exceeds the time in which a leader assigns a rejected job to the same worker again.
const reservationDuration = 5 * time.Second

// slotReservation keeps best-effort jobs from pinning slotCount slots until expiresAt.
type slotReservation struct {
	slotCount int
	expiresAt protocol.Time
}

// updateReservation reserves the slots of a rejected conforming job of several sequences. Otherwise other shards
// would lend each slot again as it becomes free. A later assured job of that size renews the reservation.
func (w *Worker) updateReservation(now protocol.Time, dispatch *protocol.Dispatch, isRejected bool) {
	slotCount, reservation := w.getSlotCount(dispatch), &w.reservation
	if slotCount == 1 {
		return
	}
	isActive := now < reservation.expiresAt
	switch {
	case isRejected && dispatch.Assignment.Priority == protocol.PriorityConforming &&
		(!isActive || slotCount > reservation.slotCount):
		*reservation = slotReservation{slotCount, now.Add(reservationDuration)}
	case isActive && slotCount >= reservation.slotCount:
		reservation.expiresAt = now.Add(reservationDuration)
	}
}

// wouldPinReserve reports whether starting job would exceed its protocol.PinLimit, or pin the slots of
// w.reservation. Only the worker knows the jobs of all shards.
func (w *Worker) wouldPinReserve(now protocol.Time, job *Job) bool {
	if job.Assignment.PinLimit.Slots == 0 {
		return false
	}
	pinnedCount := job.SlotCount
	for _, list := range [...]*jobList{
		&w.cancelling, &w.running[protocol.PriorityBestEffort], &w.running[protocol.PriorityBorrowed],
	} {
		for other := list.first; other != nil; other = other.next {
			limit := other.Assignment.PinLimit
			if limit.Slots != 0 && (limit.Duration == 0 || now.Sub(other.start) < limit.Duration) {
				pinnedCount += other.SlotCount
			}
		}
	}
	if job.Assignment.Priority == protocol.PriorityBestEffort && now < w.reservation.expiresAt &&
		pinnedCount+w.reservation.slotCount > int(w.Slots) {
		return true
	}
	return pinnedCount > int(job.Assignment.PinLimit.Slots)
}

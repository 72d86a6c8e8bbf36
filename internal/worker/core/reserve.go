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
// A borrowed job that would exceed its protocol.PinLimit reserves its slots within that limit.
func (w *Worker) updateReservation(now protocol.Time, dispatch *protocol.Dispatch, isRejected bool) {
	slotCount, reservation := w.getSlotCount(dispatch), &w.reservation
	if slotCount == 1 {
		return
	}
	if limit := int(dispatch.Assignment.PinLimit.Slots); slotCount <= limit && w.countPinnedSlots(now)+slotCount > limit &&
		(now >= w.borrowedReservation.expiresAt || slotCount >= w.borrowedReservation.slotCount) {
		w.borrowedReservation = slotReservation{slotCount, now.Add(reservationDuration)}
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

// releaseBorrowedReservation ends w.borrowedReservation if job, which starts, takes its slots.
func (w *Worker) releaseBorrowedReservation(job *Job) {
	if job.Assignment.Priority == protocol.PriorityBorrowed && job.Assignment.PinLimit.Slots != 0 &&
		job.SlotCount >= w.borrowedReservation.slotCount {
		w.borrowedReservation = slotReservation{}
	}
}

// countPinnedSlots returns the slots that count toward a protocol.PinLimit.
func (w *Worker) countPinnedSlots(now protocol.Time) (pinnedCount int) {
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
	return pinnedCount
}

// wouldPinReserve reports whether starting job would exceed its protocol.PinLimit, or pin the slots of
// a reservation. Only the worker knows the jobs of all shards.
func (w *Worker) wouldPinReserve(now protocol.Time, job *Job) bool {
	limit := int(job.Assignment.PinLimit.Slots)
	if limit == 0 {
		return false
	}
	if job.Assignment.Priority == protocol.PriorityBestEffort {
		if now < w.borrowedReservation.expiresAt {
			limit -= w.borrowedReservation.slotCount
		}
		if now < w.reservation.expiresAt {
			limit = min(limit, int(w.Slots)-w.reservation.slotCount)
		}
	}
	return w.countPinnedSlots(now)+job.SlotCount > limit
}

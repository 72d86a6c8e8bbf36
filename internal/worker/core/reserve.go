package core

import "github.com/floorguard/floorguard/internal/net/protocol"

// wouldPinReserve reports whether starting job would exceed its protocol.PinLimit. Only the worker knows
// the jobs of all shards.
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
	return pinnedCount > int(job.Assignment.PinLimit.Slots)
}

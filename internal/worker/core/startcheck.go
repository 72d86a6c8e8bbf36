package core

import (
	"cmp"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// startCheck fences the assignments of one shard on one worker incarnation. It
// is independent of the result cache, so no eviction can let an assignment start twice.
type startCheck struct {
	shard     protocol.ShardID
	watermark protocol.AssignmentID
	// entries has every known assignment at or above watermark, in ascending order.
	entries []assignmentEntry
}

type assignmentEntry struct {
	id      protocol.AssignmentID
	job     *Job // nil once the state is final
	state   protocol.JobState
	outcome protocol.Outcome
}

func (s *startCheck) search(id protocol.AssignmentID) (index int, found bool) {
	return slices.BinarySearchFunc(s.entries, id, func(entry assignmentEntry, id protocol.AssignmentID) int {
		return cmp.Compare(entry.id, id)
	})
}

// getEntry returns the entry of id, which must be at or above the watermark. An
// unknown assignment is inserted as rejected. The pointer is valid until the next insertion.
func (s *startCheck) getEntry(id protocol.AssignmentID) (entry *assignmentEntry, inserted bool) {
	index, found := s.search(id)
	if !found {
		s.entries = slices.Insert(s.entries, index, assignmentEntry{id: id, state: protocol.JobRejected})
	}
	return &s.entries[index], !found
}

// raiseWatermark forgets the assignments below watermark. Their tickets are
// closed, so a job that is still open among them is rejected or aborted.
func (h *Host) raiseWatermark(now protocol.Time, check *startCheck, watermark protocol.AssignmentID) {
	check.watermark = max(check.watermark, watermark)
	count := 0
	for ; count < len(check.entries) && check.entries[count].id < watermark; count++ {
		if job := check.entries[count].job; job != nil && job.phase == phaseQueued {
			h.rejectJob(now, job)
		} else if job != nil {
			h.abortJob(now, job, protocol.CodeWorkerLost)
		}
	}
	// A short remainder is moved, which reuses the array; a long one is resliced, which is O(1).
	if len(check.entries) <= 16*count {
		check.entries = slices.Delete(check.entries, 0, count)
	} else {
		check.entries = check.entries[count:]
	}
}

package dispatch

import "math/bits"

// setMask selects worker sets. Each set holds the workers of a pool that can
// take some kind of job, so that placement is a search for a set bit.
type setMask uint16

const (
	// setFree workers have a free slot.
	setFree setMask = 1 << iota
	// setPromptRoom workers also have worker.hasRoomForPrompt.
	setPromptRoom
	// setQueueable workers have no free slot, but room in the queue that hides the commit delay.
	setQueueable
	// setPinnable workers are in one of those two, and can preempt any job or have room in this shard's part of
	// their unreserved slots.
	setPinnable
	// setYielding workers have a slot that is free, or that a best-effort job releases in time.
	setYielding
	// setOverdue and setClaimable extend that to the jobs of rankOverdue, and then to those of rankBorrowed.
	setOverdue
	setClaimable
	// setBacklog workers can queue an assured job behind other assured jobs.
	setBacklog
	// setOtherShard workers have slots of another shard, which an assured job can preempt or wait for.
	setOtherShard
	// setNormal workers are in stateNormal.
	setNormal
	// setSlow workers are slow and have room.
	setSlow
	// setUnavailable workers are unreachable or silent, and have a free slot.
	setUnavailable
	// setTrial and setAssuredTrial workers are due for a job that measures them again.
	setTrial
	setAssuredTrial
	setCount = iota
)

// workerSets is one bitmap for each set, indexed by worker.position.
type workerSets struct {
	words    [setCount][]uint64
	sizes    [setCount]int32
	nonEmpty setMask
}

func newWorkerSets(workerCount int) (sets workerSets) {
	for set := range sets.words {
		sets.words[set] = make([]uint64, (workerCount+63)/64)
	}
	return sets
}

// update changes the membership of the worker at position from previous to current.
func (s *workerSets) update(position int32, previous, current setMask) {
	for changed := previous ^ current; changed != 0; changed &= changed - 1 {
		set := bits.TrailingZeros16(uint16(changed))
		s.words[set][position>>6] ^= 1 << (position & 63)
		if current&(1<<set) != 0 {
			s.sizes[set]++
			s.nonEmpty |= 1 << set
		} else {
			s.sizes[set]--
			if s.sizes[set] == 0 {
				s.nonEmpty &^= 1 << set
			}
		}
	}
}

// findNext returns the first position at or cyclically after start that is in set, which is not empty.
func (s *workerSets) findNext(set setMask, start int) int {
	words := s.words[bits.TrailingZeros16(uint16(set))]
	index := start >> 6
	word := words[index] >> (start & 63) << (start & 63)
	for word == 0 {
		index++
		if index == len(words) {
			index = 0
		}
		word = words[index]
	}
	return index<<6 + bits.TrailingZeros64(word)
}

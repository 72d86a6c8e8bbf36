package dispatch

import "math/bits"

// setMask selects worker sets. Each set holds the workers of a pool that can
// take some kind of job, so that placement is a search for a set bit.
type setMask uint16

// Each of the first three sets has a twin, one bit higher, for non-preemptive workers.
const (
	// setFree workers have a free slot.
	setFree setMask = 1 << iota
	setFreeNonPreemptive
	// setQueueable workers have no free slot, but room in the queue that hides the commit delay.
	setQueueable
	setQueueableNonPreemptive
	// setYielding workers have a slot that a best-effort job releases in time.
	setYielding
	setYieldingNonPreemptive
	// setClaimable workers have a slot that a best-effort or borrowed job releases in time.
	setClaimable
	// setBacklog workers can queue a conforming job behind other conforming jobs.
	setBacklog
	// setOtherShard workers have slots of another shard, which a conforming job can preempt or wait for.
	setOtherShard
	// setOtherShardIdle workers are non-preemptive, and have slots of another shard that seem idle.
	setOtherShardIdle
	// setLendable workers have room in their worker.lendable slots.
	setLendable
	// setSlow workers are slow and have room.
	setSlow
	// setUnavailable workers are unreachable or silent, and have a free slot.
	setUnavailable
	// setTrial and setAssuredTrial workers are due for a job that measures them again.
	setTrial
	setAssuredTrial
	setCount = iota

	nonPreemptiveSets = setFreeNonPreemptive | setQueueableNonPreemptive | setYieldingNonPreemptive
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

// findNext returns the first position at or cyclically after start that is in
// mask, which must select one or two sets that are not all empty.
func (s *workerSets) findNext(mask setMask, start int) int {
	first, second := s.words[bits.TrailingZeros16(uint16(mask))], s.words[bits.Len16(uint16(mask))-1]
	index := start >> 6
	word := (first[index] | second[index]) >> (start & 63) << (start & 63)
	for word == 0 {
		index++
		if index == len(first) {
			index = 0
		}
		word = first[index] | second[index]
	}
	return index<<6 + bits.TrailingZeros64(word)
}

package ledger

import "slices"

// slotIndex is a chained hash table of positions in a slice. The caller compares the elements of a chain.
// It is several times faster than a map, because it is small enough to stay in the CPU's cache.
type slotIndex struct {
	heads []int32 // by hash; each is a slot, or noSlot
	next  []int32 // by slot
}

const (
	noSlot = -1
	// headsPerSlot keeps most chains empty, so that a miss reads no ticket.
	headsPerSlot = 4
)

// newSlotIndex returns an empty index for slotCount slots, which must be a power of two.
func newSlotIndex(slotCount int) slotIndex {
	return slotIndex{heads: slices.Repeat([]int32{noSlot}, headsPerSlot*slotCount), next: make([]int32, slotCount)}
}

func (x *slotIndex) clone() slotIndex { return slotIndex{slices.Clone(x.heads), slices.Clone(x.next)} }

func (x *slotIndex) getHead(hash uint64) *int32 { return &x.heads[hash&uint64(len(x.heads)-1)] }

// add inserts slot. One beyond the capacity requires that all lower slots are in use, since it indexes them again.
func (x *slotIndex) add(hash uint64, slot int32, hashSlot func(int32) uint64) {
	if int(slot) == len(x.next) {
		*x = newSlotIndex(2 * len(x.next))
		for lower := range slot {
			x.insert(hashSlot(lower), lower)
		}
	}
	x.insert(hash, slot)
}

func (x *slotIndex) insert(hash uint64, slot int32) {
	head := x.getHead(hash)
	x.next[slot], *head = *head, slot
}

func (x *slotIndex) remove(hash uint64, slot int32) {
	link := x.getHead(hash)
	for *link != slot {
		link = &x.next[*link]
	}
	*link = x.next[slot]
}

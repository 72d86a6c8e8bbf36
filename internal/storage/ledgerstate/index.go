package ledgerstate

import "slices"

// hashIndex is a chained hash table of indexes in a slice. The caller compares the elements of a chain.
// It is several times faster than a map, because it is small enough to stay in the CPU's cache.
type hashIndex struct {
	heads []int32 // by hash; each is an index, or noIndex
	next  []int32 // by index
}

const (
	noIndex = -1
	// headsPerElement keeps most chains empty, so that a miss reads no ticket.
	headsPerElement = 4
)

// newHashIndex returns an empty table for capacity elements, which must be a power of two.
func newHashIndex(capacity int) hashIndex {
	return newIndexWithHeads(capacity, headsPerElement*capacity)
}

// newIndexWithHeads is newHashIndex with headCount chains, a power of two. Growth keeps their ratio to capacity.
func newIndexWithHeads(capacity, headCount int) hashIndex {
	return hashIndex{heads: slices.Repeat([]int32{noIndex}, headCount), next: make([]int32, capacity)}
}

func (x *hashIndex) clone() hashIndex { return hashIndex{slices.Clone(x.heads), slices.Clone(x.next)} }

func (x *hashIndex) getHead(hash uint64) *int32 { return &x.heads[hash&uint64(len(x.heads)-1)] }

// add inserts index. One beyond the capacity requires that all lower indexes are in use, since it inserts them again.
func (x *hashIndex) add(hash uint64, index int32, hashElement func(int32) uint64) {
	if int(index) == len(x.next) {
		*x = newIndexWithHeads(2*len(x.next), 2*len(x.heads))
		for lower := range index {
			x.insert(hashElement(lower), lower)
		}
	}
	x.insert(hash, index)
}

func (x *hashIndex) insert(hash uint64, index int32) {
	head := x.getHead(hash)
	x.next[index], *head = *head, index
}

func (x *hashIndex) remove(hash uint64, index int32) {
	link := x.getHead(hash)
	for *link != index {
		link = &x.next[*link]
	}
	*link = x.next[index]
}

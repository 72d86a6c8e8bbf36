package archive

import (
	"fmt"
	"slices"

	"github.com/floorguard/floorguard/internal/base/prefetch"
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

const (
	// partitionBits divides a generation into parts of about 15 entries, which a counting sort puts in order.
	partitionBits = 14
	// indexMask covers the bits that a hash position leaves for an entry's index.
	indexMask = 1<<(64-positionBits) - 1
	// entryPrefetchDistance is how many entries ahead writeEntries loads.
	entryPrefetchDistance = 8
)

// entrySorter puts a generation's entries in hash order. It sorts their indexes, since a copy of the entries
// would grow every replica's heap at the same moment (journal/eviction-spikes.md).
type entrySorter struct {
	// order has each entry's hash position, then the complement of its index, so the latest of equal keys is first.
	order []uint64
	// starts has the offset of each partition in order, and then the end of the last.
	starts [1<<partitionBits + 1]uint32
	record []byte
}

func getPartition(position uint64) uint64 { return position >> (64 - partitionBits) }

func (s *entrySorter) sortEntries(table *requestid.Table, seed uint64) {
	clear(s.starts[:])
	for entry := range table.All() {
		s.starts[getPartition(hashKey(entry.Key[:], seed).position)]++
	}
	for partition := 1; partition < len(s.starts); partition++ {
		s.starts[partition] += s.starts[partition-1]
	}
	s.order = slices.Grow(s.order[:0], table.Len())[:table.Len()]
	for index := range uint32(table.Len()) {
		position := hashKey(table.GetEntry(index).Key[:], seed).position
		start := &s.starts[getPartition(position)]
		*start--
		s.order[*start] = position | uint64(^index&indexMask)
	}
	for partition := range len(s.starts) - 1 {
		slices.Sort(s.order[s.starts[partition]:s.starts[partition+1]])
	}
}

func (s *entrySorter) writeEntries(output *runWriter, table *requestid.Table, seed uint64) error {
	if table.Len() > indexMask {
		return fmt.Errorf("a generation has %d entries, expected at most %d", table.Len(), indexMask)
	}
	s.sortEntries(table, seed)
	getEntry := func(item uint64) *requestid.Entry { return table.GetEntry(uint32(^item & indexMask)) }
	for index, item := range s.order {
		if later := index + entryPrefetchDistance; later < len(s.order) {
			prefetch.Value(getEntry(s.order[later]))
		}
		entry := getEntry(item)
		encoder := codec.NewEncoder(append(append(s.record[:0], entry.Key[:]...), 0))
		entry.CodeValue(&encoder)
		s.record = encoder.GetBuffer()
		s.record[keyBytes] = byte(len(s.record) - keyBytes - 1)
		if err := output.add(hashKey(entry.Key[:], seed), s.record); err != nil {
			return err
		}
	}
	return nil
}

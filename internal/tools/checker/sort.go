package checker

import (
	"cmp"
	"slices"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// sortByBits sorts values stably by their bits from low to high-1, with a radix sort. scratch has the same length.
func sortByBits[T uint32 | uint64](values, scratch []T, low, high int) {
	source, target := values, scratch
	for shift := low; shift < high; shift += 8 {
		var offsets [256]int
		for _, value := range source {
			offsets[uint8(value>>shift)]++
		}
		total := 0
		for digit, count := range offsets {
			offsets[digit] = total
			total += count
		}
		for _, value := range source {
			offset := &offsets[uint8(value>>shift)]
			target[*offset] = value
			*offset++
		}
		source, target = target, source
	}
	copy(values, source)
}

func sortDurations(values []uint32) { sortByBits(values, make([]uint32, len(values)), 0, 32) }

func compareKeys(a, b history.Key) int {
	if a.Request != b.Request {
		return cmp.Compare(a.Request, b.Request)
	}
	return cmp.Compare(a.Tenant, b.Tenant)
}

// recordSorter sorts the records of one partition at a time, and reuses its memory.
type recordSorter[T any] struct {
	// A position has the low half of a request number above the index of its record.
	positions, scratch []uint64
	sorted             []T
}

// sortRecords returns the records in stable order of key and time. The result is valid until the next call.
func (s *recordSorter[T]) sortRecords(kind *recordKind[T], records []T) []T {
	const indexBits = 32
	s.positions = s.positions[:0]
	for index := range records {
		key, _ := kind.getOrder(&records[index])
		s.positions = append(s.positions, key.Request<<indexBits|uint64(index))
	}
	s.scratch = slices.Grow(s.scratch[:0], len(records))[:len(records)]
	sortByBits(s.positions, s.scratch, indexBits, indexBits+maxPartitionBits)
	s.sorted = s.sorted[:0]
	for _, position := range s.positions {
		s.sorted = append(s.sorted, records[uint32(position)])
	}
	// One request number has few records, so an insertion sort completes the order.
	for next := range s.sorted {
		for index := next; index > 0 && s.positions[index-1]>>indexBits == s.positions[index]>>indexBits; index-- {
			previousKey, previousTime := kind.getOrder(&s.sorted[index-1])
			key, time := kind.getOrder(&s.sorted[index])
			if previousKey.Tenant < key.Tenant || previousKey.Tenant == key.Tenant && previousTime <= time {
				break
			}
			s.sorted[index-1], s.sorted[index] = s.sorted[index], s.sorted[index-1]
		}
	}
	return s.sorted
}

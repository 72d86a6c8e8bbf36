// Package prefetch asks the processor to load memory into its cache, without waiting for it.
// A miss costs as much as 500 instructions, and an ordinary load stalls the instructions
// behind it (journal/guard-throughput.md).
package prefetch

import "unsafe"

// Value starts to load every cache line of *value. It has no other effect, and value may be nil.
func Value[T any](value *T) { loadLines(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// maxSliceBytes bounds a prefetch. The processor detects a longer sequential read by itself.
const maxSliceBytes = 1024

// Slice is Value for the first elements of a slice.
func Slice[T any](elements []T) {
	if len(elements) > 0 {
		loadLines(unsafe.Pointer(&elements[0]), min(uintptr(len(elements))*unsafe.Sizeof(elements[0]), maxSliceBytes))
	}
}

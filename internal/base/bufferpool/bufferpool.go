// Package bufferpool reuses large, short-lived buffers. A new megabyte costs more than copying it does:
// it is zeroed, often takes page faults, and starts a garbage collection on a small heap.
package bufferpool

import (
	"math/bits"
	"slices"
	"strings"
	"sync"
	"unsafe"
)

// MinBytes is the least capacity that is pooled.
const MinBytes = 8 << 10

// pools is indexed by the base-2 logarithm of a buffer's capacity.
var pools [bits.UintSize]sync.Pool

// Allocate returns an empty buffer whose capacity of byteCount has arbitrary contents. It is for a buffer that is
// kept, so it does not round up. Clearing a large one would be a pass over memory outside the processor's cache.
func Allocate(byteCount int) []byte {
	if byteCount < MinBytes {
		return make([]byte, 0, byteCount)
	}
	var builder strings.Builder // No other allocation of the standard library skips the clearing.
	builder.Grow(byteCount)
	builder.WriteByte(0)
	return unsafe.Slice(unsafe.StringData(builder.String()), byteCount)[:0]
}

// Grow is slices.Grow. It may Release buffer, so no other slice of that may be in use.
// The added capacity has arbitrary contents.
func Grow(buffer []byte, byteCount int) []byte {
	length := len(buffer) + byteCount
	if length <= cap(buffer) || length < MinBytes {
		return slices.Grow(buffer, byteCount)
	}
	class := bits.Len(uint(length - 1))
	var grown []byte
	if pooled, found := pools[class].Get().(*[]byte); found {
		grown = *pooled
	} else {
		grown = Allocate(1 << class)
	}
	grown = append(grown, buffer...)
	Release(buffer)
	return grown
}

// Release takes a buffer whose whole capacity is no longer in use. It ignores a capacity that Grow does not pool.
func Release(buffer []byte) {
	if capacity := uint(cap(buffer)); capacity >= MinBytes && bits.OnesCount(capacity) == 1 {
		empty := buffer[:0]
		pools[bits.TrailingZeros(capacity)].Put(&empty)
	}
}

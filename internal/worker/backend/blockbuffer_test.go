package backend

import (
	"runtime"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The runtime preempts a goroutine at a function's entry, and never within a copy. So a loop that copies without a call
// of its own blocks a garbage collection, and with it every goroutine. A fault in the copy shows which function made it.
func TestJoinCopiesEachBlockInACallThatCanBePreempted(t *testing.T) {
	for _, byteCount := range []int{4 << 10, 2 * maxCopyBytes} {
		unreadable, err := unix.Mmap(-1, 0, byteCount, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
		require.NoError(t, err)
		var buffer blockBuffer
		buffer.addBlock(unreadable)
		copier := findFaultingFrame(func() { buffer.joinBlocks() })
		require.NoError(t, unix.Munmap(unreadable))
		require.True(t, strings.HasSuffix(copier.Function, ".appendStep"), "%q copies %d bytes", copier.Function, byteCount)
		require.NotNil(t, copier.Func, "appendStep is inlined")
	}
}

// findFaultingFrame returns the innermost frame outside the runtime at the memory fault of run, or a zero frame.
func findFaultingFrame(run func()) (found runtime.Frame) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		counters := make([]uintptr, 16)
		frames := runtime.CallersFrames(counters[:runtime.Callers(2, counters)])
		for hasMore := recover() != nil; hasMore; {
			if found, hasMore = frames.Next(); !strings.HasPrefix(found.Function, "runtime.") {
				return
			}
		}
	}()
	run()
	return found
}

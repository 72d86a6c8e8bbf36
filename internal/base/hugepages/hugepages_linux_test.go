package hugepages

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// isAdvised reports whether the mapping that contains address has the flag of MADV_HUGEPAGE.
func isAdvised(t *testing.T, address uintptr) bool {
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	containsAddress := false
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil {
			containsAddress = start <= address && address < end
		} else if containsAddress && strings.HasPrefix(line, "VmFlags:") {
			return strings.Contains(line, " hg")
		}
	}
	return false
}

func TestLaterAllocationsAreAdvised(t *testing.T) {
	if mode, _ := os.ReadFile(modePath); !strings.Contains(string(mode), "[madvise]") {
		t.Skipf("%s is %q, so the heap needs no advice", modePath, mode)
	}
	// A range that starts in freed memory is not known to be zero, and clearing it would make all of it resident.
	runtime.KeepAlive(make([]byte, 8<<20))
	runtime.GC()
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &before))
	require.NoError(t, AdviseHeap())
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &after))
	require.Less(t, int(after.Maxrss-before.Maxrss), 64<<10, "growth of the resident memory in KiB")

	allocated := make([]byte, 32<<20)
	require.True(t, isAdvised(t, uintptr(unsafe.Pointer(&allocated[len(allocated)-1]))))
}

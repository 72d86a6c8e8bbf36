package heapmemory

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"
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

func readResidentBytes(t *testing.T) int {
	statistics, err := os.ReadFile("/proc/self/statm")
	require.NoError(t, err)
	var totalPages, residentPages int
	_, err = fmt.Sscan(string(statistics), &totalPages, &residentPages)
	require.NoError(t, err)
	return residentPages * os.Getpagesize()
}

func TestOnlyABusyHeapGetsHeadroom(t *testing.T) {
	if err := (addressRange{}).adviseKernel(unix.MADV_POPULATE_WRITE); err != nil {
		t.Skipf("the kernel lacks MADV_POPULATE_WRITE: %v", err)
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(minHeadroomCores))
	initialBytes := readResidentBytes(t)
	require.NoError(t, PrepareHeap(t.Context()))
	time.Sleep(3 * populateInterval)
	require.Less(t, readResidentBytes(t)-initialBytes, minBusyHeapBytes)

	allocated := bytes.Repeat([]byte{1}, minBusyHeapBytes)
	require.Eventually(t, func() bool { return readResidentBytes(t) >= minBusyHeapBytes+headroomBytes },
		30*time.Second, populateInterval)
	require.Equal(t, len(allocated), bytes.Count(allocated, []byte{1}))
	if mode, _ := os.ReadFile(hugePageModePath); strings.Contains(string(mode), "[madvise]") {
		require.True(t, isAdvised(t, uintptr(unsafe.Pointer(&allocated[len(allocated)-1]))))
	}
	runtime.KeepAlive(allocated)
}

package heapmemory

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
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

func TestHeadroomNeedsFourCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for coreCount, isExpected := range map[int]bool{3: false, 4: true} {
		runtime.GOMAXPROCS(coreCount)
		// The goroutine that maintains the headroom inherits the label.
		label := fmt.Sprintf("headroom-with-%d-cores", coreCount)
		ctx := blockingContext{t.Context()}
		pprof.Do(t.Context(), pprof.Labels("test", label), func(context.Context) { require.NoError(t, PrepareHeap(ctx)) })
		var profile strings.Builder
		require.NoError(t, pprof.Lookup("goroutine").WriteTo(&profile, 1))
		require.Equal(t, isExpected, strings.Contains(profile.String(), label), "%d cores", coreCount)
	}
}

// blockingContext blocks each caller of Done until the context ends, so that it populates no memory and cannot exit.
type blockingContext struct{ context.Context }

func (c blockingContext) Done() <-chan struct{} {
	<-c.Context.Done()
	return c.Context.Done()
}

package heapmemory

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"time"
	"unsafe"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"

	"github.com/floorguard/floorguard/internal/base/wait"
)

const (
	hugePageModePath = "/sys/kernel/mm/transparent_hugepage/enabled"
	// The range is at most the machine's or the cgroup's memory over memoryDivisor, so it cannot exhaust that.
	maxRangeBytes = 1 << 30
	memoryDivisor = 4

	// Only a heap of minBusyHeapBytes gets headroom, so an idle process stays small.
	// headroomBytes covers a follower that starts to lead at 180,000 requests/s.
	minBusyHeapBytes = 64 << 20
	headroomBytes    = 256 << 20
	populateInterval = 100 * time.Millisecond
	// Populating the headroom can take 1 s of CPU time, just when a backlog has grown the heap. With fewer than
	// minHeadroomCores, a guard would lack that time for the backlog.
	minHeadroomCores = 4
	// populateStepBytes is one huge page, because the call delays the process's calls of mmap.
	populateStepBytes = 2 << 20
)

// addressRange is the part of the address space into which the heap grows next.
type addressRange struct{ start, length uintptr }

// PrepareHeap requests huge pages for the heap, and keeps memory resident ahead of its growth until ctx ends.
// Call it once, at the start of the process and after setting GOMAXPROCS. GODEBUG=disablethp=1 turns both off.
func PrepareHeap(ctx context.Context) error {
	if strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") {
		return nil
	}
	memoryBytes, err := memlimit.FromSystem()
	if err != nil {
		return fmt.Errorf("read the machine's memory size: %w", err)
	}
	if groupBytes, err := memlimit.FromCgroup(); err == nil {
		memoryBytes = min(memoryBytes, groupBytes)
	}
	heap := reserveRange(int(min(memoryBytes/memoryDivisor, maxRangeBytes)))
	if runtime.GOMAXPROCS(0) >= minHeadroomCores {
		go heap.maintainHeadroom(ctx)
	}
	// The other modes either use huge pages without advice, or never.
	if mode, _ := os.ReadFile(hugePageModePath); strings.Contains(string(mode), "[madvise]") {
		return heap.adviseKernel(unix.MADV_HUGEPAGE)
	}
	return nil
}

// reserveRange allocates and frees one object. The runtime never unmaps its heap, and allocates from the lowest
// free address, so later objects fill that range from its start.
func reserveRange(byteCount int) addressRange {
	defer debug.FreeOSMemory()
	var builder strings.Builder // Unlike make, it does not clear the memory, which would make it resident.
	builder.Grow(byteCount)
	builder.WriteByte(0)
	return addressRange{uintptr(unsafe.Pointer(unsafe.StringData(builder.String()))), uintptr(byteCount)}
}

func (r addressRange) adviseKernel(advice uintptr) error {
	pageOffset := r.start % uintptr(os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MADVISE, r.start-pageOffset, r.length, advice); errno != 0 {
		return os.NewSyscallError("madvise", errno)
	}
	return nil
}

// maintainHeadroom ends at the first error: a kernel before 5.14 lacks the advice, and others fail without memory.
func (r addressRange) maintainHeadroom(ctx context.Context) {
	goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	for wait.Sleep(ctx, populateInterval) {
		metrics.Read(goal)
		goalBytes := goal[0].Value.Uint64()
		if goalBytes < minBusyHeapBytes {
			continue
		}
		// The runtime may have returned pages anywhere below the goal. The advice changes no content.
		end := uintptr(min(goalBytes+headroomBytes, uint64(r.length)))
		for offset := uintptr(0); offset+populateStepBytes <= end; offset += populateStepBytes {
			step := addressRange{r.start + offset, populateStepBytes}
			if err := step.adviseKernel(unix.MADV_POPULATE_WRITE); err != nil {
				return
			}
		}
	}
}

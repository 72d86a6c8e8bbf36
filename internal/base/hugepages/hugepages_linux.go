package hugepages

import (
	"os"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	modePath = "/sys/kernel/mm/transparent_hugepage/enabled"
	// The advised range is address space without memory. The kernel may refuse a mapping near the size of the
	// machine's memory, which would end the process, so the range is at most that size over memoryDivisor.
	maxAdvisedBytes = 2 << 30
	memoryDivisor   = 8
)

// AdviseHeap makes the kernel use huge pages for the heap's next growth, if it uses them only on request.
// Call it once, at the start of the process. GODEBUG=disablethp=1 turns it off.
func AdviseHeap() error {
	mode, _ := os.ReadFile(modePath) // A kernel without the file has no transparent huge pages.
	if !strings.Contains(string(mode), "[madvise]") || strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") {
		return nil
	}
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return os.NewSyscallError("sysinfo", err)
	}
	// The runtime never unmaps its heap, and allocates from the lowest free address. So later objects reuse the
	// range of this one, which keeps the advice.
	defer debug.FreeOSMemory()
	memoryBytes := float64(system.Totalram) * float64(system.Unit)
	advised := allocateUntouched(int(min(memoryBytes/memoryDivisor, maxAdvisedBytes)))
	return os.NewSyscallError("madvise", unix.Madvise(advised, unix.MADV_HUGEPAGE))
}

// allocateUntouched returns uninitialized memory. make can clear its result, so that all of it becomes resident.
func allocateUntouched(byteCount int) []byte {
	var builder strings.Builder
	builder.Grow(byteCount)
	builder.WriteByte(0)
	return unsafe.Slice(unsafe.StringData(builder.String()), byteCount)
}

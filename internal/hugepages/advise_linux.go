package hugepages

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// AdviseHeap asks for huge pages for the next byteCount bytes of heap growth. It allocates and frees
// that range without touching it: the advice stays with the addresses, which the runtime reuses first.
// Call it at startup, while the heap has no freed range that large, which the runtime would zero.
func AdviseHeap(byteCount int) {
	_ = unix.Madvise(make([]byte, byteCount), unix.MADV_HUGEPAGE) // A kernel without huge pages refuses.
	debug.FreeOSMemory()
}

package gateway

import (
	"os"
	"runtime"
)

// touchHeap leaves byteCount of free, resident memory in the heap. The requests up to the first garbage collection
// would otherwise take a page fault for every two, which costs as much as a request where a
// hypervisor supplies the page.
func touchHeap(byteCount int) {
	memory := make([]byte, byteCount)
	for index := 0; index < byteCount; index += os.Getpagesize() {
		memory[index] = 1
	}
	runtime.GC()
}

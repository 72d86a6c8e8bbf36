// Package heapmemory decides which pages the kernel uses for the Go heap, and when it supplies them.
//
// Linux frees a dead process's memory before it closes its sockets. With 4 KiB pages that takes about 70 ms for
// 400 MB, so its peers learn of a crash only from their timeout. With huge pages it takes 4 ms.
//
// The first access to a huge page can wait 6 ms for the hypervisor, or for compaction. A backlog grows the heap,
// so these waits would slow the goroutine that has the backlog. Another goroutine therefore takes them in advance.
//
// journal/leader-failure.md has the measurements.
package heapmemory

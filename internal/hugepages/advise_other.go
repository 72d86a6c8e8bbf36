//go:build !linux

package hugepages

// AdviseHeap has no effect on this system.
func AdviseHeap(int) {}

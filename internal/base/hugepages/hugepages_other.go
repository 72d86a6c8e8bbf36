//go:build !linux

package hugepages

// AdviseHeap does nothing on this system.
func AdviseHeap() error { return nil }

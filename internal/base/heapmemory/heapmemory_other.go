//go:build !linux

package heapmemory

import "context"

// PrepareHeap does nothing on this system.
func PrepareHeap(context.Context) error { return nil }

//go:build !linux

package shard

// yieldThread does nothing on this system.
func yieldThread() {}

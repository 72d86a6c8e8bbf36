package shard

import "golang.org/x/sys/unix"

// yieldThread lets another thread use this core.
func yieldThread() { _, _ = unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0) }

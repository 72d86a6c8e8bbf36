//go:build !linux

package coalesce

import "time"

// blockScheduler does nothing here: only Linux has a stable raw system call interface.
func blockScheduler(time.Duration) {}

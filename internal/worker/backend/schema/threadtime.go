package schema

import (
	"time"

	"golang.org/x/sys/unix"
)

// GetThreadTime returns the processor time of the calling thread, to which the goroutine must be locked.
func GetThreadTime() time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &value) // It fails only for an unknown clock.
	return time.Duration(value.Nano())
}

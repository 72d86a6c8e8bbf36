package coalesce

import (
	"syscall"
	"time"
	"unsafe"
)

// blockScheduler sleeps without telling the runtime, which therefore neither
// polls the network nor runs another goroutine. A signal ends the sleep early.
func blockScheduler(duration time.Duration) {
	timespec := syscall.NsecToTimespec(int64(duration))
	_, _, _ = syscall.RawSyscall(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timespec)), 0, 0)
}

package eventloop

import (
	"os"

	"golang.org/x/sys/unix"
)

func duplicateDescriptor(descriptor int) (int, error) {
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	return duplicate, os.NewSyscallError("dup", err)
}

// maxReservedDescriptors bounds the table that ReserveDescriptors allocates, at 8 bytes each.
const maxReservedDescriptors = 1 << 16

// ReserveDescriptors grows the process's descriptor table at once. Linux otherwise doubles it on demand, and
// each time blocks the calling thread for an RCU grace period, which is tens of milliseconds on a busy machine.
func ReserveDescriptors() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	// A failure only leaves the table to grow on demand.
	highest, err := unix.FcntlInt(
		uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, maxReservedDescriptors))-1,
	)
	if err == nil {
		_ = unix.Close(highest)
	}
}

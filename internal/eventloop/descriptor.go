package eventloop

import (
	"os"

	"golang.org/x/sys/unix"
)

func duplicateDescriptor(descriptor int) (int, error) {
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	return duplicate, os.NewSyscallError("dup", err)
}

package eventloop

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// setLowWaterMark makes the kernel report input only from byteCount bytes, or once it has no room for more.
// The call is raw, like that of readTCPInfo. It fails only for an invalid descriptor.
func setLowWaterMark(descriptor int, byteCount int32) {
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT,
		uintptr(unsafe.Pointer(&byteCount)), unsafe.Sizeof(byteCount), 0)
}

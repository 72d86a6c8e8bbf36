package httpserver

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// getUnacknowledgedBytes returns the size of the output that the kernel has accepted and the client has not received.
func (s *socket) getUnacknowledgedBytes() (byteCount int) {
	s.controlDescriptor(func(descriptor int) {
		byteCount, _ = unix.IoctlGetInt(descriptor, unix.SIOCOUTQ) // It is 0 after an error.
	})
	return byteCount
}

// getUnreadBytes returns the size of the input that waits in the kernel.
func (s *socket) getUnreadBytes() (byteCount int) {
	s.controlDescriptor(func(descriptor int) {
		byteCount, _ = unix.IoctlGetInt(descriptor, unix.SIOCINQ) // It is 0 after an error.
	})
	return byteCount
}

// isDisconnected reports whether the kernel has ended the connection, as after a reset, and so sends no more output.
func (s *socket) isDisconnected() (isDisconnected bool) {
	s.controlDescriptor(func(descriptor int) {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		isDisconnected = err == nil && info.State == unix.BPF_TCP_CLOSE
	})
	return isDisconnected
}

// mayWindowBeClosed reports whether the client's kernel may hold input for which this socket has had no room. Linux
// closes the window only with over half of the receive buffer in use. A quarter allows for a read before the refill.
func (s *socket) mayWindowBeClosed() (mayBeClosed bool) {
	s.controlDescriptor(func(descriptor int) {
		// The kernel truncates the array to SK_MEMINFO_RMEM_ALLOC and SK_MEMINFO_RCVBUF. Both are 0 after an error.
		value, _ := unix.GetsockoptUint64(descriptor, unix.SOL_SOCKET, unix.SO_MEMINFO)
		var fields [8]byte
		binary.NativeEndian.PutUint64(fields[:], value)
		mayBeClosed = binary.NativeEndian.Uint32(fields[:]) > binary.NativeEndian.Uint32(fields[4:])/4
	})
	return mayBeClosed
}

package httpserver

import "golang.org/x/sys/unix"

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

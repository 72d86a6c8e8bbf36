package httpserver

import "golang.org/x/sys/unix"

// getUnacknowledgedBytes returns the size of the output that the kernel has accepted and the client has not received.
func (s *socket) getUnacknowledgedBytes() (byteCount int) {
	s.controlDescriptor(func(descriptor int) {
		byteCount, _ = unix.IoctlGetInt(descriptor, unix.SIOCOUTQ) // It is 0 after an error.
	})
	return byteCount
}

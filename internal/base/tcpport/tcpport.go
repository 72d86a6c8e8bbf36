// Package tcpport checks whether a TCP port is free.
package tcpport

import (
	"net"
	"syscall"
)

// CanListen reports whether address is free, and leaves it free.
func CanListen(address string) bool {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return false
	}
	// A process that another goroutine forks holds a copy of the descriptor until its exec. Close alone would
	// leave that copy listening. On Linux, shutdown ends the listening for all copies.
	if connection, err := listener.(*net.TCPListener).SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) })
	}
	return listener.Close() == nil
}

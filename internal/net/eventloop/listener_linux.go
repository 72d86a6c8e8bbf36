//go:build !portable_poller

package eventloop

import (
	"encoding/binary"
	"errors"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The keepalive settings are those of net.TCPListener's connections.
const (
	keepaliveSeconds = 15
	keepaliveCount   = 9
)

// inheritedOptions are set once, on the listening socket. Linux copies them to each connection.
var inheritedOptions = []struct{ level, name, value int }{
	{unix.IPPROTO_TCP, unix.TCP_NODELAY, 1},
	{unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, keepaliveSeconds},
	{unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, keepaliveSeconds},
	{unix.IPPROTO_TCP, unix.TCP_KEEPCNT, keepaliveCount},
	{unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1},
	{unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1},
}

// listener accepts in the loop's rounds, with two raw system calls a connection. A net.TCPListener and Adopt need
// twelve, and a wake-up. That matters in a stall, when every HTTP/1.1 request opens a connection.
type listener struct {
	socket *Socket
	// hasEarlierConns is set until the queue has been empty. Connections from before the adoption inherited no option.
	hasEarlierConns bool
}

// AdoptListener moves a TCP listener from the runtime's poller to the loop, and takes ownership of original.
// One goroutine may call Accept. The result also implements syscall.Conn, and its address is the LocalAddr of its
// connections.
func (l *Loop) AdoptListener(original net.Listener) (net.Listener, error) {
	defer func() { _ = original.Close() }()
	socket, err := l.adoptDuplicate(original.(syscall.Conn), original.Addr(), nil)
	if err != nil {
		return nil, err
	}
	if err := socket.setInheritedOptions(); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return &listener{socket: socket, hasEarlierConns: true}, nil
}

func (s *Socket) setInheritedOptions() (err error) {
	closedErr := s.control(func(descriptor int) {
		for _, option := range inheritedOptions {
			err = errors.Join(err, unix.SetsockoptInt(descriptor, option.level, option.name, option.value))
		}
	})
	return errors.Join(closedErr, os.NewSyscallError("setsockopt", err))
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		var accepted int
		var remote net.Addr
		var errno syscall.Errno
		if err := l.socket.control(func(descriptor int) { accepted, remote, errno = acceptRaw(descriptor) }); err != nil {
			return nil, err
		}
		switch errno {
		case 0:
			return l.adoptAccepted(accepted, remote)
		case unix.EAGAIN:
			l.hasEarlierConns = false
			_ = l.socket.reader.wait() // It has no deadline.
		case unix.EINTR, unix.ECONNABORTED:
		default:
			return nil, os.NewSyscallError("accept4", errno)
		}
	}
}

func (l *listener) adoptAccepted(descriptor int, remote net.Addr) (net.Conn, error) {
	socket, err := l.socket.loop.adoptDescriptor(descriptor, l.socket.local, remote)
	if err != nil {
		return nil, err
	}
	socket.hasTimestamps = true
	if l.hasEarlierConns {
		_ = socket.setInheritedOptions() // As in package net, the connection is usable without them.
	}
	return socket, nil
}

func (l *listener) Close() error                          { return l.socket.Close() }
func (l *listener) Addr() net.Addr                        { return l.socket.local }
func (l *listener) SyscallConn() (syscall.RawConn, error) { return l.socket.SyscallConn() }

func acceptRaw(descriptor int) (accepted int, remote net.Addr, errno syscall.Errno) {
	var address unix.RawSockaddrInet6 // It has room for an IPv4 address, whose port is at the same offset.
	length := uint32(unix.SizeofSockaddrInet6)
	result, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(descriptor), uintptr(unsafe.Pointer(&address)),
		uintptr(unsafe.Pointer(&length)), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
	if errno != 0 {
		return 0, nil, errno
	}
	ip := address.Addr[:]
	if address.Family == unix.AF_INET {
		ip = (*unix.RawSockaddrInet4)(unsafe.Pointer(&address)).Addr[:]
	}
	port := binary.BigEndian.Uint16((*[2]byte)(unsafe.Pointer(&address.Port))[:])
	return int(result), &net.TCPAddr{IP: ip, Port: int(port)}, 0
}

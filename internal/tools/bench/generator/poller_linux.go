//go:build !portable_poller

package generator

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller reports level-triggered readiness through epoll.
type poller struct {
	descriptor int
	events     [256]unix.EpollEvent
}

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &poller{descriptor: descriptor}, err
}

// openSocket returns a non-blocking TCP socket.
func openSocket(family int) (int, error) {
	return unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
}

// bindLoopbackSource gives a socket a source address in 127.0.0.0/8, and leaves the choice of its port to connect.
func bindLoopbackSource(descriptor int, address [4]byte) error {
	if err := unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1); err != nil {
		return err
	}
	return unix.Bind(descriptor, &unix.SockaddrInet4{Addr: address})
}

// add watches a descriptor for reading.
func (p *poller) add(descriptor int) error {
	return unix.EpollCtl(
		p.descriptor,
		unix.EPOLL_CTL_ADD,
		descriptor,
		&unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)},
	)
}

// watchWrites turns the watch for writing on or off.
func (p *poller) watchWrites(descriptor int, enabled bool) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}
	if enabled {
		event.Events |= unix.EPOLLOUT
	}
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_MOD, descriptor, &event)
}

// forget must precede closing a descriptor. Epoll forgets a closed descriptor by itself.
func (p *poller) forget(int) {}

// poll calls handle for ready descriptors without blocking, and reports whether more may be ready.
func (p *poller) poll(handle func(descriptor int, readable, writable bool)) (bool, error) {
	// The call is raw, because an ordinary one wakes the runtime's monitor thread.
	count, _, errno := unix.RawSyscall6(
		unix.SYS_EPOLL_PWAIT,
		uintptr(p.descriptor),
		uintptr(unsafe.Pointer(&p.events)),
		uintptr(len(p.events)),
		0,
		0,
		0,
	)
	if errno == unix.EINTR {
		return true, nil
	} else if errno != 0 {
		return false, errno
	}
	for _, event := range p.events[:count] {
		handle(int(event.Fd), event.Events&^unix.EPOLLOUT != 0, event.Events&unix.EPOLLOUT != 0)
	}
	return int(count) == len(p.events), nil
}

// sleep bypasses Go's timers, which round a sleep of an idle process up to a millisecond. The raw
// system call keeps the runtime from handing the processor to another thread on every tick.
func (p *poller) sleep(duration time.Duration) {
	timespec := unix.NsecToTimespec(duration.Nanoseconds())
	// An interrupted sleep only starts the next tick early.
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timespec)), 0, 0)
}

func (p *poller) close() error { return unix.Close(p.descriptor) }

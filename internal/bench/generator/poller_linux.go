//go:build !portable_poller

package generator

import (
	"errors"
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

// add watches a descriptor for reading.
func (p *poller) add(descriptor int) error {
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)})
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
	count, err := unix.EpollWait(p.descriptor, p.events[:], 0)
	if errors.Is(err, unix.EINTR) {
		return true, nil
	}
	for _, event := range p.events[:max(count, 0)] {
		handle(int(event.Fd), event.Events&^unix.EPOLLOUT != 0, event.Events&unix.EPOLLOUT != 0)
	}
	return count == len(p.events), err
}

// sleep bypasses Go's timers, which round a sleep of an idle process up to a millisecond. The raw
// system call keeps the runtime from handing the processor to another thread on every tick.
func (p *poller) sleep(duration time.Duration) {
	timespec := unix.NsecToTimespec(duration.Nanoseconds())
	// An interrupted sleep only starts the next tick early.
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timespec)), 0, 0)
}

func (p *poller) close() error { return unix.Close(p.descriptor) }

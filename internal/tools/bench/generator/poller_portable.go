//go:build !linux || portable_poller

package generator

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// poller reports level-triggered readiness through poll(2), whose cost grows with the number of
// connections. The build tag portable_poller selects it on Linux, to test it there.
type poller struct {
	// watched is indexed by descriptor. Unused entries have Fd -1, which poll skips.
	watched []unix.PollFd
}

func newPoller() (*poller, error) { return &poller{}, nil }

func (p *poller) add(descriptor int) error {
	for len(p.watched) <= descriptor {
		p.watched = append(p.watched, unix.PollFd{Fd: -1})
	}
	return p.watchWrites(descriptor, false)
}

func (p *poller) watchWrites(descriptor int, enabled bool) error {
	p.watched[descriptor] = unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN}
	if enabled {
		p.watched[descriptor].Events |= unix.POLLOUT
	}
	return nil
}

func (p *poller) forget(descriptor int) { p.watched[descriptor] = unix.PollFd{Fd: -1} }

func (p *poller) poll(handle func(descriptor int, readable, writable bool)) (bool, error) {
	if _, err := unix.Poll(p.watched, 0); errors.Is(err, unix.EINTR) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	for descriptor, entry := range p.watched {
		if entry.Revents != 0 {
			handle(descriptor, entry.Revents&^unix.POLLOUT != 0, entry.Revents&unix.POLLOUT != 0)
		}
	}
	return false, nil
}

func (p *poller) sleep(duration time.Duration) { time.Sleep(duration) }

func (p *poller) close() error { return nil }

// openSocket returns a non-blocking TCP socket.
func openSocket(family int) (int, error) {
	descriptor, err := unix.Socket(family, unix.SOCK_STREAM, 0)
	if err != nil {
		return 0, err
	}
	unix.CloseOnExec(descriptor)
	if err := unix.SetNonblock(descriptor, true); err != nil {
		return 0, errors.Join(err, unix.Close(descriptor))
	}
	return descriptor, nil
}

// bindLoopbackSource keeps the default source address, because other systems configure only 127.0.0.1.
func bindLoopbackSource(int, [4]byte) error { return nil }

//go:build !portable_poller

package eventloop

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A running timer stays if it expires within these limits of a poll's timeout, which saves a system call in most
// rounds. One that expires much earlier would cost a wake-up.
const maxTimerLateness, maxTimerLead = 50 * time.Microsecond, 5 * time.Millisecond

// poller is an edge-triggered epoll instance. It waits through the runtime's own
// poller, so other goroutines can use the thread meanwhile.
//
// The system calls on a request's path are raw: an ordinary one wakes the runtime's
// monitor thread, which then polls every 20 µs.
type poller struct {
	descriptor int
	buffer     [maxEventsPerPoll]unix.EpollEvent
	eventCount int
	readOnce   func(uintptr) bool
	// attached is a duplicate of descriptor in the runtime's poller, or nil; raw belongs to it.
	attached atomic.Pointer[os.File]
	raw      syscall.RawConn

	// timer is a timerfd in the epoll instance, which expires at timerEnd. A deadline of the runtime would
	// wake a second thread whenever it is set, and would round the timeout up to a millisecond.
	timer    int
	timerEnd time.Time

	sleeper *sleeper

	closeMutex sync.RWMutex // keeps descriptor open during watch
	isClosed   bool
}

// createEpoll returns an epoll instance that os.NewFile adds to the runtime's poller, which needs a non-blocking one.
func createEpoll() (int, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return 0, err
	}
	if err := unix.SetNonblock(descriptor, true); err != nil {
		return 0, errors.Join(err, unix.Close(descriptor))
	}
	return descriptor, nil
}

func newPoller() (*poller, error) {
	descriptor, err := createEpoll()
	if err != nil {
		return nil, err
	}
	sleeper, err := newSleeper()
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	p := &poller{descriptor: descriptor, sleeper: sleeper}
	p.readOnce = func(uintptr) bool {
		p.readEvents()
		return p.eventCount > 0
	}
	p.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err == nil {
		_, err = p.watch(p.timer)
	}
	if err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

// watch reports the descriptor's events until stop is called and the descriptor is closed.
func (p *poller) watch(descriptor int) (stop func(), err error) {
	p.closeMutex.RLock()
	defer p.closeMutex.RUnlock()
	if p.isClosed {
		return nil, os.ErrClosed
	}
	return func() {}, unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor,
		&unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor)})
}

// setTimeout prepares the next poll. An interrupt after it ends that poll.
func (p *poller) setTimeout(timeout time.Duration) {
	if p.attached.Load() == nil {
		duplicate, err := duplicateDescriptor(p.descriptor)
		if err != nil {
			time.Sleep(time.Millisecond) // At the descriptor limit, polls do not wait.
			return
		}
		file := os.NewFile(uintptr(duplicate), "epoll")
		p.raw, _ = file.SyscallConn() // It fails only for a nil file.
		p.attached.Store(file)
	}
	_ = p.attached.Load().SetReadDeadline(time.Time{})
	now := time.Now()
	end := now.Add(timeout)
	if !p.timerEnd.After(now) || p.timerEnd.Sub(end) > maxTimerLateness || end.Sub(p.timerEnd) > maxTimerLead {
		p.timerEnd = end
		startTimer(p.timer, max(timeout, time.Nanosecond))
	}
}

func (p *poller) detach() {
	file := p.attached.Swap(nil)
	if file != nil {
		_ = file.Close()
	}
}

func (p *poller) interrupt() {
	if file := p.attached.Load(); file != nil {
		_ = file.SetReadDeadline(time.Unix(1, 0))
	}
}

// poll appends the events. If mayWait is set, it waits for one, for the timeout or for an interrupt.
func (p *poller) poll(events []event, mayWait bool) []event {
	p.eventCount = 0
	if !mayWait || p.attached.Load() == nil || p.raw.Read(p.readOnce) != nil {
		p.readEvents()
	}
	const ended = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	for _, ready := range p.buffer[:p.eventCount] {
		if int(ready.Fd) == p.timer {
			p.timerEnd = time.Time{}
			continue
		}
		events = append(events, event{descriptor: int(ready.Fd), readable: ready.Events&(unix.EPOLLIN|ended) != 0,
			writable: ready.Events&(unix.EPOLLOUT|ended) != 0, hangup: ready.Events&ended != 0})
	}
	return events
}

func (p *poller) readEvents() {
	count, _, errno := unix.RawSyscall6(
		unix.SYS_EPOLL_PWAIT,
		uintptr(p.descriptor),
		uintptr(unsafe.Pointer(&p.buffer)),
		maxEventsPerPoll,
		0,
		0,
		0,
	)
	if errno == 0 {
		p.eventCount = int(count)
	}
}

func (p *poller) close() {
	p.closeMutex.Lock()
	defer p.closeMutex.Unlock()
	p.isClosed = true
	p.detach()
	_ = p.sleeper.close()
	_ = unix.Close(p.timer)
	_ = unix.Close(p.descriptor)
}

// sleep lets other goroutines run for duration. Only the input of an urgent socket ends it early.
func (p *poller) sleep(duration time.Duration) {
	p.detach()
	p.sleeper.sleep(duration)
}

// watchUrgent makes the descriptor's input end a sleep, until it is closed.
func (p *poller) watchUrgent(descriptor int) {
	p.closeMutex.RLock()
	defer p.closeMutex.RUnlock()
	if !p.isClosed {
		_ = p.sleeper.watch(descriptor) // After a failure, the input waits for the end of the sleep.
	}
}

// ReadDescriptor reads what has arrived on a non-blocking socket.
func ReadDescriptor(descriptor int, buffer []byte) (int, error) {
	return transfer(unix.SYS_RECVFROM, descriptor, buffer, 0)
}

// WriteDescriptor writes what a non-blocking socket accepts at once.
func WriteDescriptor(descriptor int, data []byte) (int, error) {
	return transfer(unix.SYS_SENDTO, descriptor, data, unix.MSG_NOSIGNAL)
}

// transfer uses the socket calls, which skip the file layer's permission checks and notifications.
func transfer(call uintptr, descriptor int, buffer []byte, flags uintptr) (int, error) {
	count, _, errno := unix.RawSyscall6(
		call,
		uintptr(descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))),
		uintptr(len(buffer)),
		flags,
		0,
		0,
	)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

//go:build !portable_poller

package eventloop

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sleeper parks a goroutine until a timerfd expires or a watched descriptor has input. The
// runtime's own timers would round a sleep of an idle process up to a millisecond.
type sleeper struct {
	// epoll has the timer and the watched descriptors. file and raw are its entry in the runtime's poller.
	epoll, timer int
	file         *os.File
	raw          syscall.RawConn
	// duration is what startTimer has yet to set, or 0.
	duration   time.Duration
	startTimer func(uintptr) (isAwake bool)
}

func newSleeper() (*sleeper, error) {
	epoll, err := createEpoll()
	if err != nil {
		return nil, err
	}
	s := &sleeper{epoll: epoll, file: os.NewFile(uintptr(epoll), "epoll")}
	s.raw, _ = s.file.SyscallConn() // It fails only for a nil file.
	if s.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC); err != nil {
		return nil, errors.Join(err, s.file.Close())
	}
	if err := s.watch(s.timer); err != nil {
		return nil, errors.Join(err, s.close())
	}
	// The timer starts inside Read, which discards the readiness that precedes it.
	s.startTimer = func(uintptr) bool {
		if s.duration == 0 {
			return true
		}
		isStarted := startTimer(s.timer, s.duration)
		s.duration = 0
		return !isStarted
	}
	return s, nil
}

// startTimer makes a timerfd expire once, after duration, which must be positive.
func startTimer(timer int, duration time.Duration) (isStarted bool) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}
	_, _, errno := unix.RawSyscall6(
		unix.SYS_TIMERFD_SETTIME,
		uintptr(timer),
		0,
		uintptr(unsafe.Pointer(&setting)),
		0,
		0,
		0,
	)
	return errno == 0
}

func (s *sleeper) watch(descriptor int) error {
	return unix.EpollCtl(s.epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN})
}

func (s *sleeper) sleep(duration time.Duration) {
	s.duration = duration
	_ = s.raw.Read(s.startTimer) // It fails only after close.
}

func (s *sleeper) close() error { return errors.Join(s.file.Close(), unix.Close(s.timer)) }

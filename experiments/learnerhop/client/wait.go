package client

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// timerResolution bounds how late a Go timer fires in an idle process, whose
	// runtime sleeps in epoll_wait for whole milliseconds.
	timerResolution = 1100 * time.Microsecond
	pollInterval    = 50 * time.Microsecond
	// wakeUpMargin covers the kernel's timer slack (50 µs), the wake-up after a sleep, and those of the
	// threads that have gone idle during the wait and that the step needs next.
	wakeUpMargin = 300 * time.Microsecond
)

// waiter waits with a deadline that is more precise than a Go timer; journal/learner-hop.md has the measurements.
type waiter struct{ timer *time.Timer }

func newWaiter() waiter { return waiter{timer: time.NewTimer(0)} }

// waitUntil reports whether done was closed before deadline. It blocks on a timer
// while that cannot overshoot, and then polls between short kernel sleeps.
func (w waiter) waitUntil(done <-chan struct{}, deadline time.Time) bool {
	if timeout := time.Until(deadline) - timerResolution - wakeUpMargin; timeout > 0 {
		w.timer.Reset(timeout)
		select {
		case <-done:
			w.timer.Stop()
			return true
		case <-w.timer.C:
		}
	}
	for {
		select {
		case <-done:
			return true
		default:
		}
		remaining := time.Until(deadline) - wakeUpMargin
		if remaining <= 0 {
			return false
		}
		timeout := unix.NsecToTimeval(int64(min(remaining, pollInterval)))
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // EINTR only shortens the sleep.
	}
}

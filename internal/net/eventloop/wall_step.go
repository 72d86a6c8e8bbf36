package eventloop

import (
	"sync/atomic"
	"time"
)

// minWallStep is the least change of the wall clock against the monotonic clock that counts as a step.
// A slew changes the rate of both clocks alike.
const minWallStep = time.Millisecond

// wallClock measures the age of the kernel's timestamps, which are on the wall clock, without that clock's steps.
type wallClock struct {
	// readClocks returns the wall clock and the monotonic clock, in nanoseconds.
	readClocks func() (wall, monotonic int64)
	lastStep   atomic.Pointer[wallStep]
}

// wallStep has the wall clock minus the monotonic clock before and after a step, which was first seen at seenAt on the
// monotonic clock.
type wallStep struct{ previousOffset, offset, seenAt int64 }

var (
	processStart     = time.Now()
	processWallClock = newWallClock(func() (wall, monotonic int64) {
		now := time.Now()
		return now.UnixNano(), int64(now.Sub(processStart))
	})
)

func newWallClock(readClocks func() (wall, monotonic int64)) *wallClock {
	c := &wallClock{readClocks: readClocks}
	wall, monotonic := readClocks()
	c.lastStep.Store(&wallStep{wall - monotonic, wall - monotonic, monotonic})
	return c
}

// measureAge returns the time since timestamp. A timestamp that fits both sides of the last step gets the lower age.
func (c *wallClock) measureAge(timestamp int64) time.Duration {
	step := c.lastStep.Load()
	wall, monotonic := c.readClocks()
	for offset := wall - monotonic; !isSameOffset(offset, step.offset); offset = wall - monotonic {
		// A thread can be descheduled between its reads of the two clocks, so a second reading must confirm the step.
		if wall, monotonic = c.readClocks(); isSameOffset(wall-monotonic, offset) {
			c.lastStep.CompareAndSwap(step, &wallStep{step.offset, offset, monotonic})
			step = c.lastStep.Load()
		}
	}
	age := wall - timestamp
	if arrival := timestamp - step.previousOffset; arrival <= step.seenAt && (age < 0 || monotonic-arrival < age) {
		age = monotonic - arrival
	}
	return time.Duration(age)
}

func isSameOffset(a, b int64) bool { return time.Duration(a-b).Abs() < minWallStep }

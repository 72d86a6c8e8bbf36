// Package clock keeps cluster time. The control leader defines it, and steers it
// toward the median of the guards' wall clocks; every other node estimates it
// from round trips. Each Clock is an offset from the local monotonic clock, so a
// step of a local wall clock has no effect. The package reads no clock itself.
package clock

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// stepThreshold is how far behind the median cluster time may be before it steps forward.
	stepThreshold = time.Second
	// A correction of up to maxStagedCorrection is made at 1/stageDivisor of the elapsed time, and by at most
	// maxStage at once, since the nodes learn of it at different times. A larger one would last for hours, so it
	// is a single step, which the catalog logs and ages exclude.
	maxStagedCorrection = 30 * time.Minute
	stageDivisor        = 4
	maxStage            = 10 * time.Millisecond
	// stepDelay is how long one leader must see such a correction before it steps. By then all readings are from after
	// the wall clocks' step.
	stepDelay = wallSampleLifetime
	// slewDivisor limits a correction to 1/slewDivisor of the elapsed time.
	slewDivisor = 20
)

// Clock is an estimate of cluster time. Now is safe for concurrent use; the
// caller serializes the other methods.
type Clock struct {
	offset atomic.Int64 // cluster time minus monotonic time, in microseconds; 0 until synchronized
	// stepPendingFor is how long Steer has seen a correction above maxStagedCorrection without an interruption.
	stepPendingFor time.Duration
	// pendingCorrection is the result of the next TakeCorrection.
	pendingCorrection time.Duration
}

// TakeCorrection returns by how much Steer has moved the clock since the previous call, which the caller logs.
// It omits the last maxStage of each approach, so that the noise of agreeing clocks is not logged.
func (c *Clock) TakeCorrection() time.Duration {
	correction := c.pendingCorrection
	c.pendingCorrection = 0
	return correction
}

// Now returns the cluster time at a monotonic reading, or 0 if the clock is not synchronized.
func (c *Clock) Now(monotonic time.Duration) protocol.Time {
	offset := protocol.Time(c.offset.Load())
	if offset == 0 {
		return 0
	}
	return offset.Add(monotonic)
}

// Observe takes a remote reading of cluster time that was made between two
// monotonic readings. The reading bounds the offset on both sides; the estimate
// moves only as far as the bounds require, so a slow round trip changes nothing.
func (c *Clock) Observe(sent, received time.Duration, remote protocol.Time) {
	if remote == 0 || sent == 0 {
		return
	}
	lower, upper := int64(remote.Add(-received)), int64(remote.Add(-sent))
	// An unsynchronized offset of 0 becomes the lower bound, so the estimate is never ahead.
	c.offset.Store(min(max(c.offset.Load(), lower), upper))
}

// AdvanceTo takes a time that cluster time has passed, such as that of a committed catalog.
// It lets a synchronized clock follow a correction sooner than the next round trip would.
func (c *Clock) AdvanceTo(monotonic time.Duration, passed protocol.Time) {
	if now := c.Now(monotonic); now != 0 && now < passed {
		c.offset.Store(int64(passed.Add(-monotonic)))
	}
}

// Steer moves the control leader's clock toward the median of walls, which are
// readings of the guards' wall clocks at the given monotonic time. elapsed is the
// time since the previous call, and the clock never stays below minimum.
// It returns the size of a step that is due, or 0. The caller logs that, and the commit advances every clock.
func (c *Clock) Steer(
	monotonic, elapsed time.Duration,
	walls []protocol.Time,
	minimum protocol.Time,
) (step time.Duration) {
	slices.Sort(walls)
	// With an even count, any time between the two middle readings is a median.
	lower, upper := walls[(len(walls)-1)/2], walls[len(walls)/2]
	now := c.Now(monotonic)
	correction := min(max(now, lower), upper).Sub(now)
	if correction <= maxStagedCorrection || elapsed >= stepDelay {
		c.stepPendingFor = 0
	} else {
		c.stepPendingFor += elapsed
	}
	previous := now
	switch {
	case now == 0:
		now, c.stepPendingFor = lower, 0
	case c.stepPendingFor > stepDelay:
		step, c.stepPendingFor = correction, 0
	case correction > maxStagedCorrection:
	case correction > stepThreshold:
		now = now.Add(min(elapsed/stageDivisor, maxStage))
	default:
		now = now.Add(min(max(correction, -elapsed/slewDivisor), elapsed/slewDivisor))
	}
	if previous != 0 && correction.Abs() > maxStage {
		c.pendingCorrection += max(now, minimum).Sub(max(previous, minimum))
	}
	c.offset.Store(int64(max(now, minimum).Add(-monotonic)))
	return step
}

package clock

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// wallSampleLifetime is how long a peer's wall clock reading counts toward the median.
const wallSampleLifetime = time.Second

// GuardClock is a guard's Clock, with its readings of the peers' wall clocks. The zero value is ready.
type GuardClock struct {
	Clock
	walls       map[protocol.MemberID]wallSample
	lastSteered time.Duration
}

// wallSample is a peer's wall clock reading, made between two monotonic readings.
type wallSample struct {
	wall           protocol.Time
	sent, received time.Duration
}

// ObservePong takes a peer's pong at a monotonic reading, with this guard's wall clock at that time.
// The clock follows the control leader, or any synchronized peer until it has a value.
func (c *GuardClock) ObservePong(
	received time.Duration,
	ownWall protocol.Time,
	pong *protocol.Pong,
	controlLeader protocol.MemberID,
) {
	if pong.Sent == 0 { // It announces a leader, and answers no ping.
		return
	}
	isSynchronized := c.Now(received) != 0
	if !isSynchronized && pong.Time != 0 && ownWall <= pong.Time.Add(received-pong.Sent) {
		// Observe alone would start behind by the pong's whole delay, and this guard may be elected next.
		c.offset.Store(int64(max(ownWall, pong.Time).Add(-received)))
	} else if !isSynchronized || pong.Member == controlLeader {
		c.Observe(pong.Sent, received, pong.Time)
	}
	if c.walls == nil {
		c.walls = map[protocol.MemberID]wallSample{}
	}
	c.walls[pong.Member] = wallSample{wall: pong.Wall, sent: pong.Sent, received: received}
}

// SteerToMedian is the control leader's correction. It needs readings from a majority
// of voterCount guards, so that one wrong wall clock cannot set cluster time. A round trip only
// bounds a peer's reading, and the value nearest to ownWall is used: on a saturated machine the
// two directions differ by hundreds of milliseconds, so the midpoint would move clocks that agree.
// It returns the lower median of the readings, or ownWall without a majority, and the result of Steer.
func (c *GuardClock) SteerToMedian(
	monotonic time.Duration,
	ownWall protocol.Time,
	voterCount int,
	minimum protocol.Time,
) (medianWall protocol.Time, step time.Duration) {
	walls := []protocol.Time{ownWall}
	for _, sample := range c.walls {
		if monotonic-sample.received < wallSampleLifetime {
			walls = append(
				walls,
				min(max(ownWall, sample.wall.Add(monotonic-sample.received)), sample.wall.Add(monotonic-sample.sent)),
			)
		}
	}
	if len(walls) <= voterCount/2 {
		return ownWall, 0
	}
	step = c.Steer(monotonic, min(monotonic-c.lastSteered, stepDelay), walls, minimum)
	c.lastSteered = monotonic
	slices.Sort(walls)
	return walls[(len(walls)-1)/2], step
}

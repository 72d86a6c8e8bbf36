package clock

import (
	"time"

	"github.com/floorguard/floorguard/internal/protocol"
)

// wallSampleLifetime is how long a peer's wall clock reading counts toward the median.
const wallSampleLifetime = time.Second

// GuardClock is a guard's Clock, with its readings of the peers' wall clocks. The zero value is ready.
type GuardClock struct {
	Clock
	walls       map[protocol.MemberID]wallSample
	lastSteered time.Duration
}

type wallSample struct {
	wall protocol.Time
	at   time.Duration
}

// ObservePong takes a peer's pong at a monotonic reading. The clock follows the
// control leader, or any synchronized peer until it has a value.
func (c *GuardClock) ObservePong(received time.Duration, pong *protocol.Pong, controlLeader protocol.MemberID) {
	if pong.Sent == 0 { // It announces a leader, and answers no ping.
		return
	}
	if pong.Member == controlLeader || c.Now(received) == 0 {
		c.Observe(pong.Sent, received, pong.Time)
	}
	if c.walls == nil {
		c.walls = map[protocol.MemberID]wallSample{}
	}
	c.walls[pong.Member] = wallSample{wall: pong.Wall, at: (pong.Sent + received) / 2}
}

// SteerToMedian is the control leader's correction. It needs readings from a majority
// of voterCount guards, so that one wrong wall clock cannot set cluster time.
func (c *GuardClock) SteerToMedian(monotonic time.Duration, ownWall protocol.Time, voterCount int, minimum protocol.Time) {
	walls := []protocol.Time{ownWall}
	for _, sample := range c.walls {
		if age := monotonic - sample.at; age < wallSampleLifetime {
			walls = append(walls, sample.wall.Add(age))
		}
	}
	if len(walls) > voterCount/2 {
		c.Steer(monotonic, min(monotonic-c.lastSteered, time.Second), walls, minimum)
		c.lastSteered = monotonic
	}
}

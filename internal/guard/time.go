package guard

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/clock"
	"github.com/floorguard/floorguard/internal/protocol"
)

// wallSampleLifetime is how long a peer's wall clock reading counts toward the median.
const wallSampleLifetime = time.Second

// clusterTime is this process's cluster clock, and its readings of the peers' wall clocks.
type clusterTime struct {
	start      time.Time
	clock      clock.Clock
	wallOffset atomic.Int64 // an injected fault, in nanoseconds

	mutex       sync.Mutex // serializes changes of clock, and protects the fields below
	walls       map[protocol.MemberID]wallSample
	lastSteered time.Duration
}

type wallSample struct {
	wall protocol.Time
	at   time.Duration
}

func newClusterTime() *clusterTime {
	return &clusterTime{start: time.Now(), walls: map[protocol.MemberID]wallSample{}}
}

func (t *clusterTime) getMonotonic() time.Duration { return time.Since(t.start) }

func (t *clusterTime) now() protocol.Time { return t.clock.Now(t.getMonotonic()) }

func (t *clusterTime) getWall() protocol.Time {
	return protocol.Time(time.Now().UnixMicro()).Add(time.Duration(t.wallOffset.Load()))
}

// observe takes a peer's answer to a ping. The clock follows the control leader,
// or any synchronized peer until it has a value.
func (t *clusterTime) observe(pong *protocol.Pong, isControlLeader bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	received := t.getMonotonic()
	if isControlLeader || t.clock.Now(received) == 0 {
		t.clock.Observe(pong.Sent, received, pong.Time)
	}
	t.walls[pong.Member] = wallSample{wall: pong.Wall, at: (pong.Sent + received) / 2}
}

// steer is the control leader's correction. It needs readings from a majority of
// voterCount guards, so that one wrong wall clock cannot set cluster time.
func (t *clusterTime) steer(voterCount int, minimum protocol.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	walls, monotonic := []protocol.Time{t.getWall()}, t.getMonotonic()
	for _, sample := range t.walls {
		if age := monotonic - sample.at; age < wallSampleLifetime {
			walls = append(walls, sample.wall.Add(age))
		}
	}
	if len(walls) > voterCount/2 {
		t.clock.Steer(monotonic, min(monotonic-t.lastSteered, time.Second), walls, minimum)
		t.lastSteered = monotonic
	}
}

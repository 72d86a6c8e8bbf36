package guard

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/base/clock"
	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// clusterTime connects a clock.GuardClock to the machine's clocks.
type clusterTime struct {
	start      time.Time
	wallOffset atomic.Int64 // an injected fault, in nanoseconds
	mutex      sync.Mutex   // serializes changes of clock
	clock      clock.GuardClock
}

func newClusterTime() *clusterTime { return &clusterTime{start: time.Now()} }

func (t *clusterTime) getMonotonic() time.Duration { return time.Since(t.start) }

func (t *clusterTime) now() protocol.Time { return t.clock.Now(t.getMonotonic()) }

func (t *clusterTime) getWall() protocol.Time {
	_, wall := t.readClocks()
	return wall
}

// readClocks returns the monotonic time and the wall clock of one instant.
func (t *clusterTime) readClocks() (monotonic time.Duration, wall protocol.Time) {
	now := time.Now()
	return now.Sub(t.start), protocol.Time(now.UnixMicro()).Add(time.Duration(t.wallOffset.Load()))
}

func (t *clusterTime) observe(pong *protocol.Pong, controlLeader protocol.MemberID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	monotonic, wall := t.readClocks()
	t.clock.ObservePong(monotonic, wall, pong, controlLeader)
}

func (t *clusterTime) advanceTo(passed protocol.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.clock.AdvanceTo(t.getMonotonic(), passed)
}

func (t *clusterTime) steer(current *catalog.Catalog) (medianWall protocol.Time, step, correction time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	monotonic, wall := t.readClocks()
	medianWall, step = t.clock.SteerToMedian(monotonic, wall, control.CountVoters(current), current.Time)
	return medianWall, step, t.clock.TakeCorrection()
}

// GetWallOffset returns this guard's wall clock minus cluster time, or 0 while cluster time is unknown.
func (n *Node) GetWallOffset() time.Duration {
	monotonic, wall := n.time.readClocks()
	if now := n.time.clock.Now(monotonic); now != 0 {
		return wall.Sub(now)
	}
	return 0
}

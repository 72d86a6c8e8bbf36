package guard

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// utilizationPeriod is long enough that one burst or election does not show as a busy shard.
const utilizationPeriod = 5 * time.Second

// utilizationMeter measures the share of time in which one goroutine works.
type utilizationMeter struct {
	start, busyTime time.Duration // of the current period
	lastBits        atomic.Uint64 // the float64 of the last period
}

// addWork takes an interval of work, in monotonic time.
func (m *utilizationMeter) addWork(start, end time.Duration) {
	if m.start == 0 {
		m.start = start
	}
	m.busyTime += end - start
	if elapsed := end - m.start; elapsed >= utilizationPeriod {
		m.lastBits.Store(math.Float64bits(m.busyTime.Seconds() / elapsed.Seconds()))
		m.start = end
		m.busyTime = 0
	}
}

// GetShardUtilization returns the share of time in which this process decides for a shard, or 0 unless it leads it.
// One goroutine makes all decisions of a shard, so no machine lets it exceed 1.
func (n *Node) GetShardUtilization(shard protocol.ShardID) float64 {
	if host := n.getShard(shard); host != nil {
		if leadership := host.leadership.Load(); leadership != nil {
			return math.Float64frombits(leadership.utilization.lastBits.Load())
		}
	}
	return 0
}

package guard

import (
	"crypto/sha256"
	"runtime"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/base/cputime"
	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/guard/routing"
)

// speedWorkBytes is the input of the fixed work, which takes a few microseconds.
const speedWorkBytes = 8 << 10

// speedMonitor is a routing.SpeedMeter that is safe for concurrent use.
type speedMonitor struct {
	mutex sync.Mutex
	meter routing.SpeedMeter
}

func (m *speedMonitor) useMeter(use func(*routing.SpeedMeter)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	use(&m.meter)
}

// measureSpeed samples this process's speed while any of its shards has open tickets.
func (n *Node) measureSpeed() {
	input := make([]byte, speedWorkBytes)
	for wait.SleepAligned(n.ctx, SuperviseInterval) {
		for n.hasOpenTickets() && n.ctx.Err() == nil {
			coreCount := time.Duration(min(runtime.GOMAXPROCS(0), runtime.NumCPU()))
			for range SuperviseInterval / routing.SpeedSampleInterval {
				start, startCPUTime := time.Now(), cputime.Get()
				time.Sleep(routing.SpeedSampleInterval)
				slept := time.Since(start)
				digest := sha256.Sum256(input)
				workTime := time.Since(start) - slept
				copy(input, digest[:])
				ownTime := (cputime.Get() - startCPUTime) / coreCount
				n.speed.useMeter(func(meter *routing.SpeedMeter) { meter.AddSample(slept, workTime, ownTime) })
			}
		}
	}
}

func (n *Node) hasOpenTickets() bool {
	for _, host := range *n.shards.Load() {
		if host.state.GetOpenTicketCount() > 0 {
			return true
		}
	}
	return false
}

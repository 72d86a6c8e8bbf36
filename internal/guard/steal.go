package guard

import (
	"time"

	"github.com/prometheus/procfs"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/net/ops"
)

const (
	stealSampleInterval = 500 * time.Millisecond
	// stealSampleCount intervals are averaged, so that one pause of 100 ms counts for 5% at most.
	stealSampleCount = 4
)

// measureSteal keeps protocol.Pong.StealPercent current. It stays 0 on a system without procfs.
func (n *Node) measureSteal() {
	var samples []ops.HostCPUTimes
	for wait.SleepAligned(n.ctx, stealSampleInterval) {
		current, err := ops.ReadHostCPUTimes(procfs.DefaultMountPoint)
		if err != nil {
			continue
		}
		samples = append(samples, current)
		if len(samples) > stealSampleCount {
			percent := int(100 * current.GetStealShareSince(samples[0]))
			n.speed.useMeter(func(meter *routing.SpeedMeter) { meter.StealPercent = percent })
			samples = samples[1:]
		}
	}
}

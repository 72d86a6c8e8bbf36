package guard

import (
	"runtime"
	"slices"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/guard/capacity"
	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// costSampleIndexes are the samples before which the costs are measured. A machine is often busy at the start.
var costSampleIndexes = []int{0, 5, 60}

// measureCapacity keeps protocol.Pong.DecisionCapacity current.
func (n *Node) measureCapacity() {
	var estimator capacity.Estimator
	publishRate := func() {
		n.router.DecisionCapacity.Store(estimator.GetRate(min(runtime.GOMAXPROCS(0), runtime.NumCPU())))
	}
	for index := 0; ; index++ {
		if slices.Contains(costSampleIndexes, index) {
			calibration := capacity.NewCalibration()
			for range capacity.BurstCount {
				estimator.AddCosts(calibration.MeasureCosts())
				publishRate()
				wait.Sleep(n.ctx, capacity.BurstInterval)
			}
		}
		publishRate()
		if !wait.SleepAligned(n.ctx, capacity.SampleInterval) {
			return
		}
		n.speed.useMeter(func(meter *routing.SpeedMeter) {
			lostShare := float64(meter.StealPercent) / 100
			if n.hasOpenTickets() { // The meter has no current samples otherwise.
				lostShare = max(lostShare, meter.GetSpeed().LostShare)
			}
			estimator.AddLostShare(lostShare)
		})
	}
}

// GetDecisionCapacity returns the requests a second that a shard can decide, or 0 if that is unknown. It is the
// estimate of the second fastest replica, which leads if the fastest one fails.
func (n *Node) GetDecisionCapacity(shard *catalog.Shard) uint64 {
	var rates []uint64
	for _, member := range shard.Replicas {
		var rate uint64
		if member == n.self {
			rate = n.router.DecisionCapacity.Load()
		} else if peer := n.peers.get(member); peer != nil {
			rate = peer.decisionCapacity.Load()
		}
		if rate > 0 {
			rates = append(rates, rate)
		}
	}
	if len(rates) == 0 {
		return 0
	}
	slices.Sort(rates)
	return rates[max(len(rates)-2, 0)]
}

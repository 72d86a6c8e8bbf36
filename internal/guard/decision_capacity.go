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

// measureCapacity keeps protocol.Pong.DecisionCapacity and ProcessCapacity current.
func (n *Node) measureCapacity() {
	var estimator capacity.Estimator
	publishRate := func() {
		rates := estimator.GetRates(min(runtime.GOMAXPROCS(0), runtime.NumCPU()))
		n.router.ProcessCapacity.Store(rates.Process)
		n.router.DecisionCapacity.Store(rates.Shard)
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

// GetDecisionCapacity returns the estimates of a shard's second fastest replica, which leads if the fastest one fails.
func (n *Node) GetDecisionCapacity(shard *catalog.Shard) capacity.Rates {
	var shardRates, processRates []uint64
	for _, member := range shard.Replicas {
		if member == n.self {
			shardRates = append(shardRates, n.router.DecisionCapacity.Load())
			processRates = append(processRates, n.router.ProcessCapacity.Load())
		} else if peer := n.peers.get(member); peer != nil {
			shardRates = append(shardRates, peer.decisionCapacity.Load())
			processRates = append(processRates, peer.processCapacity.Load())
		}
	}
	return capacity.Rates{Shard: findSecondHighest(shardRates), Process: findSecondHighest(processRates)}
}

// findSecondHighest ignores the unknown rates, which are 0. It returns the only other one, or 0 if there is none.
func findSecondHighest(rates []uint64) uint64 {
	if rates = slices.DeleteFunc(rates, func(rate uint64) bool { return rate == 0 }); len(rates) == 0 {
		return 0
	}
	slices.Sort(rates)
	return rates[max(len(rates)-2, 0)]
}

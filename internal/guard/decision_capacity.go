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

// maxCalibrationLostShare is the routing.Speed.LostShare above which a guard with open tickets postpones a repeated
// calibration, whose processor time the floors then need.
const maxCalibrationLostShare = 0.2

// measureCapacity keeps protocol.Pong.DecisionCapacity and ProcessCapacity current.
func (n *Node) measureCapacity() {
	n.runCapacityEstimator(n.getLoadedLostShare, func() costMeter { return capacity.NewCalibration() })
}

// costMeter is a capacity.Calibration.
type costMeter interface{ MeasureCosts() capacity.Costs }

func (n *Node) runCapacityEstimator(getLostShare func() float64, newCalibration func() costMeter) {
	var estimator capacity.Estimator
	publishRate := func() {
		rates := estimator.GetRates(min(runtime.GOMAXPROCS(0), runtime.NumCPU()))
		n.router.ProcessCapacity.Store(rates.Process)
		n.router.DecisionCapacity.Store(rates.Shard)
	}
	isCalibrationDue := false
	for index := 0; ; index++ {
		isCalibrationDue = isCalibrationDue || slices.Contains(costSampleIndexes, index)
		mayCalibrate := func() bool { return index == 0 || getLostShare() <= maxCalibrationLostShare }
		if isCalibrationDue && mayCalibrate() {
			calibration, burstCount := newCalibration(), 0
			for ; burstCount < capacity.BurstCount && mayCalibrate(); burstCount++ {
				estimator.AddCosts(calibration.MeasureCosts())
				publishRate()
				wait.Sleep(n.ctx, capacity.BurstInterval)
			}
			isCalibrationDue = burstCount < capacity.BurstCount
		}
		publishRate()
		if !wait.SleepAligned(n.ctx, capacity.SampleInterval) {
			return
		}
		lostShare := getLostShare()
		n.speed.useMeter(func(meter *routing.SpeedMeter) {
			estimator.AddLostShare(max(lostShare, float64(meter.StealPercent)/100))
		})
	}
}

// getLoadedLostShare returns routing.Speed.LostShare, or 0 without open tickets, when the meter has no current samples.
func (n *Node) getLoadedLostShare() (lostShare float64) {
	if n.hasOpenTickets() {
		n.speed.useMeter(func(meter *routing.SpeedMeter) { lostShare = meter.GetSpeed().LostShare })
	}
	return lostShare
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

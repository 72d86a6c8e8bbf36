// Package capacity estimates how many requests a second this process could decide as a shard's leader.
//
// Floors are applied before there is any load to observe, so it times the leader's own code on a synthetic one.
// journal/decision-capacity.md has the measurements.
package capacity

import (
	"slices"
	"time"
)

const (
	// SampleInterval is the time between two calls of Estimator.AddLostShare.
	SampleInterval = time.Second
	// The estimate uses the best of the last lostShareCount samples, so that no short starvation lowers it.
	lostShareCount = 30

	// A running leader takes decideMultiple times the synthetic time to decide, since it has larger tables and a
	// colder cache. Its process takes totalMultiple times that of all stages, since it also does I/O.
	decideMultiple, totalMultiple = 2, 2

	// BurstCount is that of one Calibration.
	BurstCount = 12
	// BurstInterval is the time between two bursts.
	BurstInterval = 80 * time.Millisecond

	warmUpStepCount, burstStepCount = 10, 4
)

// calibrationShape takes about 40 ms of processor time.
var calibrationShape = shape{gatewayCount: 8, attemptCount: 16, workerCount: 64, maxServiceSteps: 6}

// Costs are the processor times of one request with its outcome.
type Costs struct {
	// Decide is that of the stage which one goroutine runs, and Total that of all stages.
	Decide, Total time.Duration
}

// Calibration times the leader's code. A core is a third slower while its other hardware thread is busy, which lasts
// for tenths of a second, so the caller spreads BurstCount calls of MeasureCosts over time.
type Calibration struct{ workload *workload }

// NewCalibration returns a Calibration whose tables have their steady size.
func NewCalibration() Calibration {
	w := newWorkload(calibrationShape, nil)
	for range warmUpStepCount {
		w.runStep()
	}
	return Calibration{w}
}

// MeasureCosts returns the costs in the fastest step of a burst. An interruption or a cold cache so does not count.
func (c Calibration) MeasureCosts() Costs {
	var decideTimes, totalTimes []time.Duration
	for range burstStepCount {
		times := c.workload.runStep()
		decideTimes = append(decideTimes, times.decide)
		totalTimes = append(totalTimes, times.prepare+times.decide+times.encode+times.apply)
	}
	requestCount := time.Duration(calibrationShape.attemptCount * calibrationShape.gatewayCount)
	return Costs{Decide: slices.Min(decideTimes) / requestCount, Total: slices.Min(totalTimes) / requestCount}
}

// Estimator combines the recent measurements. The zero value is ready.
type Estimator struct {
	best       Costs
	lostShares []float64
}

// AddCosts takes a result of MeasureCosts. The lowest ones count, since the machine may have been busy.
func (e *Estimator) AddCosts(costs Costs) {
	if e.best.Total == 0 {
		e.best = costs
	}
	e.best = Costs{Decide: min(e.best.Decide, costs.Decide), Total: min(e.best.Total, costs.Total)}
}

// AddLostShare takes the share of time in which the process could not run.
func (e *Estimator) AddLostShare(share float64) {
	e.lostShares = append(e.lostShares[max(len(e.lostShares)+1-lostShareCount, 0):], share)
}

// Rates are in requests a second, and 0 if unknown.
type Rates struct {
	// Shard bounds one shard, which one goroutine decides. Process bounds all shards that a guard leads together.
	Shard, Process uint64
}

// GetRates returns the rates on coreCount cores.
func (e *Estimator) GetRates(coreCount int) Rates {
	if e.best.Total == 0 {
		return Rates{}
	}
	share := 1.0
	if len(e.lostShares) == lostShareCount {
		share -= slices.Min(e.lostShares)
	}
	convertToRate := func(seconds float64) uint64 { return max(uint64(1/seconds*share), 1) }
	processSeconds := totalMultiple * e.best.Total.Seconds() / float64(coreCount)
	return Rates{
		Shard:   convertToRate(max(decideMultiple*e.best.Decide.Seconds(), processSeconds)),
		Process: convertToRate(processSeconds),
	}
}

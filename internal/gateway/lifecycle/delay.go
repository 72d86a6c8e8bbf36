package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// The time constants of delayMeter.mean and delayMeter.peak. A starved machine stalls at random, so its mean is often
// low for a moment.
const (
	delayMeanTime = 500 * time.Millisecond
	delayPeakTime = 2 * time.Second
)

// delayMeter estimates the delay of a request that arrives at a random time. It needs no
// request, so it also shows when a gateway that gets no traffic has recovered.
type delayMeter struct {
	// peak rises with mean at once, and falls to it slowly.
	mean, peak time.Duration
	lastTick   time.Duration
	// stalledAt is the time of the last tick that was over lightTickInterval late.
	stalledAt time.Duration
	// inputAgeSum and requestCount cover the requests since lastTick.
	inputAgeSum  time.Duration
	requestCount int
}

func (d *delayMeter) addRequest(inputAge time.Duration) {
	d.inputAgeSum += inputAge
	d.requestCount++
}

// measureDelay adds the tick's sample: the wait for this process, and the round trip to the fastest leader.
func (m *Machine) measureDelay() {
	meter := &m.delay
	wait := m.now - m.nextTick
	if wait > lightTickInterval {
		meter.stalledAt = m.now
	}
	if meter.requestCount > 0 {
		wait = max(wait, meter.inputAgeSum/time.Duration(meter.requestCount))
	}
	roundTrip := m.config.DecisionTimeout
	for _, s := range m.sessions {
		if !s.isDormant {
			roundTrip = min(roundTrip, s.lastRoundTrip)
		}
	}
	if m.cellSession != nil {
		elapsed := m.now - meter.lastTick
		meter.mean = smoothDelay(meter.mean, min(wait+roundTrip, m.config.DecisionTimeout), elapsed, delayMeanTime)
		meter.peak = max(smoothDelay(meter.peak, meter.mean, elapsed, delayPeakTime), meter.mean)
	}
	*meter = delayMeter{mean: meter.mean, peak: meter.peak, lastTick: m.now, stalledAt: meter.stalledAt}
}

// smoothDelay returns the moving average after a sample that held for elapsed.
func smoothDelay(average, sample, elapsed, timeConstant time.Duration) time.Duration {
	return average + time.Duration(float64(sample-average)*float64(elapsed)/float64(elapsed+timeConstant))
}

// GetWeight returns ShardReply.Weight of the cell's leader if it answers, or else protocol.MaxWeight.
func (m *Machine) GetWeight() int {
	if s := m.cellSession; s != nil && s.weight != 0 && s.isLive(m.uptime) {
		return s.weight
	}
	return protocol.MaxWeight
}

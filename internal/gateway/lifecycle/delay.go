package lifecycle

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// delaySmoothingTime is the time constant of delayMeter.mean. It spans several stalls of a starved machine.
const delaySmoothingTime = 500 * time.Millisecond

// delayMeter estimates the delay of a request that arrives at a random time. It needs no
// request, so it also shows when a gateway that gets no traffic has recovered.
type delayMeter struct {
	mean     time.Duration
	lastTick time.Duration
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
	if meter.requestCount > 0 {
		wait = max(wait, meter.inputAgeSum/time.Duration(meter.requestCount))
	}
	roundTrip := m.config.DecisionTimeout
	for _, s := range m.sessions {
		roundTrip = min(roundTrip, s.lastRoundTrip)
	}
	mean := meter.mean
	if len(m.sessions) > 0 {
		elapsed := m.now - meter.lastTick
		sample := min(wait+roundTrip, m.config.DecisionTimeout)
		mean += time.Duration(float64(sample-mean) * float64(elapsed) / float64(elapsed+delaySmoothingTime))
	}
	*meter = delayMeter{mean: mean, lastTick: m.now}
}

// GetWeight returns ShardReply.Weight of the first shard that answers, or protocol.MaxWeight.
func (m *Machine) GetWeight() int {
	for _, s := range m.sessions {
		if s.weight != 0 && m.uptime-s.repliedAt < protocol.SessionTimeout {
			return s.weight
		}
	}
	return protocol.MaxWeight
}

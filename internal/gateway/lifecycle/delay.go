package lifecycle

import "time"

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

func (d *delayMeter) getPeak() time.Duration { return d.peak }

// hasStalled reports whether a tick was late within delayPeakTime.
func (d *delayMeter) hasStalled(now time.Duration) bool { return now-d.stalledAt < delayPeakTime }

// addSample adds the tick's sample: the wait for this process, and the round trip to the fastest leader.
func (d *delayMeter) addSample(e *environment) {
	wait := e.now - e.nextTick
	if wait > lightTickInterval {
		d.stalledAt = e.now
	}
	if d.requestCount > 0 {
		wait = max(wait, d.inputAgeSum/time.Duration(d.requestCount))
	}
	roundTrip := e.config.DecisionTimeout
	for _, s := range e.shards {
		if !s.session.isDormant() {
			roundTrip = min(roundTrip, s.batches.getLastRoundTrip())
		}
	}
	if e.cell != nil {
		elapsed := e.now - d.lastTick
		d.mean = smoothDelay(d.mean, min(wait+roundTrip, e.config.DecisionTimeout), elapsed, delayMeanTime)
		d.peak = max(smoothDelay(d.peak, d.mean, elapsed, delayPeakTime), d.mean)
	}
	*d = delayMeter{mean: d.mean, peak: d.peak, lastTick: e.now, stalledAt: d.stalledAt}
}

// smoothDelay returns the moving average after a sample that held for elapsed.
func smoothDelay(average, sample, elapsed, timeConstant time.Duration) time.Duration {
	return average + time.Duration(float64(sample-average)*float64(elapsed)/float64(elapsed+timeConstant))
}

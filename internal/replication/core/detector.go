package core

import (
	"math"
	"time"
)

// jitterHalfLife is how fast the detector forgets a long gap.
const jitterHalfLife = 5 * time.Second

// detector derives the failure timeout from the gaps between messages of a peer that proved to be
// alive. The timeout is 1.5 times the decaying maximum of those gaps.
type detector struct {
	peakGap    time.Duration
	observedAt time.Duration
}

func (d *detector) getPeakGap(now time.Duration) time.Duration {
	return time.Duration(float64(d.peakGap) * math.Exp2(float64(d.observedAt-now)/float64(jitterHalfLife)))
}

func (d *detector) getTimeout(now time.Duration, tuning *Tuning) time.Duration {
	return min(max(d.getPeakGap(now)*3/2, tuning.MinSilence), tuning.MaxSilence)
}

// observeGap records a gap. One gap at most doubles the timeout, so that a single outlier does not
// slow the next failover much, and a gap of over twice MaxSilence is an outage, not jitter.
func (d *detector) observeGap(now, gap time.Duration, tuning *Tuning) {
	if gap*3/2 > tuning.MinSilence && gap <= 2*tuning.MaxSilence && gap > d.getPeakGap(now) {
		d.peakGap, d.observedAt = min(gap, d.getTimeout(now, tuning)*4/3), now
	}
}

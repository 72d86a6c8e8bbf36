package core

import (
	"math"
	"time"
)

const (
	// jitterHalfLife is how fast the detector forgets a long gap, and loadHalfLife the log's byte rate.
	jitterHalfLife = 15 * time.Second
	loadHalfLife   = time.Second
	// A timeout above lastingSilenceMultiple times MinSilence costs more than an election. It helps only while
	// pauses are so frequent that elections would not end, so that part halves every burstHalfLife.
	lastingSilenceMultiple = 3
	burstHalfLife          = 200 * time.Millisecond
	// gapMultiple is the ratio of the timeout to the longest recent gap.
	gapMultiple = 2
	// At fullLoadBytesPerSecond and above, the least timeout is fullLoadMultiple times MinSilence.
	fullLoadBytesPerSecond = 4 << 20
	fullLoadMultiple       = 1.5
)

// decayingValue halves every halfLife.
type decayingValue struct {
	value float64
	setAt time.Duration
}

func (v decayingValue) get(now, halfLife time.Duration) float64 {
	return v.value * math.Exp2(float64(v.setAt-now)/float64(halfLife))
}

func (v *decayingValue) raiseValue(now, halfLife time.Duration, value float64) {
	*v = decayingValue{max(value, v.get(now, halfLife)), now}
}

// detector derives the failure timeout from the gaps between messages of a peer that proved to be
// alive, and from the load. The work that follows an election grows with the load, so under load
// it costs less to tolerate a short pause than to replace the leader (journal/failover.md).
type detector struct {
	peakGap, burstGap decayingValue
	bytesPerSecond    decayingValue
}

func (d *detector) getTimeout(now time.Duration, tuning *Tuning) time.Duration {
	load := min(d.bytesPerSecond.get(now, loadHalfLife)/fullLoadBytesPerSecond, 1)
	timeout := max(
		float64(tuning.MinSilence)*(1+(fullLoadMultiple-1)*load),
		min(gapMultiple*d.peakGap.get(now, jitterHalfLife), lastingSilenceMultiple*float64(tuning.MinSilence)),
		gapMultiple*d.burstGap.get(now, burstHalfLife),
	)
	return min(time.Duration(timeout), tuning.MaxSilence)
}

// observeGap records a gap. One gap at most doubles the timeout, so that a single outlier does not
// slow the next failover much, and a gap of over twice MaxSilence is an outage, not jitter.
func (d *detector) observeGap(now, gap time.Duration, tuning *Tuning) {
	if gap*gapMultiple > tuning.MinSilence && gap <= 2*tuning.MaxSilence {
		counted := float64(min(gap, 2*d.getTimeout(now, tuning)/gapMultiple))
		d.peakGap.raiseValue(now, jitterHalfLife, counted)
		d.burstGap.raiseValue(now, burstHalfLife, counted)
	}
}

// observeAppend records byteCount new bytes of log.
func (d *detector) observeAppend(now time.Duration, byteCount int) {
	d.bytesPerSecond = decayingValue{
		d.bytesPerSecond.get(now, loadHalfLife) + float64(byteCount)*math.Ln2/loadHalfLife.Seconds(),
		now,
	}
}

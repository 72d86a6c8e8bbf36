package protocol

import (
	"math"
	"time"
)

const (
	// PressureScale is the Pressure at which a gateway starts to shed best-effort requests.
	PressureScale = 64
	// pressureDecayTime is the time constant of RecentPressure. It spans several batches.
	pressureDecayTime = 50 * time.Millisecond
)

// Pressure says how urgently a gateway needs processor time for its contracts, in parts of PressureScale.
type Pressure uint8

// RecentPressure is the largest of the recent reports, each of which decays.
type RecentPressure struct {
	peak       Pressure
	reportedAt time.Duration
}

// Record takes a report at the monotonic time now.
func (r *RecentPressure) Record(now time.Duration, report Pressure) {
	if report > 0 && report >= r.Get(now) {
		r.peak, r.reportedAt = report, now
	}
}

// Get returns the pressure at the monotonic time now.
func (r *RecentPressure) Get(now time.Duration) Pressure {
	if r.peak == 0 {
		return 0
	}
	return Pressure(float64(r.peak) * math.Exp(-float64(now-r.reportedAt)/float64(pressureDecayTime)))
}

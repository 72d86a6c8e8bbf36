package core

import (
	"time"
)

// lagMeter times one index at a time, from when a position could reach it until it does.
type lagMeter struct {
	index      uint64 // zero if none is being timed
	since, lag time.Duration
}

// observe records that position is on its way to target.
func (l *lagMeter) observe(now time.Duration, position, target uint64) {
	switch {
	case position >= target:
		*l = lagMeter{}
	case l.index == 0:
		*l = lagMeter{index: target, since: now}
	case position >= l.index:
		*l = lagMeter{index: target, since: now, lag: now - l.since}
	}
}

// getLag returns the last time measured, or the one being measured if that is longer.
func (l *lagMeter) getLag(now time.Duration) time.Duration {
	if l.index == 0 {
		return 0
	}
	return max(l.lag, now-l.since)
}

package routing

import (
	"math"
	"time"
)

const (
	// SpeedSampleInterval is the sleep whose lateness SpeedMeter.AddSample takes.
	SpeedSampleInterval = 5 * time.Millisecond
	// timerSlack is the lateness of a timer on an idle machine.
	timerSlack = 1500 * time.Microsecond
	// maxLateness limits what one pause counts. A longer one causes an election.
	maxLateness = 100 * time.Millisecond
	// speedPeriod is the time over which a measurement averages.
	speedPeriod = 100 * time.Millisecond

	// A guard that has handed over for its slowness reports no higher speed than it had then, for a time that doubles
	// within these limits. Its own load may have slowed it, and it would otherwise look fast as soon as it follows.
	minSpeedLimitTime = 30 * time.Second
	maxSpeedLimitTime = 32 * time.Minute
)

// Speed is how fast a guard process runs. The zero value is unknown.
type Speed struct {
	// LostShare is the share of time in which the process was ready to run, but did not.
	LostShare float64
	// WorkRate is how often a second it could do a fixed piece of work, with that loss.
	WorkRate uint64
}

// SpeedMeter derives a Speed from samples. The zero value is ready.
type SpeedMeter struct {
	// These cover the current speedPeriod.
	elapsed, lost, leastWorkTime time.Duration
	speed                        Speed

	limit                 uint64
	limitTime, limitUntil time.Duration
}

// AddSample takes how long a sleep of SpeedSampleInterval took, and then the fixed work.
func (m *SpeedMeter) AddSample(slept, workTime time.Duration) {
	slept = min(slept, SpeedSampleInterval+maxLateness)
	if m.elapsed == 0 || workTime < m.leastWorkTime {
		m.leastWorkTime = max(workTime, 1)
	}
	m.elapsed += slept
	m.lost += max(slept-SpeedSampleInterval-timerSlack, 0)
	if m.elapsed < speedPeriod {
		return
	}
	lostShare := m.lost.Seconds() / m.elapsed.Seconds()
	m.speed = Speed{LostShare: lostShare, WorkRate: uint64(math.Ceil((1 - lostShare) / m.leastWorkTime.Seconds()))}
	m.elapsed = 0
	m.lost = 0
}

// GetSpeed returns the last measurement.
func (m *SpeedMeter) GetSpeed() Speed { return m.speed }

// GetReportedRate returns the WorkRate to tell the peers at the monotonic time now.
func (m *SpeedMeter) GetReportedRate(now time.Duration) uint64 {
	if now < m.limitUntil {
		return min(m.speed.WorkRate, m.limit)
	}
	return m.speed.WorkRate
}

// LimitReportedRate takes a handover for this guard's slowness.
func (m *SpeedMeter) LimitReportedRate(now time.Duration) {
	if now < m.limitUntil { // It has led several shards.
		return
	}
	if now > m.limitUntil+maxSpeedLimitTime {
		m.limitTime = 0
	}
	m.limitTime = min(max(2*m.limitTime, minSpeedLimitTime), maxSpeedLimitTime)
	m.limitUntil = now + m.limitTime
	m.limit = m.speed.WorkRate
}

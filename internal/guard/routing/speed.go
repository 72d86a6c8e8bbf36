package routing

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// SpeedSampleInterval is the sleep whose lateness SpeedMeter.AddSample takes.
	SpeedSampleInterval = 5 * time.Millisecond
	// timerSlack is the lateness of a timer on an idle machine.
	timerSlack = 1500 * time.Microsecond
	// maxLateness limits what one pause counts. A longer one causes an election.
	maxLateness = 100 * time.Millisecond
	// speedPeriod is the time over which a measurement averages. One pause is at most a third of it.
	speedPeriod = 3 * maxLateness
	// A guard reports its lowest speed of the last sustainedSpeedTime. The speed of a starved one varies severalfold from
	// one speedPeriod to the next, so equally starved guards would otherwise pass a leadership around.
	sustainedSpeedTime = 3 * time.Second
	// One that loses less than maxRecoveredShare of a speedPeriod is no longer starved, and drops its earlier speeds.
	maxRecoveredShare = 0.25

	// A guard that has handed over for its slowness reports no higher speed than it had then, for a time that doubles
	// within these limits. Its own load may have slowed it, and it would otherwise look fast as soon as it follows.
	minSpeedLimitTime = 30 * time.Second
	maxSpeedLimitTime = 32 * time.Minute
	// minStealLimitTime replaces minSpeedLimitTime on a machine with steal, which usually lasts for minutes.
	minStealLimitTime = 2 * time.Minute
)

// Speed is how fast a guard process runs. The zero value is unknown.
type Speed struct {
	// LostShare is the share of time in which the process was ready to run, but did not.
	LostShare float64
	// BusyShare is LostShare plus the share of time, on all the cores that it may use, in which it ran.
	BusyShare float64
	// WorkRate is how often a second it could do a fixed piece of work, with that loss.
	WorkRate uint64
	// StealPercent is the share of CPU time that a hypervisor withheld from the machine.
	StealPercent int
}

type speedSample struct{ elapsed, lost, workTime, ownTime time.Duration }

// rateSample is a Speed.WorkRate and its monotonic time.
type rateSample struct {
	rate      uint64
	sampledAt time.Duration
}

// SpeedMeter derives a Speed from samples. The zero value is ready.
type SpeedMeter struct {
	// StealPercent is the present one of the machine, which the caller sets.
	StealPercent int

	// samples are the fewest latest ones that cover speedPeriod. elapsed, lost and ownTime are their sums.
	samples                []speedSample
	elapsed, lost, ownTime time.Duration
	// recentRates are the known rates that RecordRate has found within sustainedSpeedTime of its last call.
	recentRates []rateSample

	limit                 uint64
	limitStealPercent     int
	limitTime, limitUntil time.Duration
}

// AddSample takes how long a sleep of SpeedSampleInterval took, and then the fixed work.
// ownTime is the CPU time that the process used meanwhile, divided by the cores that it may use.
func (m *SpeedMeter) AddSample(slept, workTime, ownTime time.Duration) {
	sample := speedSample{elapsed: min(slept, SpeedSampleInterval+maxLateness), workTime: max(workTime, 1)}
	sample.ownTime = time.Duration(float64(ownTime) * float64(sample.elapsed) / float64(max(slept, 1)))
	sample.lost = max(sample.elapsed-SpeedSampleInterval-timerSlack, 0)
	m.samples = append(m.samples, sample)
	m.elapsed += sample.elapsed
	m.lost += sample.lost
	m.ownTime += sample.ownTime
	for m.elapsed-m.samples[0].elapsed >= speedPeriod {
		m.elapsed -= m.samples[0].elapsed
		m.lost -= m.samples[0].lost
		m.ownTime -= m.samples[0].ownTime
		m.samples = m.samples[1:]
	}
}

// GetSpeed returns the speed over the last speedPeriod of samples.
func (m *SpeedMeter) GetSpeed() Speed {
	if m.elapsed < speedPeriod {
		return Speed{}
	}
	fastest := slices.MinFunc(m.samples, func(a, b speedSample) int { return cmp.Compare(a.workTime, b.workTime) })
	// A sleep is also late behind the process's own goroutines. That load would move with the leadership.
	lostShare := min(m.lost, max(m.elapsed-m.ownTime, 0)).Seconds() / m.elapsed.Seconds()
	workRate := uint64(math.Ceil((1 - lostShare) / fastest.workTime.Seconds()))
	busyShare := min(m.ownTime.Seconds()/m.elapsed.Seconds()+lostShare, 1)
	return Speed{LostShare: lostShare, BusyShare: busyShare, WorkRate: workRate, StealPercent: m.StealPercent}
}

// RecordRate makes the present WorkRate a bound on GetReportedRate, for sustainedSpeedTime from the monotonic time now,
// or until a call finds a LostShare below maxRecoveredShare.
func (m *SpeedMeter) RecordRate(now time.Duration) {
	speed := m.GetSpeed()
	m.recentRates = slices.DeleteFunc(m.recentRates, func(sample rateSample) bool {
		return speed.LostShare < maxRecoveredShare || now-sample.sampledAt >= sustainedSpeedTime
	})
	if rate := speed.WorkRate; rate != 0 {
		m.recentRates = append(m.recentRates, rateSample{rate, now})
	}
}

// GetReportedRate returns the WorkRate to tell the peers at the monotonic time now.
func (m *SpeedMeter) GetReportedRate(now time.Duration) uint64 {
	rate := m.GetSpeed().WorkRate
	for _, sample := range m.recentRates {
		rate = min(rate, sample.rate)
	}
	if now < m.limitUntil {
		return min(rate, m.limit)
	}
	return rate
}

// GetReportedSteal is GetReportedRate for StealPercent.
func (m *SpeedMeter) GetReportedSteal(now time.Duration) int {
	if now < m.limitUntil {
		return max(m.StealPercent, m.limitStealPercent)
	}
	return m.StealPercent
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
	if m.StealPercent >= minStealAdvantage {
		m.limitTime = max(m.limitTime, minStealLimitTime)
	}
	m.limitUntil = now + m.limitTime
	m.limit = m.GetSpeed().WorkRate
	m.limitStealPercent = m.StealPercent
}

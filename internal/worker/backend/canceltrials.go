package backend

import (
	"cmp"
	"sync"
	"time"
)

const (
	// trialCount is the count of streams that are closed, unless one takes longer than slowCancelDelay.
	trialCount      = 3
	slowCancelDelay = 250 * time.Millisecond
	// A trial from minStallDelay can already stop a pool's lending. It is slow if it takes stallTokenCount tokens' time.
	minStallDelay   = 50 * time.Millisecond
	stallTokenCount = 8
	// An interval without a token is a stall from stallIntervalFactor tokens' time.
	stallIntervalFactor = 3
	// The cores are saturated if a timer spends 1/saturationDivisor of its time in delays of at least minSchedulingDelay.
	minSchedulingDelay = 5 * time.Millisecond
	saturationDivisor  = 4
	// stallsPerExtraTrial stalled trials add one to the trials that must count.
	stallsPerExtraTrial = 4
	// A series discards up to maxStalledTrials. After repetitionTimeout, or stalledRunTimeout without a trial
	// that counts, it discards only its first, or its first minSilentTrials if they are silent.
	minSilentTrials   = 3
	maxStalledTrials  = 64
	repetitionTimeout = 20 * time.Second
	stalledRunTimeout = 6 * time.Second
	// maxThreadStall bounds the stall of a single thread, during which the other streams continue.
	maxThreadStall = time.Second
)

// trial is the result of replacing one request by a stream.
type trial struct {
	// delay is the extra wait of the stream for its first token.
	delay time.Duration
	// isIgnored says that the cancellation freed no slot.
	isIgnored bool
	isSlow    bool
	// isSilent says that no stream had a token for half of delay.
	isSilent bool
	// isStalled says that delay is at least minStallDelay, and that isSilent is set or the cores are saturated.
	isStalled bool
	// mayHideStall says that a stall of that length can go unobserved.
	mayHideStall bool
}

// trialSeries decides which trials of one kind of request count.
type trialSeries struct {
	remainingCount, stalledCount int
	// delay is the longest of the trials that count, or cancelNever.
	delay time.Duration
	// unconfirmedDelay is that of the first slow trial without a stall. It counts if there is a second.
	unconfirmedDelay time.Duration
	longestStall     time.Duration
	// runStart is the elapsed time at the start of the first trial since one counted, or 0.
	runStart time.Duration
}

func (s *trialSeries) isComplete() bool {
	return s.remainingCount == 0 || s.delay == cancelNever || s.delay >= slowCancelDelay
}

// recordTrial reports whether t counts. A discarded trial raises remainingCount, so that a slow server
// cannot pass on an occasional fast trial. elapsed is the time since the start of the measurement.
func (s *trialSeries) recordTrial(t trial, elapsed time.Duration) (isCounted bool) {
	s.runStart = cmp.Or(s.runStart, elapsed-t.delay)
	mayRepeat := s.stalledCount == 0 || t.isSilent && s.stalledCount < minSilentTrials ||
		s.stalledCount < maxStalledTrials && elapsed < repetitionTimeout && elapsed-s.runStart < stalledRunTimeout
	switch {
	case t.isStalled && mayRepeat:
		if s.stalledCount%stallsPerExtraTrial == 0 {
			s.remainingCount++
		}
		s.stalledCount++
		s.longestStall = max(s.longestStall, t.delay)
		return false
	case t.isSlow && !t.isStalled && t.mayHideStall && s.unconfirmedDelay == 0:
		s.unconfirmedDelay = t.delay
		s.remainingCount += trialCount
		return false
	}
	s.countTrial(t)
	return true
}

func (s *trialSeries) countTrial(t trial) {
	switch {
	case t.isIgnored:
		s.delay = cancelNever
	case t.isSlow:
		s.delay = max(s.delay, t.delay, s.unconfirmedDelay)
	default:
		s.delay = max(s.delay, t.delay)
	}
	s.remainingCount--
	s.runStart = 0
}

// stallTimer sums the intervals of at least minInterval.
type stallTimer struct {
	mutex                sync.Mutex
	start, intervalStart time.Time
	minInterval, total   time.Duration
}

func (s *stallTimer) reset(now time.Time, minInterval time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.start, s.intervalStart, s.minInterval, s.total = now, now, minInterval, 0
}

// endInterval ends the current interval, and returns the sum and the time since reset.
func (s *stallTimer) endInterval() (total, elapsed time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if interval := now.Sub(s.intervalStart); interval >= s.minInterval {
		s.total += interval
	}
	s.intervalStart = now
	return s.total, now.Sub(s.start)
}

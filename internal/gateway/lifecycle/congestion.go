package lifecycle

import "time"

// The gates pass what the floors need. A leader that cannot decide that many attempts would decide each after its
// timeout, for nothing, and the clients' retries would sustain that backlog. So once such a request is sent, and times
// out during a round trip of over half of DecisionTimeout, a session sends only as many as keep the leader's queue
// short, the newest first. The timeouts of a flood above a floor do not count, or it would limit every other contract.
// journal/congestion-collapse.md has the measurements.

const (
	// The limit aims at a queueing delay of DecisionTimeout over congestedDelayDivisor.
	congestedDelayDivisor = 8
	minCongestionLimit    = 8
	// The estimate of the round trip without a queue rises by at most one part in pathDelayRiseDivisor of the time.
	pathDelayRiseDivisor = 32
)

// congestionWindow limits the attempts in a session's unacknowledged batches, including those that have timed out.
type congestionWindow struct {
	// limit is 0 while there is none.
	limit        float64
	attemptCount int
	// pathDelay is the least recent round trip, as of the uptime sampledAt. It is 0 before the first.
	pathDelay, sampledAt time.Duration
	// timedOutAt is the last uptime at which a request that was sent, and was probably in-floor, timed out.
	timedOutAt time.Duration
}

// batchLoad has the attempts of a batch, and those of all batches that were unacknowledged with it.
type batchLoad struct{ attemptCount, queuedCount int }

func (w *congestionWindow) addBatch(attemptCount int) batchLoad {
	w.attemptCount += attemptCount
	return batchLoad{attemptCount, w.attemptCount}
}

// discardBatches ends a generation. The limit stays, because congested leaders often hand over.
func (w *congestionWindow) discardBatches() { w.attemptCount = 0 }

func (w *congestionWindow) recordTimeout(uptime time.Duration) { w.timedOutAt = uptime }

func (w *congestionWindow) isLimited() bool { return w.limit != 0 }

// getRoom returns how many more attempts the limit allows. It is 0 without a limit.
func (w *congestionWindow) getRoom() int { return max(int(w.limit)-w.attemptCount, 0) }

// acknowledge takes the acknowledgement of a batch. isHolding says that some gate holds requests.
func (w *congestionWindow) acknowledge(e *environment, batch batchLoad, sentUptime time.Duration, isHolding bool) {
	if w.attemptCount -= batch.attemptCount; batch.attemptCount == 0 {
		return
	}
	roundTrip := max(e.uptime-sentUptime, 1)
	if w.pathDelay == 0 || w.isLimited() && batch.queuedCount <= minCongestionLimit { // So few are no queue.
		w.pathDelay = roundTrip
	} else if !w.isLimited() {
		w.pathDelay += (e.uptime - w.sampledAt) / pathDelayRiseDivisor
	}
	w.pathDelay, w.sampledAt = min(w.pathDelay, roundTrip), e.uptime
	target := w.pathDelay + e.config.DecisionTimeout/congestedDelayDivisor
	// By Little's law, this many attempts would have had the target round trip.
	sample := max(float64(batch.queuedCount)*float64(target)/float64(roundTrip), minCongestionLimit)
	switch {
	case !w.isLimited():
		if w.timedOutAt > sentUptime && roundTrip > max(target, e.config.DecisionTimeout/2) {
			w.limit = sample
		}
	case 2*roundTrip < w.pathDelay+target && !isHolding:
		w.limit = 0
	default:
		w.limit += (min(sample, 2*w.limit) - w.limit) * float64(batch.attemptCount) / float64(batch.queuedCount)
	}
}

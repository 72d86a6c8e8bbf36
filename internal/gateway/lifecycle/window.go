package lifecycle

import (
	"math"
	"slices"
	"time"
)

// minSendWindow times the gateways stays below the backlog at which a leader is congested.
const minSendWindow = 16

// sendWindow has a session's unacknowledged batches, and limits their attempts and queries once the leader reports congestion.
// The excess then waits here, where it expires at no cost. In the leader's queue it would delay every outcome, and
// be admitted after its client had been answered guard_unavailable and had retried.
type sendWindow struct {
	batches      []unacknowledgedBatch
	requestCount int // over batches
	// limit bounds requestCount, unless it is 0.
	limit int
	// isFull says that the last batch reached limit.
	isFull bool
	// staleCount is the count of batches that were sent before limit was last lowered.
	staleCount int
}

type unacknowledgedBatch struct {
	sentAt       time.Duration // in uptime
	requestCount int
}

// clearBatches keeps the limit, because the leader may be the same in the next epoch.
func (w *sendWindow) clearBatches() {
	w.batches = w.batches[:0]
	w.requestCount = 0
	w.staleCount = 0
}

func (w *sendWindow) addBatch(batch unacknowledgedBatch) {
	w.batches, w.requestCount = append(w.batches, batch), w.requestCount+batch.requestCount
	w.isFull = w.getRoom() == 0
}

// getRoom returns how many more attempts and queries may be sent.
func (w *sendWindow) getRoom() int {
	if w.limit == 0 {
		return math.MaxInt
	}
	return max(w.limit-w.requestCount, 0)
}

// acknowledgeBatches removes the oldest count batches. In each round trip, the limit falls by a
// quarter if the leader is congested, and otherwise rises by half of what was sent.
func (w *sendWindow) acknowledgeBatches(count int, isCongested bool) {
	previousCount := w.requestCount
	for _, batch := range w.batches[:count] {
		w.requestCount -= batch.requestCount
	}
	w.batches = slices.Delete(w.batches, 0, count)
	switch w.staleCount -= count; {
	case isCongested && w.staleCount < 0:
		if w.limit != 0 {
			previousCount = min(previousCount, w.limit)
		}
		w.limit, w.staleCount = max(previousCount-previousCount/4, minSendWindow), len(w.batches)
	case !isCongested && w.limit != 0:
		w.limit += (previousCount - w.requestCount + 1) / 2
		if w.limit >= laneCapacity {
			w.limit = 0
		}
	}
}

// dropUnsendableAttempts removes the attempts at the front of lane that have ended and, while attempts wait
// for the window, those that would time out before their answers.
func (m *Machine) dropUnsendableAttempts(s *session, lane *[]*Request) {
	for margin := min(2*s.roundTrip, m.config.DecisionTimeout/4); len(*lane) > 0; (*lane)[0], *lane = nil, (*lane)[1:] {
		if request := (*lane)[0]; request.phase == phaseUndecided && (!s.window.isFull || request.deadline-m.now > margin) {
			return
		}
	}
}

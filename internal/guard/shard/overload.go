package shard

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// A gateway has the full weight up to fullWeightMultiple times the median delay, and always up to fullWeightDelay.
	fullWeightMultiple = 1.5
	fullWeightDelay    = 10 * time.Millisecond
)

// updateWeights sets each ShardReply.Weight from one sample of all delays. So an overload that slows every
// gateway alike lowers no weight. The weight falls with the square of the delay, as the share of late requests rises.
func (t *sessionTable) updateWeights(elapsed time.Duration) {
	if elapsed < t.nextWeightUpdate || len(t.ordered) == 0 {
		return
	}
	t.nextWeightUpdate = elapsed + protocol.SessionHeartbeatInterval
	medianDelay := t.getMedian(func(s *session) time.Duration { return s.delay })
	reference := max(fullWeightMultiple*float64(medianDelay), float64(fullWeightDelay))
	for _, current := range t.ordered {
		ratio := reference / max(float64(current.delay), reference)
		current.reply.Weight = max(uint8(protocol.MaxWeight*ratio*ratio), 1)
	}
}

// getMedian returns the lower median of getValue over the sessions, or 0 if there are none.
func (t *sessionTable) getMedian(getValue func(*session) time.Duration) time.Duration {
	if len(t.ordered) == 0 {
		return 0
	}
	values := make([]time.Duration, len(t.ordered))
	for index, current := range t.ordered {
		values[index] = getValue(current)
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

package shard

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// totalCredit is divided among the gateways. It is about 10 ms of a leader's work.
	totalCredit = 4096
	// maxCredit bounds the queue that one gateway adds to a slow link.
	maxCredit = 64
	// A gateway has the full weight up to fullWeightMultiple times the median delay, and always up to fullWeightDelay.
	fullWeightMultiple = 1.5
	fullWeightDelay    = 10 * time.Millisecond
)

// getCredit returns ShardReply.Credit.
func (t *sessionTable) getCredit(isCongested bool) uint32 {
	if isCongested || len(t.ordered) == 0 {
		return 0
	}
	return uint32(min(max(totalCredit/len(t.ordered), protocol.MinCredit), maxCredit))
}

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

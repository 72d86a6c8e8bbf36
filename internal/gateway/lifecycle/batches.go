package lifecycle

import (
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// sentBatches has a session's unacknowledged batches, and measures their round trips.
type sentBatches struct {
	unacknowledged []sentBatchRecord
	// delay is the round trip of the oldest batch that the last reply acknowledged, or 0 if that needed no commit.
	delay                    time.Duration
	roundTrip, lastRoundTrip time.Duration // smoothed, and the latest sample
}

type sentBatchRecord struct {
	sentAt, sentUptime time.Duration
	settlementCount    int
	used               creditUse
	hasRequests        bool
	load               batchLoad
}

func (b *sentBatches) add(e *environment, batch *protocol.ShardRequest, settlementCount int, used creditUse,
	load batchLoad,
) {
	b.unacknowledged = append(b.unacknowledged, sentBatchRecord{
		load:            load,
		sentAt:          e.now,
		sentUptime:      e.uptime,
		settlementCount: settlementCount,
		used:            used,
		hasRequests:     len(batch.Attempts)+len(batch.Reports)+len(batch.Queries) > 0,
	})
}

// acknowledge removes all but the latest remainingCount batches, returns their credit, and commits their settlements.
func (b *sentBatches) acknowledge(e *environment, s *shardState, remainingCount int) {
	uptime, count := e.uptime, len(b.unacknowledged)-remainingCount
	if count <= 0 {
		return
	}
	latest, settlementCount := &b.unacknowledged[count-1], 0
	b.delay, b.lastRoundTrip = 0, uptime-latest.sentUptime
	b.roundTrip += (b.lastRoundTrip - b.roundTrip) / 8
	for _, batch := range b.unacknowledged[:count] {
		if batch.hasRequests {
			b.delay = max(b.delay, uptime-batch.sentUptime)
		}
		s.congestion.acknowledge(e, batch.load, batch.sentUptime, len(s.holdingGates) > 0)
		s.attempts.returnCredit(batch.used)
		settlementCount += batch.settlementCount
	}
	s.settlements.commit(settlementCount, latest.sentAt)
	b.unacknowledged = slices.Delete(b.unacknowledged, 0, count)
}

// discard drops the batches of a generation that has ended.
func (b *sentBatches) discard() { b.unacknowledged, b.delay = b.unacknowledged[:0], 0 }

// copyRoundTrips starts the measurement from that of other.
func (b *sentBatches) copyRoundTrips(other *sentBatches) {
	b.roundTrip, b.lastRoundTrip = other.roundTrip, other.lastRoundTrip
}

func (b *sentBatches) isEmpty() bool { return len(b.unacknowledged) == 0 }

// getOldestAge returns the age of the oldest unacknowledged batch, or 0.
func (b *sentBatches) getOldestAge(uptime time.Duration) time.Duration {
	if b.isEmpty() {
		return 0
	}
	return uptime - b.unacknowledged[0].sentUptime
}

// getDelay returns the latest round trip that included a commit, or the age of the oldest batch if that is longer.
func (b *sentBatches) getDelay(uptime time.Duration) time.Duration {
	if b.delay == 0 {
		return 0
	}
	return max(b.delay, b.getOldestAge(uptime))
}

// getRoundTrip returns the smoothed round trip.
func (b *sentBatches) getRoundTrip() time.Duration { return b.roundTrip }

func (b *sentBatches) getLastRoundTrip() time.Duration { return b.lastRoundTrip }

// getLowerRoundTrip returns the lower of the two, which shows neither one slow reply, nor a pause that has ended.
func (b *sentBatches) getLowerRoundTrip() time.Duration { return min(b.roundTrip, b.lastRoundTrip) }

package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// The contract sends 1.5 times its floor in new requests, and 3,000 replays a second, each of another key.
func TestReplaysBeyondTheCreditCostNoFloor(t *testing.T) {
	const reason = "the contract misses its floor"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		const floor, windowCount = 10, 3
		l := newFloorLeader(t, floor, 1, 120*time.Millisecond)
		for range windowCount*15 - 1 {
			l.offer(1, 200, 67*time.Millisecond)
		}
		l.offer(0, 0, 2*time.Second)
		var assuredCount uint32
		for _, count := range l.assuredCounts {
			assuredCount += count
		}
		require.EqualValues(t, windowCount*floor, assuredCount, reason)
	})
}

package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Duplicates use no floor, so no count of undecided attempts proves that the next one is above the floor.
func TestAttemptsNeedNoCreditUntilTheirOwnWindowIsFull(t *testing.T) {
	const attemptCount = 500
	h := newHarness(t, 1, RouteAuto)
	request := h.submit(newRequest(assuredTenant))
	h.update(request, protocol.Update{
		State: protocol.StateQueued, FloorFull: true, Window: request.Attempt.Arrival.Window(),
	})
	h.runFor(time.Second)
	h.echoDelays[h.guards[0]] = time.Millisecond // No batch is acknowledged.
	h.batches = nil
	for range attemptCount {
		h.submitAged(assuredTenant, 0)
	}
	h.runFor(5 * time.Millisecond)
	sentCount := len(h.takeItems().Attempts)
	require.Equal(t, attemptCount, sentCount)
}

func TestSlowDecisionsShedNoKeyedRequestBeforeItsLookup(t *testing.T) {
	b := newBottleneck(t)
	b.runLoad(time.Second, 5*time.Millisecond, 1, 50)
	for _, latency := range []time.Duration{100, 300, 500} {
		b.runLoad(time.Second, latency*time.Millisecond, 0, 50)
	}
	b.shedUntil(poolKey{bestEffortTenant, 1}, b.time+time.Second)
	for index := range 200 {
		require.Equal(t, lookupPending, b.submit(newRequest(bestEffortTenant)).lookup, "request %d", index)
	}
}

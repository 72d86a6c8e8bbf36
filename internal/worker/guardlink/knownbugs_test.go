package guardlink_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

// The guards return pongs without advice to stay, and answer once a second. A worker usually sends 100 heartbeats in
// 20 s, so guards that are half busy cannot take 200.
func TestLateAnswersCauseFewHeartbeats(t *testing.T) {
	const reason = "the heartbeats on standby connections sustain the overload"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f, heartbeatCount := newCellFixture(t, 0, 10, 11, 20), 0
		for round := range 100 {
			if round%5 == 0 {
				f.answer(1)
			}
			for _, conn := range f.beginHeartbeats() {
				f.pong(conn, false)
				heartbeatCount++
			}
			f.advanceTime(200 * time.Millisecond)
		}
		require.Less(t, heartbeatCount, 200, reason)
	})
}

// Every guard accepts connections, but only one of the 33 that are neither preferred nor voters reaches control.
func TestWorkerFindsTheOnlyGuardWithARouteToControlWithinALease(t *testing.T) {
	const reason = "the worker has not tried the guard"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		const routeIndex = 25
		f := newCellFixture(t, 0, 10, 11, 20)
		f.runOutage(2*time.Second, false)
		require.Contains(t, f.connectedIndexes, routeIndex, reason)
	})
}

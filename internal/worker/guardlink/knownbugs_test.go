package guardlink_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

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

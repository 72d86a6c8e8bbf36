package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestEveryConcurrentDuplicateWaitsForItsResponse(t *testing.T) {
	const reason = "a duplicate of an open ticket gets guard_unavailable"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		h := newHarness(t, 1, RouteDirect)
		for range maxDuplicateHolds + 1 {
			require.NotEqual(t, EndUnavailable, h.submitDuplicate(false).EndReason, reason)
		}
	})
}

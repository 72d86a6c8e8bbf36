package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestReplaysBeyondTheCreditCostNoFloor(t *testing.T) {
	const reason = "the contract misses its floor"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		expectedCount, assuredCount := runReplayFlood(t, keyOpaque, keyOpaque)
		require.Equal(t, expectedCount, assuredCount, reason)
	})
}

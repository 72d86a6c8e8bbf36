package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestReorderedArrivalDeniesNoConformingRequest(t *testing.T) {
	const reason = "a request that fits the bucket in arrival order has no token"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		const interval, depth = 10, 1
		conforming := listGranted([]int64{100, 106, 112}, interval, depth)
		require.Equal(t, []int64{100, 112}, conforming)
		require.Subset(t, listGranted([]int64{106, 112, 100}, interval, depth), conforming, reason)
	})
}

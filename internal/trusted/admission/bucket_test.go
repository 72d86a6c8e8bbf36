package admission

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestBucketMatchesPlainAlgorithmOnOrderedArrivals(t *testing.T) {
	const interval, depth = int64(10 * time.Millisecond), 5
	random := rand.New(rand.NewPCG(1, 0))
	var actual bucket
	var arrival, fullAt int64
	for index := range 20_000 {
		arrival += int64(random.ExpFloat64() * float64(interval))
		next := max(fullAt, arrival) + interval
		expected := next-arrival <= interval*depth
		if expected {
			fullAt = next
		}
		require.Equal(t, expected, actual.takeToken(arrival, interval, depth), index)
		require.Less(t, len(actual.before)+len(actual.unordered), 500)
	}
}

// BenchmarkTakeToken offers a floor of 200,000 requests/s, in one batch from each gateway every 16 ms.
func BenchmarkTakeToken(b *testing.B) {
	const interval, depth, roundSize = 5000, 20_000, 3200
	for _, gatewayCount := range []int64{4, 64, 640} {
		b.Run(fmt.Sprintf("gateways=%d", gatewayCount), func(b *testing.B) {
			var tokens bucket
			batchSize := roundSize / gatewayCount
			for index := int64(0); b.Loop(); index++ {
				offset := index % roundSize
				tokens.takeToken((index-offset+offset%batchSize*gatewayCount+offset/batchSize)*interval, interval, depth)
			}
		})
	}
}

func TestReorderedArrivalDeniesNoConformingRequest(t *testing.T) {
	const reason = "a request that fits the bucket in arrival order has no token"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		const interval, depth, start = 10, 1, 100
		var ordered, reordered bucket
		isConforming, hasToken := map[int64]bool{}, map[int64]bool{}
		for _, offset := range []int64{0, 6, 12} {
			isConforming[offset] = ordered.takeToken(start+offset, interval, depth)
		}
		for _, offset := range []int64{6, 12, 0} {
			hasToken[offset] = reordered.takeToken(start+offset, interval, depth)
		}
		require.True(t, isConforming[12])
		require.True(t, hasToken[12], reason)
	})
}

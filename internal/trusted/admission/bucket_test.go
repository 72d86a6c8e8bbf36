package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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

// listGranted returns the arrivals that take a token if they are decided in the given order.
func listGranted(arrivals []int64, interval, depth int64) []int64 {
	var tokens bucket
	return slices.DeleteFunc(slices.Clone(arrivals), func(arrival int64) bool {
		return !tokens.takeToken(arrival, interval, depth)
	})
}

// With depth 1 and an interval of 10, each of the arrivals 7 to 15 after 6 conforms if 0 is decided later, or -1, and
// so on. So no bucket grants exactly those of arrival order.
func TestReorderedArrivalsCostATenantNoToken(t *testing.T) {
	const interval, start = 10, 1000
	random := rand.New(rand.NewPCG(1, 0))
	shuffle := func(arrivals []int64) []int64 {
		random.Shuffle(len(arrivals), func(i, j int) { arrivals[i], arrivals[j] = arrivals[j], arrivals[i] })
		return arrivals
	}
	for range 20_000 {
		depth, duration := 1+random.Int64N(4), 1+random.Int64N(20*interval)
		arrivals := make([]int64, 1+random.IntN(30))
		for index := range arrivals {
			arrivals[index] = start + random.Int64N(duration)
		}
		slices.Sort(arrivals)
		conforming := listGranted(arrivals, interval, depth)
		require.GreaterOrEqual(t, len(listGranted(shuffle(arrivals), interval, depth)), len(conforming),
			"a tenant beyond its bucket has fewer tokens than in arrival order: depth %d, %v", depth, arrivals)
		require.Len(t, listGranted(shuffle(conforming), interval, depth), len(conforming),
			"a tenant within its bucket is denied a token: depth %d, %v", depth, conforming)
	}
}

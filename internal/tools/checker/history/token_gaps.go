package history

import (
	"maps"
	"math"
	"slices"
)

// TokenGaps counts the gaps between two deliveries of a stream's tokens, by their length in milliseconds, rounded up.
// Tokens that arrive together are one delivery, so that a stall followed by a burst does not count as many short gaps.
type TokenGaps map[uint32]int64

// Record counts one gap.
func (g *TokenGaps) Record(microseconds uint32) {
	g.addCount(uint32((uint64(microseconds)+999)/1000), 1)
}

// Add adds the counts of other.
func (g *TokenGaps) Add(other TokenGaps) {
	for milliseconds, count := range other {
		g.addCount(milliseconds, count)
	}
}

func (g *TokenGaps) addCount(milliseconds uint32, count int64) {
	if *g == nil {
		*g = make(TokenGaps)
	}
	(*g)[milliseconds] += count
}

// GetCount returns the count of all gaps.
func (g *TokenGaps) GetCount() (total int64) {
	for _, count := range *g {
		total += count
	}
	return total
}

// GetQuantile returns the nearest-rank quantile in milliseconds, or 0 without gaps.
func (g *TokenGaps) GetQuantile(fraction float64) float64 {
	rank := int64(math.Ceil(fraction * float64(g.GetCount())))
	for _, milliseconds := range slices.Sorted(maps.Keys(*g)) {
		if rank -= (*g)[milliseconds]; rank <= 0 {
			return float64(milliseconds)
		}
	}
	return 0
}

package stats

import (
	"math/bits"
	"time"
)

// Histogram counts latencies in buckets that grow by a quarter of a power of two.
type Histogram struct {
	Buckets [96]uint64
	Sum     time.Duration
}

const histogramUnit = 250 * time.Microsecond

func (h *Histogram) add(latency time.Duration) {
	scaled := uint64(max(latency, 0)/histogramUnit) + 4
	exponent := bits.Len64(scaled) - 3
	h.Buckets[min(4*exponent+int(scaled>>exponent)-4, len(h.Buckets)-1)]++
	h.Sum += latency
}

func (h *Histogram) merge(other *Histogram) {
	for bucket, count := range other.Buckets {
		h.Buckets[bucket] += count
	}
	h.Sum += other.Sum
}

// GetUpperBound returns the latency below which a bucket's values lie.
func GetUpperBound(bucket int) time.Duration {
	return time.Duration((5+bucket%4)<<(bucket/4)-4) * histogramUnit
}

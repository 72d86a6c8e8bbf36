// Package quantile defines the quantile of a sample for every report and benchmark.
package quantile

import "math"

// Get returns the nearest-rank quantile of sorted for a fraction from 0 to 1, or zero if sorted is empty.
func Get[T any](sorted []T, fraction float64) (value T) {
	if len(sorted) == 0 {
		return value
	}
	return sorted[max(int(math.Ceil(fraction*float64(len(sorted))))-1, 0)]
}

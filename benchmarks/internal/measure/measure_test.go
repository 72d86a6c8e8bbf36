package measure

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuantileIsAtMostOneBucketTooHigh(t *testing.T) {
	for duration := time.Microsecond; duration < time.Hour; duration += duration/7 + time.Microsecond {
		var histogram Histogram
		histogram.Add(0)
		histogram.Add(duration)
		require.Equal(t, time.Microsecond, histogram.GetQuantile(0.5))
		require.Greater(t, histogram.GetQuantile(0.99), duration)
		require.LessOrEqual(t, histogram.GetQuantile(0.99), duration+duration/32+time.Microsecond)
	}
}

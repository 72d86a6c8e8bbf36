package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestSnapshotKeepsTheLastDecreaseOfTheTimeout(t *testing.T) {
	current := &Catalog{ClusterVersion: timeoutDecreaseVersion, Time: 1}
	setTimeout := func(delay, timeout time.Duration) TimeoutDecrease {
		change := Change{Time: current.Time.Add(delay), Settings: []Settings{{RequestTimeout: timeout}}}
		var err error
		current, err = new(Catalog).ApplyEncoded(codec.Append(nil, current.Apply(&change).Snapshot()))
		require.NoError(t, err)
		return current.TimeoutDecrease
	}
	getTime := func(delay time.Duration) protocol.Time { return protocol.Time(1).Add(delay) }
	require.Zero(t, setTimeout(0, time.Minute))
	require.Equal(t, TimeoutDecrease{getTime(0), time.Minute, 3 * time.Second}, setTimeout(0, 24*time.Second))
	require.Equal(t, TimeoutDecrease{getTime(time.Second), time.Minute, 2 * time.Second},
		setTimeout(time.Second, 16*time.Second), "within the margin of the first decrease")
	last := TimeoutDecrease{getTime(3 * time.Second), 16 * time.Second, time.Second}
	require.Equal(t, last, setTimeout(2*time.Second, 8*time.Second))
	require.Equal(t, last, setTimeout(time.Second, time.Hour))
}

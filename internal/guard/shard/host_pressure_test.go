package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestPressureReachesOnlyItsHostAndExpires(t *testing.T) {
	var pressures hostPressures
	for _, pressure := range []protocol.Pressure{100, 20, 0} {
		pressures.record(&protocol.ShardRequest{Host: 1, Pressure: pressure}, time.Second)
	}
	require.EqualValues(t, 100, pressures.getPressure(1, time.Second))
	require.Zero(t, pressures.getPressure(2, time.Second))
	require.Zero(t, pressures.getPressure(1, 2*time.Second))
	require.Empty(t, pressures)
}

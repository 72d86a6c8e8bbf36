package injector

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

func TestStarvationStopsANodeForItsShareAndExcusesNothing(t *testing.T) {
	log, observations := runTimeline(t, "",
		scenario.Fault{Action: scenario.ActionStarve, Target: "worker-1", Value: "0.7", Duration: 8 * time.Second})
	require.Equal(t, history.EffectNone, observations.Faults[0].Effect)
	require.Equal(t, "9s resume worker-1", log[len(log)-1])
	var stopped, stoppedAt time.Duration
	for _, line := range log[:len(log)-1] {
		fields := strings.Fields(line)
		at, err := time.ParseDuration(fields[0])
		require.NoError(t, err)
		if fields[1] == "pause" {
			stoppedAt = at
		} else {
			stopped += at - stoppedAt
		}
	}
	require.InDelta(t, 0.7, stopped.Seconds()/8, 0.07)
}

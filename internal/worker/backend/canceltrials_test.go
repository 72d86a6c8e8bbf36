package backend

import (
	"context"
	"net/http"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestTrialSeriesDiscardsOnlyDisturbedTrials(t *testing.T) {
	const fastDelay, slowDelay = time.Millisecond, 400 * time.Millisecond
	fast := trial{delay: fastDelay}
	slow := trial{delay: slowDelay, isSlow: true, mayHideStall: true}
	stalled := trial{delay: slowDelay, isSlow: true, isStalled: true}
	ignored := trial{delay: slowDelay, isSlow: true, isStalled: true, isIgnored: true}
	for name, test := range map[string]struct {
		cycle    []trial
		expected time.Duration
	}{
		"frequent stalls":                {[]trial{stalled, stalled, fast}, fastDelay},
		"one slow trial":                 {[]trial{slow, fast, fast, fast, fast, fast, fast}, fastDelay},
		"every third trial is slow":      {[]trial{fast, fast, slow}, slowDelay},
		"slow server on saturated cores": {[]trial{stalled}, slowDelay},
		"one fast trial in six":          {[]trial{fast, stalled, stalled, stalled, stalled, stalled}, slowDelay},
		"server that never cancels":      {[]trial{ignored}, cancelNever},
	} {
		series := trialSeries{remainingCount: trialCount}
		var elapsed time.Duration
		for index := 0; !series.isComplete(); index++ {
			next := test.cycle[index%len(test.cycle)]
			elapsed += next.delay
			series.recordTrial(next, elapsed)
			require.Less(t, elapsed, repetitionTimeout+time.Second, name)
		}
		require.Equal(t, test.expected, series.delay, name)
	}
}

// saturateScheduler delays every goroutine of the process until the end of a test, which must not be parallel.
func saturateScheduler(t *testing.T) {
	previous := runtime.GOMAXPROCS(1)
	t.Cleanup(func() { runtime.GOMAXPROCS(previous) })
	go func(ctx context.Context) {
		for ctx.Err() == nil {
			continue
		}
	}(t.Context())
}

func TestSlowTrialOnSaturatedCoresIsRepeatedAndThenCounts(t *testing.T) {
	const delay = 500 * time.Millisecond
	config := startMock(t, nil, map[string]http.HandlerFunc{probeRoute: serveSlots(delay, 0)})
	m := measurement{
		backend:      newFixture(t, config, 2, time.Hour).backend,
		profile:      &profile{endpoint: protocol.EndpointChatCompletions, probeTime: time.Second},
		start:        time.Now().Add(-repetitionTimeout),
		streamTrials: trialSeries{remainingCount: trialCount},
	}
	saturateScheduler(t)
	for m.getOpenSeries() != nil {
		require.NoError(t, m.runLoad(t.Context()))
	}
	require.Positive(t, m.streamTrials.stalledCount)
	require.Greater(t, m.streamTrials.delay, minStallDelay)
}

package clock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/base/clock"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

const start = protocol.Time(1_799_364_000e6)

func TestSlowRoundTripLeavesTheEstimate(t *testing.T) {
	var estimate clock.Clock
	require.Zero(t, estimate.Now(time.Second))
	estimate.Observe(time.Second, time.Second+time.Millisecond, start.Add(time.Second+time.Millisecond))
	estimate.Observe(2*time.Second, 9*time.Second, start.Add(3*time.Second))
	require.Equal(t, start.Add(10*time.Second), estimate.Now(10*time.Second))
}

func TestAdvanceMovesOnlyASynchronizedClockAndOnlyForward(t *testing.T) {
	var estimate clock.Clock
	estimate.AdvanceTo(time.Second, start)
	require.Zero(t, estimate.Now(time.Second))
	estimate.Observe(time.Second, time.Second, start)
	estimate.AdvanceTo(time.Second, start.Add(time.Minute))
	estimate.AdvanceTo(time.Second, start)
	require.Equal(t, start.Add(time.Minute), estimate.Now(time.Second))
}

func TestSteerFollowsTheMedian(t *testing.T) {
	for name, test := range map[string]struct {
		offsets  []time.Duration
		expected time.Duration
	}{
		"one clock far ahead":       {[]time.Duration{0, 0, time.Hour}, 0},
		"one of two far ahead":      {[]time.Duration{0, time.Hour}, 0},
		"one of two far behind":     {[]time.Duration{0, -time.Hour}, 0},
		"majority far ahead waits":  {[]time.Duration{0, time.Hour, time.Hour}, 0},
		"majority minutes ahead":    {[]time.Duration{0, 10 * time.Minute, 10 * time.Minute}, 10 * time.Millisecond},
		"majority just ahead slews": {[]time.Duration{0, time.Second / 2, time.Second / 2}, 5 * time.Millisecond},
		"majority behind slews":     {[]time.Duration{0, -time.Hour, -time.Hour}, -5 * time.Millisecond},
	} {
		var leader clock.Clock
		leader.Steer(0, 0, []protocol.Time{start}, 0)
		var walls []protocol.Time
		for _, offset := range test.offsets {
			walls = append(walls, start.Add(time.Second+offset))
		}
		leader.Steer(time.Second, 100*time.Millisecond, walls, 0)
		require.Equal(t, test.expected, leader.Now(time.Second).Sub(start.Add(time.Second)), name)
	}
}

func TestSteerMakesAStepOfSecondsInStages(t *testing.T) {
	var leader clock.Clock
	leader.Steer(0, 0, []protocol.Time{start}, 0)
	const interval, stepsPerSecond = 40 * time.Millisecond, 25
	var offsets []time.Duration
	for monotonic := interval; monotonic <= 40*time.Second; monotonic += interval {
		leader.Steer(monotonic, interval, []protocol.Time{start.Add(monotonic + 5*time.Second)}, 0)
		offsets = append(offsets, leader.Now(monotonic).Sub(start.Add(monotonic)))
	}
	for index := stepsPerSecond; index < len(offsets); index++ {
		require.LessOrEqual(
			t,
			offsets[index]-offsets[index-stepsPerSecond],
			250*time.Millisecond,
			"the correction within one second",
		)
	}
	require.Equal(t, 10*time.Millisecond, offsets[0], "a larger step would make requests late that have just arrived")
	require.Equal(t, 5*time.Second, offsets[len(offsets)-1])
}

func TestSteerNeverStartsBeforeTheLog(t *testing.T) {
	var leader clock.Clock
	leader.Steer(0, 0, []protocol.Time{start}, start.Add(time.Minute))
	require.Equal(t, start.Add(time.Minute), leader.Now(0))
}

func TestSteerReturnsALargeStepOnceItHasLastedASecond(t *testing.T) {
	const interval = 100 * time.Millisecond
	var leader clock.Clock
	leader.Steer(0, 0, []protocol.Time{start}, 0)
	var monotonic time.Duration
	getStep := func(offset time.Duration) time.Duration {
		monotonic += interval
		return leader.Steer(monotonic, interval, []protocol.Time{start.Add(monotonic + offset)}, 0)
	}
	require.Zero(t, getStep(time.Hour))
	require.Zero(t, getStep(0))
	for range time.Second / interval {
		require.Zero(t, getStep(time.Hour))
	}
	require.Equal(t, time.Hour, getStep(time.Hour))
	require.Equal(t, start.Add(monotonic), leader.Now(monotonic), "the clock has stepped before the commit")
}

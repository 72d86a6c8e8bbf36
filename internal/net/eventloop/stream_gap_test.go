package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStreamGapSettlesAtTheLowestStepThatLeavesTheLoopIdleTime(t *testing.T) {
	const writeTime, tokenInterval, roundInterval = 10 * time.Microsecond, 20 * time.Millisecond, 2 * time.Millisecond
	var loop Loop
	loop.pacer.measureUtilization = func() float64 { return 0 }
	var now time.Duration
	runStreams := func(streamCount int, duration time.Duration) (changeCount int) {
		for end := now + duration; now < end; now += roundInterval {
			gap := loop.GetStreamGap()
			busyTime := time.Duration(streamCount) * writeTime * roundInterval / max(gap, tokenInterval)
			loop.pacer.countRound(time.Unix(1, 0).Add(now), min(busyTime, roundInterval), 1)
			if loop.GetStreamGap() != gap {
				changeCount++
			}
		}
		return changeCount
	}
	for _, test := range []struct {
		streamCount int
		timeout     time.Duration
		expected    time.Duration
	}{
		{1000, time.Second, 0},
		{1300, time.Second, streamGapStep},
		{20_000, time.Second, MaxStreamGap},
		{2000, 5 * time.Second, streamGapStep},
		{100, 5 * time.Second, 0},
	} {
		runStreams(test.streamCount, test.timeout)
		require.Equal(t, test.expected, loop.GetStreamGap(), "%d streams", test.streamCount)
		require.Zero(t, runStreams(test.streamCount, time.Minute), "changes with %d streams", test.streamCount)
	}
}

func TestPostponedInputWaitsForTheGapUnlessItsPeerHangsUp(t *testing.T) {
	loop := &Loop{start: time.Now()}
	socket := &Socket{loop: loop, readBudget: 1}
	loop.setSocket(0, socket)
	isReady := func(now time.Duration, events ...event) bool {
		loop.queueEvents(now, events, 0)
		ready, _ := loop.waiting.take(nil, 1)
		socket.mayHaveInput.Store(socket.mayHaveInput.Load() && len(ready) == 0)
		return len(ready) == 1
	}
	input := event{readable: true}
	socket.PostponeInput()
	require.True(t, isReady(0, input), "without a gap")

	loop.pacer.streamGap.gap.Store(int64(MaxStreamGap))
	socket.PostponeInput()
	require.False(t, isReady(1, input))
	require.False(t, isReady(MaxStreamGap-1, input))
	require.LessOrEqual(t, loop.getPostponedDelay(time.Hour), MaxStreamGap)
	require.True(t, isReady(MaxStreamGap))

	socket.PostponeInput()
	require.False(t, isReady(2*MaxStreamGap), "without input")
	require.True(t, isReady(2*MaxStreamGap, input), "after a gap without input")

	socket.PostponeInput()
	require.True(t, isReady(2*MaxStreamGap, event{readable: true, hangup: true}))
}

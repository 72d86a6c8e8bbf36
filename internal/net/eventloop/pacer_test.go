package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUrgentInputCannotRaiseTheMeanRate(t *testing.T) {
	p, start := pacer{interval: time.Millisecond}, time.Unix(1, 0)
	now := start
	for range 1000 {
		p.planRound(now)
		p.followsUrgentInput = true
		now = p.notBefore
	}
	require.InDelta(t, 800*time.Millisecond, now.Sub(start), float64(time.Millisecond))
}

func TestRoundsFollowPeriodicUrgentInput(t *testing.T) {
	p, now := pacer{interval: 2 * time.Millisecond, followsUrgentInput: true}, time.Unix(1, 0)
	for round := range 100 {
		arrival := now.Add(1500*time.Microsecond + time.Duration(round%2)*time.Millisecond)
		timeout := p.planRound(now)
		require.WithinRange(t, arrival, p.notBefore, timeout)
		now = arrival
	}
}

func TestIntervalFollowsTheBusierOfTheCoresAndTheLoop(t *testing.T) {
	var utilization float64
	p := pacer{maxInterval: DefaultMaxInterval, measureUtilization: func() float64 { return utilization }}
	now := time.Unix(1, 0)
	for _, test := range []struct {
		utilization         float64
		roundTime, expected time.Duration
		roundCount          int
	}{
		{0.1, 0, 0, 1}, {1, 0, 2 * time.Millisecond, 1}, {0.45, 0, time.Millisecond, 30}, {0.2, 0, 0, 30},
		{0.1, rateInterval, 2 * time.Millisecond, 1},
	} {
		utilization = test.utilization
		for range test.roundCount {
			now = now.Add(rateInterval)
			p.countRound(now, test.roundTime, 1000)
		}
		require.Equal(t, test.expected > 0, p.isPaced)
		require.InDelta(t, test.expected, p.interval, float64(10*time.Microsecond))
	}
}

func TestLateSleepsLengthenTheIntervalUntilTheyEnd(t *testing.T) {
	p, now := pacer{interval: time.Millisecond}, time.Unix(1, 0)
	for _, test := range []struct{ lateness, expected time.Duration }{{time.Second, maxIntervalFactor * p.interval}, {0, p.interval}} {
		for range 200 {
			p.recordSleep(test.lateness)
		}
		require.Equal(t, test.expected, p.planRound(now).Sub(now))
	}
}

func TestRareEventsAreNeitherPacedNorMeasured(t *testing.T) {
	p := pacer{maxInterval: DefaultMaxInterval, interval: DefaultMaxInterval, rateStart: time.Unix(1, 0)}
	p.measureUtilization = func() float64 { t.Error("an idle loop read /proc/stat"); return 1 }
	for round := range 300 {
		require.False(t, p.countRound(time.Unix(1, 0).Add(time.Duration(round)*10*time.Millisecond), 0, 1))
	}
}

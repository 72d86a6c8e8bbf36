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
		p.recordSleep(-time.Microsecond)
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
		p.recordSleep(arrival.Sub(timeout))
		now = arrival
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

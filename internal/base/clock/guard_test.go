package clock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/base/clock"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestAsymmetricRoundTripsDoNotMoveClusterTime(t *testing.T) {
	const roundTrip = 600 * time.Millisecond
	for name, pingDelay := range map[string]time.Duration{"slow pong": 0, "slow ping": roundTrip} {
		var leader clock.GuardClock
		for sent := time.Second; sent < 20*time.Second; sent += roundTrip {
			received := sent + roundTrip
			for _, member := range []protocol.MemberID{2, 3} {
				leader.ObservePong(
					received,
					start.Add(received),
					&protocol.Pong{Member: member, Sent: sent, Wall: start.Add(sent + pingDelay)},
					1,
				)
			}
			leader.SteerToMedian(received, start.Add(received), 3, 0)
			require.Zero(t, leader.Now(received).Sub(start.Add(received)), name)
		}
	}
}

func TestWrongWallClockOfTheLeaderCostsAtMostARoundTrip(t *testing.T) {
	const sent, received = time.Second, time.Second + time.Millisecond
	for _, wallError := range []time.Duration{-time.Hour, time.Hour} {
		var leader clock.GuardClock
		ownWall := start.Add(received + wallError)
		for _, member := range []protocol.MemberID{2, 3} {
			leader.ObservePong(received, ownWall, &protocol.Pong{Member: member, Sent: sent, Wall: start.Add(sent)}, 1)
		}
		leader.SteerToMedian(received, ownWall, 3, 0)
		require.LessOrEqual(t, leader.Now(received).Sub(start.Add(received)).Abs(), received-sent)
	}
}

func TestFirstEstimateIsTheWallClockIfTheRoundTripAllowsIt(t *testing.T) {
	const sent, received = time.Second, 2 * time.Second
	for wallError, expectedError := range map[time.Duration]time.Duration{0: 0, -time.Hour: sent - received, time.Hour: sent - received} {
		var follower clock.GuardClock
		follower.ObservePong(
			received,
			start.Add(received+wallError),
			&protocol.Pong{Member: 2, Sent: sent, Time: start.Add(sent), Wall: start.Add(sent)},
			0,
		)
		require.Equal(t, expectedError, follower.Now(received).Sub(start.Add(received)), "wall clock error %s", wallError)
	}
}

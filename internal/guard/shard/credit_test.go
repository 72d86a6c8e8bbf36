package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// targetDelay is that of the fixture's long deadline.
const targetDelay = 100 * time.Millisecond

// creditLoop has gateways that use as much of their credit as their demands allow.
type creditLoop struct {
	*fixture
	demands, credits []uint32
	// getDelay returns a gateway's round trip while all have usedCount attempts unacknowledged.
	getDelay func(gatewayIndex int, usedCount uint32) time.Duration
}

func newCreditLoop(t *testing.T, demands ...uint32) *creditLoop {
	loop := &creditLoop{
		fixture: newFixture(t, shard.DefaultGenerationSize), demands: demands, credits: make([]uint32, len(demands)),
	}
	// The leader decides an attempt in 50 µs.
	loop.getDelay = func(_ int, usedCount uint32) time.Duration {
		return max(2*time.Millisecond, time.Duration(usedCount)*50*time.Microsecond)
	}
	return loop
}

func (l *creditLoop) countUsed() (usedCount uint32) {
	for index, demand := range l.demands {
		usedCount += min(demand, l.credits[index])
	}
	return usedCount
}

func (l *creditLoop) runFor(duration time.Duration) {
	for end := l.now.Add(duration); l.now < end; l.run(shard.IdleTickInterval) {
		usedCount := l.countUsed()
		for index, demand := range l.demands {
			l.send(protocol.Incarnation(index+1),
				request{Demand: min(demand, 2*l.credits[index]+1), QueueDelay: l.getDelay(index, usedCount)})
			l.credits[index] = l.lastReply.Credit
			require.Positive(l.t, l.credits[index])
		}
	}
}

func TestCreditHoldsTheTargetDelayAndIsDividedFairly(t *testing.T) {
	loop := newCreditLoop(t, 20, 10_000, 10_000)
	loop.runFor(3 * time.Second)
	require.InEpsilon(t, targetDelay, loop.getDelay(0, loop.countUsed()), 0.1)
	require.GreaterOrEqual(t, loop.credits[0], loop.demands[0])
	require.InDelta(t, loop.credits[1], loop.credits[2], 1)
	require.True(t, loop.leader.IsOverloaded())

	loop.demands[1], loop.demands[2] = 20, 20
	loop.runFor(time.Second)
	require.False(t, loop.leader.IsOverloaded())
	require.EqualValues(t, 60, loop.countUsed())
}

func TestQueueOfOneGatewayLowersOnlyItsOwnCredit(t *testing.T) {
	loop := newCreditLoop(t, 100, 100, 10_000)
	loop.getDelay = func(index int, _ uint32) time.Duration {
		if index == 2 { // Its link carries an attempt in 1 ms.
			return time.Duration(loop.credits[index]) * time.Millisecond
		}
		return 2 * time.Millisecond
	}
	loop.runFor(3 * time.Second)
	require.Less(t, loop.getDelay(2, 0), 5*targetDelay/2)
	require.EqualValues(t, 200+loop.credits[2], loop.countUsed())
}

func TestQueueThatWasTakenForASlowPathIsForgotten(t *testing.T) {
	loop := newCreditLoop(t, 10_000, 10_000)
	getQueueDelay := loop.getDelay
	loop.getDelay = func(int, uint32) time.Duration { return 140 * time.Millisecond }
	loop.runFor(4 * time.Second)
	loop.getDelay = getQueueDelay
	loop.runFor(6 * time.Second)
	require.InEpsilon(t, targetDelay, loop.getDelay(0, loop.countUsed()), 0.1)
}

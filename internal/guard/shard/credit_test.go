package shard

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// The model's leader needs attemptCost for each attempt, and its shortest round trip is pathDelay.
const targetDelay, attemptCost, pathDelay = 50 * time.Millisecond, 50 * time.Microsecond, 2 * time.Millisecond

// creditLoop has gateways that use as much of their credit as their demands allow.
type creditLoop struct {
	t        *testing.T
	leader   Leader
	sessions []*session
	demands  []int
	// getDelay returns a gateway's round trip while all have usedCount attempts unacknowledged.
	getDelay func(gatewayIndex, usedCount int) time.Duration
}

func newCreditLoop(t *testing.T, demands ...int) *creditLoop {
	loop := &creditLoop{t: t, demands: demands}
	loop.leader.sessions.issuer.target = targetDelay
	for range demands {
		loop.sessions = append(loop.sessions, &session{credit: newSessionCredit()})
	}
	loop.getDelay = func(_, usedCount int) time.Duration { return max(pathDelay, time.Duration(usedCount)*attemptCost) }
	return loop
}

func (l *creditLoop) getCredit(index int) int { return l.sessions[index].credit.granted }

func (l *creditLoop) countUsed() (usedCount int) {
	for index, demand := range l.demands {
		usedCount += min(demand, l.getCredit(index))
	}
	return usedCount
}

// runFor returns the highest count of unacknowledged attempts, and the share of time in which a demand was not met.
func (l *creditLoop) runFor(duration time.Duration) (maxUsedCount int, limitedShare float64) {
	issuer := &l.leader.sessions.issuer
	for range duration / minCreditInterval {
		usedCount, decidedCount, isLimited := l.countUsed(), 0.0, false
		for index, demand := range l.demands {
			credit, delay := l.getCredit(index), l.getDelay(index, usedCount)
			require.Positive(l.t, credit)
			decidedCount += float64(min(demand, credit)) * minCreditInterval.Seconds() / delay.Seconds()
			l.sessions[index].credit.addBatch(
				&protocol.ShardRequest{Demand: uint32(min(demand, 2*credit+1)), QueueDelay: delay})
			isLimited = isLimited || demand > credit
		}
		issuer.addStep(&Input{
			SinceLastStep: minCreditInterval,
			LastStepTime:  time.Duration(decidedCount) * attemptCost,
			Batch:         &Batch{attempts: make([]keyedAttempt, int(decidedCount))},
		})
		l.leader.step.elapsed += minCreditInterval
		issuer.updateCredits(l.leader.step.elapsed, l.sessions)
		maxUsedCount = max(maxUsedCount, usedCount)
		if isLimited {
			limitedShare += minCreditInterval.Seconds() / duration.Seconds()
		}
	}
	return maxUsedCount, limitedShare
}

func TestCreditHoldsTheTargetDelayAndIsDividedFairly(t *testing.T) {
	loop := newCreditLoop(t, 20, 10_000, 10_000)
	maxUsedCount, _ := loop.runFor(3 * time.Second)
	require.Less(t, loop.getDelay(0, maxUsedCount), 3*targetDelay/2, "the flood's onset")
	require.InEpsilon(t, targetDelay, loop.getDelay(0, loop.countUsed()), 0.1)
	require.GreaterOrEqual(t, loop.getCredit(0), loop.demands[0])
	require.InDelta(t, loop.getCredit(1), loop.getCredit(2), 1)
	require.True(t, loop.leader.IsOverloaded())

	loop.demands[1], loop.demands[2] = 20, 20
	loop.runFor(time.Second)
	require.False(t, loop.leader.IsOverloaded())
	require.Equal(t, 60, loop.countUsed())
}

func TestQueueOfOneGatewayLowersOnlyItsOwnCredit(t *testing.T) {
	loop := newCreditLoop(t, 10, 10, 10_000)
	loop.getDelay = func(index, _ int) time.Duration {
		if index == 2 { // Its link carries an attempt in 1 ms.
			return time.Duration(loop.getCredit(index)) * time.Millisecond
		}
		return pathDelay
	}
	loop.runFor(3 * time.Second)
	require.Less(t, loop.getDelay(2, 0), 5*targetDelay/2)
	require.Equal(t, 20+loop.getCredit(2), loop.countUsed())
}

func TestQueueThatWasTakenForASlowPathIsForgotten(t *testing.T) {
	loop := newCreditLoop(t, 10_000, 10_000)
	getQueueDelay := loop.getDelay
	loop.getDelay = func(int, int) time.Duration { return 140 * time.Millisecond }
	loop.runFor(4 * time.Second)
	loop.getDelay = getQueueDelay
	loop.runFor(2 * time.Second)
	require.InEpsilon(t, targetDelay, loop.getDelay(0, loop.countUsed()), 0.1)
}

// The leader is 80% busy, and its mean delay is at the target whatever the credit.
func TestDelayThatVariesAroundTheTargetLimitsNothing(t *testing.T) {
	loop := newCreditLoop(t, 10, 10)
	loop.runFor(time.Second)
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 200 {
		delay := targetDelay/2 + time.Duration(random.Int64N(int64(targetDelay)))
		loop.getDelay = func(int, int) time.Duration { return delay }
		loop.demands[0], loop.demands[1] = 400, 400
		if _, limitedShare := loop.runFor(30 * time.Millisecond); index > 30 {
			require.Zero(t, limitedShare, "after %d changes", index)
		}
	}
}

func TestCommitThatBecomesSlowLimitsNothingAtAnIdleLeader(t *testing.T) {
	loop := newCreditLoop(t, 2, 2)
	loop.runFor(time.Second)
	loop.getDelay = func(int, int) time.Duration { return 150 * time.Millisecond }
	loop.demands[0], loop.demands[1] = 150, 150
	_, limitedShare := loop.runFor(3 * time.Second)
	require.Zero(t, limitedShare)
}

func TestLongRouteOfOneGatewayStopsLimitingItWithinTwoSeconds(t *testing.T) {
	loop := newCreditLoop(t, 2, 2, 100)
	loop.getDelay = func(index, _ int) time.Duration { return []time.Duration{pathDelay, 3 * targetDelay}[index/2] }
	loop.runFor(2 * time.Second)
	_, limitedShare := loop.runFor(3 * time.Second)
	require.Zero(t, limitedShare)
}

// A new leader has timed no step, so only ProcessShare can show that its guard is starved.
func TestBusyProcessIssuesLessFirstCredit(t *testing.T) {
	getFirstCredit := func(processShare float64) int {
		loop := newCreditLoop(t, 10_000)
		issuer := &loop.leader.sessions.issuer
		issuer.addStep(&Input{
			SinceLastStep: creditMeanTime, ProcessShare: processShare, Batch: &Batch{attempts: make([]keyedAttempt, 400)},
		})
		loop.sessions[0].credit.addBatch(&protocol.ShardRequest{Demand: 10_000})
		issuer.updateCredits(creditMeanTime, loop.sessions)
		return loop.getCredit(0)
	}
	require.Greater(t, getFirstCredit(0), 2000)
	require.Less(t, getFirstCredit(0.4), 200)
}

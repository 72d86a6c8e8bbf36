package guardlink_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/worker/guardlink"
)

// fixture numbers its connections from 1, and connects each dial at once.
type fixture struct {
	*guardlink.Selector[int]
	now           time.Duration
	dialedIndexes []int
	closedConns   []int
}

// newFixture returns a selector whose connection 1, to guard 0, was just answered.
func newFixture(t *testing.T, guardCount int) *fixture {
	f := new(fixture)
	f.Selector = guardlink.NewSelector(0, guardCount, 0, func(conn int) { f.closedConns = append(f.closedConns, conn) })
	f.advanceTime(time.Millisecond)
	require.True(t, f.HandleAnswer(0, 1))
	return f
}

func (f *fixture) beginHeartbeats() []int {
	conns, _ := f.BeginHeartbeats(f.now)
	return conns
}

func (f *fixture) advanceTime(duration time.Duration) {
	for end := f.now + duration; f.now < end; f.now += time.Millisecond {
		if index, isDue := f.BeginDial(f.now); isDue {
			f.dialedIndexes = append(f.dialedIndexes, index)
			f.HandleConnect(f.now, index, len(f.dialedIndexes))
		}
	}
}

func TestAnsweredConnectionCausesNoDial(t *testing.T) {
	f := newFixture(t, 3)
	for range 10 {
		require.Equal(t, []int{1}, f.beginHeartbeats())
		f.advanceTime(200 * time.Millisecond)
		f.HandleAnswer(0, 1)
	}
	require.Equal(t, []int{0}, f.dialedIndexes)
}

func TestUnansweredHeartbeatsReachEveryGuardWithinHalfALease(t *testing.T) {
	f := newFixture(t, 6)
	f.beginHeartbeats()
	f.advanceTime(690 * time.Millisecond)
	conns := f.beginHeartbeats()
	require.Len(t, conns, 6)
	require.True(t, f.HandleAnswer(4, conns[4]))
	require.Equal(t, conns[4:5], f.beginHeartbeats())
	require.Len(t, f.closedConns, len(f.dialedIndexes)-1)
	require.False(t, f.HandleAnswer(3, conns[3]), "an answer on a closed connection")
}

func TestOutageReplacesOnlyConnectionsWithoutPongs(t *testing.T) {
	f := newFixture(t, 3)
	for round := range 12 {
		_, shouldPing := f.BeginHeartbeats(f.now)
		require.Equal(t, round > 0, shouldPing)
		f.HandlePong(f.now, 1, 2, false)
		f.HandlePong(f.now, 2, 3, false)
		f.advanceTime(200 * time.Millisecond)
	}
	require.Equal(t, []int{0, 1, 2, 0, 0, 0}, f.dialedIndexes)
	require.Equal(t, []int{6, 2, 3}, f.beginHeartbeats())
}

func TestControlElectionCausesResendsAndNoDial(t *testing.T) {
	f := newFixture(t, 3)
	f.beginHeartbeats()
	for range 2 {
		require.False(t, f.IsResendDue(f.now))
		f.advanceTime(120 * time.Millisecond)
		require.True(t, f.IsResendDue(f.now))
		f.beginHeartbeats()
		f.HandlePong(f.now, 0, 1, false)
	}
	require.Equal(t, []int{0}, f.dialedIndexes)
	f.advanceTime(70 * time.Millisecond)
	require.False(t, f.IsResendDue(f.now))
	require.Equal(t, []int{0, 1}, f.dialedIndexes, "a guard that returns only pongs")
}

func TestUnfinishedDialIsRepeatedEachSecond(t *testing.T) {
	selector, dialCount := guardlink.NewSelector(0, 1, 0, func(int) {}), 0
	for now := time.Duration(0); now < 2500*time.Millisecond; now += time.Millisecond {
		if _, isDue := selector.BeginDial(now); isDue {
			dialCount++
		}
	}
	require.Equal(t, 3, dialCount)
}

func TestClosedConnectionIsReplacedBeforeTheNextHeartbeat(t *testing.T) {
	f := newFixture(t, 3)
	f.HandleClose(f.now, 0, 1)
	f.advanceTime(50 * time.Millisecond)
	require.Equal(t, []int{0, 1}, f.dialedIndexes)
}

func TestDiscoveredGuardsAreDialedBesideConfiguredOnes(t *testing.T) {
	f := newFixture(t, 3)
	f.SetDiscoveredGuards([]int{3, 4})
	f.SetDiscoveredGuards([]int{4, 5, 6})
	f.HandleClose(f.now, 0, 1)
	f.advanceTime(150 * time.Millisecond)
	require.Equal(t, []int{0, 1, 4, 2, 5}, f.dialedIndexes)
}

// newCellFixture returns a selector among 100 guards, whose connection 1, to guard 0, is answered.
func newCellFixture(t *testing.T, preferred ...int) *fixture {
	f := newFixture(t, 100)
	f.SetPreferredGuards(f.now, preferred, 0)
	return f
}

// runOutage sends heartbeats to which every connection returns only pongs, and returns the most open connections.
func (f *fixture) runOutage(duration time.Duration, isStalled bool) (maxConnCount int) {
	for end := f.now + duration; f.now < end; f.advanceTime(200 * time.Millisecond) {
		conns := f.beginHeartbeats()
		for _, conn := range conns {
			f.HandlePong(f.now, f.dialedIndexes[conn-1], conn, isStalled)
		}
		maxConnCount = max(maxConnCount, len(conns))
	}
	return maxConnCount
}

func TestOutageDialsThePreferredGuardsAndFewOthers(t *testing.T) {
	f := newCellFixture(t, 0, 50, 51, 70)
	f.runOutage(600*time.Millisecond, false)
	require.Equal(t, []int{0, 50, 51, 1, 70, 2}, f.dialedIndexes)
	require.Equal(t, 9, f.runOutage(time.Minute, false))
	require.Len(t, f.dialedIndexes, 14)
	require.Len(t, f.beginHeartbeats(), 5)
}

func TestWorkerThatReachesNoPreferredGuardFindsAnotherWithinHalfALease(t *testing.T) {
	f := newCellFixture(t, 50, 51, 52, 70)
	f.HandleClose(f.now, 0, 1)
	for start := f.now; ; f.now += time.Millisecond {
		require.Less(t, f.now-start, 600*time.Millisecond)
		if index, isDue := f.BeginDial(f.now); index == 3 {
			break
		} else if isDue {
			f.HandleDialFailure(f.now, index, false)
		}
	}
}

func TestWorkerMovesToAPreferredGuardOnlyOnceThatAnswers(t *testing.T) {
	f := newCellFixture(t, 50, 51)
	f.advanceTime(2100 * time.Millisecond)
	require.Equal(t, []int{1, 2}, f.beginHeartbeats())
	require.True(t, f.HandleAnswer(0, 1))
	f.advanceTime(4 * time.Second)
	require.Equal(t, []int{0, 50, 51}, f.dialedIndexes)
	require.Equal(t, []int{1, 3}, f.beginHeartbeats())
	require.True(t, f.HandleAnswer(0, 1))
	require.True(t, f.HandleAnswer(51, 3))
	require.Equal(t, []int{2, 1}, f.closedConns)
	_, isScheduled := f.GetNextDeadline()
	require.False(t, isScheduled)
}

func TestStalledControlGroupCausesNoDialAtFirst(t *testing.T) {
	f := newCellFixture(t, 0, 50, 51, 70)
	f.runOutage(2400*time.Millisecond, true)
	require.Equal(t, []int{0}, f.dialedIndexes)
	require.Equal(t, 2, f.runOutage(time.Minute, true))
}

func TestUnfinishedHandshakesSlowTheDials(t *testing.T) {
	f := newCellFixture(t, 0, 50, 51, 70)
	f.HandleClose(f.now, 0, 1)
	dialCount, indexesByTimeout := 0, map[time.Duration]int{}
	for ; f.now < 10*time.Second; f.now += time.Millisecond {
		if index, isDue := f.BeginDial(f.now); isDue {
			dialCount++
			indexesByTimeout[f.now+5*time.Second] = index
		}
		if index, found := indexesByTimeout[f.now]; found {
			f.HandleDialFailure(f.now, index, false)
		}
	}
	require.InDelta(t, 22, dialCount, 1, "without a backoff there would be 250")
}

func TestFailedHandshakesPauseTheDialsAndKeepTheConnections(t *testing.T) {
	f := newCellFixture(t, 0, 50)
	f.beginHeartbeats()
	f.advanceTime(5 * time.Second)
	for index := 97; index < 100; index++ {
		f.HandleDialFailure(f.now, index, true)
	}
	dialCount, conns := len(f.dialedIndexes), f.beginHeartbeats()
	f.advanceTime(7900 * time.Millisecond)
	require.Len(t, f.dialedIndexes, dialCount)
	require.Equal(t, conns, f.beginHeartbeats())

	f.HandleClose(f.now, 0, conns[0])
	f.advanceTime(100 * time.Millisecond)
	require.Greater(t, len(f.dialedIndexes), dialCount, "a guard that closes its connection may have restarted")
}

func TestConnectionThatAGuardClosesEndsTheBackoff(t *testing.T) {
	f := newCellFixture(t, 0, 50, 51, 70)
	f.runOutage(10*time.Second, false)
	dialCount := len(f.dialedIndexes)
	f.HandleClose(f.now, 0, 1)
	f.advanceTime(300 * time.Millisecond)
	require.GreaterOrEqual(t, len(f.dialedIndexes), dialCount+4)
}

func TestRecoveredWorkerDialsAgainWhenItsGuardStalls(t *testing.T) {
	f := newCellFixture(t, 0, 50, 51, 70)
	f.beginHeartbeats()
	for index := 97; index < 100; index++ {
		f.HandleDialFailure(f.now, index, true)
	}
	for range 10 { // The guards have recovered, and answer in time for 2 s.
		require.True(t, f.HandleAnswer(0, 1))
		f.advanceTime(200 * time.Millisecond)
		f.beginHeartbeats()
	}
	dialCount := len(f.dialedIndexes)
	f.advanceTime(2 * time.Second) // Its guard is partitioned.
	require.Greater(t, len(f.dialedIndexes), dialCount)
}

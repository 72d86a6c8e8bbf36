package guardlink_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/guardlink"
)

// behavior is how a guard responds to dials.
type behavior uint8

const (
	prompt behavior = iota
	unreachable
	refusing
	paused
	// busy returns a greeting after busyGreetingDelay.
	busy
	// stalling returns a greeting at once, and never finishes the handshake.
	stalling
)

const busyGreetingDelay = 300 * time.Millisecond

// fixture numbers its connections from 1.
type fixture struct {
	*guardlink.Selector[int]
	guards    guardlink.Guards
	behaviors map[int]behavior
	// defaultBehavior applies to the guards that behaviors lacks.
	defaultBehavior behavior
	now             time.Duration
	// connectedIndexes has the guard of each connection.
	dialedIndexes, connectedIndexes, closedConns []int
	lateGreetings                                map[time.Duration][]int
}

// newFixture returns a selector whose connection 1, to guard 0, was just answered.
func newFixture(t *testing.T, guardCount int) *fixture {
	f := &fixture{behaviors: map[int]behavior{}, lateGreetings: map[time.Duration][]int{}}
	f.Selector = guardlink.NewSelector(0, func(conn int) { f.closedConns = append(f.closedConns, conn) })
	for index := range guardCount {
		f.guards.Configured = append(f.guards.Configured, index)
	}
	f.SetGuards(0, f.guards)
	f.advanceTime(time.Millisecond)
	require.True(t, f.answer(1))
	return f
}

// newCellFixture returns a selector among 40 guards, of which 30 to 32 are the voters.
func newCellFixture(t *testing.T, preferred ...int) *fixture {
	f := newFixture(t, 40)
	f.guards.Preferred, f.guards.Voters = preferred, []int{30, 31, 32}
	f.SetGuards(f.now, f.guards)
	return f
}

func (f *fixture) beginHeartbeats() []int {
	conns, _ := f.BeginHeartbeats(f.now)
	return conns
}

func (f *fixture) answer(conn int) bool {
	isAnswering, _ := f.HandleAnswer(f.connectedIndexes[conn-1], conn)
	return isAnswering
}

func (f *fixture) pong(conn int, shouldStay bool) {
	f.HandlePong(f.now, f.connectedIndexes[conn-1], conn, shouldStay)
}

func (f *fixture) greet(index int) {
	if !f.HandleGreeting(f.now, index) {
		f.HandleDialFailure(index)
		return
	}
	f.connectedIndexes = append(f.connectedIndexes, index)
	f.HandleConnect(f.now, index, len(f.connectedIndexes))
}

func (f *fixture) dial(index int) {
	f.dialedIndexes = append(f.dialedIndexes, index)
	response, found := f.behaviors[index]
	if !found {
		response = f.defaultBehavior
	}
	switch {
	case response == unreachable:
	case response == refusing || !f.HandleAccept(f.now, index):
		f.HandleDialFailure(index)
	case response == busy:
		f.lateGreetings[f.now+busyGreetingDelay] = append(f.lateGreetings[f.now+busyGreetingDelay], index)
	case response == stalling:
		if !f.HandleGreeting(f.now, index) {
			f.HandleDialFailure(index)
		}
	case response == prompt:
		f.greet(index)
	}
}

func (f *fixture) advanceTime(duration time.Duration) {
	for end := f.now + duration; f.now < end; f.now += time.Millisecond {
		for _, index := range f.lateGreetings[f.now] {
			f.greet(index)
		}
		for _, index := range f.BeginDials(f.now) {
			f.dial(index)
		}
	}
}

// runOutage sends heartbeats to which every connection returns only pongs, and returns the most connections in use.
func (f *fixture) runOutage(duration time.Duration, shouldStay bool) (maxConnCount int) {
	for end := f.now + duration; f.now < end; f.advanceTime(200 * time.Millisecond) {
		conns := f.beginHeartbeats()
		for _, conn := range conns {
			f.pong(conn, shouldStay)
		}
		maxConnCount = max(maxConnCount, len(conns))
	}
	return maxConnCount
}

// runAnswers sends heartbeats of which conn answers one in each answerInterval.
func (f *fixture) runAnswers(duration, answerInterval time.Duration, conn int) {
	for elapsed := time.Duration(0); elapsed < duration; elapsed += protocol.HeartbeatInterval {
		if elapsed%answerInterval == 0 {
			f.answer(conn)
		}
		f.beginHeartbeats()
		f.advanceTime(protocol.HeartbeatInterval)
	}
	f.answer(conn)
}

func TestAnsweredConnectionCausesNoDial(t *testing.T) {
	f := newFixture(t, 3)
	for range 10 {
		require.Equal(t, []int{1}, f.beginHeartbeats())
		f.advanceTime(200 * time.Millisecond)
		f.answer(1)
	}
	require.Equal(t, []int{0}, f.dialedIndexes)
}

func TestUnansweredHeartbeatsReachEveryGuardWithinHalfALease(t *testing.T) {
	f := newFixture(t, 6)
	f.beginHeartbeats()
	f.advanceTime(690 * time.Millisecond)
	conns := f.beginHeartbeats()
	require.Len(t, conns, 6)
	isAnswering, abandoned := f.HandleAnswer(4, conns[4])
	require.True(t, isAnswering)
	require.Equal(t, []int{1}, abandoned[:1])
	require.Equal(t, conns[4:5], f.beginHeartbeats())
	require.False(t, f.answer(conns[3]), "an answer on a standby connection")
}

func TestStandbyConnectionsServeTheNextSearchAndThenClose(t *testing.T) {
	f := newCellFixture(t, 0, 10, 11, 20)
	for range 20 {
		f.runOutage(time.Second, false)
		f.answer(1)
	}
	require.Len(t, f.connectedIndexes, 12)
	require.Empty(t, f.closedConns)

	f.runAnswers(61*time.Second, protocol.HeartbeatInterval, 1)
	require.Len(t, f.closedConns, len(f.connectedIndexes)-1)
	require.Equal(t, []int{1}, f.beginHeartbeats())
}

func TestOutageReplacesOnlyConnectionsWithoutPongs(t *testing.T) {
	f := newFixture(t, 3)
	var silentSendCount int
	for round := range 45 {
		conns, shouldPing := f.BeginHeartbeats(f.now)
		require.Equal(t, round > 0, shouldPing)
		for _, conn := range conns {
			if conn == 1 {
				silentSendCount++
			} else {
				f.pong(conn, false)
			}
		}
		f.advanceTime(200 * time.Millisecond)
	}
	require.Equal(t, 3, silentSendCount)
	require.Equal(t, []int{0, 1, 2, 0}, f.dialedIndexes)
	require.Equal(t, []int{4, 2, 3}, f.beginHeartbeats())
}

func TestControlElectionCausesNoAdditionalHeartbeatAndNoDial(t *testing.T) {
	f := newFixture(t, 3)
	f.beginHeartbeats()
	f.advanceTime(200 * time.Millisecond)
	require.False(t, f.IsResendDue(f.now))
	require.Equal(t, []int{1}, f.beginHeartbeats())
	f.pong(1, false)
	f.advanceTime(95 * time.Millisecond)
	require.False(t, f.IsResendDue(f.now))
	require.Equal(t, []int{0}, f.dialedIndexes)
	f.advanceTime(15 * time.Millisecond)
	require.Equal(t, []int{0, 1}, f.dialedIndexes, "a guard that returns only pongs")
}

func TestClosedConnectionIsReplacedBeforeTheNextHeartbeat(t *testing.T) {
	f := newFixture(t, 3)
	f.behaviors[0] = refusing
	f.HandleClose(f.now, 0, 1)
	f.advanceTime(110 * time.Millisecond)
	require.Equal(t, []int{0, 1}, f.connectedIndexes)
}

func TestDiscoveredGuardsAreDialedBesideConfiguredOnes(t *testing.T) {
	f := newFixture(t, 3)
	for _, discovered := range [][]int{{3, 4}, {4, 5, 6}} {
		f.guards.Discovered = discovered
		f.SetGuards(f.now, f.guards)
	}
	f.beginHeartbeats()
	f.advanceTime(600 * time.Millisecond)
	require.Equal(t, []int{0, 4, 1, 5, 2, 6}, f.dialedIndexes)
}

func TestOutageDialsThePreferredGuardsTheVotersAndFewOthers(t *testing.T) {
	f := newCellFixture(t, 0, 10, 11, 20)
	f.runOutage(400*time.Millisecond, false)
	require.Equal(t, []int{0, 10, 11}, f.dialedIndexes)
	require.Equal(t, 12, f.runOutage(20*time.Second, false))
	require.Subset(t, f.dialedIndexes, []int{20, 30, 31, 32})
	require.LessOrEqual(t, len(f.dialedIndexes), 25)
}

// A lease ends 1.3 s after the first heartbeats that get no answer.
func TestWorkerFindsTheOnlyGuardThatRespondsWithinALease(t *testing.T) {
	check := func(others behavior, index int) {
		f := newCellFixture(t, 0, 10, 11, 20)
		f.defaultBehavior, f.behaviors[index] = others, prompt
		f.beginHeartbeats()
		f.advanceTime(1200 * time.Millisecond)
		require.Equal(t, []int{0, index}, f.connectedIndexes, "the others have behavior %d", others)
	}
	for index := 1; index < 40; index++ {
		check(unreachable, index)
		check(refusing, index)
	}
	for _, index := range []int{10, 11, 20, 30, 31, 32} {
		check(paused, index)
		check(busy, index)
	}
}

func TestWorkerMovesToAPreferredGuardOnlyOnceThatAnswers(t *testing.T) {
	f := newCellFixture(t, 10, 11)
	f.advanceTime(2100 * time.Millisecond)
	require.Equal(t, []int{1, 2}, f.beginHeartbeats())
	require.True(t, f.answer(1))
	f.advanceTime(4 * time.Second)
	require.Equal(t, []int{0, 10, 11}, f.dialedIndexes)
	require.True(t, f.answer(1))
	require.Equal(t, []int{1, 3}, f.beginHeartbeats())
	require.True(t, f.answer(1))
	require.True(t, f.answer(3))
	_, isScheduled := f.GetNextDeadline()
	require.False(t, isScheduled)
	require.Equal(t, []int{3}, f.beginHeartbeats())
}

func TestAdviceToStayCausesNoDialUntilItEnds(t *testing.T) {
	f := newCellFixture(t, 0, 10, 11, 20)
	f.runOutage(time.Minute, true)
	require.Equal(t, []int{0}, f.dialedIndexes)
	f.runOutage(time.Second, false)
	require.Greater(t, len(f.dialedIndexes), 1)
}

// Busy guards answer each second and finish no handshake. A handshake costs them about as much as 10 heartbeats, so
// more than one in 2 s doubles their load.
func TestLateAnswersCauseFewDials(t *testing.T) {
	f := newCellFixture(t, 0, 10, 11, 20)
	f.defaultBehavior = paused
	f.runAnswers(20*time.Second, time.Second, 1)
	require.LessOrEqual(t, len(f.dialedIndexes), 10)
}

func TestGuardsWithLateGreetingsGetAHandshakeOnlyAsALastResort(t *testing.T) {
	f := newCellFixture(t, 0, 10, 11, 20)
	f.defaultBehavior = busy
	f.runAnswers(20*time.Second, time.Second, 1)
	require.Equal(t, []int{0}, f.connectedIndexes)
	require.LessOrEqual(t, len(f.dialedIndexes[1:]), 20*6, "one greeting for each near guard in each search")

	f.HandleClose(f.now, 0, 1)
	f.advanceTime(time.Second)
	require.Len(t, f.connectedIndexes, 2)
}

func TestRecoveredWorkerDialsAgainWhenItsGuardStalls(t *testing.T) {
	f := newCellFixture(t, 0, 10, 11, 20)
	f.defaultBehavior = busy
	f.runAnswers(20*time.Second, time.Second, 1)
	f.defaultBehavior = prompt
	f.beginHeartbeats()
	f.advanceTime(600 * time.Millisecond)
	require.Greater(t, len(f.connectedIndexes), 1)
}

func TestDirectorySpreadsWorkersAndKeepsIndexes(t *testing.T) {
	list := &protocol.GuardList{Addresses: []string{"b", "c", "d"}, Preferred: []string{"c", "d"}, Voters: []string{"b"}}
	firstPreferred := map[int]bool{}
	for seed := range uint64(20) {
		directory := guardlink.NewDirectory([]string{"a", "b"}, seed)
		guards := directory.IndexGuards(list)
		require.Equal(t, guards, directory.IndexGuards(list))
		require.Equal(t, []string{"a", "b", "c", "d"}, directory.Addresses)
		require.ElementsMatch(t, []int{0, 1}, guards.Configured)
		require.ElementsMatch(t, []int{2, 3}, guards.Discovered)
		require.Equal(t, []int{1}, guards.Voters)
		firstPreferred[guards.Preferred[0]] = true
	}
	require.Equal(t, map[int]bool{2: true, 3: true}, firstPreferred)
}

func TestStalledHandshakesDelayTheSearchOnlyWhileAGuardReturnsPongs(t *testing.T) {
	for _, hasPongs := range []bool{false, true} {
		const routeIndex = 6
		f := newFixture(t, 7)
		f.guards.Voters = []int{0, 1, 2}
		f.SetGuards(f.now, f.guards)
		f.defaultBehavior, f.behaviors[routeIndex] = stalling, prompt
		for range 5 {
			if f.beginHeartbeats(); hasPongs {
				f.pong(1, false)
			}
			f.advanceTime(protocol.HeartbeatInterval)
		}
		if hasPongs {
			require.Equal(t, []int{0, 1, 2}, f.dialedIndexes, "the guards are busy with handshakes")
		} else {
			require.Contains(t, f.connectedIndexes, routeIndex)
		}
	}
}

func TestEveryOtherAnsweredHeartbeatIsPadded(t *testing.T) {
	var heartbeats protocol.Heartbeats
	var paddingLengths []int
	for _, shouldPing := range []bool{false, false, false, true, true, false} {
		guardlink.UpdatePadding(&heartbeats, shouldPing)
		paddingLengths = append(paddingLengths, len(heartbeats.Padding))
	}
	require.Equal(t, []int{1500, 0, 1500, 0, 0, 1500}, paddingLengths)
}

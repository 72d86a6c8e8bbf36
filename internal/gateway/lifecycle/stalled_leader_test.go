package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// newFloodedLeader returns a leader at the end of a window in which a contract sent twenty times its floor of 100.
func newFloodedLeader(t *testing.T) *floorLeader {
	l := newFloorLeader(t, 100, 1, 20*time.Millisecond)
	for range 995 {
		l.offer(2, 0, time.Millisecond)
	}
	return l
}

func TestFullFloorRefusesItsHeldRequestsOverSeveralRounds(t *testing.T) {
	const heldCount = 4000
	l := newFloorLeader(t, 10, 1, time.Hour)
	var last *Request
	for range heldCount {
		last = l.submitAged(assuredTenant, 0)
	}
	l.runFor(maxFlushInterval)
	window := last.Attempt.Arrival.Window()
	l.sendReply(0, protocol.Update{
		Handle: l.takeItems().Attempts[0].Handle, Decision: 1, State: protocol.StateRefused, Window: window,
		FloorFull: true, PlansVersion: 2, ShedFor: time.Second, Outcome: protocol.Outcome{Cause: protocol.CodeOverloaded},
	})
	l.runFor(time.Millisecond)
	require.Less(t, len(l.finished), heldCount/8)
	l.runFor(50 * time.Millisecond)
	require.Equal(t, EndShed, last.EndReason)
	require.Empty(t, l.takeItems().Attempts)
}

func TestTimeoutsOfAFloodDoNotLimitTheSession(t *testing.T) {
	l := newFloodedLeader(t)
	l.roundTrip = 600 * time.Millisecond
	for range 1900 {
		l.offer(2, 0, time.Millisecond)
		require.False(t, l.shards[0].congestion.isLimited())
	}
}

func TestFirstAnswersOfAWindowDoNotReleaseTheWholeFloorOfAFlood(t *testing.T) {
	clock := gateClock{roundTrip: 300 * time.Millisecond, decisionTimeout: time.Second}
	oldest := new(Request)
	oldest.timeout.setDeadline(500 * time.Millisecond)
	gate := floorGate{floor: 100, contractBurst: 30, rate: 25, wasFlooding: true, held: []*Request{oldest}}
	gate.progress, gate.undecidedCount = floorProgress{answerCount: 4, assuredCount: 4, usedCount: 4}, 30
	require.False(t, gate.isBehind(clock), "three other gateways fill the same floor")
	gate.progress = floorProgress{answerCount: 34, assuredCount: 34, usedCount: 34}
	require.True(t, gate.isBehind(clock), "they have stopped")
}

func TestNewSessionSendsNoRequestThatItsGateHasDropped(t *testing.T) {
	l := newFloodedLeader(t)
	l.roundTrip = 400 * time.Millisecond
	for range 450 {
		l.offer(2, 0, time.Millisecond)
	}
	l.roundTrip = time.Hour
	l.offer(0, 0, 700*time.Millisecond)
	lastSent := map[uint64]bool{}
	for request := range l.shards[0].requests.all {
		lastSent[request.Attempt.Handle] = request.Attempt.Resent
	}
	l.takeItems()
	l.shards[0].session.open(l.guards[0])
	l.runFor(time.Millisecond)
	unsentCount := 0
	for _, attempt := range l.takeItems().Attempts {
		if !lastSent[attempt.Handle] {
			unsentCount++
		}
	}
	require.Less(t, unsentCount, 10)
}

// The guard that answers may be cut off from the leader too, so its pongs do not show that a ticket can arrive.
func TestInFloorAttemptWaitsForItsRouteAlthoughAnotherGuardAnswers(t *testing.T) {
	h := newHarness(t, 1, RouteDirect)
	h.paused[h.guards[0]], h.silentShards[0] = true, true
	h.submit(newRequest(assuredTenant))
	h.runFor(45 * time.Millisecond)
	h.takeItems()
	for range 40 {
		h.submit(newRequest(assuredTenant))
		h.runFor(busyTickInterval)
		require.Empty(t, h.takeItems().Attempts)
	}
}

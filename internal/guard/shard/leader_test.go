package shard_test

import (
	"maps"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

type (
	request  = protocol.ShardRequest
	attempts = []protocol.Attempt
)

func TestFloorIsExactAcrossGatewaysAndAnElection(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	assuredCount := 0
	for index := range 2 * floorRPS {
		if index == 1 {
			f.elect()
		}
		if update := f.admit(
			protocol.Incarnation(1+index%2),
			string(rune('a'+index)),
		); update.State != protocol.StateRefused &&
			update.Class == protocol.Assured {
			assuredCount++
			assert.EqualValues(t, floorRPS-assuredCount, update.FloorRemaining)
			assert.False(t, update.FloorFull)
		} else {
			assert.True(t, update.FloorFull)
		}
	}
	assert.Equal(t, floorRPS, assuredCount)
}

func TestResentAttemptIsDecidedOnce(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	attempt := f.newAttempt("a")
	first := f.send(1, request{Attempts: attempts{attempt}})[0]
	f.elect()
	attempt.Resent = true
	second := f.send(1, request{Attempts: attempts{attempt}})[0]
	assert.Equal(t, first.Assignment.ID, second.Assignment.ID)
	assert.False(t, second.Replayed)
	assert.EqualValues(t, 1, f.committed.LastDecision)
}

func TestGapInSequenceResetsTheSession(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	f.admit(1, "a")
	f.sessions[1].Sequence++
	assert.Empty(t, f.send(1, request{Attempts: attempts{f.newAttempt("b")}}))
	assert.Equal(t, 1, f.resetCount)
	assert.EqualValues(t, 1, f.committed.LastDecision)
}

func TestNothingIsDecidedAfterTheReservationLease(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	f.admit(1, "a")
	f.now = f.now.Add(catalog.ReservationLease + time.Microsecond)
	assert.Empty(t, f.send(1, request{Attempts: attempts{f.newAttempt("b")}}))
	assert.Equal(t, 1, f.resetCount)
	assert.EqualValues(t, 1, f.committed.LastDecision)
}

// Control gives a donor's capacity away at its lease limit, although later catalogs are fresh.
func TestNothingIsDecidedAfterALeaseLimit(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	limit := catalog.PendingDecrease{Model: 1, Until: f.now.Add(catalog.ReservationLease)}
	f.now = limit.Until
	f.changeCatalog(catalog.Change{PendingDecreases: []catalog.PendingDecrease{limit}})
	f.admit(1, "a")
	f.now = f.now.Add(time.Microsecond)
	assert.Empty(t, f.send(1, request{Attempts: attempts{f.newAttempt("b")}}))
	assert.EqualValues(t, 1, f.committed.LastDecision)
}

func TestEvictedRequestIDReplaysOrConflicts(t *testing.T) {
	f := newFixture(t, 1)
	ticket := f.admit(1, "a")
	f.report(1, ticket, protocol.ReportFinished)
	f.elect()
	replayed := f.admit(2, "a")
	assert.Equal(t, protocol.StateClosed, replayed.State)
	assert.Equal(t, ticket.Decision, replayed.Decision)
	changed := f.newAttempt("a")
	changed.BodyHash++
	assert.Equal(t, protocol.CodeRequestIDConflict, f.send(2, request{Attempts: attempts{changed}})[0].Outcome.Cause)
}

func TestUndeliveredReportIsProofOnlyFromTheSoleHolder(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	sole := f.admit(1, "a")
	f.report(1, sole, protocol.ReportUndelivered)
	assert.NotEqual(t, sole.Assignment.ID, f.committed.FindTicket(sole.Decision).Assignment)

	shared := f.admit(1, "b")
	require.Equal(t, protocol.StateAssigned, shared.State)
	require.True(t, f.admit(2, "b").Replayed)
	f.report(1, shared, protocol.ReportUndelivered)
	assert.Equal(t, shared.Assignment.ID, f.committed.FindTicket(shared.Decision).Assignment)
	require.Len(t, f.stops, 1)
	f.answerStop(protocol.JobRejected)
	assert.NotEqual(t, shared.Assignment.ID, f.committed.FindTicket(shared.Decision).Assignment)
}

func TestTicketWithoutGatewayIsFencedBeforeItFreesItsRequestID(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	ticket := f.admit(1, "a")
	f.run(4 * time.Second)
	require.NotNil(t, f.committed.FindTicket(ticket.Decision), "silence proves nothing")
	f.answerStop(protocol.JobRejected)
	f.run(time.Second)
	assert.Equal(
		t,
		protocol.Outcome{Cause: protocol.CodeGatewayLost, NeverStarted: true},
		f.query(2, protocol.QueryLookup, "a").Outcome,
	)
	assert.False(t, f.admit(2, "a").Replayed)
}

func TestOldTicketOfAnExpiredSessionGetsNoSecondGrace(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	f.admit(1, "a")
	f.run(2500 * time.Millisecond)
	require.True(t, f.admit(2, "a").Replayed)
	f.run(protocol.SessionTimeout + 200*time.Millisecond)
	f.answerStop(protocol.JobRejected)
	f.run(200 * time.Millisecond)
	assert.Equal(
		t,
		protocol.Outcome{Cause: protocol.CodeGatewayLost, NeverStarted: true},
		f.query(3, protocol.QueryLookup, "a").Outcome,
	)
}

func TestTicketOfLostWorkerFailsForGood(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	lost := *f.catalog.GetWorker(f.admit(1, "a").Worker)
	lost.Liveness = catalog.Lost
	f.changeCatalog(catalog.Change{Workers: []catalog.Worker{lost}})
	f.run(200 * time.Millisecond)
	retried := f.admit(2, "a")
	assert.True(t, retried.Replayed)
	assert.Equal(t, protocol.Outcome{Cause: protocol.CodeWorkerLost}, retried.Outcome)
}

func (f *fixture) release(gateway protocol.Incarnation, held protocol.Update, release protocol.Release) {
	release.Handle, release.Ticket = held.Handle, held.Decision
	f.send(gateway, request{Releases: []protocol.Release{release}})
}

func TestClientThatLeavesCancelsOnlyAsTheLastHolder(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	f.run(time.Second)
	first, second := f.admit(1, "a"), f.admit(2, "a")
	f.release(1, first, protocol.Release{Reason: protocol.StopCancelBilled})
	var updates []protocol.Update
	for range 12 {
		f.run(100 * time.Millisecond)
		updates = append(updates, f.send(1, request{})...)
		f.send(2, request{})
	}
	assert.Empty(t, f.stops)
	f.release(2, second, protocol.Release{Reason: protocol.StopCancelUnbilled})
	require.Len(t, f.stops, 1)
	assert.Equal(t, protocol.StopCancelBilled, f.stops[0].Reason, "the ended first hold had content: %v", updates)
}

func TestAttemptThatLeftEarlierDoesNotKeepAStreamRunning(t *testing.T) {
	for _, isReordered := range []bool{false, true} {
		f := newFixture(t, shard.DefaultGenerationSize)
		f.run(time.Second)
		timedOut, retry := f.admit(1, "a"), f.admit(2, "a")
		steps := []func(){
			func() { f.release(1, timedOut, protocol.Release{KeepsHold: true}) },
			func() { f.release(2, retry, protocol.Release{Reason: protocol.StopCancelBilled}) },
		}
		if isReordered {
			steps[0], steps[1] = steps[1], steps[0]
		}
		steps[0]()
		f.run(200 * time.Millisecond)
		assert.Empty(t, f.stops)
		steps[1]()
		require.Len(t, f.stops, 1)
		assert.Equal(t, protocol.StopCancelBilled, f.stops[0].Reason)
	}
}

// A retry with the generated ID ran and left memory while the first attempt was delayed.
func TestDelayedAttemptWithGeneratedIDIsLookedUp(t *testing.T) {
	f := newFixture(t, 1)
	delayed := f.newAttempt("a")
	delayed.GeneratedID = true
	f.run(time.Second)
	ticket := f.admit(2, "a")
	f.report(2, ticket, protocol.ReportFinished)
	f.elect()
	assert.Equal(t, ticket.Decision, f.send(1, request{Attempts: attempts{delayed}})[0].Decision)
}

func TestWatchOfSupersededTicketGetsNoUnloggedOutcome(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	ticket := f.admit(1, "a")
	f.run(4 * time.Second)
	f.answerStop(protocol.JobRejected)
	f.run(time.Second)
	require.NotEqual(t, ticket.Decision, f.admit(2, "a").Decision)
	delete(f.sessions, 1)
	watch := protocol.Watch{Handle: ticket.Handle, Ticket: ticket.Decision, Key: protocol.NewRequestKey(1, []byte("a"))}
	assert.Equal(t, protocol.StateUndecided, f.send(1, request{Watches: []protocol.Watch{watch}})[0].State)
}

func TestEvictedGenerationsAreReleasedWithoutLookups(t *testing.T) {
	f := newFixture(t, 1)
	tables := map[weak.Pointer[requestid.Table]]bool{}
	for index := range 10 {
		attempt := f.newAttempt(string(rune('a' + index)))
		attempt.GeneratedID, tables[weak.Make(f.working.GetClosedTickets())] = true, true
		f.report(1, f.send(1, request{Attempts: attempts{attempt}})[0], protocol.ReportFinished)
		f.run(time.Second / 2)
	}
	require.EqualValues(t, 10, f.committed.Generation)
	runtime.GC()
	maps.DeleteFunc(tables, func(table weak.Pointer[requestid.Table], _ bool) bool { return table.Value() == nil })
	assert.LessOrEqual(t, len(tables), 2, "the current table and a spare one")
	runtime.KeepAlive(f)
}

func TestLeaderWithOldCatalogAdmitsNoBestEffort(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	old := f.catalog
	f.changeCatalog(catalog.Change{PlansVersion: 2, Plans: old.Plans})
	for index := range floorRPS {
		f.admit(1, string(rune('a'+index)))
	}
	require.Equal(t, protocol.StateAssigned, f.admit(1, "x").State)
	f.catalog = old
	f.elect()
	assert.Equal(t, protocol.CodeOverloaded, f.admit(1, "y").Outcome.Cause)
}

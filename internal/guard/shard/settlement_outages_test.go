package shard_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func (f *fixture) finalizeUpgrade() { f.changeCatalog(catalog.Change{ClusterVersion: 1}) }

// runWithIdleCounts is run with a gateway of another cell, which has no session.
func (f *fixture) runWithIdleCounts(duration time.Duration) {
	for range duration / time.Second {
		window := f.now.Window() - 1
		f.step(nil, &shard.Request{ShardRequest: protocol.ShardRequest{SessionHeader: protocol.NewIdleCountsHeader(0, 4),
			Counts: []protocol.Counts{{From: window, Through: window}}}})
		f.run(time.Second)
	}
}

func TestResultExpiresInACellWithoutAGateway(t *testing.T) {
	f, ticket := newCompletedFixture(t, false)
	f.runWithIdleCounts(resultRetention + 3*time.Second)
	require.Zero(t, f.committed.GetUnsettledCount())
	require.False(t, f.reportAbsence(ticket).IsCredited)
}

func TestOnlyAnOutageRestartsTheRetentionOfANewLeader(t *testing.T) {
	for _, outage := range []time.Duration{0, resultRetention / 2} {
		f, ticket := newCompletedFixture(t, false)
		f.finalizeUpgrade()
		f.runWithIdleCounts(resultRetention / 4)
		f.run(outage)
		f.runWithIdleCounts(resultRetention / 2)
		f.elect()
		f.runWithIdleCounts(resultRetention/4 + 2*time.Second)
		require.Equal(t, outage > 0, f.reportAbsence(ticket).IsCredited, "outage of %v", outage)
	}
}

func TestKeylessResultIsCreditedUnlessItsGatewayIsDeliveringIt(t *testing.T) {
	f, ticket := newCompletedFixture(t, true)
	runGateway := func(duration time.Duration, delivering ...protocol.DecisionID) {
		for range duration / shard.IdleTickInterval {
			f.send(1, protocol.ShardRequest{Delivering: delivering, Barrier: f.lastReply.Barrier})
			f.run(shard.IdleTickInterval)
		}
	}
	runGateway(2*resultRetention, ticket.Decision)
	f.requireBilled()
	runGateway(3 * time.Second)
	f.requireCredited()
}

func TestRequestThatReadsNoResultChangesNoSettlement(t *testing.T) {
	for _, isKeyless := range []bool{false, true} {
		f, ticket := newCompletedFixture(t, isKeyless)
		if !isKeyless {
			f.reportReadFailure(ticket, protocol.ReadUnavailable)
		}
		var barrier uint64
		for range (resultRetention + 3*time.Second) / shard.IdleTickInterval {
			attempt := f.newAttempt("a")
			attempt.IsStatusOnly = true
			f.send(3, protocol.ShardRequest{Barrier: barrier, Attempts: []protocol.Attempt{attempt},
				Queries: []protocol.Query{{Handle: 1 << 20, Key: protocol.NewRequestKey(1, []byte("a")), IsStatusOnly: true}}})
			barrier = f.lastReply.Barrier
			f.run(shard.IdleTickInterval)
		}
		f.requireCredited()
	}
}

func TestAbandonedReadDoesNotCancelACredit(t *testing.T) {
	f, ticket := newCompletedFixture(t, false)
	f.reportReadFailure(ticket, protocol.ReadUnavailable)
	f.query(3, protocol.QueryLookup, "a")
	f.echoWhileDelivering(resultRetention + 3*time.Second)
	f.requireCredited()
}

func TestOverdueTicketTakesTheOutcomeThatWaitedInAnOutage(t *testing.T) {
	for _, isAnswered := range []bool{true, false} {
		f := newFixture(t, 1)
		f.admit(1, "a")
		f.now = f.now.Add(f.catalog.Settings.RequestTimeout + time.Second)
		f.changeCatalog(catalog.Change{})
		f.elect()
		f.run(time.Second)
		expected := protocol.CodeTimeout
		if isAnswered {
			f.answerStop(protocol.JobFinished)
			expected = protocol.CodeNone
		}
		f.run(1200 * time.Millisecond)
		closed := f.query(2, protocol.QueryLookup, "a")
		require.Equal(t, protocol.StateClosed, closed.State)
		require.Equal(t, expected, closed.Outcome.Cause)
	}
}

func TestNewLeaderAsksWhetherTheSlotsOfAnUnawaitedTicketAreFree(t *testing.T) {
	f := newFixture(t, 1)
	ticket := f.admit(1, "a")
	f.elect()
	f.send(1, protocol.ShardRequest{Watches: []protocol.Watch{{Handle: ticket.Handle, Ticket: ticket.Decision,
		Assignment: ticket.Assignment.ID, Key: protocol.NewRequestKey(1, []byte("a")), IsUnawaited: true}}})
	runGateway := func() {
		for range time.Second / shard.IdleTickInterval {
			f.send(1, protocol.ShardRequest{})
			f.run(shard.IdleTickInterval)
		}
	}
	runGateway()
	require.Greater(t, len(f.stops), 1, "an unanswered probe is repeated")
	require.Equal(t, protocol.StopProbe, f.stops[0].Reason)
	f.answerStop(protocol.JobSlotsFreed)
	f.stops = nil
	runGateway()
	require.Empty(t, f.stops)
	for _, state := range f.leader.GetScheduler().GetWorkerStates() {
		require.Zero(t, state.Assigned)
	}
}

func TestAttemptWithoutAModelOnlyRepeatsATicket(t *testing.T) {
	f, ticket := newCompletedFixture(t, false)
	repeated, fresh, conflicting := f.newAttempt("a"), f.newAttempt("b"), f.newAttempt("a")
	repeated.Model, fresh.Model, conflicting.Model, conflicting.BodyHash = 0, 0, 0, 1
	updates := f.send(2, protocol.ShardRequest{Attempts: []protocol.Attempt{repeated, fresh, conflicting}})
	require.Equal(t, ticket.Decision, updates[0].Decision)
	require.Equal(t, protocol.StateNotFound, updates[1].State)
	require.Equal(t, protocol.StateNotFound, updates[2].State)
	require.Equal(t, ticket.Decision, f.committed.LastDecision)
}

func TestAccountWithoutRoomForResultsGetsOnlyItsFloor(t *testing.T) {
	f, _ := newCompletedFixture(t, false)
	unsettled := *f.committed.GetUnsettled(0)
	for range 1 << 19 {
		unsettled.Ticket++
		f.committed.InsertUnsettled(&unsettled)
	}
	f.elect()
	for index := range floorRPS - 1 {
		require.Equal(t, protocol.StateAssigned, f.admit(1, strconv.Itoa(index)).State)
	}
	require.Equal(t, protocol.CodeOverloaded, f.admit(1, "best-effort").Outcome.Cause)
}

// The gateway has written the response, and fails before its next batch.
func TestResultThatADeadGatewayHasWrittenStaysBilled(t *testing.T) {
	const reason = "a delivered result is credited"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f, _ := newCompletedFixture(t, true)
		f.run(2 * protocol.DeliveryTimeout)
		require.Zero(t, f.getUsage().CreditedRequests, reason)
	})
}

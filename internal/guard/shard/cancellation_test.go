package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestCancellationOfASharedTicketLeavesAnUnknownBillToTheWorker(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	f.run(time.Second)
	original := f.admit(1, "a")
	f.admit(2, "a") // Its gateway then expires, without a statement of what it delivered.
	f.runWithHeartbeats(2*time.Second, 1)
	f.release(1, original, protocol.Release{Reason: protocol.StopCancelUnbilled})
	require.Len(t, f.stops, 1)
	require.Equal(t, protocol.StopCancel, f.stops[0].Reason)
	require.True(t, f.stops[0].IsConditional)
}

func TestDeleteIsBilledByTheStatementOfTheOnlyClientsGateway(t *testing.T) {
	for hasContent, expected := range map[bool]protocol.StopReason{
		false: protocol.StopCancelUnbilled,
		true:  protocol.StopCancelBilled,
	} {
		f := newFixture(t, shard.DefaultGenerationSize)
		f.release(1, f.admit(1, "a"), protocol.Release{KeepsHold: true, HasDeliveredContent: hasContent})
		f.query(2, protocol.QueryCancel, "a")
		require.Len(t, f.stops, 1)
		require.Equal(t, expected, f.stops[0].Reason)
	}
}

func TestRestatedHoldWithdrawsACancellationExceptThatOfDelete(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	f.run(time.Second)
	leaving, staying := f.admit(1, "a"), f.admit(2, "a")
	f.release(1, leaving, protocol.Release{Reason: protocol.StopCancelBilled})
	f.runWithHeartbeats(2*time.Second, 1)
	require.NotEmpty(t, f.stops)

	delete(f.sessions, 2)
	f.send(2, request{Watches: []protocol.Watch{
		{Handle: staying.Handle, Ticket: staying.Decision, Key: protocol.NewRequestKey(1, []byte("a"))},
	}})
	f.stops = nil
	f.runWithHeartbeats(2*time.Second, 1, 2)
	require.Empty(t, f.stops)

	f.query(1, protocol.QueryCancel, "a")
	require.Len(t, f.stops, 1)
	require.False(t, f.stops[0].IsConditional)
}

func TestTicketThatItsGatewayGivesUpIsNotCancelled(t *testing.T) {
	f := newFixture(t, shard.DefaultGenerationSize)
	f.release(1, f.admit(1, "a"), protocol.Release{Reason: protocol.StopGatewayLost})
	f.answerStop(protocol.JobRejected)
	expected := protocol.Outcome{Cause: protocol.CodeGatewayLost, NeverStarted: true}
	require.Equal(t, expected, f.query(2, protocol.QueryLookup, "a").Outcome)
}

// The gateway's Ack may not have reached the worker.
func TestDeleteIsBilledByTheReportOfAGatewayThatCannotReachTheWorker(t *testing.T) {
	for isRetracted, expected := range map[bool]protocol.StopReason{
		false: protocol.StopCancelBilled,
		true:  protocol.StopCancelUnbilled,
	} {
		f := newFixture(t, shard.DefaultGenerationSize)
		ticket := f.admit(1, "a")
		f.send(1, request{Reports: []protocol.Report{{
			Handle: ticket.Handle, Ticket: ticket.Decision, Assignment: ticket.Assignment.ID,
			Kind: protocol.ReportUnreachable, Outcome: protocol.Outcome{FirstContentTime: f.now},
		}}})
		if isRetracted {
			f.release(1, ticket, protocol.Release{KeepsHold: true})
		}
		f.query(2, protocol.QueryCancel, "a")
		f.runWithHeartbeats(time.Second, 1)
		require.Equal(t, expected, f.stops[len(f.stops)-1].Reason)
	}
}

func TestDeleteSurvivesAnElection(t *testing.T) {
	for _, hasStandby := range []bool{false, true} {
		f := newFixture(t, shard.DefaultGenerationSize)
		if hasStandby {
			f.standby = shard.NewStandby(f.config, f.committed.Clone())
		}
		ticket := f.admit(1, "a")
		f.query(2, protocol.QueryCancel, "a")
		f.elect()
		f.stops = nil
		f.send(1, request{Watches: []protocol.Watch{
			{Handle: ticket.Handle, Ticket: ticket.Decision, Key: protocol.NewRequestKey(1, []byte("a"))},
		}})
		f.runWithHeartbeats(time.Second, 1)
		require.NotEmpty(t, f.stops)
		require.Equal(t, protocol.StopCancel, f.stops[len(f.stops)-1].Reason)
		f.answerStop(protocol.JobRejected)
		require.Equal(t, protocol.CodeCancelled, f.query(1, protocol.QueryLookup, "a").Outcome.Cause)
	}
}

func TestDeletedRequestThatNeverStartedKeepsItsID(t *testing.T) {
	for _, cause := range []protocol.Code{protocol.CodeResultStorageFull, protocol.CodeWorkerError} {
		f := newFixture(t, shard.DefaultGenerationSize)
		f.admit(1, "a")
		f.query(2, protocol.QueryCancel, "a")
		require.Len(t, f.stops, 1)
		stop := f.stops[0]
		f.step(&protocol.StopReply{Incarnation: stop.Incarnation, Ticket: stop.Ticket, Assignment: stop.Assignment,
			State: protocol.JobFinished, Outcome: protocol.Outcome{Cause: cause, NeverStarted: true}})
		expected := protocol.Outcome{Cause: protocol.CodeCancelled, NeverStarted: true}
		require.Equal(t, expected, f.query(2, protocol.QueryLookup, "a").Outcome)
		require.True(t, f.admit(2, "a").Replayed)
	}
}

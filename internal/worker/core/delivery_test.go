package core_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/workertest"
)

func withTenant(tenant protocol.TenantID) option {
	return func(d *protocol.Dispatch) { d.Tenant = tenant }
}

func (f *fixture) runJob(id uint64, body []byte, options ...option) protocol.Result {
	f.sendDispatch(id, options...)
	if job := f.jobs[id]; job != nil {
		f.host.Complete(f.now, job, core.Completion{Body: body})
	}
	return f.Results[id]
}

// readOutput returns a ticket's whole output, or "" if the worker has none.
func (f *fixture) readOutput(id uint64) string {
	const handle = 1 << 40
	f.Streams[handle] = ""
	for isFirst := true; isFirst || f.LastChunk.RemainingBytes > 0; isFirst = false {
		f.host.HandleRead(f.now, f.Session, &protocol.Read{Handle: handle, Worker: f.worker.Incarnation,
			Ticket: protocol.DecisionID(id), Tenant: f.tenant, Offset: uint64(len(f.Streams[handle])), IsFirst: isFirst})
	}
	return f.Streams[handle]
}

func (f *fixture) acknowledgeFetch(id uint64) {
	f.host.HandleAcks(f.now, f.Session, &protocol.Acks{Acks: []protocol.Ack{
		{Ticket: protocol.DecisionID(id), Tenant: f.tenant, IsFetched: true, HasRead: true}}})
}

func TestCancellationIsBilledOnlyAfterDeliveredContent(t *testing.T) {
	delivered := []protocol.Ack{{Ticket: 1, HasDeliveredContent: true}}
	lost := protocol.Ack{Ticket: 1, IsContentLost: true}
	repeated := []protocol.Ack{delivered[0], delivered[0], lost}
	shared := []protocol.Ack{{Ticket: 1, HasDeliveredContent: true, Recipient: 2}, lost}
	answered := protocol.AckRequest{Ticket: 1}
	for name, test := range map[string]struct {
		reason        protocol.StopReason
		before, after *protocol.Acks // the cancellation
		isBilled      bool
	}{
		"acknowledged before":  {protocol.StopCancel, &protocol.Acks{Acks: delivered}, nil, true},
		"acknowledged after":   {protocol.StopCancel, nil, &protocol.Acks{Answered: answered, Acks: delivered}, true},
		"sent, not delivered":  {protocol.StopCancel, nil, &protocol.Acks{Answered: answered}, false},
		"gateway is silent":    {protocol.StopCancel, nil, nil, false},
		"stated by the holder": {protocol.StopCancelBilled, nil, nil, true},
		"repeated, then lost":  {protocol.StopCancel, &protocol.Acks{Acks: repeated}, nil, false},
		"lost by another":      {protocol.StopCancel, &protocol.Acks{Acks: shared}, nil, true},
		"evicted":              {protocol.StopCancelUnbilled, &protocol.Acks{Acks: delivered}, nil, false},
	} {
		f := newFixture(core.NewDefaultLimits(), 1, time.Second)
		f.sendDispatch(1)
		f.host.Emit(f.now, f.jobs[1], []byte("a"), core.Tokens{})
		if test.before != nil {
			f.host.HandleAcks(f.now, f.Session, test.before)
		}
		require.Equal(t, protocol.JobRunning, f.sendStop(1, test.reason))
		f.host.Emit(f.now, f.jobs[1], []byte("late"), core.Tokens{})
		require.Equal(t, "a", f.Streams[1])
		require.Empty(t, f.readOutput(1), "no content follows a cancellation")
		require.Empty(t, f.Results, "the outcome waits for the executor")
		f.completeJob(1)
		require.Zero(t, f.worker.GetUsedSlots(), "the slot does not wait for the gateway")
		if test.after != nil {
			f.host.HandleAcks(f.now, f.Session, test.after)
		} else {
			f.advanceTime(time.Second)
		}
		outcome := f.StopReplies[1].Outcome
		outcome.Execution = 0
		require.Equal(t,
			protocol.Outcome{Cause: protocol.CodeCancelled, Billed: test.isBilled, PromptTokens: 3, CompletionTokens: 5},
			outcome, name)
	}
}

func TestMetadataIsNoContent(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.sendDispatch(1)
	f.host.EmitMetadata(f.now, f.jobs[1], []byte(": keep-alive\n\n"))
	require.False(t, f.LastChunk.HasContent)
	f.advanceTime(time.Second)
	f.host.Emit(f.now, f.jobs[1], []byte("a"), core.Tokens{})
	require.True(t, f.LastChunk.HasContent)
	f.completeJob(1)
	require.Equal(t, time.Second, f.Results[1].Outcome.FirstToken)
}

func TestCongestedLinkIsPushedOnlyLengths(t *testing.T) {
	f, event := newFixture(core.NewDefaultLimits(), 1, 0), bytes.Repeat([]byte("event."), 1000)
	f.Session.GetBacklog = func() int { return 1 << 30 }
	f.sendDispatch(1)
	for range 100 {
		f.host.Emit(f.now, f.jobs[1], event, core.Tokens{})
	}
	require.Empty(t, f.Streams[1])
	require.EqualValues(t, 100*len(event), f.LastChunk.Offset+f.LastChunk.RemainingBytes)
	require.Equal(t, string(bytes.Repeat(event, 100)), f.readOutput(1))
}

func TestJobOutputIsServedOnlyForItsWindow(t *testing.T) {
	for _, isStream := range []bool{false, true} {
		f := newFixture(core.NewDefaultLimits(), 1, 0)
		f.sendDispatch(1, func(d *protocol.Dispatch) { d.Window, d.Stream = 100, isStream })
		if isStream {
			f.host.Emit(f.now, f.jobs[1], []byte("event"), core.Tokens{})
		} else {
			f.completeJob(1)
		}
		f.host.HandleRead(f.now, f.Session, &protocol.Read{Worker: f.worker.Incarnation, Ticket: 1, Window: 200})
		require.Equal(t, protocol.ChunkExpired, f.LastChunk.Kind, isStream)
		f.host.HandleRead(f.now, f.Session, &protocol.Read{Worker: f.worker.Incarnation, Ticket: 1, Window: 100})
		require.Equal(t, protocol.ChunkRead, f.LastChunk.Kind, isStream)
	}
}

func TestUnfetchedResultsCostOnlyTheirTenant(t *testing.T) {
	limits := core.NewDefaultLimits()
	limits.MaxUnfetchedBytes, limits.ResultCacheBytes = 16<<20, 1<<20
	f, large := newFixture(limits, 1, 0), bytes.Repeat([]byte("x"), 1<<20)
	bestEffort := withPriority(protocol.PriorityBestEffort)
	f.runJob(1, []byte("async"), withTenant(1))
	id := uint64(2)
	countAccepted := func(options ...option) (count int) {
		for ; f.runJob(id, large, options...).Outcome.Cause == protocol.CodeNone; id++ {
			count++
		}
		require.Equal(t, protocol.Outcome{Cause: protocol.CodeResultStorageFull, NeverStarted: true}, f.Results[id].Outcome)
		require.NotContains(t, f.started, id)
		id++
		return count
	}
	require.Equal(t, 4, countAccepted(withTenant(2), bestEffort))
	require.Equal(t, []protocol.TenantID{2}, f.host.ListFullTenants())
	require.Equal(t, 4, countAccepted(withTenant(2)), "best-effort jobs are refused first")
	f.tenant = 3
	for ; id < 200; id++ {
		require.True(t, f.runJob(id, large, withTenant(3), bestEffort).Outcome.Billed)
		f.acknowledgeFetch(id)
	}
	f.tenant = 1
	require.Equal(t, "async", f.readOutput(1))
	f.tenant = 2
	require.Equal(t, string(large), f.readOutput(2))
	f.host.HandleAcks(f.now, f.Session,
		&protocol.Acks{Acks: []protocol.Ack{{Ticket: 1, Tenant: 1, HasRead: true}, {Ticket: 2, Tenant: 2, HasRead: true}}})
	f.tenant = 1
	f.advanceTime(limits.ResultRetention)
	require.Zero(t, f.host.GetUnfetchedBytes())
	require.Empty(t, f.readOutput(1))
}

func TestAwaitedAssuredJobsHaveBoundedRoomOfTheirOwn(t *testing.T) {
	limits := core.NewDefaultLimits()
	limits.MaxUnfetchedBytes = 16 << 20
	f, body, id := newFixture(limits, 1, 0), make([]byte, 100<<10), uint64(0)
	countAccepted := func(options ...option) (count int) {
		for id++; id < 1000 && f.runJob(id, body, options...).Outcome.Cause == protocol.CodeNone; id++ {
			count++
		}
		return count
	}
	awaited := func(d *protocol.Dispatch) { d.IsAwaited = true }
	for range 2 {
		require.Equal(t, 82, countAccepted())
		require.Zero(t, countAccepted(awaited, withPriority(protocol.PriorityBestEffort)))
		require.Equal(t, 3, countAccepted(awaited))
		f.acknowledgeFetch(id - 1)
		require.Equal(t, 1, countAccepted(awaited))
		f.advanceTime(limits.ResultRetention)
	}
}

func TestResultStaysUntilItsLastReaderEnds(t *testing.T) {
	limits := core.NewDefaultLimits()
	limits.ResultCacheBytes = 0
	f, large := newFixture(limits, 1, 0), bytes.Repeat([]byte("abc"), 100_000)
	require.EqualValues(t, len(large), f.runJob(1, large).OutputBytes)
	require.Equal(t, string(large), f.readOutput(1))
	require.Equal(t, string(large), f.readOutput(1))
	f.acknowledgeFetch(1)
	require.True(t, f.host.HasActiveReader(f.now))
	f.acknowledgeFetch(1)
	require.Zero(t, f.host.GetUnfetchedBytes())
}

func TestReaderOfAClosedSessionSoonStopsDelayingAShutdown(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	readOnce := func(session *core.Session, isFirst bool) {
		f.host.HandleRead(f.now, session, &protocol.Read{Worker: f.worker.Incarnation, Ticket: 1, IsFirst: isFirst})
	}
	f.runJob(1, bytes.Repeat([]byte("abc"), 100_000))
	lost, resumed := workertest.NewReplies().Session, workertest.NewReplies().Session
	readOnce(lost, true)
	f.readOutput(1) // A retry on another gateway.
	f.acknowledgeFetch(1)
	lost.Close()
	require.True(t, f.host.HasActiveReader(f.now), "its gateway may connect again")
	require.False(t, f.host.HasActiveReader(f.now.Add(5*time.Second)))

	readOnce(resumed, false)
	require.True(t, f.host.HasActiveReader(f.now.Add(30*time.Second)), "a slow client")
	f.host.HandleAcks(f.now, resumed, &protocol.Acks{Acks: []protocol.Ack{{Ticket: 1, HasRead: true}}})
	require.False(t, f.host.HasActiveReader(f.now))
}

func TestOrphanIsCancelledOnlyIfKeylessAndWithoutAGateway(t *testing.T) {
	for _, test := range []struct{ isKeyless, isClosed bool }{{true, true}, {true, false}, {false, true}} {
		f, guard := newFixture(core.NewDefaultLimits(), 1, 0), workertest.NewReplies()
		f.sendDispatch(1, func(d *protocol.Dispatch) { d.IsKeyless = test.isKeyless })
		if test.isClosed {
			f.Session.Close()
		}
		f.host.HandleStop(f.now, guard.Session,
			&protocol.Stop{Incarnation: f.worker.Incarnation, Ticket: 1, Assignment: 1, Reason: protocol.StopOrphan})
		require.Equal(t, test.isKeyless && test.isClosed, len(f.cancelled) > 0, "%+v", test)
	}
}

func TestUnfetchedResultsMoveToAnotherHost(t *testing.T) {
	f, large := newFixture(core.NewDefaultLimits(), 1, 0), bytes.Repeat([]byte("abc"), 100_000)
	f.runJob(1, large)
	f.runJob(2, []byte("fetched"))
	f.acknowledgeFetch(2)
	restarted := newFixture(core.NewDefaultLimits(), 1, 0)
	for _, saved := range f.host.ListUnfetchedResults() {
		restarted.host.RestoreResult(restarted.now, saved)
	}
	require.Equal(t, string(large), restarted.readOutput(1))
	require.Empty(t, restarted.readOutput(2))
	restarted.acknowledgeFetch(1)
	require.Equal(t, string(large), restarted.readOutput(1), "from the cache")
}

func TestOutcomeGoesToTheGuardOnlyOnRequestAndAfterItsResponse(t *testing.T) {
	f, guard := newFixture(core.NewDefaultLimits(), 8, 0), workertest.NewReplies()
	f.host.GuardSession = guard.Session
	withReport := func(d *protocol.Dispatch) { d.ReportsOutcome, d.IsGatewaySlow = true, true }
	f.sendDispatch(1)
	for id := uint64(2); id <= 5; id++ {
		f.sendDispatch(id, withReport)
	}
	f.completeJob(1)
	f.completeJob(2)
	f.host.Complete(f.now, f.jobs[3], core.Completion{Failed: true})
	f.host.Complete(f.now, f.jobs[4], core.Completion{Body: make([]byte, protocol.OutputBlockBytes)})
	f.Session.Close()
	f.completeJob(5)
	require.Equal(
		t,
		[]protocol.StopReply{{Incarnation: 1, Ticket: 2, Assignment: 2, Outcome: f.Results[2].Outcome}},
		guard.StopReplies,
	)
}

func TestExitingProcessBeginsNoTransfer(t *testing.T) {
	f, large := newFixture(core.NewDefaultLimits(), 1, 0), bytes.Repeat([]byte("abc"), 100_000)
	f.runJob(1, large)
	f.runJob(2, []byte("small"))
	f.acknowledgeFetch(1)
	f.host.RefusesTransfers = true
	require.Empty(t, f.readOutput(1))
	require.Equal(t, protocol.ChunkWrongWorker, f.LastChunk.Kind)
	require.Equal(t, "small", f.readOutput(2))
	f.host.RefusesTransfers = false
	require.Equal(t, string(large), f.readOutput(1))
}

func TestOnlyABusyHostReportsOutcomesForAGatewayThatIsNotSlow(t *testing.T) {
	limits := core.NewDefaultLimits()
	limits.MinReportingJobs = 2
	f, guard := newFixture(limits, 8, 0), workertest.NewReplies()
	f.host.GuardSession = guard.Session
	for id := uint64(1); id <= 3; id++ {
		f.sendDispatch(id, func(d *protocol.Dispatch) { d.ReportsOutcome = true })
	}
	f.completeJob(1)
	f.completeJob(2)
	require.Empty(t, guard.StopReplies)
	f.completeJob(3)
	require.Len(t, guard.StopReplies, 1)
}

func TestNoEventIsSentBeforeTheFirstToken(t *testing.T) {
	const roleEvent = "data: {\"role\":\"assistant\"}\n\n"
	f := newFixture(core.NewDefaultLimits(), 3, 0)
	for id := uint64(1); id <= 3; id++ {
		f.sendDispatch(id)
		f.host.EmitMetadata(f.now, f.jobs[id], []byte(roleEvent))
		require.Empty(t, f.Streams[id])
	}
	f.host.Complete(f.now, f.jobs[1], core.Completion{BackendStatus: 429, IsUnsent: true})
	require.Empty(t, f.Streams[1])
	require.False(t, f.Results[1].Outcome.NeverStarted)

	f.host.Emit(f.now, f.jobs[2], []byte("a"), core.Tokens{})
	require.Equal(t, roleEvent+"a", f.Streams[2])

	f.host.Complete(f.now, f.jobs[3], core.Completion{})
	require.Equal(t, roleEvent, f.readOutput(3))
}

func TestOutputIsKeptForASlowReaderOnAnOpenSession(t *testing.T) {
	f, body := newFixture(core.NewDefaultLimits(), 1, 0), make([]byte, 3*protocol.OutputBlockBytes)
	f.runJob(1, body)
	readBlock := func(index uint64) protocol.ChunkKind {
		f.host.HandleRead(f.now, f.Session, &protocol.Read{
			Worker: f.worker.Incarnation, Ticket: 1, Offset: index * protocol.OutputBlockBytes, IsFirst: index == 0,
		})
		return f.LastChunk.Kind
	}
	require.Equal(t, protocol.ChunkRead, readBlock(0))
	f.advanceTime(2 * time.Hour)
	require.True(t, f.host.HasActiveReader(f.now))
	require.Equal(t, protocol.ChunkRead, readBlock(1))
	f.advanceTime(3 * time.Hour)
	require.False(t, f.host.HasResultWithinRetention())
}

func (f *fixture) readBlock(session *core.Session, index uint64) {
	f.host.HandleRead(f.now, session, &protocol.Read{
		Worker: f.worker.Incarnation, Ticket: 1, Offset: index * protocol.OutputBlockBytes, IsFirst: index == 0,
	})
}

func TestRetentionRestartsWhenASlowReaderLosesItsSession(t *testing.T) {
	limits := core.NewDefaultLimits()
	f, lost := newFixture(limits, 1, 0), workertest.NewReplies().Session
	f.runJob(1, make([]byte, 3*protocol.OutputBlockBytes))
	f.readBlock(lost, 0)
	f.advanceTime(2 * limits.ResultRetention)
	lost.Close()
	f.advanceTime(time.Minute)
	f.advanceTime(limits.ResultRetention - time.Minute)
	require.True(t, f.host.HasResultWithinRetention())
	f.advanceTime(2 * time.Minute)
	require.False(t, f.host.HasResultWithinRetention())
}

// A stopping worker waits for as long as HasResultWithinRetention holds.
func TestShortRetentionOfAStreamOrAReadResultLastsAMinute(t *testing.T) {
	for name, test := range map[string]struct {
		isStream, hasLostAck bool
		expectedRetention    time.Duration
	}{
		"unread response":        {expectedRetention: 30 * time.Second},
		"unread stream":          {isStream: true, expectedRetention: time.Minute},
		"read whose Ack is lost": {hasLostAck: true, expectedRetention: 2 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			limits := core.NewDefaultLimits()
			limits.ResultRetention = 30 * time.Second
			f := newFixture(limits, 1, 0)
			f.sendDispatch(1, func(d *protocol.Dispatch) { d.Stream = test.isStream })
			if test.isStream {
				f.host.Emit(f.now, f.jobs[1], []byte("a"), core.Tokens{})
			}
			f.completeJob(1)
			if test.hasLostAck {
				lost := workertest.NewReplies().Session
				f.readBlock(lost, 0)
				lost.Close()
			}
			for range test.expectedRetention / time.Second {
				require.True(t, f.host.HasResultWithinRetention())
				f.advanceTime(time.Second)
			}
			require.False(t, f.host.HasResultWithinRetention())
		})
	}
}

func TestSlowReaderContinuesOnTheNextProcess(t *testing.T) {
	limits := core.NewDefaultLimits()
	f, restarted := newFixture(limits, 1, 0), newFixture(limits, 1, 0)
	f.runJob(1, make([]byte, 3*protocol.OutputBlockBytes))
	f.readBlock(f.Session, 0)
	f.advanceTime(2 * limits.ResultRetention)
	restarted.now, restarted.Streams = f.now, f.Streams
	for _, saved := range f.host.ListUnfetchedResults() {
		restarted.host.RestoreResult(restarted.now, saved)
	}
	for index, delay := range []time.Duration{time.Minute, 2 * limits.ResultRetention} {
		restarted.advanceTime(delay)
		restarted.readBlock(restarted.Session, uint64(index+1))
		require.Equal(t, protocol.ChunkRead, restarted.LastChunk.Kind, "block %d", index+1)
	}
}

func TestRetentionRestartsWhenAGatewayEndsAnUnfinishedTransfer(t *testing.T) {
	limits := core.NewDefaultLimits()
	f := newFixture(limits, 1, 0)
	f.runJob(1, make([]byte, 3*protocol.OutputBlockBytes))
	f.readBlock(f.Session, 0)
	f.advanceTime(2 * limits.ResultRetention)
	f.host.HandleAcks(f.now, f.Session, &protocol.Acks{Acks: []protocol.Ack{{Ticket: 1, HasRead: true}}})
	f.advanceTime(limits.ResultRetention - time.Minute)
	require.True(t, f.host.HasResultWithinRetention())
	f.advanceTime(2 * time.Minute)
	require.False(t, f.host.HasResultWithinRetention())
}

// The gateway may have dropped that block, or may still hold it for a slow client.
func TestReaderOfTheLastBlockKeepsTheResultUntilItsAck(t *testing.T) {
	limits := core.NewDefaultLimits()
	f, body := newFixture(limits, 1, 0), strings.Repeat("a", 3*protocol.OutputBlockBytes)
	f.runJob(1, []byte(body))
	require.Equal(t, body, f.readOutput(1))
	f.advanceTime(2 * limits.ResultRetention)
	require.True(t, f.host.HasResultWithinRetention())
	f.acknowledgeFetch(1)
	require.Zero(t, f.host.GetUnfetchedBytes())
}

func TestExtendedRetentionEndsAfterItsRemainder(t *testing.T) {
	limits := core.NewDefaultLimits()
	f := newFixture(limits, 1, 0)
	f.host.ExtendRetention(time.Hour) // It precedes the result.
	f.runJob(1, []byte("response"))
	f.advanceTime(time.Minute)
	for range 30 {
		f.host.ExtendRetention(time.Minute)
		f.advanceTime(time.Minute)
	}
	f.advanceTime(limits.ResultRetention - time.Minute - time.Second)
	require.True(t, f.host.HasResultWithinRetention())
	f.advanceTime(time.Second)
	require.False(t, f.host.HasResultWithinRetention())
}

func withWindow(window protocol.Window) option {
	return func(d *protocol.Dispatch) { d.Window = window }
}

func TestRepeatedDispatchReplaysTheResultOfItsWindow(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.sendDispatch(1, withWindow(100))
	f.completeJob(1)
	f.sendDispatch(1, withWindow(100), withHandle(2))
	require.Equal(t, "response", string(f.Results[2].Body))
}

func TestFailureAffectsOnlyItsWindow(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	saved := newStoredResult("saved", 100)
	saved.Name.Tenant = 0
	f.host.RestoreResult(f.now, saved)
	f.sendDispatch(1, withWindow(200))
	f.host.Complete(f.now, f.jobs[1],
		core.Completion{BackendStatus: 400, Body: []byte("error")})
	require.True(t, f.host.HasResultWithinRetention())
	f.host.HandleRead(f.now, f.Session, &protocol.Read{Worker: f.worker.Incarnation, Ticket: 1, Window: 300})
	require.Equal(t, protocol.ChunkExpired, f.LastChunk.Kind)
	f.host.HandleRead(f.now, f.Session, &protocol.Read{Worker: f.worker.Incarnation, Ticket: 1, Window: 200})
	require.Equal(t, "error", f.Streams[0])
}

package core_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/resultstore"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/workertest"
)

func withWaitingClient(d *protocol.Dispatch) { d.IsAwaited = true }

func newStoringFixture() *fixture {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.host.SetResultStore(f.now, "store")
	return f
}

func (f *fixture) takeWrite(t *testing.T) core.StoredResult {
	t.Helper()
	write, found := f.host.TakeWrite()
	require.True(t, found)
	return write
}

func (f *fixture) takeRemovals() (locations []string) {
	for removal, found := f.host.TakeRemoval(); found; removal, found = f.host.TakeRemoval() {
		locations = append(locations, removal.Location)
	}
	return locations
}

func (f *fixture) sendAck(ack protocol.Ack) {
	f.host.HandleAcks(f.now, f.Session, &protocol.Acks{Acks: []protocol.Ack{ack}})
}

func TestCompletionWithoutAWaitingClientIsReportedOnceItIsStored(t *testing.T) {
	for name, startJob := range map[string]func(*fixture){
		"asynchronous": func(f *fixture) { f.sendDispatch(1) },
		"the client has left": func(f *fixture) {
			f.sendDispatch(1, withWaitingClient)
			detach := codec.Append(nil, &protocol.Detach{Handle: 1, AwaitsRetry: true})
			require.NoError(t, f.host.HandleGatewayFrame(f.now, f.Session, protocol.FrameDetach, detach))
		},
		"the gateway has closed": func(f *fixture) {
			f.sendDispatch(1, withWaitingClient)
			f.host.CloseSession(f.Session)
			f.Replies = workertest.NewReplies()
		},
		"the leader has lost the gateway": func(f *fixture) {
			f.sendDispatch(1, withWaitingClient)
			f.sendStop(1, protocol.StopOrphan)
		},
	} {
		f, guard := newStoringFixture(), workertest.NewReplies()
		f.host.GuardSession = guard.Session
		startJob(f)
		f.completeJob(1)
		require.Zero(t, f.worker.GetUsedSlots(), name)
		require.Len(t, guard.StopReplies, 1, name)
		require.Equal(t, protocol.JobSlotsFreed, guard.StopReplies[0].State, "the leader frees the slot")

		f.host.FinishWrite(f.now, f.takeWrite(t), false)
		f.advanceTime(time.Minute)
		require.Equal(t, protocol.JobSlotsFreed, f.sendStop(1, protocol.StopProbe), name)
		require.Empty(t, f.Results, name)

		write := f.takeWrite(t)
		require.Equal(t, "response", string(bytes.Join(write.Output.Blocks, nil)), name)
		f.host.FinishWrite(f.now, write, true)
		last := f.StopReplies[len(f.StopReplies)-1]
		require.Equal(t, protocol.JobFinished, last.State, name)
		require.True(t, last.Outcome.Billed, name)
		require.Zero(t, last.Outcome.Execution, "the write is no part of the execution")
		require.Empty(t, f.takeRemovals(), name)
		f.sendAck(protocol.Ack{Ticket: 1, IsFetched: true})
		require.Equal(t, []string{"store"}, f.takeRemovals(), name)
	}
}

func TestWaitingClientNeverWaitsForTheStore(t *testing.T) {
	f := newStoringFixture()
	f.sendDispatch(1, withWaitingClient)
	f.completeJob(1)
	require.Equal(t, "response", string(f.Results[1].Body))
	f.sendAck(protocol.Ack{Ticket: 1, IsFetched: true})
	f.advanceTime(time.Minute)
	require.Zero(t, f.host.CountUnstoredResults())

	f.sendDispatch(2)
	f.completeJob(2)
	write := f.takeWrite(t)
	f.sendDispatch(2, withHandle(20), withWaitingClient)
	require.Equal(t, "response", string(f.Results[20].Body))
	f.sendAck(protocol.Ack{Ticket: 2, IsFetched: true})
	f.host.FinishWrite(f.now, write, true)
	require.Equal(t, []string{"store"}, f.takeRemovals(), "the write ended after the delivery")
	require.Zero(t, f.host.CountUnstoredResults())
}

func TestResultIsStoredWhenItsClientGoesAfterTheCompletion(t *testing.T) {
	for name, loseClient := range map[string]func(*fixture){
		"last Ack without a fetch": func(f *fixture) { f.sendAck(protocol.Ack{Ticket: 1, IsCommitted: true}) },
		"closed session":           func(f *fixture) { f.host.CloseSession(f.Session) },
		"silent gateway":           func(f *fixture) { f.advanceTime(3 * time.Second) },
		"shutdown":                 func(f *fixture) { f.host.BeginShutdown() },
	} {
		f := newStoringFixture()
		f.sendDispatch(1, withWaitingClient)
		f.completeJob(1)
		f.sendDispatch(2, withWaitingClient)
		f.host.CloseSession(workertest.NewReplies().Session)
		require.Zero(t, f.host.CountUnstoredResults(), name)
		loseClient(f)
		require.EqualValues(t, 1, f.takeWrite(t).Name.Ticket, name)
	}
}

func TestLateAckOfALiveGatewayCausesNoWrite(t *testing.T) {
	for liveSeconds, silence := range map[int]time.Duration{10: 3 * time.Second, 29: time.Second} {
		f := newStoringFixture()
		f.sendDispatch(1, withWaitingClient)
		f.advanceTime(time.Second)
		f.completeJob(1)
		for range liveSeconds {
			f.advanceTime(time.Second)
			require.NoError(t, f.host.HandleGatewayFrame(f.now, f.Session, protocol.FramePing, nil))
		}
		f.advanceTime(silence - time.Millisecond)
		require.Zero(t, f.host.CountUnstoredResults())
		f.advanceTime(time.Millisecond)
		require.EqualValues(t, 1, f.takeWrite(t).Name.Ticket)
	}
}

func TestJobThatWaitsForTheStoreFailsUnbilled(t *testing.T) {
	for cause, stop := range map[protocol.Code]func(*fixture){
		protocol.CodeTimeout:    func(f *fixture) { f.advanceTime(time.Hour) },
		protocol.CodeWorkerLost: func(f *fixture) { f.host.AbortJobs(f.now, f.worker, protocol.CodeWorkerLost) },
		protocol.CodeCancelled: func(f *fixture) {
			f.sendStop(1, protocol.StopCancel)
			f.advanceTime(0)
		},
	} {
		f := newStoringFixture()
		f.sendDispatch(1)
		f.completeJob(1)
		write := f.takeWrite(t)
		stop(f)
		require.Equal(t, cause, f.Results[1].Outcome.Cause)
		require.False(t, f.Results[1].Outcome.Billed, cause)
		require.Empty(t, f.Results[1].Body, cause)
		f.host.FinishWrite(f.now, write, true)
		require.Equal(t, []string{"store"}, f.takeRemovals(), cause)
		require.Zero(t, f.host.GetUnfetchedBytes()+f.host.GetOpenJobCount()+f.host.CountUnstoredResults(), cause)
	}
}

func TestOutageOfTheStoreBoundsATenantsSmallResults(t *testing.T) {
	limits := core.NewDefaultLimits()
	limits.MaxUnfetchedBytes = 16 << 20
	f, id := newFixture(limits, 1, 0), uint64(0)
	f.host.SetResultStore(f.now, "store")
	for len(f.Results) == 0 {
		id++
		f.runJob(id, []byte("a"))
	}
	require.Equal(t, protocol.CodeResultStorageFull, f.Results[id].Outcome.Cause)
	require.Less(t, f.host.CountUnstoredResults(), 1024)
	require.True(t, f.runJob(id+1, []byte("a"), withWaitingClient).Outcome.Billed)
}

func TestResultsFollowAChangeOfTheStore(t *testing.T) {
	f := newStoringFixture()
	f.sendDispatch(1)
	f.completeJob(1)
	f.host.FinishWrite(f.now, f.takeWrite(t), true)
	f.host.SetResultStore(f.now, "second")
	write := f.takeWrite(t)
	require.Equal(t, "second", write.Location)
	require.Empty(t, f.takeRemovals())
	f.host.SetResultStore(f.now, "store")
	f.host.FinishWrite(f.now, write, true)
	f.host.FinishWrite(f.now, f.takeWrite(t), true)
	require.Empty(t, f.takeRemovals(), "both locations may name one store")

	f.sendDispatch(2)
	f.completeJob(2)
	f.host.SetResultStore(f.now, "")
	require.True(t, f.Results[2].Outcome.Billed, "no store is left to wait for")
}

func newStoredResult(body string, window protocol.Window) core.StoredResult {
	return core.StoredResult{
		Name:   resultstore.Name{Ticket: 1, Tenant: 1, Window: window},
		Output: resultstore.Output{Blocks: [][]byte{[]byte(body)}},
	}
}

func (f *fixture) readTicket(tenant protocol.TenantID, window protocol.Window) string {
	f.LastChunk = protocol.Chunk{}
	f.host.HandleRead(
		f.now,
		f.Session,
		&protocol.Read{Worker: f.worker.Incarnation, Ticket: 1, Tenant: tenant, Window: window},
	)
	return string(f.LastChunk.Data)
}

func TestRestoredResultIsServedOnlyForItsTenantAndWindow(t *testing.T) {
	for _, restore := range []func(*core.Host, protocol.Time, core.StoredResult){
		(*core.Host).RestoreResult, (*core.Host).RestoreFetchedResult,
	} {
		f := newStoringFixture()
		restore(f.host, f.now, newStoredResult("lost history", 100))
		restore(f.host, f.now, newStoredResult("current", 200))
		restore(f.host, f.now, newStoredResult("lost history", 100))
		require.Empty(t, f.readTicket(2, 200))
		require.Empty(t, f.readTicket(1, 300))
		require.Equal(t, "current", f.readTicket(1, 200))
	}
}

func TestAckReleasesOnlyAResultOfItsTenantAndWindow(t *testing.T) {
	f := newStoringFixture()
	f.host.RestoreResult(f.now, newStoredResult("saved", 100))
	f.sendAck(protocol.Ack{Ticket: 1, Tenant: 2, Window: 100, IsFetched: true})
	f.sendAck(protocol.Ack{Ticket: 1, Tenant: 1, Window: 200, IsFetched: true})
	require.Positive(t, f.host.GetUnfetchedBytes())
	f.sendAck(protocol.Ack{Ticket: 1, Tenant: 1, Window: 100, IsFetched: true})
	require.Zero(t, f.host.GetUnfetchedBytes())
}

func TestReadOfAMissingResultWaitsForItsLoad(t *testing.T) {
	for _, expected := range []protocol.ChunkKind{protocol.ChunkRead, protocol.ChunkExpired, protocol.ChunkWrongWorker} {
		f, saved := newStoringFixture(), newStoredResult("saved", 100)
		f.host.LoadsMissingResults = true
		f.readTicket(1, 100)
		f.readTicket(1, 100)
		require.Zero(t, f.LastChunk)
		name, _, _ := f.host.TakeLoad()
		require.Equal(t, saved.Name, name)
		_, _, hasSecondLoad := f.host.TakeLoad()
		require.False(t, hasSecondLoad)
		if expected == protocol.ChunkRead {
			f.host.RestoreResult(f.now, saved)
		}
		f.host.FinishLoad(f.now, name, expected == protocol.ChunkWrongWorker)
		require.Equal(t, expected, f.LastChunk.Kind)
	}
}

func TestOverdueResultStaysUntilItsRoomIsNeededOrItsRequestIDExpires(t *testing.T) {
	limits := core.NewDefaultLimits()
	limits.MaxUnfetchedBytes = 16 * 1200 // Two results of 520 bytes may be overdue.
	f := newFixture(limits, 1, 0)
	addResult := func(id uint64) {
		f.sendDispatch(id, func(d *protocol.Dispatch) { d.Window = protocol.Window(id) })
		f.completeJob(id)
	}
	listTickets := func() (tickets []int) {
		f.advanceTime(0)
		for _, result := range f.host.ListUnfetchedResults() {
			tickets = append(tickets, int(result.Name.Ticket))
		}
		return tickets
	}
	addResult(1)
	addResult(2)
	f.advanceTime(20 * time.Hour)
	require.ElementsMatch(t, []int{1, 2}, listTickets())
	require.False(t, f.host.HasResultWithinRetention())
	addResult(3)
	require.ElementsMatch(t, []int{2, 3}, listTickets())
	f.host.OldestResultWindow = 3
	require.ElementsMatch(t, []int{3}, listTickets())
	addResult(4)
	addResult(5)
	require.ElementsMatch(t, []int{3, 4, 5}, listTickets(), "no result goes within its retention")
}

// A gateway settles the ticket of a client that leaves only if a Chunk had content.
func TestRestoredStreamHasContent(t *testing.T) {
	f, saved := newStoringFixture(), newStoredResult("event", 100)
	saved.Output.IsStream = true
	f.host.RestoreResult(f.now, saved)
	require.Equal(t, "event", f.readTicket(1, 100))
	require.True(t, f.LastChunk.HasContent)
}

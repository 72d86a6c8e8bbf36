package core_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/workertest"
)

// startSharedJob starts job 1 for two gateways. The client of the fixture's own has left, and it returns the other.
func (f *fixture) startSharedJob() *core.Session {
	other := workertest.NewReplies().Session
	f.sendDispatch(1)
	f.host.HandleDispatch(f.now, other, workertest.NewDispatch(f.worker.Incarnation, 1, "body"))
	f.host.HandleDeparture(f.Session, 1)
	return other
}

func (f *fixture) sendConditionalStop() {
	f.host.HandleStop(f.now, f.Session, &protocol.Stop{
		Incarnation: f.worker.Incarnation, Ticket: 1, Assignment: 1, Reason: protocol.StopCancelBilled, IsConditional: true,
	})
}

func TestConditionalStopWaitsForTheLastClient(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	other := f.startSharedJob()
	for range 3 {
		f.sendConditionalStop()
		f.advanceTime(4 * time.Second)
	}
	require.Empty(t, f.cancelled)
	f.host.HandleDeparture(other, 1)
	f.sendConditionalStop()
	require.Equal(t, []uint64{1}, f.cancelled)
}

func TestConditionalStopLetsAClosedSessionResume(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.startSharedJob().Close()
	for range 2 {
		f.sendConditionalStop()
		require.Empty(t, f.cancelled)
		f.advanceTime(2 * time.Second)
	}
	f.sendConditionalStop()
	require.Equal(t, []uint64{1}, f.cancelled)
}

func TestKeylessOrphanFailsWithGatewayLost(t *testing.T) {
	f, guard := newFixture(core.NewDefaultLimits(), 1, 0), workertest.NewReplies()
	f.sendDispatch(1, func(d *protocol.Dispatch) { d.IsKeyless = true })
	f.Session.Close()
	f.host.HandleStop(f.now, guard.Session,
		&protocol.Stop{Incarnation: f.worker.Incarnation, Ticket: 1, Assignment: 1, Reason: protocol.StopOrphan})
	f.completeJob(1)
	require.Equal(t, protocol.CodeGatewayLost, guard.StopReplies[1].Outcome.Cause)
	require.False(t, guard.StopReplies[1].Outcome.Billed)
}

// A best-effort stream with a large body is read on the bulk connection, and after its outcome on the other one.
func TestReaderThatChangesSessionsDelaysNoShutdownAfterItsAck(t *testing.T) {
	f, bulk := newFixture(core.NewDefaultLimits(), 1, 0), workertest.NewReplies().Session
	f.runJob(1, bytes.Repeat([]byte("abc"), 100_000))
	f.host.HandleRead(f.now, bulk, &protocol.Read{Worker: f.worker.Incarnation, Ticket: 1, IsFirst: true, Recipient: 7})
	f.host.HandleRead(f.now, f.Session, &protocol.Read{Worker: f.worker.Incarnation, Ticket: 1, Recipient: 7})
	f.host.HandleAcks(f.now, f.Session,
		&protocol.Acks{Acks: []protocol.Ack{{Ticket: 1, IsFetched: true, HasRead: true, Recipient: 7}}})
	require.False(t, f.host.HasActiveReader(f.now))
	require.Zero(t, f.host.GetUnfetchedBytes())
}

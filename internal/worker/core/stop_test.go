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

// repeatStop sends the Stops of a leader for duration. The gateway of responsive, unless that is nil, answers each Ping.
func (f *fixture) repeatStop(t *testing.T, sendStop func(), duration time.Duration, responsive *core.Session) {
	const stopInterval = 300 * time.Millisecond
	for range duration/stopInterval + 1 {
		sendStop()
		if responsive != nil {
			require.NoError(t, f.host.HandleGatewayFrame(f.now, responsive, protocol.FramePong, nil))
		}
		f.advanceTime(stopInterval)
	}
}

func (f *fixture) sendOrphanStop() {
	f.host.HandleStop(f.now, workertest.NewReplies().Session,
		&protocol.Stop{Incarnation: f.worker.Incarnation, Ticket: 1, Assignment: 1, Reason: protocol.StopOrphan})
}

func TestConditionalStopWaitsOnlyForAResponsiveGateway(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.repeatStop(t, f.sendConditionalStop, time.Minute, f.startSharedJob())
	f.repeatStop(t, f.sendConditionalStop, 2700*time.Millisecond, nil)
	require.Empty(t, f.cancelled)
	f.sendConditionalStop()
	require.Equal(t, []uint64{1}, f.cancelled)
}

func TestKeylessOrphanOfASilentGatewayFails(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.sendDispatch(1, func(d *protocol.Dispatch) { d.IsKeyless = true })
	f.repeatStop(t, f.sendOrphanStop, time.Minute, f.Session)
	require.Empty(t, f.cancelled)
	f.repeatStop(t, f.sendOrphanStop, protocol.DeliveryTimeout+300*time.Millisecond, nil)
	f.completeJob(1)
	require.Equal(t, protocol.CodeGatewayLost, f.Results[1].Outcome.Cause)
	require.False(t, f.Results[1].Outcome.Billed)
}

func TestPauseOfTheWorkerIsNoSilenceOfItsGateway(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.sendDispatch(1, func(d *protocol.Dispatch) { d.IsKeyless = true })
	f.sendOrphanStop()
	f.advanceTime(2 * protocol.DeliveryTimeout)
	for range 200 { // The Stops that waited during the pause are read before the gateway's answer.
		f.sendOrphanStop()
	}
	require.Empty(t, f.cancelled)
}

func TestStopReplyHasTheAgeOfAStreamsFirstToken(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 2, 0)
	f.sendDispatch(1, func(d *protocol.Dispatch) { d.Stream = true })
	f.sendDispatch(2)
	f.advanceTime(20 * time.Millisecond)
	f.host.Emit(f.now, f.jobs[1], []byte("data: a\n\n"), core.Tokens{Prompt: 3, Completion: 1})
	f.sendStop(1, protocol.StopNone)
	f.advanceTime(time.Second)
	f.completeJob(1)
	f.completeJob(2)
	f.advanceTime(3 * time.Second)
	f.sendStop(1, protocol.StopNone)
	f.sendStop(2, protocol.StopNone)
	var ages []time.Duration
	for _, reply := range f.StopReplies {
		ages = append(ages, reply.FirstTokenAge)
	}
	require.Equal(t, []time.Duration{0, time.Second, 4 * time.Second, 0}, ages)
}

package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/workertest"
)

func withoutKey(d *protocol.Dispatch) { d.IsKeyless = true }

func (f *fixture) sendDeparture(t *testing.T, handle uint64, reason protocol.StopReason) {
	detach := protocol.Detach{Handle: handle, KeepsReplies: true, Reason: reason}
	require.NoError(t, f.handleFrame(protocol.FrameDetach, &detach))
}

func TestDepartureStopsAJobWithoutTheLeader(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 4, 0)
	f.sendDispatch(1, withoutKey)
	f.sendDispatch(2, withoutKey)
	f.sendDispatch(3)
	f.sendDispatch(4)
	f.sendDispatch(5, withoutKey)
	for index, reason := range []protocol.StopReason{protocol.StopCancelUnbilled, protocol.StopGatewayLost,
		protocol.StopCancelBilled, protocol.StopNone, protocol.StopCancelUnbilled} {
		f.sendDeparture(t, uint64(index+1), reason)
	}
	for range 3*time.Second/time.Millisecond - 1 {
		f.advanceTime(time.Millisecond)
	}
	require.Empty(t, f.cancelled)
	require.Empty(t, f.Results)
	f.advanceTime(time.Millisecond)
	require.Equal(t, protocol.JobRejected, f.Results[5].State)
	require.Equal(t, []uint64{1, 2, 3}, f.cancelled)
	for index, cause := range []protocol.Code{protocol.CodeCancelled, protocol.CodeGatewayLost, protocol.CodeCancelled} {
		id := uint64(index + 1)
		f.completeJob(id)
		require.Equal(t, cause, f.Results[id].Outcome.Cause)
		require.Equal(t, id == 3, f.Results[id].Outcome.Billed)
	}
}

func TestDepartureStopsNoJobThatAnotherClientNeeds(t *testing.T) {
	for _, scenario := range []string{"attached", "held at the leader", "released"} {
		f, other := newFixture(core.NewDefaultLimits(), 1, 0), workertest.NewReplies().Session
		f.sendDispatch(1)
		f.sendDeparture(t, 1, protocol.StopCancelBilled)
		sendStop := func() {}
		f.repeatStop(t, sendStop, 2*time.Second, nil)
		switch scenario {
		case "attached":
			f.host.HandleDispatch(f.now, other, workertest.NewDispatch(f.worker.Incarnation, 1, "body"))
		case "held at the leader":
			sendStop = func() { f.sendStop(1, protocol.StopNone) }
		default:
			f.host.HandleDetach(f.Session, 1)
		}
		f.repeatStop(t, sendStop, 20*time.Second, other)
		require.Empty(t, f.cancelled, scenario)
	}
}

func TestKeylessJobThatCompletesAfterItsDepartureIsNotBilled(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.sendDispatch(1, withoutKey)
	f.sendDeparture(t, 1, protocol.StopCancelUnbilled)
	f.completeJob(1)
	require.Equal(t, protocol.CodeCancelled, f.Results[1].Outcome.Cause)
	require.False(t, f.Results[1].Outcome.Billed)
	require.Empty(t, f.Results[1].Body)
}

func asKeylessStream(d *protocol.Dispatch) { d.IsKeyless, d.Stream = true, true }

func TestKeylessStreamWaitsForALateDuplicate(t *testing.T) {
	for _, reason := range []protocol.StopReason{protocol.StopCancelBilled, protocol.StopCancelUnbilled} {
		f := newFixture(core.NewDefaultLimits(), 1, 0)
		f.sendDispatch(1, asKeylessStream)
		f.sendDeparture(t, 1, reason)
		f.repeatStop(t, func() {}, 2500*time.Millisecond, nil)
		require.Empty(t, f.cancelled)
		f.completeJob(1)
		duplicate, dispatch := workertest.NewReplies(), workertest.NewDispatch(f.worker.Incarnation, 1, "body")
		dispatch.Stream = true
		f.host.HandleDispatch(f.now, duplicate.Session, dispatch)
		require.Equal(t, protocol.JobFinished, duplicate.Results[1].State)
		require.Equal(t, protocol.CodeNone, duplicate.Results[1].Outcome.Cause)
	}
}

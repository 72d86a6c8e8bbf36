package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/workertest"
)

// resolveOrphan repeats StopOrphan for ticket 1, and returns the outcome in the last reply.
func (f *fixture) resolveOrphan(t *testing.T) protocol.Outcome {
	guard := workertest.NewReplies()
	f.repeatStop(t, func() {
		f.host.HandleStop(f.now, guard.Session,
			&protocol.Stop{Incarnation: f.worker.Incarnation, Ticket: 1, Assignment: 1, Reason: protocol.StopOrphan})
	}, 1500*time.Millisecond, nil)
	reply := guard.StopReplies[len(guard.StopReplies)-1]
	require.Equal(t, protocol.JobFinished, reply.State)
	return reply.Outcome
}

func TestOrphanWhoseResultWasSentIsBilled(t *testing.T) {
	for _, isReset := range []bool{true, false} {
		f := newFixture(core.NewDefaultLimits(), 1, 0)
		f.advanceTime(time.Second) // A Session takes the time 0 for no Ping.
		f.sendDispatch(1, asKeylessStream)
		f.completeJob(1)
		if isReset {
			f.Session.Close()
		}
		outcome := f.resolveOrphan(t)
		require.Equal(t, protocol.CodeNone, outcome.Cause)
		require.True(t, outcome.Billed)
	}
}

func TestCompletionOfAnOrphanIsReportedWithoutAnotherStop(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.sendDispatch(1, asKeylessStream)
	f.sendStop(1, protocol.StopOrphan)
	f.completeJob(1)
	require.Equal(t, protocol.JobFinished, f.StopReplies[len(f.StopReplies)-1].State)
}

func TestCompletedOrphanIsBilledIfItsClientCanGetIt(t *testing.T) {
	for _, scenario := range []string{"responsive", "reconnected", "keyed"} {
		t.Run(scenario, func(t *testing.T) {
			f, guard := newFixture(core.NewDefaultLimits(), 1, 0), workertest.NewReplies()
			f.advanceTime(time.Second) // A Session takes the time 0 for no Ping.
			f.sendDispatch(1, func(d *protocol.Dispatch) { d.IsKeyless = scenario != "keyed" })
			f.completeJob(1)

			var responsive *core.Session
			switch scenario {
			case "keyed":
				f.Session.Close()
			case "responsive":
				responsive = f.Session
			case "reconnected":
				f.Session.Close()
				responsive = workertest.NewReplies().Session
				dispatch := workertest.NewDispatch(f.worker.Incarnation, 1, "body")
				dispatch.IsKeyless = true
				f.host.HandleDispatch(f.now, responsive, dispatch)
			}
			f.repeatStop(t, func() {
				f.host.HandleStop(f.now, guard.Session,
					&protocol.Stop{Incarnation: f.worker.Incarnation, Ticket: 1, Assignment: 1, Reason: protocol.StopOrphan})
			}, 1500*time.Millisecond, responsive)
			require.NotEmpty(t, guard.StopReplies)
			for _, reply := range guard.StopReplies {
				require.Equal(t, protocol.JobFinished, reply.State)
				require.Equal(t, protocol.CodeNone, reply.Outcome.Cause)
				require.True(t, reply.Outcome.Billed)
			}
			require.Positive(t, f.host.GetUnfetchedBytes())
		})
	}
}

func TestOrphanContinuesAfterAKeyedDuplicate(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.sendDispatch(1, asKeylessStream)
	f.Session.Close()
	f.Replies = workertest.NewReplies()
	f.sendDispatch(1, func(d *protocol.Dispatch) { d.Stream = true })
	f.Session.Close()
	f.Replies = workertest.NewReplies()
	f.repeatStop(t, f.sendOrphanStop, 4*time.Second, nil)
	require.Empty(t, f.cancelled)
	f.completeJob(1)
	require.Equal(t, protocol.CodeNone, f.resolveOrphan(t).Cause)
	require.Equal(t, []uint64{1}, f.started)
}

func TestProbeChangesNoJob(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.sendDispatch(2)
	f.sendDispatch(3)
	for id := uint64(2); id <= 4; id++ { // running, queued and unknown
		require.Equal(t, protocol.JobRunning, f.sendStop(id, protocol.StopProbe))
	}
	f.sendDispatch(4)
	require.Empty(t, f.Results)
	for id := uint64(2); id <= 3; id++ {
		f.StopReplies = nil
		f.completeJob(id)
		require.Len(t, f.StopReplies, 1)
		require.Equal(t, protocol.JobFinished, f.StopReplies[0].State)
	}
	require.Equal(t, []uint64{2, 3, 4}, f.started)
}

func TestKeylessCompletionNeedsNoFrameFromItsGateway(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.sendDispatch(1, withoutKey)
	f.completeJob(1)
	require.True(t, f.Results[1].Outcome.Billed)
	require.Zero(t, f.PingCount)
	require.Zero(t, f.host.GetOpenJobCount())
}

// A paused machine acknowledges no packet, and a proxy acknowledges those for a dead one. Neither decides the outcome.
func TestKeylessJobCompletesWhileItsGatewayIsSilent(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.sendDispatch(1, withoutKey)
	f.repeatStop(t, f.sendOrphanStop, protocol.DeliveryTimeout-time.Second, nil)
	f.completeJob(1)
	require.Zero(t, f.host.GetOpenJobCount())
	require.Equal(t, protocol.CodeNone, f.resolveOrphan(t).Cause)
}

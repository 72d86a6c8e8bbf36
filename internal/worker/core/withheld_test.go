package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/worker/core"
	"github.com/floorguard/floorguard/internal/worker/workertest"
)

// newWithheldFixture has a keyless job 1 that completed after its gateway had been silent for a second.
func newWithheldFixture(t *testing.T) *fixture {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.sendDispatch(1, withoutKey)
	f.advanceTime(time.Second)
	body := []byte("response")
	f.host.Complete(f.now, f.jobs[1], core.Completion{Body: body})
	clear(body)
	require.Empty(t, f.Results)
	return f
}

func (f *fixture) sendPong(t *testing.T) {
	require.NoError(t, f.host.HandleGatewayFrame(f.now, f.Session, protocol.FramePong, nil))
}

func TestKeylessJobThatCompletesAfterItsGatewayDiedIsNotBilled(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.sendDispatch(1, withoutKey)
	f.Session.Close()
	f.completeJob(1)
	outcome := f.resolveOrphan(t)
	require.Equal(t, protocol.CodeGatewayLost, outcome.Cause)
	require.False(t, outcome.Billed)
	require.Zero(t, f.host.GetUnfetchedBytes())
	require.Zero(t, f.host.GetOpenJobCount())
}

func TestKeylessJobOfASilentGatewayIsNotBilled(t *testing.T) {
	f := newWithheldFixture(t)
	f.sendStop(1, protocol.StopNone) // The leader has yet to drop the dead holder.
	outcome := f.resolveOrphan(t)
	require.Equal(t, protocol.CodeGatewayLost, outcome.Cause)
	require.False(t, outcome.Billed)
}

func TestKeylessStreamThatCompletesAfterItsDepartureIsNotBilled(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.sendDispatch(1, asKeylessStream)
	f.sendDeparture(t, 1, protocol.StopCancelUnbilled)
	f.host.Emit(f.now, f.jobs[1], []byte("a"), core.Tokens{})
	f.completeJob(1)
	f.repeatStop(t, f.sendOrphanStop, 4*time.Second, f.Session)
	outcome := f.resolveOrphan(t)
	require.Equal(t, protocol.CodeCancelled, outcome.Cause)
	require.False(t, outcome.Billed)
	require.Zero(t, f.host.GetUnfetchedBytes())
}

func TestWithheldCompletionReachesAWaitingClient(t *testing.T) {
	for _, scenario := range []string{"pong", "slow link", "reconnection", "duplicate", "held at the leader"} {
		f := newWithheldFixture(t)
		f.sendDispatch(2)
		require.Equal(t, []uint64{1, 2}, f.started, "a withheld job has no slot")
		switch scenario {
		case "reconnection", "duplicate":
			f.Session.Close()
			f.Replies = workertest.NewReplies()
			f.sendDispatch(1, func(d *protocol.Dispatch) {
				d.IsKeyless, d.IsAwaited = scenario == "reconnection", scenario == "reconnection"
			})
		case "held at the leader":
			f.repeatStop(t, func() { f.sendStop(1, protocol.StopNone) }, 1500*time.Millisecond, nil)
		case "slow link":
			f.advanceTime(10 * time.Second)
			fallthrough
		default:
			require.NoError(t, f.host.HandleGatewayFrame(f.now, f.Session, protocol.FramePong, nil))
		}
		require.Equal(t, protocol.Result{Handle: 1, Body: []byte("response"),
			Outcome: protocol.Outcome{Billed: true, Execution: time.Second}}, f.Results[1], scenario)
	}
}

func TestWithheldJobReportsItsFreeSlots(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.sendDispatch(1, withoutKey)
	f.advanceTime(time.Second)
	require.Equal(t, protocol.JobRunning, f.sendStop(1, protocol.StopOrphan))
	f.host.Complete(f.now, f.jobs[1], core.Completion{})
	require.NotEmpty(t, f.StopReplies)
	require.Equal(t, protocol.StopReply{Incarnation: 1, Ticket: 1, Assignment: 1, State: protocol.JobWithheld,
		Outcome: protocol.Outcome{Execution: time.Second}}, f.StopReplies[len(f.StopReplies)-1])
	require.Equal(t, protocol.JobWithheld, f.sendStop(1, protocol.StopOrphan))
	require.Empty(t, f.Results)
	require.False(t, f.resolveOrphan(t).Billed)
}

func TestAbortJobsEndsAWithheldJob(t *testing.T) {
	f := newWithheldFixture(t)
	f.host.AbortJobs(f.now, f.worker, protocol.CodeWorkerLost)
	require.Equal(t, protocol.CodeWorkerLost, f.Results[1].Outcome.Cause)
	require.Zero(t, f.host.GetOpenJobCount())
}

func TestKeylessJobThatCompletesAsItsGatewayDiesIsNotBilled(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.sendDispatch(1, withoutKey)
	f.advanceTime(100 * time.Millisecond)
	f.completeJob(1)
	require.False(t, f.resolveOrphan(t).Billed)
}

func TestKeylessJobThatCompletesAsItsGatewayPausesIsNotBilled(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.sendDispatch(1, withoutKey)
	f.advanceTime(200 * time.Millisecond)
	f.completeJob(1)
	f.advanceTime(100 * time.Millisecond)
	require.NoError(t, f.host.HandleGatewayFrame(f.now, f.Session, protocol.FrameResumeStart, nil))
	f.sendDeparture(t, 1, protocol.StopCancelUnbilled)
	f.sendStop(1, protocol.StopCancelUnbilled)
	require.False(t, f.resolveOrphan(t).Billed)
}

func TestKeylessJobWhoseGatewayDiesAfterItsConfirmationIsNotBilled(t *testing.T) {
	const reason = "a result that no client can fetch is billed"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f := newWithheldFixture(t)
		f.sendPong(t)
		f.Session.Close()
		require.False(t, f.resolveOrphan(t).Billed, reason)
	})
}

func TestWithheldCompletionSurvivesAPauseOfItsGateway(t *testing.T) {
	for _, scenario := range []string{"resumes", "is killed", "loses its machine"} {
		f, isAcknowledging := newWithheldFixture(t), true
		f.Session.ProbePeerKernel = func(time.Duration) bool { return isAcknowledging }
		f.repeatStop(t, f.sendOrphanStop, 10*time.Second, nil)
		require.Empty(t, f.Results)
		expected := protocol.CodeGatewayLost
		switch scenario {
		case "resumes":
			expected = protocol.CodeNone
			require.NoError(t, f.host.HandleGatewayFrame(f.now, f.Session, protocol.FramePong, nil))
		case "is killed":
			f.Session.Close()
		default:
			isAcknowledging = false
		}
		outcome := f.resolveOrphan(t)
		require.Equal(t, expected, outcome.Cause, scenario)
		require.Equal(t, expected == protocol.CodeNone, outcome.Billed, scenario)
	}
}

func TestProbeChangesNoJob(t *testing.T) {
	f := newWithheldFixture(t)
	f.advanceTime(2 * protocol.SessionTimeout)
	require.Equal(t, protocol.JobWithheld, f.sendStop(1, protocol.StopProbe))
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
	require.Equal(t, []uint64{1, 2, 3, 4}, f.started)
}

func TestWithheldCompletionSurvivesAPauseOfItsGatewaysMachine(t *testing.T) {
	const reason = "a completed job fails although its client still waits"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f := newWithheldFixture(t)
		f.repeatStop(t, f.sendOrphanStop, 1500*time.Millisecond, nil)
		require.NoError(t, f.host.HandleGatewayFrame(f.now, f.Session, protocol.FramePong, nil))
		require.Equal(t, protocol.CodeNone, f.resolveOrphan(t).Cause, reason)
	})
}

func TestKeylessJobFailsSoonAfterItsGatewayDiesBehindAProxy(t *testing.T) {
	const reason = "the job is open while the proxy acknowledges Pings"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f := newWithheldFixture(t)
		f.Session.ProbePeerKernel = func(time.Duration) bool { return true }
		f.repeatStop(t, f.sendOrphanStop, 3*time.Second-protocol.SessionTimeout, nil)
		require.Zero(t, f.host.GetOpenJobCount(), reason)
	})
}

func TestResumingGatewayConfirmsNoEarlierJob(t *testing.T) {
	f := newWithheldFixture(t)
	sendFrame := func(frame protocol.Frame) {
		require.NoError(t, f.host.HandleGatewayFrame(f.now, f.Session, frame, nil))
	}
	f.sendDispatch(2, withoutKey)
	f.advanceTime(2 * time.Second)
	sendFrame(protocol.FrameResumeStart)
	sendFrame(protocol.FramePong)
	f.sendStop(1, protocol.StopNone)
	f.completeJob(2)
	require.Empty(t, f.Results)
	f.sendDispatch(3, withoutKey)
	f.completeJob(3)
	sendFrame(protocol.FramePong)
	require.True(t, f.Results[3].Outcome.Billed, "a job from after the pause does not wait for FrameResumeEnd")
	require.Len(t, f.Results, 1)

	f.sendDeparture(t, 1, protocol.StopCancelUnbilled)
	sendFrame(protocol.FrameResumeEnd)
	require.True(t, f.Results[2].Outcome.Billed)
	f.sendStop(1, protocol.StopCancelUnbilled)
	require.False(t, f.resolveOrphan(t).Billed)
}

func TestTimeoutReleasesTheOutputThatIsWithheldForAPausedGateway(t *testing.T) {
	f := newFixture(core.NewDefaultLimits(), 1, 0)
	f.Session.ProbePeerKernel = func(time.Duration) bool { return true }
	f.sendDispatch(1, asKeylessStream)
	f.host.Emit(f.now, f.jobs[1], []byte("a"), core.Tokens{})
	f.advanceTime(time.Second)
	f.completeJob(1)
	require.Equal(t, protocol.JobWithheld, f.sendStop(1, protocol.StopOrphan))
	f.advanceTime(time.Hour)
	require.Equal(t, protocol.CodeTimeout, f.Results[1].Outcome.Cause)
	require.False(t, f.Results[1].Outcome.Billed)
	require.Zero(t, f.host.GetOpenJobCount())
	f.host.HandleRead(f.now, f.Session, &protocol.Read{Worker: f.worker.Incarnation, Ticket: 1})
	require.Equal(t, protocol.ChunkExpired, f.LastChunk.Kind)
}

func TestDisconnectThatIsReadAfterTheResumePeriodIsNotBilled(t *testing.T) {
	const reason = "a client that left before the completion is billed"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f := newWithheldFixture(t)
		require.NoError(t, f.host.HandleGatewayFrame(f.now, f.Session, protocol.FrameResumeStart, nil))
		require.NoError(t, f.host.HandleGatewayFrame(f.now, f.Session, protocol.FrameResumeEnd, nil))
		f.sendDeparture(t, 1, protocol.StopCancelUnbilled)
		f.sendStop(1, protocol.StopCancelUnbilled)
		require.False(t, f.resolveOrphan(t).Billed, reason)
	})
}

func TestResumingGatewayConfirmsALaterJob(t *testing.T) {
	f := newWithheldFixture(t)
	require.NoError(t, f.host.HandleGatewayFrame(f.now, f.Session, protocol.FrameResumeStart, nil))
	f.sendDispatch(2, withoutKey)
	f.advanceTime(300 * time.Millisecond)
	pingCount := f.PingCount
	f.completeJob(2)
	require.Empty(t, f.Results)
	require.Equal(t, pingCount+1, f.PingCount)
	require.NoError(t, f.host.HandleGatewayFrame(f.now, f.Session, protocol.FramePong, nil))
	require.True(t, f.Results[2].Outcome.Billed)
	require.Len(t, f.Results, 1)
	require.NoError(t, f.host.HandleGatewayFrame(f.now, f.Session, protocol.FrameResumeEnd, nil))
	require.True(t, f.Results[1].Outcome.Billed)
}

func TestResumePeriodDelaysNoJobWhoseClientWaits(t *testing.T) {
	const reason = "the completion waits for FrameResumeEnd"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		f := newWithheldFixture(t)
		f.advanceTime(2 * time.Second)
		for _, frame := range []protocol.Frame{protocol.FrameResumeStart, protocol.FramePong} {
			require.NoError(t, f.host.HandleGatewayFrame(f.now, f.Session, frame, nil))
		}
		require.NotEmpty(t, f.Results, reason)
	})
}

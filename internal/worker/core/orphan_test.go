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

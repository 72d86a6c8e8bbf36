package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// Until the leader sends a Stop, only the job's gateway can report that its slot is free.
func TestSilentGatewayHoldsNoSlotForAThirdOfADeadline(t *testing.T) {
	const deadline = time.Second
	for _, resumes := range []bool{false, true} {
		f := newFixture(t, 1000)
		countUsedSlots := f.trackUsedSlots()
		f.elect()
		ticket := f.admit(1, "a")
		f.runWithHeartbeats(time.Second, 1)
		require.Empty(t, f.stops)
		f.run(deadline / 3)
		require.Len(t, f.stops, 1)
		require.Equal(t, protocol.StopProbe, f.stops[0].Reason)
		f.answerStop(protocol.JobRunning)
		require.Equal(t, 1, countUsedSlots())
		f.answerStop(protocol.JobFinished)
		require.Zero(t, countUsedSlots())
		require.Equal(t, protocol.StateAssigned, f.query(2, protocol.QueryLookup, "a").State)
		if resumes {
			f.report(1, ticket, protocol.ReportFinished)
		} else {
			f.run(protocol.SessionTimeout)
			require.Equal(t, protocol.StopOrphan, f.stops[len(f.stops)-1].Reason)
			f.answerStop(protocol.JobFinished)
		}
		require.True(t, f.query(2, protocol.QueryLookup, "a").Outcome.Billed)
		require.Zero(t, countUsedSlots())
		require.Empty(t, f.faults)
	}
}

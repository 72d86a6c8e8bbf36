package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBestEffortBacklogOfAnElectionYieldsToInFloorRequests(t *testing.T) {
	const latency, offeredCount, decidedCount = 5 * time.Millisecond, 6, 10
	b := newBottleneck(t)
	b.runLoad(time.Second, latency, offeredCount, decidedCount)
	_, stallShedCount := b.runLoad(80*time.Millisecond, 0, offeredCount, 0)
	b.currentLeader.Term++
	b.sendPong(b.guards[0], 0)
	b.queue = nil
	b.sentAt = nil
	b.batches = nil
	b.runFor(time.Millisecond)
	b.headers[0].SessionHeader = b.batches[0].SessionHeader

	_, firstShedCount := b.runLoad(30*time.Millisecond, latency, offeredCount, decidedCount)
	delay, recoveryShedCount := b.runLoad(100*time.Millisecond, latency, offeredCount, decidedCount)
	require.Less(t, delay, 3*latency)
	_, laterShedCount := b.runLoad(time.Second, latency, offeredCount, decidedCount)
	require.Zero(t, stallShedCount+firstShedCount+recoveryShedCount+laterShedCount)
	require.Less(t, b.sessions[0].attemptQuota.count, 10*offeredCount, "undecided best-effort attempts")
}

package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

func TestSlowLoadHoldsNoReadAndStillGivesItsAnswer(t *testing.T) {
	f := newStoringFixture()
	f.host.LoadsMissingResults = true
	f.readTicket(1, 100)
	f.advanceTime(100 * time.Millisecond)
	require.Equal(t, protocol.ChunkWrongWorker, f.LastChunk.Kind)
	for _, window := range []protocol.Window{100, 200} {
		f.readTicket(1, window)
		require.Equal(t, protocol.ChunkWrongWorker, f.LastChunk.Kind)
	}
	missing, _, _ := f.host.TakeLoad()
	f.host.FinishLoad(f.now, missing, false)
	f.readTicket(1, 100)
	require.Equal(t, protocol.ChunkExpired, f.LastChunk.Kind)
	saved, _, _ := f.host.TakeLoad()
	f.host.RestoreResult(f.now, newStoredResult("saved", 200))
	f.host.FinishLoad(f.now, saved, false)
	require.Equal(t, "saved", f.readTicket(1, 200))

	f.advanceTime(2 * time.Second)
	f.readTicket(1, 100)
	require.Zero(t, f.LastChunk, "an overlapping process may have stored it since")
}

package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestRetryFromALostHistoryWithFastClocksDoesNotRunAgain(t *testing.T) {
	const reason, clockError = "the retry has a second ticket", 2 * time.Hour
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		unmerged, restored := newFixture(t, shard.DefaultGenerationSize), newFixture(t, shard.DefaultGenerationSize)
		admitLater := func(f *fixture) protocol.Update {
			f.now = f.now.Add(clockError)
			f.run(time.Second)
			milliseconds := f.now.UTC().UnixMilli()
			return f.admit(1, fmt.Sprintf("%08x-%04x-7000-8000-000000000000", milliseconds>>16, milliseconds&0xffff))
		}
		require.NotZero(t, admitLater(unmerged).Assignment.ID)
		restored.resumeWithUnmergedShard()
		require.Zero(t, admitLater(restored).Assignment.ID, reason)
	})
}

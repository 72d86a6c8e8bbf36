package worker

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestLegacyResultsSurviveTheStartOfAnotherClustersWorker(t *testing.T) {
	const reason = "the owner does not load its results"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		directory := filepath.Dir(writeLegacyResultFile(t, newSavedResult("old")))
		loadAgent(t, directory, "second", "other")
		require.True(t, loadAgent(t, directory, "cluster", "owner").host.HasUnfetchedResult(), reason)
	})
}

func TestLegacyResultsUseNoStorageOfAnotherWorker(t *testing.T) {
	const reason = "another worker's results count as unfetched"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		directory := filepath.Dir(writeLegacyResultFile(t, newSavedResult("old")))
		loadAgent(t, directory, "cluster", "owner")
		require.Zero(t, loadAgent(t, directory, "cluster", "other").host.GetUnfetchedBytes(), reason)
	})
}

// Leases does not identify the silent shard. A fix must add that, and set it here to a shard without completions.
func TestSilentShardDelaysNoCommitOfAnotherShard(t *testing.T) {
	const reason = "no shard's completions count as committed"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		a, completedAt := loadAgent(t, t.TempDir(), "cluster", "w"), protocol.Time(time.Now().UnixMicro())
		for now := completedAt; now.Sub(completedAt) < 3*commitTimeout; now = now.Add(protocol.HeartbeatInterval) {
			a.recordLeasesLocked(now, &protocol.Leases{HasSilentShard: true})
		}
		require.Greater(t, a.committedBefore, completedAt, reason)
	})
}

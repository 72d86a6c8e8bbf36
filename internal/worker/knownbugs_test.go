package worker

import (
	"context"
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

func TestDrainedWorkerDoesNotWaitForAnotherWorkersLegacyResults(t *testing.T) {
	const reason = "the worker waits for a result that no gateway will ask it for"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		directory := filepath.Dir(writeLegacyResultFile(t, newSavedResult("old")))
		loadAgent(t, directory, "cluster", "owner")
		other := loadAgent(t, directory, "cluster", "other")
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		other.waitForClients(ctx, false, func() bool { return false })
		require.NoError(t, ctx.Err(), reason)
	})
}

func TestStandbyWithoutAGuardDelaysNoExpiry(t *testing.T) {
	const reason = "the lock of a process without results keeps missing results unavailable"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		directory := t.TempDir()
		owner := loadAgent(t, directory, "cluster", "w")
		loadAgent(t, directory, "cluster", "w")
		owner.loadResultsAfterTakeover([]protocol.Lease{{State: protocol.LeaseGranted}})
		require.False(t, owner.host.MayLackResults, reason)
	})
}

func TestLegacyResultIsMatchedWithoutClocks(t *testing.T) {
	const reason = "the ticket seems to be later than its saved result"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		a, savedWindow := loadLegacyResult(t)
		// Cluster time was 30 s ahead of the worker's clock before the upgrade, and no longer is.
		read := protocol.Read{Ticket: 1, Window: savedWindow + 30, SentAt: protocol.Time(time.Now().UnixMicro())}
		require.Equal(t, "old", readOutput(a, read), reason)
	})
}

func TestSavedResultsSurviveTheStartOfASmallerCount(t *testing.T) {
	const reason = "a starting process removes the results of names that it does not host"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		directory := t.TempDir()
		saveResultAndExit(t, loadAgentWithCount(t, directory, 4))
		loadAgentWithCount(t, directory, 2)
		require.True(t, loadAgentWithCount(t, directory, 4).host.HasUnfetchedResult(), reason)
	})
}

func TestDrainedWorkerDoesNotWaitForAProcessWithOtherNames(t *testing.T) {
	const reason = "the worker waits for a process that has no results for it"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		directory := t.TempDir()
		drained := loadAgentWithCount(t, directory, 2)
		loadAgentWithCount(t, directory, 4)
		drained.loadPredecessorResults()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		drained.waitForClients(ctx, true, func() bool { return false })
		require.NoError(t, ctx.Err(), reason)
	})
}

package worker

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestLegacyResultsSurviveTheStartOfAnotherWorker(t *testing.T) {
	const reason = "the owner has lost its results"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		directory := filepath.Dir(writeLegacyResultFile(t, newSavedResult("old")))
		loadAgent(t, directory, "cluster", "other")
		require.True(t, loadAgent(t, directory, "cluster", "owner").host.HasUnfetchedResult(), reason)
	})
}

func TestStoppingWorkerWaitsForACommitThroughAGuardOutage(t *testing.T) {
	t.Parallel()
	const reason = "the worker exited with an uncommitted completion"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		guards := startFakeGuards(t, 1)
		_, terminate, exited := startWorkerWithResult(t, guards)
		guards.updateState(func() { guards.silent[0] = true })
		terminate()
		require.Never(t, func() bool { return len(exited) > 0 }, 4*commitTimeout, shutdownPollInterval, reason)
	})
}

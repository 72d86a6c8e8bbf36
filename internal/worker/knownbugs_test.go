package worker

import (
	"path/filepath"
	"testing"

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

// loadSupersededAgent returns two processes of one worker. superseded had an unfetched result, "superseded", when it
// lost the name to replacement.
func loadSupersededAgent(t *testing.T, directory string) (superseded, replacement *agent) {
	superseded, replacement = loadAgent(t, directory, "cluster", "w"), loadAgent(t, directory, "cluster", "w")
	superseded.loadResultsAfterTakeover([]protocol.Lease{{State: protocol.LeaseGranted}})
	result := newSavedResult("superseded")
	superseded.host.RestoreResult(&result)
	replacement.loadResultsAfterTakeover([]protocol.Lease{{State: protocol.LeaseGranted}})
	superseded.loadResultsAfterTakeover([]protocol.Lease{{State: protocol.LeaseNameInUse}})
	return superseded, replacement
}

func TestSecondSaveKeepsTheResultsOfAnotherProcess(t *testing.T) {
	const reason = "the second save overwrote the results of the first"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		directory := t.TempDir()
		superseded, replacement := loadSupersededAgent(t, directory)
		result := newSavedResult("replacement")
		result.Key.Ticket = 2
		replacement.host.RestoreResult(&result)
		for _, process := range []*agent{replacement, superseded} {
			process.takeover.disableLoading()
			require.NoError(t, process.saveResults())
		}
		bodies := listResultBodies(loadAgent(t, directory, "cluster", "w").host.ListUnfetchedResults(0))
		require.Contains(t, bodies, "superseded")
		require.Contains(t, bodies, "replacement", reason)
	})
}

func TestReplacementLoadsTheResultsOfARunningSupersededProcess(t *testing.T) {
	const reason = "the replacement lacks the result of the superseded process"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		_, replacement := loadSupersededAgent(t, t.TempDir())
		replacement.loadPredecessorResults()
		require.Contains(t, listResultBodies(replacement.host.ListUnfetchedResults(0)), "superseded", reason)
	})
}

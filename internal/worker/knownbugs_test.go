package worker

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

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

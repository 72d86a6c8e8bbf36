package remote_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func TestRangeThatClusterTimeHasNotReachedIsNotFinal(t *testing.T) {
	history, directory := audittest.NewHistory(1, 1, 1), t.TempDir()
	clusterTime := (audittest.Start + 100).Start()
	history.AppendChange(&catalog.Change{Time: clusterTime})
	history.Write(t, directory, 8<<10)
	log, err := audit.Open(t.Context(), newSource(t, newGuard(t, directory, true)))
	require.NoError(t, err)
	for to, isFinal := range map[time.Time]bool{
		{}: false, clusterTime.Add(-8 * time.Second).UTC(): true, clusterTime.Add(-protocol.MaxAttemptAge).UTC(): false,
		clusterTime.UTC(): false, clusterTime.Add(time.Minute).UTC(): false,
	} {
		usage, err := log.ComputeUsage(t.Context(), audit.Query{To: to})
		require.NoError(t, err)
		require.Equal(t, isFinal, usage.Final, "--to %s", to)
	}
}

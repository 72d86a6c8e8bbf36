package remote_test

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/record"
)

func TestClusterExportIgnoresAnothersAdmissionAfterTwoPrunes(t *testing.T) {
	history, directory, prefix, archive := audittest.NewHistory(1, 2, 1), t.TempDir(), t.TempDir(), t.TempDir()
	shard, start := history.Shards[0], audittest.Start
	shard.AppendEntry(start.Start(), &record.Gateway{Incarnation: 1}, &record.Decision{
		ID: 1, Class: protocol.BestEffort,
		Attempt: protocol.Attempt{Handle: 1, Tenant: 1, Model: 1, Key: 1, Arrival: start.Start()},
	})
	for offset := range protocol.Window(6) {
		shard.AppendEntry((start + offset).Start(), &record.LearnerMode{Reason: strings.Repeat("x", 8<<10)})
		if offset == 2 {
			history.Write(t, prefix, 8<<10)
		}
	}
	shard.AppendEntry((start + 10).Start(), &record.LearnerMode{})
	shard.AppendEntry((start + 30).Start(), &record.Assign{Ticket: 1, Assignment: 1, Worker: 1})
	history.Write(t, directory, 8<<10)
	for _, source := range []string{prefix, directory} {
		_, err := audit.Archive(t.Context(), source, archive)
		require.NoError(t, err)
		removedCount, err := audit.Prune(t.Context(), directory, archive)
		require.NoError(t, err)
		require.Positive(t, removedCount)
	}

	log, err := audit.Open(t.Context(), newSource(t, newGuard(t, directory, true)))
	require.NoError(t, err)
	exportTenant := func(name string) error {
		return log.Export(t.Context(), audit.Query{From: (start + 20).Start().UTC(), Tenant: name}, io.Discard)
	}
	require.NoError(t, exportTenant("tenant-2"))
	require.ErrorContains(t, exportTenant("tenant-1"), "ticket 0-1: pass its --archive")
	require.NoError(t, os.Truncate(filepath.Join(directory, "shard-0", "pruned-tickets"), 10))
	require.ErrorContains(t, exportTenant("tenant-2"), "ticket 0-1: pass its --archive")
}

package wal

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// createTrimmedArchive archives a store from createHistory, and deletes the archive's entries up to lastDeletedIndex.
func createTrimmedArchive(t *testing.T, store *Store, lastDeletedIndex uint64) string {
	archive := t.TempDir()
	_, err := Archive(t.Context(), store.path, archive)
	require.NoError(t, err)
	for firstIndex := uint64(1); firstIndex < lastDeletedIndex; firstIndex += 5 {
		require.NoError(t, os.Remove(getSegmentPath(archive, firstIndex)))
	}
	return archive
}

// adoptPruneMarker makes a store from createHistory lack entries 6 to 10 and keep entries 1 to 5, like a replica
// that was down while its peers pruned up to index 10.
func adoptPruneMarker(t *testing.T, store *Store) {
	require.NoError(t, os.Remove(getSegmentPath(store.path, 6)))
	require.NoError(t, store.AdoptPruned(t.Context(), Checkpoint{}.Extend(buildEntries(1, 10))))
}

func requireHistoryStart(t *testing.T, expectedFirstIndex uint64, directories ...string) {
	reader, err := OpenReader(directories...)
	require.NoError(t, err)
	require.Equal(t, expectedFirstIndex, reader.Start.Index+1)
}

func TestArchiveCopiesNoSegmentBeforeAGap(t *testing.T) {
	store := createHistory(t)
	archives := map[string]string{
		"oldest segments deleted": createTrimmedArchive(t, store, 10),
		"all segments deleted":    createTrimmedArchive(t, store, 15),
		"new archive":             t.TempDir(),
	}
	adoptPruneMarker(t, store)
	for name, archive := range archives {
		t.Run(name, func(t *testing.T) {
			_, err := Archive(t.Context(), store.path, archive)
			require.NoError(t, err)
			requireHistoryStart(t, 11, archive)
			requireHistoryStart(t, 11, archive, store.path)
		})
	}
}

func TestFailedCopyOfOlderSegmentsLeavesNoGap(t *testing.T) {
	store := createHistory(t)
	archive := createTrimmedArchive(t, store, 10)
	require.NoError(t, os.Truncate(getSegmentPath(store.path, 6), 250))
	_, err := Archive(t.Context(), store.path, archive)
	require.ErrorIs(t, err, ErrCorrupt)
	requireHistoryStart(t, 11, archive)

	copiedCount, err := Archive(t.Context(), createHistory(t).path, archive)
	require.NoError(t, err)
	require.Equal(t, 2, copiedCount)
	requireHistoryStart(t, 1, archive)
}

func TestPruneKeepsSegmentsThatPrecedeTheArchive(t *testing.T) {
	store := createHistory(t)
	archive := createTrimmedArchive(t, store, 10)
	removedCount, err := Prune(t.Context(), store.path, archive)
	require.ErrorIs(t, err, os.ErrNotExist, "the prune marker must not pass a segment that the archive lacks")
	require.Zero(t, removedCount)

	adoptPruneMarker(t, store)
	removedCount, err = Prune(t.Context(), store.path, archive)
	require.NoError(t, err)
	require.Equal(t, 1, removedCount)
	require.FileExists(t, getSegmentPath(store.path, 1))
	require.NoFileExists(t, getSegmentPath(store.path, 11))
	requireHistoryStart(t, 11, archive, store.path)
}

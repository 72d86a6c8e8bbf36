package wal

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// recordGaps records every gap of store as lost.
func recordGaps(t *testing.T, store *Store) {
	gaps, err := store.ListGaps()
	require.NoError(t, err)
	require.NoError(t, store.RecordLostRanges(t.Context(), gaps))
}

func requireLostRanges(t *testing.T, path string, expected ...Gap) {
	lost, err := ListLostRanges(path)
	require.NoError(t, err)
	require.ElementsMatch(t, expected, lost)
}

func TestOnlyARecordedGapIsArchivedAndPruned(t *testing.T) {
	store, archive := createHistory(t), t.TempDir()
	require.NoError(t, os.Remove(getSegmentPath(store.path, 6)))
	_, err := Archive(t.Context(), store.path, archive)
	require.ErrorIs(t, err, ErrCorrupt)

	recordGaps(t, store)
	_, err = Archive(t.Context(), store.path, archive)
	require.NoError(t, err)
	requireLostRanges(t, archive, Gap{6, 10})
	removedCount, err := Prune(t.Context(), store.path, archive)
	require.NoError(t, err)
	require.Equal(t, 2, removedCount)
	copied := t.TempDir()
	_, err = ArchivePruned(t.Context(), store.path, archive, copied)
	require.NoError(t, err)
	for _, path := range []string{archive, copied} {
		_, err = Verify(t.Context(), path, store.path)
		require.ErrorContains(t, err, "entries 6 to 10 are missing")
	}

	_, err = Archive(t.Context(), createHistory(t).path, archive)
	require.NoError(t, err)
	requireLostRanges(t, archive)
	_, err = Verify(t.Context(), archive, store.path)
	require.NoError(t, err)
}

func TestArchiveThatEndsInsideALostRangeContinues(t *testing.T) {
	store, archive := createStore(t, buildOptions(nil, t.TempDir()), 22), t.TempDir()
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	for previous := (Checkpoint{}); previous.Index < 20; {
		var err error
		previous, err = store.Seal(t.Context(), previous, buildEntries(previous.Index+1, previous.Index+5))
		require.NoError(t, err)
		if previous.Index == 10 {
			_, err = Archive(t.Context(), store.path, archive)
			require.NoError(t, err)
		}
	}
	require.NoError(t, os.Remove(getSegmentPath(store.path, 6)))
	require.NoError(t, os.Remove(getSegmentPath(store.path, 11)))
	recordGaps(t, store)
	_, err := Archive(t.Context(), store.path, archive)
	require.NoError(t, err)
	requireLostRanges(t, archive, Gap{11, 15})
	removedCount, err := Prune(t.Context(), store.path, archive)
	require.NoError(t, err)
	require.Equal(t, 2, removedCount)
}

func TestRecordCoversNeitherANewGapNorAFilledOne(t *testing.T) {
	store := createHistory(t)
	data, err := os.ReadFile(getSegmentPath(store.path, 11))
	require.NoError(t, err)
	require.NoError(t, os.Remove(getSegmentPath(store.path, 11)))
	recordGaps(t, store)
	reader, err := OpenReaderWithLostGaps(store.path)
	require.NoError(t, err)
	require.Equal(t, []Gap{{11, 15}}, reader.Gaps)
	reader, err = OpenReaderAfterGaps(store.path)
	require.NoError(t, err)
	require.EqualValues(t, 15, reader.Start.Index)

	require.NoError(t, os.Remove(getSegmentPath(store.path, 6)))
	_, err = OpenReaderWithLostGaps(store.path)
	require.ErrorContains(t, err, "6 to 15 are missing")

	require.NoError(t, store.ImportSegment(t.Context(), data))
	require.NoError(t, store.RecordLostRanges(t.Context(), nil))
	requireLostRanges(t, store.path)
}

package wal

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// createSealedStore returns a store with entryCount committed entries, of which the first 5 are sealed.
func createSealedStore(t *testing.T, entryCount uint64) *Store {
	store := createStore(t, buildOptions(nil, t.TempDir()), entryCount)
	t.Cleanup(func() { assert.NoError(t, store.Close()) })
	require.NoError(t, store.Append(t.Context(), Batch{State: buildBatch(entryCount, 0).State}))
	sealUntil(t, store, 5)
	return store
}

func sealUntil(t *testing.T, store *Store, lastIndex uint64) {
	for head := store.getHead(); head.Index < lastIndex; head = store.getHead() {
		_, err := store.Seal(t.Context(), head, buildEntries(head.Index+1, head.Index+5))
		require.NoError(t, err)
	}
}

func pruneToNewArchive(t *testing.T, store *Store) (archive string) {
	archive = t.TempDir()
	_, err := Archive(t.Context(), store.path, archive)
	require.NoError(t, err)
	_, err = Prune(t.Context(), store.path, archive)
	require.NoError(t, err)
	return archive
}

func TestArchivePrunedCompletesAnArchiveInUse(t *testing.T) {
	store := createSealedStore(t, 22)
	sealUntil(t, store, 10)
	oldArchive := pruneToNewArchive(t, store)
	sealUntil(t, store, 20)
	newArchive := pruneToNewArchive(t, store)
	for _, expectedCount := range []int{2, 0} {
		copiedCount, err := ArchivePruned(t.Context(), store.path, oldArchive, newArchive)
		require.NoError(t, err)
		require.Equal(t, expectedCount, copiedCount)
		report, err := Verify(t.Context(), newArchive)
		require.NoError(t, err)
		require.Equal(t, []uint64{1, 20}, []uint64{report.FirstIndex, report.LastIndex})
		require.NoError(t, os.RemoveAll(oldArchive))
	}
}

func TestArchivePrunedLeavesNoUnrecordedGap(t *testing.T) {
	store := createSealedStore(t, 27)
	sealUntil(t, store, 15)
	require.NoError(t, os.Remove(getSegmentPath(store.path, 6)))
	recordGaps(t, store)
	oldArchive := pruneToNewArchive(t, store)
	sealUntil(t, store, 25)
	newArchive, truncatedArchive := pruneToNewArchive(t, store), t.TempDir()
	require.NoError(t, os.CopyFS(truncatedArchive, os.DirFS(newArchive)))
	require.NoError(t, os.Remove(getSegmentPath(truncatedArchive, 16)))

	_, err := ArchivePruned(t.Context(), store.path, oldArchive, truncatedArchive)
	require.ErrorContains(t, err, "entries 16 to 20 were deleted")
	copiedCount, err := ArchivePruned(t.Context(), store.path, oldArchive, newArchive)
	require.NoError(t, err)
	require.Equal(t, 2, copiedCount)
	requireLostRanges(t, newArchive, Gap{6, 10})
}

// The shorter log may be an abandoned replica, or of a history that a restore has replaced.
func TestDirectoriesThatNoHashChainLinksAreRefused(t *testing.T) {
	shorter, current := createSealedStore(t, 7), createHistory(t)
	archive, staleArchive := pruneToNewArchive(t, current), t.TempDir()
	_, err := Archive(t.Context(), shorter.path, staleArchive)
	require.NoError(t, err)
	for _, paths := range [][]string{{shorter.path, current.path}, {current.path, shorter.path}, {staleArchive, current.path}} {
		_, err := OpenReaderAfterGaps(paths...)
		require.ErrorContains(t, err, "add the archive that has entries 6 to 15")
		_, err = Verify(t.Context(), paths...)
		require.ErrorContains(t, err, "no hash chain links")
	}
	for _, link := range []string{archive, createHistory(t).path} {
		reader, err := OpenReaderAfterGaps(shorter.path, current.path, link)
		require.NoError(t, err)
		require.Equal(t, []uint64{0, 17}, []uint64{reader.Start.Index, reader.GetLastIndex()})
		_, err = Verify(t.Context(), shorter.path, current.path, link)
		require.NoError(t, err)
	}
}

func TestUnsealedEntriesOfTwoHistoriesAreNeverMerged(t *testing.T) {
	for _, lostCount := range []uint64{7, 8, 12} {
		lost, restored := createSealedStore(t, lostCount), createSealedStore(t, 6)
		for index := uint64(7); index <= 9; index++ {
			batch := buildBatch(index, 100)
			batch.Entries[0].Term, batch.State.Term = 2, 2
			require.NoError(t, restored.Append(t.Context(), batch))
		}
		_, err := OpenReader(lost.path, restored.path)
		require.ErrorIs(t, err, ErrOtherHistory)
		_, err = OpenReaderAfterGaps(restored.path, lost.path)
		require.ErrorIs(t, err, ErrOtherHistory)
		_, err = OpenReader(createSealedStore(t, 6).path, restored.path)
		require.NoError(t, err)
	}
}

func TestGapDoesNotHideARestoredHistory(t *testing.T) {
	restored := createSealedStore(t, 9)
	batch := buildBatch(10, 100)
	batch.Entries[0].Term, batch.State.Term = 2, 2
	require.NoError(t, restored.Append(t.Context(), batch))
	_, err := restored.Seal(t.Context(), restored.getHead(), append(buildEntries(6, 9), batch.Entries...))
	require.NoError(t, err)
	restoredArchive := t.TempDir()
	_, err = Archive(t.Context(), restored.path, restoredArchive)
	require.NoError(t, err)

	lost := createSealedStore(t, 22)
	sealUntil(t, lost, 15)
	pruneToNewArchive(t, lost)
	sealUntil(t, lost, 20)
	lostArchive := t.TempDir()
	_, err = Archive(t.Context(), lost.path, lostArchive)
	require.NoError(t, err)

	for _, restoredPath := range []string{restored.path, restoredArchive} {
		for _, lostPath := range []string{lost.path, lostArchive} {
			_, err = OpenReaderAfterGaps(restoredPath, lostPath)
			require.ErrorContains(t, err, "may be of different histories")
			_, err = Verify(t.Context(), lostPath, restoredPath)
			require.ErrorContains(t, err, "may be of different histories")
		}
	}
}

package resultstore

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
)

func TestOnlyTheDirectoryOfMostWorkersGetsAMarker(t *testing.T) {
	shared, mountPoint := New(FormatDirectoryURL(t.TempDir()), "owner"), New(FormatDirectoryURL(t.TempDir()), "owner")
	initialize := func(store *Store, process string, workerCount int) error {
		return store.Initialize(t.Context(), Vote{Process: process, WorkerCount: workerCount, TotalWorkerCount: 6})
	}
	for _, workerCount := range []int{2, 3, 3} { // A process counts once.
		require.ErrorIs(t, initialize(mountPoint, "unmounted", workerCount), ErrNoMajority)
	}
	votes, err := filepath.Glob(filepath.Join(mountPoint.location.Path, formatDirectory, "*", "*.vote"))
	require.NoError(t, err)
	require.Len(t, votes, 2)
	for _, vote := range votes {
		require.NoError(t, os.Chtimes(vote, time.Time{}, time.Now().Add(-2*maxVoteAge)))
	}
	require.ErrorIs(t, initialize(mountPoint, "replacement", 3), ErrNoMajority, "an old vote does not count")
	require.NoFileExists(t, mountPoint.GetPath(markerKey))

	require.ErrorIs(t, initialize(shared, "first", 3), ErrNoMajority)
	require.NoFileExists(t, shared.GetPath(markerKey))
	require.NoError(t, initialize(shared, "second", 1))
	require.FileExists(t, shared.GetPath(markerKey))
	require.NoError(t, initialize(shared, "third", 0), "a directory with the marker needs no vote")
	entries, err := os.ReadDir(filepath.Join(shared.location.Path, formatDirectory))
	require.NoError(t, err)
	require.Len(t, entries, 1, "the votes are removed")
}

func TestLoneWorkerWritesNoMarkerToAnEmptyMountPoint(t *testing.T) {
	const reason = "the mount point has a marker"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		mountPoint := New(FormatDirectoryURL(t.TempDir()), "owner")
		_ = mountPoint.Initialize(t.Context(), Vote{Process: "unmounted", WorkerCount: 1, TotalWorkerCount: 1})
		require.NoFileExists(t, mountPoint.GetPath(markerKey), reason)
	})
}

package remote_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/wal"
	"github.com/floorguard/floorguard/internal/storage/wal/waltest"
)

// A report skips a corrupt segment outside its scan, but fails after any other error.
func TestCorruptSegmentIsDistinctFromAFailedRead(t *testing.T) {
	directory := writeHistory(t, 10*time.Second)
	guard := newGuard(t, directory, true)
	segments, err := newSource(t, truncateEntries(guard)).ListSegments(t.Context(), 1)
	require.NoError(t, err)
	_, err = segments[0].Read(t.Context())
	require.Error(t, err)
	require.NotErrorIs(t, err, wal.ErrCorrupt)

	path := listSegmentFiles(t, directory)[0]
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)-20] ^= 0xff
	require.NoError(t, os.WriteFile(path, content, 0o600))
	segments, err = newSource(t, guard).ListSegments(t.Context(), 1)
	require.NoError(t, err)
	_, err = segments[0].Read(t.Context())
	require.ErrorIs(t, err, wal.ErrCorrupt)

	intact := newGuard(t, writeHistory(t, 10*time.Second), false)
	segments, err = newSource(t, guard, truncateEntries(intact)).ListSegments(t.Context(), 1)
	require.NoError(t, err)
	_, err = segments[0].Read(t.Context())
	require.Error(t, err)
	require.NotErrorIs(t, err, wal.ErrCorrupt, "another replica may have an intact copy")
}

func TestClusterAndArchiveSupplyAControlLogWithALostSegment(t *testing.T) {
	history, directory, archive := audittest.NewHistory(1, 1, 1), t.TempDir(), t.TempDir()
	segments := [][][]byte{{codec.Append(nil, history.Catalog.Snapshot())}}
	for offset := range protocol.Window(3) {
		segments = append(segments, [][]byte{codec.Append(nil, &catalog.Change{Time: (audittest.Start + offset).Start()})})
	}
	waltest.WriteLog(t, filepath.Join(directory, "control"), 0, segments, nil)
	waltest.WriteLog(t, filepath.Join(directory, "shard-0"), 1, nil, history.Shards[0].Entries)
	_, err := audit.Archive(t.Context(), directory, archive)
	require.NoError(t, err)
	expected, err := exportAll(t, audit.Directories{directory})
	require.NoError(t, err)
	waltest.LoseSegment(t, filepath.Join(directory, "control"), protocol.ControlGroup, 1)

	cluster := newSource(t, newGuard(t, directory, true))
	actual, err := exportAll(t, audit.Directories{archive}, cluster)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	_, err = exportAll(t, cluster)
	require.ErrorContains(t, err, "lost")
}

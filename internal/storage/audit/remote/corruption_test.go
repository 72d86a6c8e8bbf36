package remote_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/wal"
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
}

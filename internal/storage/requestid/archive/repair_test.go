package archive

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// openArchiveWithBitFlip returns an open archive that has not yet read its damaged bucket.
func openArchiveWithBitFlip(t *testing.T, directory string) *Archive {
	archive := openArchive(t, directory, vfs.Default)
	archive.Add(1, newHistory(1, 1000).tables[0], 0)
	require.NoError(t, archive.Sync(1))
	require.NoError(t, archive.Scrub(t.Context()))
	path := filepath.Join(directory, currentName, "00000001.run")
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[len(data)/2] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))
	require.NoError(t, archive.Err())
	return archive
}

func TestScrubFindsABitFlipAndQuarantineEmptiesTheArchive(t *testing.T) {
	directory := t.TempDir()
	archive := openArchiveWithBitFlip(t, directory)
	require.ErrorIs(t, archive.Scrub(t.Context()), ErrDamaged)
	require.NoError(t, archive.Close())
	require.NoError(t, Quarantine(directory))
	reopened := openArchive(t, directory, vfs.Default)
	require.NoError(t, reopened.Err())
	require.Zero(t, reopened.GetGeneration())
	require.FileExists(t, filepath.Join(directory, damagedName, "00000001.run"))
}

func TestExportDoesNotCopyABitFlipToAPeer(t *testing.T) {
	var stream bytes.Buffer
	require.ErrorIs(t, openArchiveWithBitFlip(t, t.TempDir()).Export(&stream), ErrDamaged)
	require.Error(t, openArchive(t, t.TempDir(), vfs.Default).Import(&stream))
}

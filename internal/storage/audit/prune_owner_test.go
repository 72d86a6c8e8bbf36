package audit

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
)

const ownerID = 65534

func writeDataDirectoryAsRoot(t *testing.T) string {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	history, data := audittest.NewHistory(2, 4, 1, 10), t.TempDir()
	history.AppendLoad(t, audittest.Load{
		Duration: 4 * time.Second, EntryInterval: 20 * time.Millisecond, RequestsPerEntry: 2, Gateways: 1,
		GenerationEntries: 1000,
	})
	history.Write(t, data, 8<<10)
	return data
}

func setTreeOwner(t *testing.T, directory string) {
	t.Helper()
	if err := os.Chown(directory, ownerID, ownerID); err != nil {
		t.Skipf("needs CAP_CHOWN and user %d: %v", ownerID, err)
	}
	require.NoError(t, filepath.Walk(directory, func(path string, _ fs.FileInfo, _ error) error {
		return os.Chown(path, ownerID, ownerID)
	}))
}

func assertTreeOwner(t *testing.T, directory string) {
	t.Helper()
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		assert.EqualValues(t, ownerID, info.Sys().(*syscall.Stat_t).Uid, path)
		return nil
	}))
}

func TestPruneByRootKeepsTheOwnerOfTheDataDirectory(t *testing.T) {
	data, archive := writeDataDirectoryAsRoot(t), t.TempDir()
	_, err := Archive(t.Context(), data, archive)
	require.NoError(t, err)
	setTreeOwner(t, data)

	removedCount, err := Prune(t.Context(), data, archive)
	require.NoError(t, err)
	require.Positive(t, removedCount)
	require.FileExists(t, filepath.Join(data, "shard-0", prunedTicketsName))
	assertTreeOwner(t, data)
}

func TestArchiveByRootKeepsTheOwnerOfTheArchive(t *testing.T) {
	data, archive := writeDataDirectoryAsRoot(t), t.TempDir()
	setTreeOwner(t, archive)

	copiedCount, err := Archive(t.Context(), data, archive)
	require.NoError(t, err)
	require.Positive(t, copiedCount)
	require.FileExists(t, filepath.Join(archive, controlTailName))
	assertTreeOwner(t, archive)
}

func TestArchiveByRootKeepsAGroupWritableArchiveReadable(t *testing.T) {
	data := writeDataDirectoryAsRoot(t)
	for _, mode := range []fs.FileMode{fs.ModeSetgid | 0o770, 0o770} {
		archive := createArchiveOfRoot(t, mode)
		_, err := Archive(t.Context(), data, archive)
		require.NoError(t, err)
		require.FileExists(t, filepath.Join(archive, controlTailName))
		require.NoError(t, filepath.Walk(archive, func(path string, info fs.FileInfo, err error) error {
			require.NoError(t, err)
			assert.EqualValues(t, ownerID, info.Sys().(*syscall.Stat_t).Gid, path)
			assert.Equal(t, info.Mode()&0o700>>3, info.Mode()&0o070, path)
			return nil
		}))
	}
}

// createArchiveOfRoot returns an empty directory of root and the group ownerID.
func createArchiveOfRoot(t *testing.T, mode fs.FileMode) string {
	t.Helper()
	archive := t.TempDir()
	setTreeOwner(t, archive)
	require.NoError(t, os.Chown(archive, 0, ownerID))
	require.NoError(t, os.Chmod(archive, mode))
	return archive
}

func TestArchiveByRootGrantsNothingToAReadOnlyGroup(t *testing.T) {
	data, archive := writeDataDirectoryAsRoot(t), createArchiveOfRoot(t, 0o750)
	_, err := Archive(t.Context(), data, archive)
	require.NoError(t, err)
	for _, name := range []string{controlTailName, archiveLockName, "shard-0"} {
		info, err := os.Stat(filepath.Join(archive, name))
		require.NoError(t, err)
		assert.Zero(t, info.Mode()&0o077, name)
	}
}

func TestArchiveByRootKeepsTheOwnerOfAReplacedFile(t *testing.T) {
	data, archive := writeDataDirectoryAsRoot(t), createArchiveOfRoot(t, fs.ModeSticky|0o777)
	path := filepath.Join(archive, controlTailName)
	_, err := Archive(t.Context(), data, archive)
	require.NoError(t, err)
	require.NoError(t, os.Chown(path, ownerID, ownerID))

	_, err = Archive(t.Context(), data, archive)
	require.NoError(t, err)
	assertTreeOwner(t, path)
}

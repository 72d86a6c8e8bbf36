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
	"github.com/floorguard/floorguard/internal/testing/knownbug"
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
	const reason = "the archive's group cannot read the control tail"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		data, archive := writeDataDirectoryAsRoot(t), t.TempDir()
		setTreeOwner(t, archive)
		require.NoError(t, os.Chown(archive, 0, ownerID))
		require.NoError(t, os.Chmod(archive, fs.ModeSetgid|0o770))

		_, err := Archive(t.Context(), data, archive)
		require.NoError(t, err)
		info, err := os.Stat(filepath.Join(archive, controlTailName))
		require.NoError(t, err)
		owner := info.Sys().(*syscall.Stat_t)
		require.True(t, owner.Gid == ownerID && info.Mode()&0o040 != 0,
			"%s: owner %d:%d, mode %s", reason, owner.Uid, owner.Gid, info.Mode())
	})
}

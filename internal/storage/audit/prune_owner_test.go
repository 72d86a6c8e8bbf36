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

func TestPruneByRootKeepsTheOwnerOfTheDataDirectory(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	const ownerID = 65534
	history, data, archive := audittest.NewHistory(2, 4, 1, 10), t.TempDir(), t.TempDir()
	history.AppendLoad(t, audittest.Load{
		Duration: 4 * time.Second, EntryInterval: 20 * time.Millisecond, RequestsPerEntry: 2, Gateways: 1,
		GenerationEntries: 1000,
	})
	history.Write(t, data, 8<<10)
	_, err := Archive(t.Context(), data, archive)
	require.NoError(t, err)
	if err := os.Chown(data, ownerID, ownerID); err != nil {
		t.Skipf("needs CAP_CHOWN and user %d: %v", ownerID, err)
	}
	require.NoError(t, filepath.Walk(data, func(path string, _ fs.FileInfo, _ error) error {
		return os.Chown(path, ownerID, ownerID)
	}))

	removedCount, err := Prune(t.Context(), data, archive)
	require.NoError(t, err)
	require.Positive(t, removedCount)
	require.FileExists(t, filepath.Join(data, "shard-0", prunedTicketsName))
	require.NoError(t, filepath.Walk(data, func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		assert.EqualValues(t, ownerID, info.Sys().(*syscall.Stat_t).Uid, path)
		return nil
	}))
}

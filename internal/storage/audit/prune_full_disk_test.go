package audit

import (
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
)

func TestPruneContinuesOnADiskThatStaysFull(t *testing.T) {
	for _, cause := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EIO} {
		history, data, archive := audittest.NewHistory(2, 4, 1, 10), t.TempDir(), t.TempDir()
		history.AppendLoad(t, audittest.Load{
			Duration: 4 * time.Second, EntryInterval: 20 * time.Millisecond, RequestsPerEntry: 2, Gateways: 1,
			GenerationEntries: 1000,
		})
		history.Write(t, data, 8<<10)
		_, err := Archive(t.Context(), data, archive)
		require.NoError(t, err)
		stored, err := filepath.Glob(filepath.Join(data, "shard-*", "sealed", "*.seg"))
		require.NoError(t, err)

		removedCount, err := pruneShards(t.Context(), data, archive, func(path string, _ uint64, _ any) error {
			return &fs.PathError{Op: "write", Path: path, Err: cause}
		})
		if cause == syscall.EIO {
			require.ErrorIs(t, err, cause)
			continue
		}
		require.NoError(t, err)
		require.Len(t, stored, removedCount)
	}
}

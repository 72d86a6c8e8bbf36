package archive

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type freeSpaceFileSystem struct {
	vfs.FS
	availableBytes uint64
}

func (f freeSpaceFileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.availableBytes}, nil
}

func TestRemovedRunLeavesThePageCacheGradually(t *testing.T) {
	for name, test := range map[string]struct {
		fileBytes, availableBytes, expectedDroppedBytes uint64
		expectedDuration                                time.Duration
	}{
		"least rate": {80 << 20, 1 << 40, 80 << 20, 10 * time.Second},
		"time limit": {9000 << 20, 1 << 40, 9000 << 20, 562500 * time.Millisecond},
		"full disk":  {80 << 20, 1 << 20, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var droppedBytes uint64
			s := &store{environment: environment{fileSystem: freeSpaceFileSystem{vfs.NewMem(), test.availableBytes},
				dropCache: func(_ vfs.File, offset, length int64) {
					require.EqualValues(t, droppedBytes, offset, name)
					droppedBytes += uint64(length)
				}}}
			file, err := s.fileSystem.Create("run", vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			var closedAt time.Time
			startedAt := time.Now()
			s.releaseRuns(t.Context(), []*run{{runInfo: runInfo{fileBytes: test.fileBytes}, file: file, unmap: func() error {
				closedAt = time.Now()
				return nil
			}}})
			require.Equal(t, test.expectedDroppedBytes, droppedBytes, name)
			require.Equal(t, test.expectedDuration, closedAt.Sub(startedAt), name)
		})
	}
}

package audit_test

import (
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/audit"
)

func TestConcurrentArchiversCopyEachSegmentOnce(t *testing.T) {
	data, archive := t.TempDir(), filepath.Join(t.TempDir(), "parent", "archive")
	newLoadedHistory(t).Write(t, data, segmentBytes)
	expectedCount, err := audit.Archive(t.Context(), data, t.TempDir())
	require.NoError(t, err)
	var archivers sync.WaitGroup
	var copiedCount atomic.Int64
	for range 6 {
		archivers.Go(func() {
			count, err := audit.Archive(t.Context(), data, archive)
			assert.NoError(t, err)
			copiedCount.Add(int64(count))
		})
	}
	archivers.Wait()
	require.EqualValues(t, expectedCount, copiedCount.Load())
	results, err := audit.Verify(t.Context(), audit.Directories{archive})
	require.NoError(t, err)
	require.NoError(t, results.Err())
}

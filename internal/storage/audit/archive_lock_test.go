package audit_test

import (
	"bufio"
	"log"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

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

func TestBlockedArchiverNamesTheLockAndThenContinues(t *testing.T) {
	data, archive := writeSegmentPerTicket(t), t.TempDir()
	lock, err := os.Create(filepath.Join(archive, "archive.lock"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = lock.Close() })
	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _ = reader.Close() })
	t.Cleanup(func() { _ = writer.Close() })
	defer log.SetOutput(log.Writer())
	log.SetOutput(writer) // The default slog handler writes there.

	result := make(chan error, 1)
	go func() {
		_, err := audit.Archive(t.Context(), data, archive)
		result <- err
	}()
	require.NoError(t, reader.SetReadDeadline(time.Now().Add(20*time.Second)))
	message, err := bufio.NewReader(reader).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, message, lock.Name())
	require.NoDirExists(t, filepath.Join(archive, "control"))
	require.NoError(t, lock.Close())
	require.NoError(t, <-result)
	require.DirExists(t, filepath.Join(archive, "control"))
}

package remote_test

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/audit/audittest"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// readResults returns the usage, the report and the export of a query.
func readResults(t *testing.T, query audit.Query, sources ...audit.Source) []any {
	log, err := audit.Open(t.Context(), sources...)
	require.NoError(t, err)
	usage, err := log.ComputeUsage(t.Context(), query)
	require.NoError(t, err)
	report, err := log.ComputeReport(t.Context(), query)
	require.NoError(t, err)
	var export bytes.Buffer
	require.NoError(t, log.Export(t.Context(), query, &export))
	return []any{usage, report, export.String()}
}

func archiveAndPrune(t *testing.T, directory, archive string) {
	_, err := audit.Archive(t.Context(), directory, archive)
	assert.NoError(t, err)
	removedCount, err := audit.Prune(t.Context(), directory, archive)
	assert.NoError(t, err)
	assert.Positive(t, removedCount)
}

func listSegmentFiles(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "shard-0", "sealed", "*.seg"))
	require.NoError(t, err)
	return paths
}

func TestLaterPeriodsSurviveDeletingTheOldestSegments(t *testing.T) {
	t.Parallel()
	directory, archive := writeHistory(t, 30*time.Second), t.TempDir()
	query := audit.Query{From: audittest.Start.Start().UTC().Add(20 * time.Second)}
	expected := readResults(t, query, audit.Directories{directory})
	archiveAndPrune(t, directory, archive)
	archiveOnly := readResults(t, query, audit.Directories{archive})
	for _, path := range listSegmentFiles(t, archive)[:3] {
		require.NoError(t, os.Remove(path))
	}

	require.Equal(t, expected, readResults(t, query, audit.Directories{archive, directory}))
	require.Equal(
		t,
		expected,
		readResults(t, query, audit.Directories{archive}, newSource(t, newGuard(t, directory, true))),
	)
	require.Equal(t, archiveOnly, readResults(t, query, audit.Directories{archive}))
	_, err := exportAll(t, audit.Directories{archive, directory})
	require.ErrorContains(t, err, "pruned before", "an earlier period must fail rather than omit")
	_, err = audit.Archive(t.Context(), directory, archive)
	require.NoError(t, err)
}

// unsealedSource is a replica that has committed the entries of its directories, but has yet to seal them.
type unsealedSource struct{ audit.Directories }

func (s unsealedSource) ListSegments(ctx context.Context, group uint32) ([]audit.Segment, error) {
	segments, err := s.Directories.ListSegments(ctx, group)
	if err != nil {
		return nil, err
	}
	tail := segments[0]
	tail.LastIndex, tail.MayContinue = segments[len(segments)-1].LastIndex, false
	tail.Read = func(ctx context.Context) (all []wal.Entry, err error) {
		for _, segment := range segments {
			entries, err := segment.Read(ctx)
			if err != nil {
				return nil, err
			}
			all = append(all, entries...)
		}
		return all, nil
	}
	return []audit.Segment{tail}, nil
}

func TestSourcesWithDifferentSegmentBounds(t *testing.T) {
	t.Parallel()
	short, long := audit.Directories{writeHistory(t, 2*time.Second)}, audit.Directories{writeHistory(t, 4*time.Second)}
	expected, err := exportAll(t, long)
	require.NoError(t, err)
	for _, sources := range [][]audit.Source{{unsealedSource{short}, long}, {short, unsealedSource{long}}} {
		actual, err := exportAll(t, sources...)
		require.NoError(t, err)
		require.True(t, expected == actual)
	}
}

// The prune happens before each request of the reader in turn.
func TestReadsBesideAPrune(t *testing.T) {
	t.Parallel()
	original, early := writeHistory(t, 2*time.Second), writeHistory(t, time.Second)
	expected, err := exportAll(t, audit.Directories{original})
	require.NoError(t, err)
	for pruneAt := int64(1); ; pruneAt++ {
		directory, archive := t.TempDir(), t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
		_, err := audit.Archive(t.Context(), early, archive)
		require.NoError(t, err)
		var requestCount atomic.Int64
		guard := newGuard(t, directory, true)
		source := newSource(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) == pruneAt {
				archiveAndPrune(t, directory, archive)
			}
			guard.ServeHTTP(writer, request)
		}))
		actual, err := exportAll(t, audit.Directories{archive}, source)
		require.NoError(t, err, "prune before request %d", pruneAt)
		require.True(t, expected == actual, "prune before request %d", pruneAt)
		if requestCount.Load() < pruneAt {
			return
		}
	}
}

package audit_test

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

var shardNames = []string{"shard-0", "shard-1"}

// pruneFixture has three copies of one history, of which earlier ends in the middle, and an empty archive.
type pruneFixture struct{ intact, data, earlier, archive string }

func newPruneFixture(t *testing.T) pruneFixture {
	history := newRandomHistory(rand.New(rand.NewPCG(4, 0)))
	f := pruneFixture{t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()}
	history.Write(t, f.intact, 2000)
	history.Write(t, f.data, 2000)
	for _, shard := range history.Shards {
		shard.Entries = shard.Entries[:len(shard.Entries)/2]
	}
	history.Write(t, f.earlier, 2000)
	return f
}

func (f pruneFixture) archiveAndPrune(t *testing.T, source, pruned string) {
	_, err := audit.Archive(t.Context(), source, f.archive)
	require.NoError(t, err)
	_, err = audit.Prune(t.Context(), pruned, f.archive)
	require.NoError(t, err)
}

// pruneSegments prunes as an interrupted command does, or a replica that takes a peer's prune marker.
func (f pruneFixture) pruneSegments(t *testing.T, directory string) {
	for _, name := range shardNames {
		_, err := wal.Prune(t.Context(), filepath.Join(directory, name), filepath.Join(f.archive, name))
		require.NoError(t, err)
	}
}

func (f pruneFixture) deleteOldestArchivedSegments(t *testing.T) {
	for _, name := range shardNames {
		paths, err := filepath.Glob(filepath.Join(f.archive, name, "sealed", "0*-*"))
		require.NoError(t, err)
		require.NoError(t, os.Remove(paths[0]))
	}
}

func TestPruneAfterAnInterruptedOneKeepsTheEarlierBills(t *testing.T) {
	f := newPruneFixture(t)
	f.archiveAndPrune(t, f.earlier, f.data)
	f.deleteOldestArchivedSegments(t)
	_, err := audit.Archive(t.Context(), f.data, f.archive)
	require.NoError(t, err)
	f.pruneSegments(t, f.data)
	f.archiveAndPrune(t, f.data, f.data)
	requireSameUsage(t, openDirectories(t, f.intact), openDirectories(t, f.data))
}

func TestConcurrentPrunesAllSucceedAndKeepTheBills(t *testing.T) {
	f := newPruneFixture(t)
	_, err := audit.Archive(t.Context(), f.data, f.archive)
	require.NoError(t, err)
	var prunes errgroup.Group
	for range 4 {
		prunes.Go(func() error {
			_, err := audit.Prune(t.Context(), f.data, f.archive)
			return err
		})
	}
	require.NoError(t, prunes.Wait())
	requireSameUsage(t, openDirectories(t, f.intact), openDirectories(t, f.data))
}

func TestRollupOfAReplicaThatPrunedMoreServesAnother(t *testing.T) {
	f := newPruneFixture(t)
	other := t.TempDir()
	require.NoError(t, os.CopyFS(other, os.DirFS(f.data)))
	_, err := audit.Archive(t.Context(), f.earlier, f.archive)
	require.NoError(t, err)
	f.pruneSegments(t, other)
	f.archiveAndPrune(t, f.data, f.data)
	for _, name := range shardNames {
		source, target := filepath.Join(f.data, name), filepath.Join(other, name)
		require.False(t, audit.PrunedFiles(target).IsComplete())
		require.ErrorContains(t, audit.CopyPrunedFiles(source, target, 1), "pruned beyond index 1 during the copy")
		require.NoError(t, audit.CopyPrunedFiles(source, target, math.MaxUint64))
		require.True(t, audit.PrunedFiles(target).IsComplete())
	}
	requireSameUsage(t, openDirectories(t, f.intact), openDirectories(t, other))
}

func TestPrunedBillsAreReadBesideAnArchiveWithoutItsOldestSegments(t *testing.T) {
	f := newPruneFixture(t)
	f.archiveAndPrune(t, f.data, f.data)
	f.deleteOldestArchivedSegments(t)
	requireSameUsage(t, openDirectories(t, f.intact), openDirectories(t, f.archive, f.data))
}

func TestImportRefusesAFileOutsideTheSummaries(t *testing.T) {
	for _, name := range []string{"identity", "../1-2-a.rollup", "summaries/../../1-2-a.rollup", "summaries/2-3-a.rollup"} {
		file := audit.EntryRange{Entries: []wal.Entry{{Data: []byte(name)}, {Data: []byte("content")}}}
		require.ErrorContains(t, audit.PrunedFiles(t.TempDir()).Import(file.Encode()), "unknown name")
	}
}

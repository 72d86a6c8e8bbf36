package wal

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

var ioErrors = []error{syscall.EMFILE, syscall.EIO, syscall.ENOSPC, syscall.EROFS}

// runWithEachFault calls run once for each file operation that it performs and each of ioErrors. faulty is memory
// with that error at that operation.
func runWithEachFault(t *testing.T, run func(memory *vfs.MemFS, faulty vfs.FS)) {
	for _, fault := range ioErrors {
		for faultIndex, operationCount := 1, 1; faultIndex <= operationCount; faultIndex++ {
			operationCount = 0
			memory := vfs.NewCrashableMem()
			run(memory, errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
				if operationCount++; operationCount == faultIndex {
					return fault
				}
				return nil
			})))
			require.Greater(t, operationCount, 10)
		}
	}
}

// requireSuccessOnRetry repeats operation once if it fails.
func requireSuccessOnRetry(t *testing.T, operation func() error) {
	t.Helper()
	if err := operation(); err != nil {
		require.NotErrorIs(t, err, ErrCorrupt)
		require.NoError(t, operation(), "after %v", err)
	}
}

func createUnlessExists(t *testing.T, options Options) error {
	err := Create(t.Context(), options, buildBatch(1, 100))
	if errors.Is(err, ErrLogExists) {
		return nil
	}
	return err
}

func requireFirstBatch(t *testing.T, fileSystem vfs.FS) {
	contents := readContents(t, buildOptions(fileSystem, "group"))
	require.Equal(t, CauseNone, contents.State.Recovery)
	require.Equal(t, buildEntries(1, 1), contents.Entries)
}

func TestCreateCanBeRepeatedAfterAnIOErrorAtEachOperation(t *testing.T) {
	runWithEachFault(t, func(memory *vfs.MemFS, faulty vfs.FS) {
		requireSuccessOnRetry(t, func() error { return createUnlessExists(t, buildOptions(faulty, "group")) })
		requireFirstBatch(t, memory.CrashClone(vfs.CrashCloneCfg{}))
	})
}

func TestCreateCanBeRepeatedAfterACrashAtEachOperation(t *testing.T) {
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	var crashes []*vfs.MemFS
	observed := errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
		for _, percent := range []int{0, 50, 100} { // 100 is a killed process.
			crashes = append(crashes, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
		}
		return nil
	}))
	require.NoError(t, createUnlessExists(t, buildOptions(observed, "group")))
	require.Greater(t, len(crashes), 60)
	for _, crashed := range crashes {
		require.NoError(t, createUnlessExists(t, buildOptions(crashed, "group")))
		requireFirstBatch(t, crashed)
	}
}

func TestIOErrorAtEachOperationLosesNothing(t *testing.T) {
	const lastIndex, entryBytes = 8, 8000
	runWithEachFault(t, func(memory *vfs.MemFS, faulty vfs.FS) {
		require.NoError(t, Create(t.Context(), buildOptions(memory, "group"), buildBatch(1, entryBytes)))
		var store *Store
		requireSuccessOnRetry(t, func() (err error) {
			store, _, err = Open(t.Context(), buildOptions(faulty, "group"))
			return err
		})
		entries := buildBatch(1, entryBytes).Entries
		for index := uint64(2); index <= lastIndex; index++ {
			batch := buildBatch(index, entryBytes)
			batch.State.MinimumLog = EntryID{Term: index % 2, Index: index % 2}
			entries = append(entries, batch.Entries...)
			requireSuccessOnRetry(t, func() error { return store.Append(t.Context(), batch) })
			requireSuccessOnRetry(t, func() error { return store.Maintain(t.Context()) })
		}
		info := SnapshotInfo{Term: 1}
		requireSuccessOnRetry(t, func() (err error) {
			info.Checkpoint, err = store.Seal(t.Context(), Checkpoint{}, entries[:lastIndex-1])
			return err
		})
		requireSuccessOnRetry(t, func() error {
			_, err := store.WriteSnapshot(t.Context(), info, func(io.Writer) error { return nil })
			return err
		})
		requireSuccessOnRetry(t, func() error { return store.Release(t.Context(), info.Checkpoint) })
		requireSuccessOnRetry(t, func() error { return store.Scrub(t.Context(), func(err error) { t.Error(err) }) })
		require.NoError(t, store.Close())

		crashed := memory.CrashClone(vfs.CrashCloneCfg{})
		contents := readContents(t, buildOptions(crashed, "group"))
		require.Equal(t, CauseNone, contents.State.Recovery)
		require.Equal(t, Checkpoint{}.Extend(entries), contents.Snapshot.Extend(contents.Entries))
		reader, err := openReader(crashed, []string{"group"})
		require.NoError(t, err)
		require.EqualValues(t, lastIndex, reader.GetLastIndex())
	})
}

// clearingFile overwrites the argument of Write, as vfs.File permits.
type clearingFile struct{ vfs.File }

func (f clearingFile) Write(data []byte) (int, error) {
	defer clear(data)
	return f.File.Write(data)
}

func TestFileWriteDoesNotModifyTheCallersData(t *testing.T) {
	file, err := vfs.NewMem().Create("file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	data := []byte("entry")
	_, err = (&pacedWriter{ctx: t.Context(), file: clearingFile{file}}).Write(data)
	require.NoError(t, err)
	require.Equal(t, "entry", string(data))
}

func TestMinimumLogSurvivesARestartUntilItIsCleared(t *testing.T) {
	options := buildOptions(nil, t.TempDir())
	require.NoError(t, Create(t.Context(), options, buildBatch(1, 100)))
	saveMinimumLog := func(id EntryID) {
		store, contents, err := Open(t.Context(), options)
		require.NoError(t, err)
		contents.State.MinimumLog = id
		require.NoError(t, errors.Join(store.Append(t.Context(), Batch{State: contents.State}), store.Close()))
	}
	for _, expected := range []EntryID{{Term: 3, Index: 70}, {}, {Term: 4, Index: 80}} {
		saveMinimumLog(expected)
		require.Equal(t, expected, readContents(t, options).State.MinimumLog)
	}
	require.NoError(t, os.Truncate(filepath.Join(options.Directory, minimumLogName), 20))
	require.Equal(t, CauseDamaged, readContents(t, options).State.Recovery)
	require.NoFileExists(t, filepath.Join(options.Directory, minimumLogName))
}

func TestPruneFreesAFullDisk(t *testing.T) {
	store, archive := createHistory(t), directory{fileSystem: vfs.Default, path: t.TempDir()}
	_, err := Archive(t.Context(), store.path, archive.path)
	require.NoError(t, err)
	// Other writers take the freed space, so even the last attempt to write the marker fails.
	source := directory{fileSystem: vfs.Default, path: store.path, faults: new(Faults)}
	source.faults.SetFull(true)
	removedCount, err := source.pruneSegments(t.Context(), archive)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, 3, removedCount)

	_, err = Prune(t.Context(), store.path, archive.path)
	require.NoError(t, err)
	gaps, err := store.ListGaps()
	require.NoError(t, err)
	require.Empty(t, gaps)
	report, err := Verify(t.Context(), archive.path, store.path)
	require.NoError(t, err)
	require.EqualValues(t, 17, report.EntryCount)
}

func TestExportContinuesAfterAMissingSegment(t *testing.T) {
	store := createHistory(t)
	expected, err := os.ReadFile(getSegmentPath(store.path, 11))
	require.NoError(t, err)
	require.NoError(t, os.Remove(getSegmentPath(store.path, 6)))
	var exported bytes.Buffer
	nextIndex, err := store.ExportSegments(Gap{FirstIndex: 6, LastIndex: math.MaxUint64}, func(data []byte) error {
		_, err := exported.Write(data)
		return err
	})
	require.NoError(t, err)
	require.EqualValues(t, 16, nextIndex)
	require.Equal(t, expected, exported.Bytes())
}

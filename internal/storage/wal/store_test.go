package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func buildOptions(fileSystem vfs.FS, path string) Options {
	return Options{
		Directory:   path,
		Group:       3,
		Member:      1,
		MaxHotBytes: 16 << 10,
		FileSystem:  fileSystem,
		Logger:      slog.New(slog.DiscardHandler),
	}
}

func buildBatch(index uint64, size int) Batch {
	return Batch{
		Entries: []Entry{{Index: index, Term: 1, Kind: KindApplication, Data: bytes.Repeat([]byte{byte(index)}, size)}},
		State:   State{Term: 1, Commit: index, Sequence: index},
	}
}

// createStore returns a store that holds entries 1 to count, one frame each.
func createStore(t testing.TB, options Options, count uint64) *Store {
	require.NoError(t, Create(t.Context(), options, buildBatch(1, 100)))
	store, _, err := Open(t.Context(), options)
	require.NoError(t, err)
	for index := uint64(2); index <= count; index++ {
		require.NoError(t, store.Append(t.Context(), buildBatch(index, 100)))
		require.NoError(t, store.Maintain(t.Context()))
	}
	return store
}

func readContents(t *testing.T, options Options) Contents {
	store, contents, err := Open(t.Context(), options)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	return contents
}

// crashWorkload appends, overwrites, seals and snapshots. It remembers the log after each batch.
type crashWorkload struct {
	t          *testing.T
	random     *rand.Rand
	logs       [][]Entry // by State.Sequence
	durable    uint64    // the last acknowledged sequence
	state      State
	checkpoint Checkpoint
}

func (w *crashWorkload) runStep(store *Store) {
	t, entries := w.t, slices.Clone(w.logs[w.state.Sequence])
	if w.random.IntN(5) == 0 {
		w.state.Term++
		entries = entries[:w.state.Commit]
	}
	start := len(entries)
	for range 1 + w.random.IntN(3) {
		data := bytes.Repeat([]byte{byte(w.random.Uint32())}, 1+w.random.IntN(5000))
		entries = append(
			entries,
			Entry{Index: uint64(len(entries) + 1), Term: w.state.Term, Kind: KindApplication, Data: data},
		)
	}
	w.state.Sequence++
	w.state.Commit += w.random.Uint64N(uint64(len(entries)) - w.state.Commit + 1)
	w.logs = append(w.logs, entries)
	require.NoError(t, store.Append(t.Context(), Batch{Entries: entries[start:], State: w.state}))
	w.durable = w.state.Sequence
	require.NoError(t, store.Maintain(t.Context()))

	if w.state.Commit > w.checkpoint.Index && w.random.IntN(4) == 0 {
		var err error
		w.checkpoint, err = store.Seal(t.Context(), w.checkpoint, entries[w.checkpoint.Index:w.state.Commit])
		require.NoError(t, err)
		info := SnapshotInfo{Checkpoint: w.checkpoint, Term: entries[w.checkpoint.Index-1].Term}
		_, err = store.WriteSnapshot(t.Context(), info, func(writer io.Writer) error {
			_, err := fmt.Fprint(writer, info.Index)
			return err
		})
		require.NoError(t, err)
		require.NoError(t, store.Release(t.Context(), w.checkpoint))
	}
}

func (w *crashWorkload) checkCrashedDisk(options Options) {
	t := w.t
	store, contents, err := Open(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, CauseNone, contents.State.Recovery, "a crash must not look like damage or a rollback")
	require.GreaterOrEqual(t, contents.State.Sequence, w.durable)
	expected := w.logs[contents.State.Sequence]
	require.Equal(t, Checkpoint{}.Extend(expected), contents.Snapshot.Extend(contents.Entries))
	if index := contents.Snapshot.Index; index > 0 {
		_, err := store.ReadSnapshot(index, func(reader io.Reader) error {
			data, err := io.ReadAll(reader)
			require.Equal(t, fmt.Sprint(index), string(data))
			return err
		})
		require.NoError(t, err)
	}
	require.NoError(t, store.Close())

	reader, err := openReader(options.FileSystem, []string{options.Directory})
	require.NoError(t, err)
	var history Checkpoint
	for _, segment := range reader.Segments {
		entries, err := segment.Read()
		require.NoError(t, err)
		history = history.Extend(entries)
	}
	require.Equal(t, Checkpoint{}.Extend(expected[:contents.State.Commit]), history)
}

// Power is cut before a third of all file operations, keeping a random part of the unsynced blocks.
func TestPowerLossKeepsEveryAcknowledgedBatch(t *testing.T) {
	for seed := range uint64(6) {
		first := buildBatch(1, 10)
		w := &crashWorkload{
			t:       t,
			random:  rand.New(rand.NewPCG(seed, 0)),
			logs:    [][]Entry{nil, first.Entries},
			state:   first.State,
			durable: 1,
		}
		memory := vfs.NewCrashableMem()
		options := buildOptions(memory, "/data/shard")
		options.WatermarkFile = "/watermarks/shard"
		require.NoError(t, Create(t.Context(), options, first))

		options.FileSystem = errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
			if w.random.IntN(3) == 0 {
				crashed := options
				crashed.FileSystem = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * w.random.IntN(3), RNG: w.random})
				w.checkCrashedDisk(crashed)
			}
			return nil
		}))
		for range 3 {
			store, _, err := Open(t.Context(), options)
			require.NoError(t, err)
			for range 15 {
				w.runStep(store)
			}
			require.NoError(t, store.Close())
		}
	}
}

func TestEveryBitFlipBeforeTheLastFrameIsDamage(t *testing.T) {
	memory := vfs.NewCrashableMem()
	store := createStore(t, buildOptions(memory, "/data"), 3)
	lastFrameOffset := int(store.active.offset)
	require.NoError(t, store.Append(t.Context(), buildBatch(4, 100)))
	endOffset := int(store.active.offset)
	require.NoError(t, store.Close())

	for offset := range endOffset {
		damaged := memory.CrashClone(vfs.CrashCloneCfg{})
		data, err := damaged.UnsafeGetFileDataBuffer("/data/" + formatHotName(1))
		require.NoError(t, err)
		data[offset] ^= 1 << (offset % 8)
		contents := readContents(t, buildOptions(damaged, "/data"))
		if offset >= lastFrameOffset {
			require.Equal(t, CauseNone, contents.State.Recovery, "offset %d is in a torn tail", offset)
			require.Len(t, contents.Entries, 3)
			continue
		}
		require.Equal(t, CauseDamaged, contents.State.Recovery, "offset %d", offset)
		require.Less(t, len(contents.Entries), 3)
		require.Equal(
			t,
			contents,
			readContents(t, buildOptions(damaged, "/data")),
			"the intact prefix and the cause must persist",
		)
	}
}

func replaceWithCopy(path string) error {
	return errors.Join(os.CopyFS(path+".copy", os.DirFS(path)), os.RemoveAll(path), os.Rename(path+".copy", path))
}

// runStore opens the directory, updates its watermark, and returns its recovery cause.
func runStore(t *testing.T, options Options) RecoveryCause {
	store, contents, err := Open(t.Context(), options)
	require.NoError(t, err)
	require.NoError(t, store.Append(t.Context(), Batch{State: State{Sequence: 100, Recovery: contents.State.Recovery}}))
	require.NoError(t, errors.Join(store.UpdateWatermark(t.Context()), store.Close()))
	return contents.State.Recovery
}

func TestOnlyTheOperatorDeclaresACopyOfUnknownAgeCurrent(t *testing.T) {
	options := buildOptions(nil, filepath.Join(t.TempDir(), "shard"))
	require.NoError(t, createStore(t, options, 3).Close())
	options.WatermarkFile = options.Directory + ".watermark"
	for range 2 { // The second copy has a watermark, which says nothing of the first.
		require.NoError(t, replaceWithCopy(options.Directory))
		require.Equal(t, CauseCopied, runStore(t, options))
	}
	options.Moved = true
	require.Equal(t, CauseMoved, runStore(t, options))
}

func TestDirectoryThatWasReplacedMeanwhileIsRolledBack(t *testing.T) {
	options := buildOptions(nil, filepath.Join(t.TempDir(), "shard"))
	options.WatermarkFile, options.Moved = options.Directory+".watermark", true
	require.NoError(t, createStore(t, options, 3).Close())
	replacement := options
	replacement.Directory = t.TempDir()
	require.Equal(t, CauseEmpty, runStore(t, replacement))
	require.Equal(t, CauseRolledBack, runStore(t, options))
}

func TestOpenDetectsLostData(t *testing.T) {
	getHotPath := func(path string, number uint64) string { return filepath.Join(path, formatHotName(number)) }
	for name, test := range map[string]struct {
		damage   func(path string, active *hotWriter) error
		expected RecoveryCause
	}{
		"nothing":             {func(string, *hotWriter) error { return nil }, CauseNone},
		"directory removed":   {func(path string, _ *hotWriter) error { return os.RemoveAll(path) }, CauseEmpty},
		"identity removed":    {func(path string, _ *hotWriter) error { return os.Remove(filepath.Join(path, identityName)) }, CauseCopied},
		"first file removed":  {func(path string, _ *hotWriter) error { return os.Remove(getHotPath(path, 1)) }, CauseDamaged},
		"middle file removed": {func(path string, _ *hotWriter) error { return os.Remove(getHotPath(path, 2)) }, CauseDamaged},
		"active file removed": {func(path string, active *hotWriter) error { return os.Remove(getHotPath(path, active.Number)) }, CauseDamaged},
		"active file truncated": {func(path string, active *hotWriter) error {
			return os.Truncate(getHotPath(path, active.Number), active.offset-1)
		}, CauseDamaged},
		"last frame lost, which the watermark recorded": {func(path string, active *hotWriter) error {
			name := getHotPath(path, active.Number)
			return errors.Join(os.Truncate(name, active.offset-1), os.Truncate(name, active.Size))
		}, CauseRolledBack},
		"directory copied": {func(path string, _ *hotWriter) error { return replaceWithCopy(path) }, CauseMoved},
		"directory and watermark copied": {func(path string, _ *hotWriter) error {
			return replaceWithCopy(filepath.Dir(path))
		}, CauseCopied},
		"directory copied to a machine without its watermark": {func(path string, _ *hotWriter) error {
			return errors.Join(replaceWithCopy(path), os.Remove(path+".watermark"))
		}, CauseCopied},
		"watermark removed": {func(path string, _ *hotWriter) error { return os.Remove(path + ".watermark") }, CauseNone},
	} {
		t.Run(name, func(t *testing.T) {
			options := buildOptions(nil, filepath.Join(t.TempDir(), "shard"))
			options.WatermarkFile, options.MaxHotBytes = options.Directory+".watermark", 2<<10
			store := createStore(t, options, 45)
			require.Greater(t, store.active.Number, uint64(2))
			require.NoError(t, store.Close())
			require.NoError(t, test.damage(options.Directory, store.active))
			assert.Equal(t, test.expected, readContents(t, options).State.Recovery)
			assert.Equal(t, test.expected, readContents(t, options).State.Recovery, "the cause must persist")
		})
	}
}

func TestAppendSucceedsAgainAfterErrors(t *testing.T) {
	memory, failSync := vfs.NewCrashableMem(), false
	options := buildOptions(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if failSync && operation.Kind == errorfs.OpFileSyncData {
			return syscall.EIO
		}
		return nil
	})), "/data")
	options.Faults = &Faults{}
	store := createStore(t, options, 1)
	options.Faults.SetFull(true)
	require.ErrorIs(t, store.Append(t.Context(), buildBatch(2, 100)), syscall.ENOSPC)
	options.Faults.SetFull(false)
	failSync = true
	require.ErrorIs(t, store.Append(t.Context(), buildBatch(2, 100)), syscall.EIO)
	failSync = false
	require.NoError(t, store.Append(t.Context(), buildBatch(2, 100), buildBatch(3, 100)))

	contents := readContents(t, buildOptions(memory.CrashClone(vfs.CrashCloneCfg{}), "/data"))
	assert.Len(t, contents.Entries, 3)
	assert.Equal(t, CauseNone, contents.State.Recovery)
}

func TestReleasedFilesAreRecycled(t *testing.T) {
	options := buildOptions(vfs.NewMem(), "/data")
	store := createStore(t, options, 300)
	_, err := store.WriteSnapshot(
		t.Context(),
		SnapshotInfo{Checkpoint: Checkpoint{Index: 290}, Term: 1},
		func(io.Writer) error { return nil },
	)
	require.NoError(t, err)
	require.NoError(t, store.Release(t.Context(), Checkpoint{Index: 290}))
	_, err = options.FileSystem.Stat(store.getPath(recycledNames[0]))
	require.NoError(t, err)
	for index := uint64(301); index <= 500; index++ {
		require.NoError(t, errors.Join(store.Append(t.Context(), buildBatch(index, 100)), store.Maintain(t.Context())))
	}
	_, err = options.FileSystem.Stat(store.getPath(recycledNames[0]))
	require.ErrorIs(t, err, os.ErrNotExist)
	require.NoError(t, store.Close())
	contents := readContents(t, options)
	assert.Len(t, contents.Entries, 210)
	assert.Equal(t, CauseNone, contents.State.Recovery, "old frames in a recycled file are not damage")
}

func TestSnapshotSupersedesAShorterOrConflictingLog(t *testing.T) {
	for _, info := range []SnapshotInfo{{Checkpoint: Checkpoint{Index: 20}, Term: 2}, {Checkpoint: Checkpoint{Index: 7}, Term: 2}} {
		options := buildOptions(vfs.NewMem(), "/data")
		store := createStore(t, options, 5)
		uncommitted := Batch{
			State:   State{Term: 1, Commit: 5},
			Entries: []Entry{{Index: 6, Term: 1}, {Index: 7, Term: 1}, {Index: 8, Term: 1}},
		}
		_, err := store.WriteSnapshot(t.Context(), info, func(io.Writer) error { return nil })
		require.NoError(t, errors.Join(err, store.Append(t.Context(), uncommitted), store.Close()))

		store, contents, err := Open(t.Context(), options)
		require.NoError(t, err)
		assert.Equal(t, State{Term: 2, Commit: info.Index}, contents.State)
		assert.Empty(t, contents.Entries)
		require.NoError(t, errors.Join(store.Append(t.Context(), buildBatch(info.Index+1, 1)), store.Close()))
		assert.Len(t, readContents(t, options).Entries, 1)
	}
}

func TestOpenRefusesLockedDirectory(t *testing.T) {
	options := buildOptions(nil, t.TempDir())
	store := createStore(t, options, 1)
	_, _, err := Open(t.Context(), options)
	require.ErrorContains(t, err, "another process may be using")
	require.NoError(t, store.Close())
}

func openReader(fileSystem vfs.FS, paths []string) (*Reader, error) {
	return mergeDirectories(fileSystem, paths, rejectGaps)
}

func BenchmarkWriteWatermark(b *testing.B) {
	options := Options{Directory: b.TempDir(), Group: 1, Member: 1, WatermarkFile: filepath.Join(b.TempDir(), "watermark")}
	store, _, err := Open(b.Context(), options)
	require.NoError(b, err)
	for b.Loop() {
		require.NoError(b, store.WriteWatermark())
	}
	require.NoError(b, store.Close())
}

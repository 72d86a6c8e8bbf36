package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

var discardLogger = slog.New(slog.DiscardHandler)

// copyFile stands in for mapFile on a file system in memory.
func copyFile(file vfs.File, length int) ([]byte, func() error, error) {
	data := make([]byte, length)
	_, err := file.ReadAt(data, 0)
	return data, func() error { return nil }, err
}

func openArchive(t testing.TB, directory string, fileSystem vfs.FS) *Archive {
	env := environment{fileSystem, copyFile, dropCache, discardLogger}
	if fileSystem == vfs.Default {
		env.mapFile = mapFile
	}
	archive, err := openInEnvironment(directory, env)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, archive.Close()) })
	return archive
}

// newEntry returns the entry of request ID number id. Odd numbers are timestamped.
func newEntry(id int, generationNumber uint64) requestid.Entry {
	return requestid.Entry{Key: protocol.NewRequestKey(protocol.TenantID(id%7), fmt.Append(nil, id)),
		Ticket: protocol.DecisionID(generationNumber), Window: protocol.Window(1000 + generationNumber),
		EmbeddedWindow: protocol.Window(id % 2 * (1000 + id/100)), PromptTokens: uint32(id), Billed: true}
}

// history is the reference model: generation n holds request IDs below 100*(n+1), with repeats.
type history struct {
	tables    []*requestid.Table
	retention protocol.Window
}

func newHistory(generationCount int, retention protocol.Window) *history {
	random, result := rand.New(rand.NewPCG(1, 2)), &history{retention: retention}
	for number := 1; number <= generationCount; number++ {
		table := requestid.NewTable(0)
		for range 200 {
			entry := newEntry(max(0, 100*(number+1)-1-random.IntN(800)), uint64(number))
			entry.BodyHash = random.Uint64()
			table.Put(&entry)
		}
		result.tables = append(result.tables, table)
	}
	return result
}

func (h *history) getWatermark(number uint64) protocol.Window {
	return protocol.Window(1000+number) - h.retention
}

func (h *history) addThrough(archive *Archive, last uint64) {
	for number := uint64(1); number <= last; number++ {
		archive.Add(number, h.tables[number-1], h.getWatermark(number))
	}
}

// addAsSeparateRuns waits for each generation before it adds the next, so that none are combined.
func (h *history) addAsSeparateRuns(t *testing.T, archive *Archive, last uint64) {
	for number := archive.GetGeneration(); number < last; number++ {
		require.NoError(t, archive.Sync(number))
		h.addThrough(archive, number+1)
	}
}

func (h *history) lookupAll(
	archive *Archive,
	withEmbedded bool,
) ([]protocol.RequestKey, []requestid.Entry, uint64, error) {
	count := 100 * (len(h.tables) + 2)
	keys := make([]protocol.RequestKey, count)
	embedded := make([]protocol.Window, count)
	entries := make([]requestid.Entry, count)
	for id := range count {
		entry := newEntry(id, 0)
		keys[id] = entry.Key
		if withEmbedded {
			embedded[id] = entry.EmbeddedWindow
		}
	}
	latest, err := archive.Lookup(keys, embedded, entries)
	return keys, entries, latest, err
}

func (h *history) requireContent(t *testing.T, archive *Archive, expectedGeneration uint64) {
	t.Helper()
	for _, withEmbedded := range []bool{false, true} {
		keys, entries, latest, err := h.lookupAll(archive, withEmbedded)
		require.NoError(t, err)
		require.Equal(t, expectedGeneration, latest)
		for id, key := range keys {
			var expected requestid.Entry
			for _, table := range h.tables[:latest] {
				if entry := table.Get(key); entry != nil && getExpiryWindow(entry) > h.getWatermark(latest) {
					expected = *entry
				}
			}
			if expected != entries[id] {
				require.Equal(t, expected, entries[id], "request ID %d at generation %d", id, latest)
			}
		}
	}
}

func TestLookupMatchesModelWhileRunsMergeAndExpire(t *testing.T) {
	fileSystem := vfs.NewMem()
	model, archive := newHistory(90, 40), openArchive(t, "ids", fileSystem)
	for number := uint64(3); number <= 90; number += 3 {
		model.addAsSeparateRuns(t, archive, number)
		model.requireContent(t, archive, number)
		require.NoError(t, archive.Sync(number))
		archive.store.merges.Wait()
	}
	model.requireContent(t, archive, 90)
	paths, err := fileSystem.List("ids/" + currentName)
	require.NoError(t, err)
	require.Len(t, paths, 1+5+2, "the manifest, 5 merged runs of the retention period and 2 generations")
}

func TestMergeOfMergedRunsKeepsTheLatestEntries(t *testing.T) {
	model := newHistory(mergeFanIn*mergeFanIn, 900)
	archive := openArchive(t, t.TempDir(), vfs.NewMem())
	model.addAsSeparateRuns(t, archive, mergeFanIn*mergeFanIn)
	require.NoError(t, archive.Sync(mergeFanIn*mergeFanIn))
	archive.store.merges.Wait()
	require.Len(t, archive.store.runs, 1)
	model.requireContent(t, archive, mergeFanIn*mergeFanIn)
}

func TestCrashAtEachWriteKeepsSyncedGenerations(t *testing.T) {
	type crash struct {
		fileSystem *vfs.MemFS
		synced     uint64
	}
	model := newHistory(12, 100)
	random := rand.New(rand.NewPCG(3, 4))
	memory := vfs.NewCrashableMem()
	var mutex sync.Mutex
	var crashes []crash
	var synced atomic.Uint64
	archive := openArchive(t, "ids", errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if number := synced.Load(); operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			crashes = append(
				crashes,
				crash{memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(100), RNG: random}), number},
			)
		}
		return nil
	})))
	for number := uint64(1); number <= 9; number++ {
		model.addThrough(archive, number)
		require.NoError(t, archive.Sync(number))
		synced.Store(number)
	}
	archive.store.merges.Wait()
	source := openArchive(t, "ids", vfs.NewMem())
	model.addThrough(source, 11)
	var export bytes.Buffer
	require.NoError(t, source.Export(&export))
	require.NoError(t, archive.Import(&export))
	synced.Store(11)
	model.addThrough(archive, 12)
	require.NoError(t, errors.Join(archive.Sync(12), archive.Close()))

	require.Greater(t, len(crashes), 100)
	for _, crashed := range crashes {
		reopened := openArchive(t, "ids", crashed.fileSystem)
		require.GreaterOrEqual(t, reopened.GetGeneration(), crashed.synced)
		model.requireContent(t, reopened, reopened.GetGeneration())
	}
}

func TestFullDiskDelaysSync(t *testing.T) {
	var full atomic.Bool
	var refusedCount atomic.Int64
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if full.Load() && (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) {
			refusedCount.Add(1)
			return syscall.ENOSPC
		}
		return nil
	}))
	model, archive := newHistory(6, 100), openArchive(t, "ids", fileSystem)
	for _, last := range []uint64{2, 6} { // The first failure is the manifest's, the second a run's.
		refusedCount.Store(0)
		full.Store(true)
		model.addThrough(archive, last)
		require.Eventually(t, func() bool { return refusedCount.Load() > 0 }, time.Minute, time.Millisecond)
		model.requireContent(t, archive, last)
		full.Store(false)
		require.NoError(t, archive.Sync(last))
		model.requireContent(t, archive, last)
	}
}

func TestSmallGenerationsDoNotWaitForASlowDisk(t *testing.T) {
	var disk sync.RWMutex
	model, archive := newHistory(
		40,
		100,
	), openArchive(
		t,
		"ids",
		errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
			disk.RLock()
			defer disk.RUnlock()
			return nil
		})),
	)
	disk.Lock()
	model.addThrough(archive, 40)
	disk.Unlock()
	require.NoError(t, archive.Sync(40))
	require.LessOrEqual(t, len(archive.store.runs), 2)
	model.requireContent(t, archive, 40)
}

func TestTruncationUnderTheMappingIsAnError(t *testing.T) {
	model, archive := newHistory(1, 100), openArchive(t, t.TempDir(), vfs.Default)
	model.addThrough(archive, 1)
	require.NoError(t, archive.Sync(1))
	require.NoError(t, os.Truncate(archive.store.getPath(archive.store.runs[0].getName()), 0))
	_, _, _, err := model.lookupAll(archive, false)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestDamageIsAnErrorAndImportRepairsIt(t *testing.T) {
	model, healthy := newHistory(8, 100), openArchive(t, t.TempDir(), vfs.Default)
	model.addThrough(healthy, 8)
	var export bytes.Buffer
	require.NoError(t, healthy.Export(&export))

	for name, damage := range map[string]func(path string, data []byte) error{
		"deleted":   func(path string, _ []byte) error { return os.Remove(path) },
		"truncated": func(path string, data []byte) error { return os.WriteFile(path, data[:len(data)/2], 0o600) },
		"no manifest": func(path string, _ []byte) error {
			return os.RemoveAll(filepath.Join(filepath.Dir(path), manifestName))
		},
		"zeroed filter": func(path string, data []byte) error {
			clear(data[:lineBytes])
			return os.WriteFile(path, data, 0o600)
		},
		"bit flip": func(path string, data []byte) error {
			data[len(data)/2] ^= 1
			return os.WriteFile(path, data, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			archive := openArchive(t, directory, vfs.Default)
			require.NoError(t, archive.Import(bytes.NewReader(export.Bytes())))
			require.NoError(t, archive.Close())
			paths, err := filepath.Glob(filepath.Join(directory, currentName, "*"+runSuffix))
			require.NoError(t, err)
			for _, path := range paths {
				data, err := os.ReadFile(path)
				require.NoError(t, err)
				require.NoError(t, damage(path, data))
			}
			archive = openArchive(t, directory, vfs.Default)
			_, _, _, err = model.lookupAll(archive, false)
			require.ErrorIs(t, err, ErrDamaged)
			require.ErrorIs(t, archive.Export(&bytes.Buffer{}), ErrDamaged)
			require.NoError(t, archive.Import(bytes.NewReader(export.Bytes())))
			model.requireContent(t, archive, 8)
		})
	}
}

func TestTruncatedImportChangesNothing(t *testing.T) {
	model := newHistory(5, 100)
	source, target := openArchive(t, "ids", vfs.NewMem()), openArchive(t, "ids", vfs.NewMem())
	model.addThrough(source, 5)
	model.addThrough(target, 2)
	var export bytes.Buffer
	require.NoError(t, source.Export(&export))
	for length := 0; length < export.Len()-1024; length += 512 {
		require.Error(t, target.Import(bytes.NewReader(export.Bytes()[:length])), "length %d", length)
	}
	model.requireContent(t, target, 2)
}

func TestGenerationGapIsDamage(t *testing.T) {
	archive := openArchive(t, "ids", vfs.NewMem())
	archive.Add(2, requestid.NewTable(0), 0)
	require.ErrorIs(t, archive.Sync(0), ErrDamaged)
}

func TestOpenRefusesNewerFormatAndSecondUser(t *testing.T) {
	directory := t.TempDir()
	archive := openArchive(t, directory, vfs.Default)
	_, err := Open(directory, discardLogger)
	require.ErrorContains(t, err, "cannot lock")
	require.NoError(t, archive.Close())
	data := []byte{formatVersion + 1}
	data = binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, checksumTable))
	require.NoError(t, os.WriteFile(filepath.Join(directory, currentName, manifestName), data, 0o600))
	_, err = Open(directory, discardLogger)
	require.ErrorIs(t, err, errUnsupportedFormat)
}

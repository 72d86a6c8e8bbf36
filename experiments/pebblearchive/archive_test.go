package pebblearchive

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

var discardLogger = slog.New(slog.DiscardHandler)

func openArchive(t testing.TB, directory string, fileSystem vfs.FS) *Archive {
	archive, err := openWithFileSystem(directory, discardLogger, fileSystem)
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

func TestLookupMatchesModelAndPartitionsExpire(t *testing.T) {
	model, archive := newHistory(60, 12), openArchive(t, "ids", vfs.NewMem())
	for number := uint64(1); number <= 60; number++ {
		model.addThrough(archive, number)
		if number%3 == 0 {
			require.NoError(t, archive.Sync(number))
		}
		model.requireContent(t, archive, number)
	}
	partitions := *archive.store.partitions.Load()
	require.LessOrEqual(t, len(partitions), partitionsPerRetention+2)
	require.Greater(t, partitions[0].number, uint32(1))
	require.NoError(t, archive.store.readPartitions())
	require.Equal(t, partitions, *archive.store.partitions.Load(), "expired partitions must leave the disk")
}

func TestCrashKeepsSyncedGenerations(t *testing.T) {
	model, random := newHistory(30, 10), rand.New(rand.NewPCG(3, 4))
	fileSystem := vfs.NewCrashableMem()
	for synced := uint64(2); synced < 25; synced += 3 {
		archive := openArchive(t, "ids", fileSystem)
		require.GreaterOrEqual(t, archive.GetGeneration()+3, synced)
		model.requireContent(t, archive, archive.GetGeneration())
		model.addThrough(archive, synced)
		require.NoError(t, archive.Sync(synced))
		model.addThrough(archive, synced+5)
		fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(100), RNG: random})
	}
}

func TestFullDiskDelaysSync(t *testing.T) {
	var full atomic.Bool
	var refusedCount atomic.Int64
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		// Once the disk is no longer full, every other write still fails, the manifest's included.
		if (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpCreate) && refusedCount.Load() >= 0 {
			if count := refusedCount.Add(1); full.Load() || count%2 == 0 {
				return syscall.ENOSPC
			}
		}
		return nil
	}))
	refusedCount.Store(-1)
	model, archive := newHistory(6, 100), openArchive(t, "ids", fileSystem)
	full.Store(true)
	refusedCount.Store(0)
	model.addThrough(archive, 6)
	require.Eventually(t, func() bool { return refusedCount.Load() > 1 }, time.Minute, time.Millisecond)
	model.requireContent(t, archive, 6)
	full.Store(false)
	require.NoError(t, archive.Sync(6))
	model.requireContent(t, archive, 6)
}

func TestDamageIsAnErrorAndImportRepairsIt(t *testing.T) {
	model, healthy := newHistory(8, 100), openArchive(t, t.TempDir(), vfs.Default)
	model.addThrough(healthy, 8)
	var export bytes.Buffer
	require.NoError(t, healthy.Export(&export))

	for name, damage := range map[string]func(path string, data []byte) error{
		"deleted":   func(path string, _ []byte) error { return os.Remove(path) },
		"truncated": func(path string, data []byte) error { return os.WriteFile(path, data[:len(data)/2], 0o600) },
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
			paths, err := filepath.Glob(filepath.Join(directory, currentName, "*.sst"))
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
	require.ErrorIs(t, err, errLocked)
	require.NoError(t, archive.store.database.RatchetFormatMajorVersion(pebble.FormatNewest))
	require.NoError(t, archive.Close())
	_, err = Open(directory, discardLogger)
	require.ErrorIs(t, err, errUnsupportedFormat)
}

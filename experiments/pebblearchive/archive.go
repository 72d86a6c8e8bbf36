// Package pebblearchive is the request ID archive on a Pebble database. It takes several times
// the CPU time of internal/storage/requestid/archive; see journal/request-id-store.md.
//
// Generations are collected in memory and ingested as sorted tables. The archive
// has no write-ahead log: after a crash it reopens at an earlier generation, and
// the shard's log adds the later ones again. A snapshot of the ledger therefore
// calls Sync first.
package pebblearchive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

const (
	// ingestGenerations is the count of generations in one ingest, unless Sync asks earlier.
	ingestGenerations = 4
	// maxPendingGenerations is the count of unwritten generations at which Add blocks.
	maxPendingGenerations = 12
	// retainedGenerations is the count of written generations that stay in memory,
	// so that a recently created time-ordered ID needs no disk lookup.
	retainedGenerations = 4
)

var (
	// ErrDamaged reports that the archive cannot tell whether it holds a request ID.
	// It is permanent until Import replaces the content.
	ErrDamaged = errors.New("request ID archive is damaged")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("request ID archive is closed")
)

// generation is one evicted table.
type generation struct {
	number       uint64
	table        *requestid.Table
	pruneThrough protocol.Window
}

// Archive is the request ID archive of one shard replica.
type Archive struct {
	directory  string
	logger     *slog.Logger
	fileSystem vfs.FS

	// storeMutex is held exclusively to replace or close store. It precedes mutex.
	storeMutex sync.RWMutex
	store      *store // nil if the directory could not be opened
	stopWriter func() // cancels the writer and waits for it

	mutex   sync.Mutex // protects the fields below
	changed sync.Cond
	err     error
	// recent are the generations in memory, oldest first; those above durable are unwritten.
	// The slice is replaced, never modified.
	recent                         []generation
	latest, durable, syncRequested uint64
	pruneThrough                   protocol.Window
	// A generation that is only on disk may hold a timestamped ID of a window only if the
	// window is in diskWindows or at most openedEmbedded.
	diskWindows    map[protocol.Window]struct{}
	openedEmbedded protocol.Window

	probes []probe // Lookup's buffer
}

// Open opens or creates the archive in directory. Damaged content is not an error
// of Open: Generation is then 0, and other calls return ErrDamaged until Import.
func Open(directory string, logger *slog.Logger) (*Archive, error) {
	return openWithFileSystem(directory, logger, vfs.Default)
}

func openWithFileSystem(directory string, logger *slog.Logger, fileSystem vfs.FS) (*Archive, error) {
	archive := &Archive{directory: directory, logger: logger, fileSystem: fileSystem}
	archive.changed.L = &archive.mutex
	if err := archive.start(); err != nil {
		return nil, fmt.Errorf("open request ID archive %s: %w", directory, err)
	}
	if err := archive.removeTemporaries(); err != nil {
		return nil, errors.Join(err, archive.Close())
	}
	return archive, nil
}

// start opens the store and starts its writer. The caller has exclusive use of store.
func (a *Archive) start() error {
	a.stopWriter = func() {}
	if err := a.finishImport(); err != nil {
		return err
	}
	a.mutex.Lock()
	a.err = nil
	a.recent = nil
	a.diskWindows = map[protocol.Window]struct{}{}
	a.latest = 0
	a.durable = 0
	a.syncRequested = 0
	a.mutex.Unlock()

	ctx, cancel := context.WithCancel(context.Background())
	opened, err := openStore(ctx, a.fileSystem, a.getPath(currentName), a.logger, a.markDamaged)
	if err != nil {
		cancel()
		a.markDamaged(err)
		if isDamage(err) {
			return nil
		}
		return err
	}
	state := opened.getState()
	a.mutex.Lock()
	a.latest = state.generation
	a.durable = state.generation
	a.pruneThrough = state.pruneThrough
	a.openedEmbedded = state.lastEmbedded
	a.mutex.Unlock()

	var writer sync.WaitGroup
	writer.Go(func() { a.runWriter(ctx, opened) })
	a.store = opened
	a.stopWriter = func() {
		a.mutex.Lock()
		cancel()
		a.changed.Broadcast()
		a.mutex.Unlock()
		writer.Wait()
	}
	return nil
}

// stop ends the writer and closes the store. The caller holds storeMutex exclusively.
func (a *Archive) stop() error {
	a.stopWriter()
	if a.store == nil {
		return nil
	}
	closing := a.store
	a.store = nil
	return closing.database.Close()
}

func (a *Archive) getPath(name string) string { return a.fileSystem.PathJoin(a.directory, name) }

func (a *Archive) markDamaged(cause error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.markDamagedLocked(cause)
}

func (a *Archive) markDamagedLocked(cause error) {
	if a.err == nil {
		a.err, a.recent = fmt.Errorf("%w: %s: %w", ErrDamaged, a.directory, cause), nil
		a.logger.Error("request ID archive is damaged", "directory", a.directory, "error", cause)
		a.changed.Broadcast()
	}
}

// Add appends the next generation, numbered from 1; table must not change afterwards.
// It ignores a generation that the archive has, and blocks while too many are
// unwritten. A gap in the numbers makes the archive damaged.
func (a *Archive) Add(number uint64, table *requestid.Table, pruneThrough protocol.Window) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for a.err == nil && number > a.latest && a.latest-a.durable >= maxPendingGenerations {
		a.changed.Wait()
	}
	switch {
	case a.err != nil || number <= a.latest:
	case number > a.latest+1:
		a.markDamagedLocked(fmt.Errorf("generations %d to %d are missing", a.latest+1, number-1))
	default:
		a.latest, a.pruneThrough = number, max(a.pruneThrough, pruneThrough)
		a.recent = append(slices.Clip(a.recent), generation{number, table, a.pruneThrough})
		a.changed.Broadcast()
	}
}

// GetGeneration returns the latest generation that was added, durable or not.
func (a *Archive) GetGeneration() uint64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.latest
}

// Err returns ErrDamaged or ErrClosed if the archive cannot be used, and otherwise nil.
func (a *Archive) Err() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.err
}

// Sync waits until all generations up to number are durable.
func (a *Archive) Sync(number uint64) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for a.err == nil && a.durable < number {
		if number > a.latest {
			return fmt.Errorf("sync request ID archive: generation %d is above the latest, %d", number, a.latest)
		}
		a.syncRequested = max(a.syncRequested, number)
		a.changed.Broadcast()
		a.changed.Wait()
	}
	return a.err
}

// Close releases the archive without writing pending generations. Blocked calls return.
func (a *Archive) Close() error {
	a.mutex.Lock()
	a.err = ErrClosed
	a.changed.Broadcast()
	a.mutex.Unlock()
	a.storeMutex.Lock()
	defer a.storeMutex.Unlock()
	return a.stop()
}

func (a *Archive) runWriter(ctx context.Context, target *store) {
	for {
		pending := a.waitForPending(ctx)
		if pending == nil {
			return
		}
		if err := target.ingest(ctx, pending); err != nil {
			if ctx.Err() == nil {
				a.markDamaged(err)
			}
			return
		}
		a.markDurable(pending[len(pending)-1].number)
	}
}

// waitForPending returns the next generations to write, or nil when the writer must stop.
func (a *Archive) waitForPending(ctx context.Context) []generation {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for ; ctx.Err() == nil && a.err == nil; a.changed.Wait() {
		if count := int(a.latest - a.durable); count >= ingestGenerations || a.syncRequested > a.durable {
			return a.recent[len(a.recent)-count:]
		}
	}
	return nil
}

// markDurable records a finished ingest and releases the generations that need not stay in memory.
func (a *Archive) markDurable(number uint64) {
	a.mutex.Lock()
	recent := a.recent
	a.mutex.Unlock()
	releasedCount, windows := 0, map[protocol.Window]struct{}{}
	for ; releasedCount < len(recent) && recent[releasedCount].number+retainedGenerations <= number; releasedCount++ {
		entries, previous := recent[releasedCount].table.CopyEntries(), protocol.Window(0)
		for index := range entries {
			if window := entries[index].EmbeddedWindow; window != previous {
				windows[window], previous = struct{}{}, window
			}
		}
	}

	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.err != nil {
		return
	}
	a.durable, a.recent = number, slices.Clone(a.recent[releasedCount:])
	maps.Copy(a.diskWindows, windows)
	maps.DeleteFunc(a.diskWindows, func(window protocol.Window, _ struct{}) bool { return window <= a.pruneThrough })
	a.changed.Broadcast()
}

// Package archive keeps the evicted generations of request IDs on disk.
//
// Each generation becomes an immutable run with a Bloom filter (run.go). Runs of
// similar size are merged in the background, and deleted whole when they expire
// (store.go). The archive has no write-ahead log: after a crash it reopens at an
// earlier generation, and the shard's log adds the later ones again. A snapshot of
// the ledger therefore calls Sync first.
package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

const (
	// maxPendingGenerations is the count of unwritten generations at which Add blocks. Small ones may
	// reach maxCombinedGenerations instead.
	maxPendingGenerations = 8
	// Up to maxCombinedGenerations with maxCombinedEntries in all are written as one run, so that
	// the rate of small generations is not limited by the disk's sync latency.
	maxCombinedGenerations = 1024
	maxCombinedEntries     = 1 << 16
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
	environment
	directory string

	// storeMutex is held exclusively to replace or close store. It precedes mutex.
	storeMutex sync.RWMutex
	store      *store // nil if the directory could not be opened
	stopWriter func() // cancels the writer and waits for it
	lock       io.Closer
	batch      lookupBatch // Lookup's buffers
	// pendingReads is held while Lookup reads the pending tables. It precedes mutex.
	pendingReads    sync.Mutex
	written         atomic.Pointer[requestid.Table] // for TakeWrittenTable
	hasLookupFailed atomic.Bool
	isUnreadable    atomic.Bool

	mutex   sync.Mutex // protects the fields below
	changed sync.Cond
	err     error
	// pending are the generations above durable, oldest first. The slice is replaced, never modified.
	pending           []generation
	latest, durable   uint64
	pruneThrough      protocol.Window
	failingWriteCount int  // the writes that are being retried
	isImporting       bool // Import is replacing store
}

// Open opens or creates the archive in directory. Damaged content is not an error
// of Open: GetGeneration then returns 0, and other calls return ErrDamaged until Import.
func Open(directory string, logger *slog.Logger) (*Archive, error) {
	archive, err := openInEnvironment(directory, environment{vfs.Default, mapFile, dropCache, logger})
	if err != nil {
		return nil, fmt.Errorf("open request ID archive %s: %w", directory, err)
	}
	return archive, nil
}

func openInEnvironment(directory string, env environment) (_ *Archive, err error) {
	archive := &Archive{environment: env, directory: directory, stopWriter: func() {}}
	archive.changed.L = &archive.mutex
	if err := env.fileSystem.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	if archive.lock, err = env.fileSystem.Lock(archive.getPath(lockName)); err != nil {
		return nil, fmt.Errorf("cannot lock the directory: %w", err)
	}
	if err := errors.Join(
		atomicfile.SyncDirectory(env.fileSystem, env.fileSystem.PathDir(directory)),
		archive.removeTemporaries(),
		archive.start(),
	); err != nil {
		return nil, errors.Join(err, archive.Close())
	}
	return archive, nil
}

// start opens the store and starts its writer. The caller has exclusive use of store.
func (a *Archive) start() error {
	if err := a.prepareCurrent(); err != nil {
		return err
	}
	opened, err := openStore(a.environment, a.getPath(currentName), a.markDamaged)
	if err != nil && !isDamage(err) {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !errors.Is(a.err, ErrClosed) {
		a.err = nil
		a.pending = nil
		a.latest = 0
		a.durable = 0
	}
	if err != nil {
		a.markDamagedLocked(err)
		return nil
	}
	opened.onRetry, opened.onPostpone = a.addFailingWrites, a.recordReadError
	a.latest = opened.manifest.generation
	a.durable = opened.manifest.generation
	a.pruneThrough = opened.manifest.pruneThrough
	a.changed.Broadcast()

	ctx, cancel := context.WithCancel(context.Background())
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
	return closing.close()
}

func (a *Archive) getPath(name string) string { return a.fileSystem.PathJoin(a.directory, name) }

func (a *Archive) markDamaged(cause error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.markDamagedLocked(cause)
}

func (a *Archive) markDamagedLocked(cause error) {
	if a.err == nil {
		a.err, a.pending = fmt.Errorf("%w: %s: %w", ErrDamaged, a.directory, cause), nil
		a.logger.Error("request ID archive is damaged", "directory", a.directory, "error", cause)
		a.changed.Broadcast()
	}
}

// Add appends the next generation, numbered from 1; table must not change until TakeWrittenTable returns it.
// It ignores a generation that the archive has, and blocks while too many are
// unwritten. A gap in the numbers makes the archive damaged.
func (a *Archive) Add(number uint64, table *requestid.Table, pruneThrough protocol.Window) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for a.err == nil && number > a.latest && (a.isImporting || a.isBacklogFull()) {
		a.changed.Wait()
	}
	switch {
	case a.err != nil || number <= a.latest:
	case number > a.latest+1:
		a.markDamagedLocked(fmt.Errorf("generations %d to %d are missing", a.latest+1, number-1))
	default:
		a.latest, a.pruneThrough = number, max(a.pruneThrough, pruneThrough)
		a.pending = append(slices.Clip(a.pending), generation{number, table, a.pruneThrough})
		a.changed.Broadcast()
	}
}

func (a *Archive) isBacklogFull() bool {
	return len(a.pending) >= maxPendingGenerations && countCombinable(a.pending) < len(a.pending)
}

// countCombinable returns how many of the first generations, at least 1, make one run.
func countCombinable(generations []generation) int {
	entryCount := 0
	for index, next := range generations {
		entryCount += next.table.Len()
		if index == maxCombinedGenerations || index > 0 && entryCount > maxCombinedEntries {
			return index
		}
	}
	return len(generations)
}

// combineGenerations returns the last generation, with the latest entries of all.
func combineGenerations(generations []generation) generation {
	combined := generations[len(generations)-1]
	if len(generations) > 1 {
		combined.table = requestid.NewTable(0)
		for _, next := range generations {
			for _, entry := range next.table.CopyEntries() {
				combined.table.Put(&entry)
			}
		}
	}
	return combined
}

// Rewind makes number the latest generation, so that Add stores the later ones again. It must precede the first
// Add and Import.
//
// A generation's number does not identify its content: after a log is cut or restored, the archive may have
// generations that the new history numbers again. Their entries stay until they expire, behind any that are added,
// and the ledger ignores their tickets (ledgerstate.State.IsSkipped).
func (a *Archive) Rewind(number uint64) {
	a.storeMutex.Lock()
	defer a.storeMutex.Unlock()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.err == nil && number < a.latest {
		a.latest, a.durable, a.store.manifest.generation = number, number, number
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
func (a *Archive) Sync(number uint64) error { return a.waitUntilDurable(number, true) }

// TrySync is Sync, but fails instead of waiting for a write that is being retried.
func (a *Archive) TrySync(number uint64) error { return a.waitUntilDurable(number, false) }

func (a *Archive) waitUntilDurable(number uint64, awaitsRetries bool) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for a.err == nil && a.durable < number {
		if number > a.latest {
			return fmt.Errorf("sync request ID archive: generation %d is above the latest, %d", number, a.latest)
		}
		if a.failingWriteCount > 0 && !awaitsRetries {
			return fmt.Errorf("sync request ID archive: the write of generation %d is being retried", a.durable+1)
		}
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
	err := a.stop()
	if a.lock != nil {
		err, a.lock = errors.Join(err, a.lock.Close()), nil
	}
	return err
}

func (a *Archive) runWriter(ctx context.Context, target *store) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for ctx.Err() == nil && a.err == nil {
		if len(a.pending) == 0 {
			a.changed.Wait()
			continue
		}
		taken := a.pending[:countCombinable(a.pending)]
		a.mutex.Unlock()
		next := combineGenerations(taken)
		err := target.ingest(ctx, next)
		a.mutex.Lock()
		if err != nil && ctx.Err() == nil {
			a.markDamagedLocked(err)
		} else if err == nil && a.err == nil {
			a.durable, a.pending = next.number, slices.Clone(a.pending[len(taken):])
			a.changed.Broadcast()
			a.mutex.Unlock()
			a.pendingReads.Lock() // An earlier Lookup may still read the table.
			a.written.Store(taken[0].table)
			a.pendingReads.Unlock()
			a.mutex.Lock()
		}
	}
}

// TakeWrittenTable returns a table from Add that the archive no longer reads, for reuse, or nil.
func (a *Archive) TakeWrittenTable() *requestid.Table { return a.written.Swap(nil) }

// lookUpPending searches the unwritten generations. It returns the latest generation and the prune watermark.
func (a *Archive) lookUpPending(
	keys []protocol.RequestKey,
	entries []requestid.Entry,
) (uint64, protocol.Window, error) {
	a.pendingReads.Lock()
	defer a.pendingReads.Unlock()
	a.mutex.Lock()
	pending := a.pending
	latest := a.latest
	pruneThrough := a.pruneThrough
	err := a.err
	a.mutex.Unlock()
	for _, unwritten := range slices.Backward(pending) {
		unwritten.table.FillMissing(keys, entries)
	}
	return latest, pruneThrough, err
}

// Lookup sets entries[i] to the latest entry with keys[i], or to the zero Entry, over all
// generations up to the returned one. An entry behind the prune watermark is absent.
// embedded[i] is the creation time that the request ID carries, or 0 if it has none or
// the caller does not know it. Only one goroutine may call Lookup. After an error other than
// ErrDamaged and ErrClosed, the call can be repeated.
func (a *Archive) Lookup(
	keys []protocol.RequestKey,
	embedded []protocol.Window,
	entries []requestid.Entry,
) (uint64, error) {
	a.storeMutex.RLock()
	defer a.storeMutex.RUnlock()
	entries = entries[:len(keys)]
	clear(entries)
	latest, pruneThrough, err := a.lookUpPending(keys, entries)
	if err != nil {
		return 0, err
	}
	// An ingest that finishes meanwhile may add entries above latest. They are committed too.
	a.batch.keys = keys
	a.batch.embedded = embedded
	a.batch.entries = entries
	err = a.store.lookup(&a.batch)
	a.hasLookupFailed.Store(err != nil)
	a.recordReadError(err)
	if isDamage(err) {
		a.markDamaged(err)
		return 0, a.Err()
	} else if err != nil {
		return 0, err
	}
	for index := range entries {
		if entry := &entries[index]; entry.Ticket != 0 && getExpiryWindow(entry) <= pruneThrough {
			*entry = requestid.Entry{}
		}
	}
	return latest, nil
}

// getExpiryWindow returns the lowest prune watermark at which entry is forgotten.
func getExpiryWindow(entry *requestid.Entry) protocol.Window {
	return max(entry.Window, entry.EmbeddedWindow)
}

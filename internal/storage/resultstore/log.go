package resultstore

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// CheckpointInterval is the time between two calls of Log.Checkpoint.
	CheckpointInterval = 5 * time.Second
	// A batch starts syncInterval after the previous one, or once it has fullBatchCount results.
	syncInterval   = 10 * time.Millisecond
	fullBatchCount = 16
	// maxSegmentBytes is the size from which results are written as objects, until the next segment begins.
	maxSegmentBytes = 64 << 20
)

// errLogUnavailable says that the Log is closed or its segment is full.
var errLogUnavailable = errors.New("the result log accepts no write")

// Log is a write-ahead log for a Store that is a directory. Concurrent writes of small results share one append and
// one sync, and a result becomes an object only if it outlasts two calls of Checkpoint. Several processes can each have
// a Log for one Store. It is safe for concurrent use.
type Log struct {
	store *Store
	// isBatchFull ends the wait for syncInterval.
	isBatchFull chan struct{}
	// checkpointMutex serializes Checkpoint and Close, and recoveryMutex the calls of Recover.
	checkpointMutex, recoveryMutex sync.Mutex

	appendMutex sync.Mutex // protects the fields of this group, and is held during a sync
	active      *segment
	sealed      []*segment
	isClosed    bool

	mutex      sync.Mutex // protects the fields below
	pending    *batch
	isFlushing bool
	positions  map[Name]position
	// ownFiles has the file names of active and sealed.
	ownFiles map[string]bool
}

type position struct {
	segment *segment
	offset  int64
}

type batch struct {
	records []byte
	offsets map[Name]int64
	// done is closed once err is set.
	done chan struct{}
	err  error
}

// NewLog does no I/O.
func NewLog(store *Store) *Log {
	return &Log{store: store, isBatchFull: make(chan struct{}, 1), positions: map[Name]position{},
		ownFiles: map[string]bool{}}
}

// Write returns once output is durable. Store.Read finds it after its checkpoint, or another Log's Recover.
func (l *Log) Write(ctx context.Context, name Name, output Output) error {
	if len(output.Blocks) > 1 {
		return l.store.Write(ctx, name, output)
	}
	joined := l.addToBatch(record{name, output})
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-joined.done:
	}
	if errors.Is(joined.err, errLogUnavailable) || errors.Is(joined.err, errClaimed) {
		return l.store.Write(ctx, name, output)
	}
	return joined.err
}

func (l *Log) addToBatch(added record) *batch {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pending == nil {
		l.pending = &batch{offsets: map[Name]int64{}, done: make(chan struct{})}
	}
	if _, isRetry := l.pending.offsets[added.name]; !isRetry {
		l.pending.offsets[added.name] = int64(len(l.pending.records))
		l.pending.records = appendRecord(l.pending.records, l.store.owner, added)
	}
	if len(l.pending.offsets) == fullBatchCount {
		select {
		case l.isBatchFull <- struct{}{}:
		default:
		}
	}
	if !l.isFlushing {
		l.isFlushing = true
		go l.flushBatches()
	}
	return l.pending
}

func (l *Log) flushBatches() {
	for taken := l.takeBatch(); taken != nil; taken = l.takeBatch() {
		interval := time.After(syncInterval)
		taken.err = l.appendBatch(taken)
		close(taken.done)
		select {
		case <-interval:
		case <-l.isBatchFull:
		}
	}
}

func (l *Log) takeBatch() *batch {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	taken := l.pending
	l.pending, l.isFlushing = nil, taken != nil
	return taken
}

func (l *Log) appendBatch(taken *batch) (err error) {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	if l.isClosed || l.active != nil && l.active.usedBytes >= maxSegmentBytes {
		return errLogUnavailable
	}
	if l.active == nil {
		if l.active, err = l.store.createSegment(context.Background()); err != nil {
			return err
		}
		l.mutex.Lock()
		l.ownFiles[filepath.Base(l.active.path)] = true
		l.mutex.Unlock()
	}
	start, err := l.active.appendDurably(taken.records)
	if err != nil {
		if errors.Is(err, errClaimed) {
			l.sealLocked()
		}
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for name, offset := range taken.offsets {
		l.positions[name] = position{l.active, start + offset}
	}
	return nil
}

func (l *Log) sealLocked() {
	if l.active != nil {
		l.active, l.sealed = nil, append(l.sealed, l.active)
	}
}

// Remove tolerates a missing result. As with Store.Remove, a power loss can undo it.
func (l *Log) Remove(ctx context.Context, name Name) error {
	l.mutex.Lock()
	logged, isLogged := l.positions[name]
	delete(l.positions, name)
	l.mutex.Unlock()
	return runActionWithinDeadline(ctx, l.store, func() error {
		if isLogged {
			if mayHaveObject, err := logged.segment.removeRecord(logged.offset); !mayHaveObject {
				return err
			}
		}
		return l.store.removeObject(ctx, name.String())
	})
}

// Checkpoint turns the results that were logged before the previous call into objects, and begins a new segment.
func (l *Log) Checkpoint(ctx context.Context) error {
	l.checkpointMutex.Lock()
	defer l.checkpointMutex.Unlock()
	if err := l.checkpointSealedSegments(ctx, false); err != nil {
		return err // The active segment stays, so that maxSegmentBytes bounds the log.
	}
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	l.sealLocked()
	return nil
}

// Close turns all logged results into objects, as are those of later writes. After an error, such as the end of ctx,
// the remaining segments are left to another Log's Recover.
func (l *Log) Close(ctx context.Context) error {
	l.appendMutex.Lock()
	l.isClosed = true
	l.sealLocked()
	l.appendMutex.Unlock()
	l.checkpointMutex.Lock()
	defer l.checkpointMutex.Unlock()
	return l.checkpointSealedSegments(ctx, true)
}

func (l *Log) checkpointSealedSegments(ctx context.Context, closesAfterError bool) (err error) {
	l.appendMutex.Lock()
	sealed := slices.Clone(l.sealed)
	l.appendMutex.Unlock()
	for _, oldest := range sealed {
		oldest.mutex.Lock()
		oldest.mayHaveObjects = true
		_, checkpointErr := l.store.checkpointFile(ctx, oldest.path)
		if err = errors.Join(err, checkpointErr); err != nil && !closesAfterError {
			oldest.mutex.Unlock()
			return err
		}
		_ = oldest.file.Close() // Each append was synced.
		oldest.file = nil
		oldest.mutex.Unlock()
		l.forgetOldestSegment(oldest)
	}
	return err
}

func (l *Log) forgetOldestSegment(oldest *segment) {
	l.appendMutex.Lock()
	l.sealed = l.sealed[1:]
	l.appendMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.ownFiles, filepath.Base(oldest.path))
	maps.DeleteFunc(l.positions, func(_ Name, logged position) bool { return logged.segment == oldest })
}

// Recover turns the results that other processes have logged into objects. If it cannot write those of a segment, for
// example to a full disk, it adopts the segment, passes them to visitUnmoved and returns the error.
func (l *Log) Recover(ctx context.Context, visitUnmoved func(Name, Output)) error {
	l.recoveryMutex.Lock()
	defer l.recoveryMutex.Unlock()
	unmoved, err := l.store.claimSegments(ctx, func(entry fs.DirEntry) bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return !l.ownFiles[entry.Name()]
	})
	for path, records := range unmoved {
		err = errors.Join(err, l.adoptSegment(path, records))
		for _, logged := range records {
			visitUnmoved(logged.name, logged.output)
		}
	}
	return err
}

// adoptSegment makes Remove and Checkpoint cover the claimed segment at path, which has records.
func (l *Log) adoptSegment(path string, records []locatedRecord) error {
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	adopted := &segment{path: path, file: file, mayHaveObjects: true}
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	l.sealed = append(l.sealed, adopted)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.ownFiles[filepath.Base(path)] = true
	for _, logged := range records {
		l.positions[logged.name] = position{adopted, logged.offset}
	}
	return nil
}

// RecoverIdleSegments turns the results in segments that are unchanged for MaxSweepInterval into objects, so that
// RemoveExpired covers those of a worker that never returns.
func (s *Store) RecoverIdleSegments(ctx context.Context) error {
	_, err := s.claimSegments(ctx, func(entry fs.DirEntry) bool {
		info, err := entry.Info()
		return err == nil && time.Since(info.ModTime()) > MaxSweepInterval
	})
	return err
}

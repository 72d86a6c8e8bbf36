package wal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// LockName is the file on which an open Store holds a POSIX record lock.
const LockName = "lock"

// ErrLogExists is returned by Create.
var ErrLogExists = errors.New("already contains a log")

// Options configures a Store.
type Options struct {
	Directory string
	Group     uint32
	Member    uint64

	WatermarkFile string // optional path outside Directory
	Restored      bool   // the operator declares that Directory may be an old copy
	Moved         bool   // the operator declares that Directory, if it is a copy, has all writes of the original
	MaxHotBytes   int64  // size limit of preallocated files; default 32 MiB
	FileSystem    vfs.FS // default: the operating system's
	Faults        *Faults
	Logger        *slog.Logger
}

// Store is the writer of a replication directory. Its methods are safe for concurrent use, except
// where they say otherwise.
type Store struct {
	directory
	options  Options
	lock     io.Closer
	identity identity
	sequence atomic.Uint64 // State.Sequence of the last durable frame

	// Used only by Append.
	buffer      []byte
	frameNumber uint64
	retrying    bool
	minimumLog  EntryID // the content of its file

	rotated chan struct{}

	recycleMutex sync.Mutex // serializes the creation and removal of hot files
	hotMutex     sync.Mutex // protects the pointers and the slice below; never held during a write
	active       *hotWriter
	spare        *hotWriter
	retired      []hotFile

	sealedMutex sync.Mutex // serializes changes of the sealed directory, and protects head
	head        Checkpoint

	watermark      watermarkWriter
	watermarkInode string
}

// generateRandomID returns a random number other than zero.
func generateRandomID() uint64 { return rand.Uint64() | 1 }

func lockStore(options Options) (*Store, error) {
	options.FileSystem = cmp.Or(options.FileSystem, vfs.Default)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.MaxHotBytes = cmp.Or(options.MaxHotBytes, maxHotBytes)
	s := &Store{
		directory: directory{fileSystem: options.FileSystem, path: options.Directory},
		options:   options,
		rotated:   make(chan struct{}, 1),
	}
	for _, name := range []string{hotDirectory, sealedDirectory, snapshotDirectory} {
		if err := s.createDirectory(name); err != nil {
			return nil, err
		}
	}
	// An interrupted call may have left directories that are visible but not durable.
	err := errors.Join(s.syncDirectory("."), s.syncDirectory(".."))
	if err != nil {
		return nil, err
	}
	if s.lock, err = s.fileSystem.Lock(s.getPath(LockName)); err != nil {
		return nil, fmt.Errorf("lock %s, which another process may be using: %w", s.path, err)
	}
	return s, nil
}

// Create initializes a directory with the first batch of a new group. It fails with ErrLogExists if a log exists.
// The log is written last and atomically, so a call that failed or was interrupted can be repeated.
func Create(ctx context.Context, options Options, first Batch) (err error) {
	s, err := lockStore(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	if names, err := s.listFiles(hotDirectory, hotSuffix); err != nil {
		return err
	} else if len(names) > 0 {
		if err := s.syncDirectory(hotDirectory); err != nil { // An interrupted call may have omitted it.
			return err
		}
		return fmt.Errorf("%s %w", s.path, ErrLogExists)
	}
	// The inode is recorded by the first Open, because the directory may yet be copied to its machine.
	s.identity = identity{Group: options.Group, Member: options.Member, ReplicaID: generateRandomID()}
	if err := s.writeCheckedFile(ctx, identityName, magicIdentity, s.identity, nil); err != nil {
		return err
	}
	if err := s.writeCheckpoint(ctx, headName, options.Group, Checkpoint{}); err != nil {
		return err
	}
	return s.startHotFiles(ctx, 1, first)
}

// Open locks a directory, which it creates if necessary, and returns its contents. If the
// directory is empty, damaged or old, Contents.State.Recovery says so, durably, and Contents holds
// the part that is intact.
func Open(ctx context.Context, options Options) (*Store, Contents, error) {
	s, err := lockStore(options)
	if err != nil {
		return nil, Contents{}, err
	}
	contents, err := s.loadContents(ctx)
	if err == nil {
		err = s.UpdateWatermark(ctx)
	}
	if err != nil {
		return nil, Contents{}, errors.Join(err, s.Close())
	}
	s.faults = options.Faults
	return s, contents, nil
}

func (s *Store) loadContents(ctx context.Context) (Contents, error) {
	isCopy, err := s.loadIdentity()
	if err != nil {
		return Contents{}, err
	}
	if err := s.removeTemporaryFiles(); err != nil {
		return Contents{}, err
	}
	snapshot, err := s.loadNewestSnapshot()
	if err != nil {
		return Contents{}, err
	}
	replay, err := s.replayHotFiles()
	if err != nil {
		return Contents{}, err
	}
	evidence, err := s.readWatermark()
	if err != nil {
		return Contents{}, err
	}
	var minimumLogError error
	replay.state.MinimumLog, minimumLogError = s.loadMinimumLog()
	if minimumLogError != nil && !errors.Is(minimumLogError, ErrCorrupt) {
		return Contents{}, minimumLogError
	}
	contents, superseded, damage := MergeContents(snapshot, replay.log, replay.state)
	damage = cmp.Or(replay.damage, damage, minimumLogError)
	state := &contents.State
	switch {
	case damage != nil:
		s.options.Logger.Error("log is damaged", "error", damage)
		state.Recovery = state.Recovery.Combine(CauseDamaged)
	case replay.frameNumber == 0:
		state.Recovery = CauseEmpty
	case state.Sequence < evidence.sequence || evidence.isReplaced:
		state.Recovery = state.Recovery.Combine(CauseRolledBack)
	case isCopy && evidence.isOriginal:
		state.Recovery = state.Recovery.Combine(CauseMoved)
	case isCopy:
		state.Recovery = state.Recovery.Combine(CauseCopied)
	}
	if s.options.Restored {
		state.Recovery = CauseRestored
	} else if s.options.Moved && state.Recovery == CauseCopied {
		state.Recovery = CauseMoved
	}
	state.Sequence = max(state.Sequence, evidence.sequence)

	batch := Batch{State: *state}
	if damage != nil || replay.frameNumber == 0 {
		batch.ResetIndex, batch.Entries = snapshot.Index, contents.Entries
		err = s.replaceHotFiles(ctx, replay.names, batch)
	} else {
		if superseded {
			batch.ResetIndex = snapshot.Index
		}
		err = s.resumeHotFiles(ctx, replay, batch)
	}
	if err != nil {
		return Contents{}, err
	}
	// Only now that the recovery cause is durable may its evidence be overwritten.
	if err := s.removeUnusableWatermark(evidence); err != nil {
		return Contents{}, err
	}
	return contents, errors.Join(s.saveIdentity(ctx), s.saveMinimumLog(ctx, state.MinimumLog),
		s.loadHead(ctx, snapshot.Checkpoint))
}

func (s *Store) removeTemporaryFiles() error {
	for _, subdirectory := range []string{".", hotDirectory, sealedDirectory, snapshotDirectory} {
		names, err := s.listFiles(subdirectory, temporarySuffix)
		for _, name := range names {
			err = errors.Join(err, s.removeFile(name))
		}
		// A killed process may have left renames that are visible but not durable.
		if err = errors.Join(err, s.syncDirectory(subdirectory)); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) startHotFiles(ctx context.Context, number uint64, first Batch) (err error) {
	s.frameNumber = 1
	s.sequence.Store(first.State.Sequence)
	f := frame{number: s.frameNumber, batches: []Batch{first}, state: first.State}
	s.active, err = s.createHotFile(ctx, number, min(minHotBytes, s.options.MaxHotBytes), &f)
	return err
}

// replaceHotFiles starts a new sequence of files and quarantines the old ones. It skips a file
// number, so that an Open that follows a crash in between finds damage again.
func (s *Store) replaceHotFiles(ctx context.Context, oldNames []string, first Batch) error {
	number := uint64(1)
	for _, name := range oldNames {
		if old, err := strconv.ParseUint(strings.TrimSuffix(filepath.Base(name), hotSuffix), 10, 64); err == nil {
			number = max(number, old+2)
		}
	}
	if err := s.startHotFiles(ctx, number, first); err != nil {
		return err
	}
	for i := len(oldNames) - 1; i >= 0; i-- {
		if err := s.quarantineFile(oldNames[i]); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) resumeHotFiles(ctx context.Context, replay *hotReplay, batch Batch) (err error) {
	s.frameNumber = replay.frameNumber
	s.retired = replay.files[:replay.activeIndex:replay.activeIndex]
	if s.active, err = s.openHotFile(replay.files[replay.activeIndex]); err != nil {
		return err
	}
	if spareIndex := replay.activeIndex + 1; spareIndex < len(replay.files) {
		if s.spare, err = s.openHotFile(replay.files[spareIndex]); err != nil {
			return err
		}
	}
	// A killed process may have left its last frame in the page cache only.
	if err := s.active.file.SyncData(); err != nil {
		return err
	}
	return s.Append(ctx, batch)
}

// Maintain prepares the next hot file and updates the watermark. Call it several times a second,
// and when GetRotationSignal delivers a value.
func (s *Store) Maintain(ctx context.Context) error {
	return errors.Join(s.prepareSpareFile(ctx), s.UpdateWatermark(ctx))
}

// GetRotationSignal delivers a value after Append has switched to the prepared hot file.
func (s *Store) GetRotationSignal() <-chan struct{} { return s.rotated }

// GetFreeBytes returns the available space of the file system, or zero if it is unknown.
func (s *Store) GetFreeBytes() uint64 {
	usage, err := s.fileSystem.GetDiskUsage(s.path)
	if _, full := s.faults.getState(); full || err != nil {
		return 0
	}
	return usage.AvailBytes
}

// Close releases the files and the lock. No other call may be in progress.
func (s *Store) Close() error {
	var err error
	for _, writer := range []*hotWriter{s.active, s.spare} {
		if writer != nil {
			err = errors.Join(err, writer.file.Close())
		}
	}
	if s.watermark.file != nil {
		err = errors.Join(err, s.watermark.file.Close())
	}
	return errors.Join(err, s.lock.Close())
}

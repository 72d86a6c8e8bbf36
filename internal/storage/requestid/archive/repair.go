package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
)

const (
	// damagedName holds the content that the last Quarantine set aside.
	damagedName = "damaged"
	// scrubBytesPerSecond leaves the disk to the log and to lookups.
	scrubBytesPerSecond = 64 << 20
)

// Quarantine empties the closed archive in directory. The content moves to a
// subdirectory, where it replaces that of an earlier call.
func Quarantine(directory string) error {
	fileSystem := vfs.Default
	damaged := fileSystem.PathJoin(directory, damagedName)
	if err := fileSystem.RemoveAll(damaged); err != nil {
		return err
	}
	if err := fileSystem.Rename(
		fileSystem.PathJoin(directory, currentName),
		damaged,
	); err != nil &&
		!errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return atomicfile.SyncDirectory(fileSystem, directory)
}

// Scrub checks every checksum of the durable generations, and marks the archive
// damaged if one fails. Without it, a follower would not read its archive until it leads.
func (a *Archive) Scrub(ctx context.Context) error { return a.verifyRuns(ctx, scrubBytesPerSecond) }

// Verify is Scrub at the disk's full speed.
func (a *Archive) Verify(ctx context.Context) error { return a.verifyRuns(ctx, rate.Inf) }

// Recheck reads all runs through the descriptors that Lookup uses, and writes nothing. Its success ends IsUnreadable.
func (a *Archive) Recheck(ctx context.Context) error {
	buffer := make([]byte, writeBytes)
	for position := (runPosition{}); ctx.Err() == nil; {
		if isDone, err := a.readNextChunk(&position, buffer); err != nil {
			return err
		} else if isDone {
			a.isUnreadable.Store(false)
			return nil
		}
	}
	return ctx.Err()
}

// runPosition is a position in the concatenation of the runs, in order of their numbers.
type runPosition struct{ number, offset uint64 }

// readNextChunk reads into buffer at position, and advances it. Runs may be added and removed between two calls.
func (a *Archive) readNextChunk(position *runPosition, buffer []byte) (isDone bool, err error) {
	a.storeMutex.RLock()
	defer a.storeMutex.RUnlock()
	if a.store == nil {
		return false, a.Err()
	}
	a.store.runsMutex.RLock()
	defer a.store.runsMutex.RUnlock()
	var next *run
	for _, listed := range a.store.runs {
		if listed.number >= position.number && (next == nil || listed.number < next.number) {
			next = listed
		}
	}
	if next == nil {
		return true, nil
	}
	if next.number != position.number {
		*position = runPosition{number: next.number}
	}
	buffer = buffer[:min(uint64(len(buffer)), next.fileBytes-min(position.offset, next.fileBytes))]
	if count, err := next.file.ReadAt(buffer, int64(position.offset)); count < len(buffer) {
		return false, fmt.Errorf("%s: %w", next.getName(), err)
	}
	if position.offset += uint64(len(buffer)); position.offset >= next.fileBytes {
		*position = runPosition{number: next.number + 1}
	}
	return false, nil
}

func (a *Archive) verifyRuns(ctx context.Context, bytesPerSecond rate.Limit) (err error) {
	checkpoint := a.getPath(temporaryPrefix + rand.Text())
	defer func() { err = errors.Join(err, a.fileSystem.RemoveAll(checkpoint)) }()
	if err := a.createCheckpoint(checkpoint); err != nil {
		return err
	}
	return a.verifyCheckpoint(ctx, checkpoint, bytesPerSecond)
}

func (a *Archive) verifyCheckpoint(ctx context.Context, directory string, bytesPerSecond rate.Limit) error {
	opened, err := openStore(a.environment, directory, nil)
	if err == nil {
		err = errors.Join(opened.verify(ctx, rate.NewLimiter(bytesPerSecond, writeBytes)), opened.close())
	}
	a.recordReadError(err)
	if err != nil && ctx.Err() == nil && isDamage(err) {
		a.markDamaged(err)
		return a.Err()
	}
	return err
}

func (s *store) verify(ctx context.Context, limiter *rate.Limiter) error {
	var unpacedBytes int
	for _, verified := range s.runs {
		for reader := newRunReader(verified, s.seed); reader.nextBucket < verified.bucketCount; {
			if err := reader.readBucket(); err != nil {
				return err
			}
			unpacedBytes += lineBytes + len(reader.buffer)
			if unpacedBytes >= writeBytes {
				if err := limiter.WaitN(ctx, writeBytes); err != nil {
					return err
				}
				unpacedBytes -= writeBytes
			}
		}
	}
	return nil
}

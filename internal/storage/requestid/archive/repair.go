package archive

import (
	"context"
	"crypto/rand"
	"errors"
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

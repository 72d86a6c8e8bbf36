package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"syscall"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
)

const retryDelay = 100 * time.Millisecond

// errCorrupt marks content that fails a check.
var errCorrupt = errors.New("corrupt content")

// errMappedRead marks a memory fault in a mapped filter.
var errMappedRead = errors.New("cannot read a mapped filter")

// recordReadError makes the archive unreadable if err is a failure of the disk, rather than a lack of resources.
func (a *Archive) recordReadError(err error) {
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, errMappedRead) {
		a.isUnreadable.Store(true)
	}
}

// IsUnreadable reports whether the disk has failed a read, and no Recheck has succeeded since.
func (a *Archive) IsUnreadable() bool { return a.isUnreadable.Load() }

// isDamage reports whether err shows that a file is corrupt, truncated or missing. Any other error, EIO included,
// says nothing about the content, and one cause can produce it on all replicas at once.
func isDamage(err error) bool {
	return errors.Is(err, errCorrupt) || errors.Is(err, fs.ErrNotExist) ||
		errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// retryWrite repeats write until it succeeds or finds damage, or ctx ends. It calls onRetry with 1 after the first
// failure, and then with -1 when it returns.
func (s *store) retryWrite(ctx context.Context, write func() error) error {
	err := write()
	if err == nil || isDamage(err) || ctx.Err() != nil {
		return err
	}
	s.logger.Warn("a write to the request ID archive failed and will be retried", "error", err)
	s.onRetry(1)
	defer s.onRetry(-1)
	for err != nil && !isDamage(err) {
		if !wait.Sleep(ctx, retryDelay) {
			return ctx.Err()
		}
		err = write()
	}
	return err
}

func (a *Archive) addFailingWrites(delta int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.failingWriteCount += delta
	a.changed.Broadcast()
}

// IsBlocked reports whether I/O errors block the next Add, or have failed the last Lookup.
func (a *Archive) IsBlocked() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.failingWriteCount > 0 && a.isBacklogFull() || a.hasLookupFailed.Load()
}

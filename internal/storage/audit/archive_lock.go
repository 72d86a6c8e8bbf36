package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
	"github.com/floorguard/floorguard/internal/base/wait"
)

const (
	archiveLockName   = "archive.lock"
	lockRetryInterval = 20 * time.Millisecond
	lockWarningDelay  = 2 * time.Second
)

// lockArchive waits until no other process writes to archiveDirectory. Closing the result releases the lock.
func lockArchive(ctx context.Context, archiveDirectory string) (io.Closer, error) {
	if err := createDurableDirectory(filepath.Clean(archiveDirectory)); err != nil {
		return nil, err
	}
	file, err := openLockFile(archiveDirectory)
	if err != nil {
		return nil, err
	}
	return lockFile(ctx, file, "audit archive")
}

// lockPrunes waits until no other process prunes dataDirectory. It locks the directory, which needs no free space.
func lockPrunes(ctx context.Context, dataDirectory string) (io.Closer, error) {
	directory, err := os.Open(dataDirectory)
	if err != nil {
		return nil, err
	}
	return lockFile(ctx, directory, "audit prune")
}

// lockFile returns file once it has its lock, or closes it. command names the other holders.
func lockFile(ctx context.Context, file *os.File, command string) (io.Closer, error) {
	warning := time.AfterFunc(lockWarningDelay, func() {
		slog.Warn("waiting for another '"+command+"' to release its lock; if it is paused, resume or stop it",
			"path", file.Name())
	})
	defer warning.Stop()
	for {
		err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil || errors.Is(err, errors.ErrUnsupported) { // A file system without locks allows only one writer.
			return file, nil
		}
		if !errors.Is(err, syscall.EWOULDBLOCK) || !wait.Sleep(ctx, lockRetryInterval) {
			return nil, errors.Join(fmt.Errorf("locking %s: %w", file.Name(), err), ctx.Err(), file.Close())
		}
	}
}

// openLockFile applies atomicfile.InheritOwner only to a file that it creates: an existing one can be a link.
func openLockFile(archiveDirectory string) (*os.File, error) {
	path := filepath.Join(archiveDirectory, archiveLockName)
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return os.OpenFile(path, os.O_RDWR, 0)
	} else if err != nil {
		return nil, err
	}
	if err := atomicfile.InheritOwner(file.Fd(), archiveDirectory); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return file, nil
}

// createDurableDirectory creates path and its missing parents, so that they survive a power loss.
func createDurableDirectory(path string) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := createDurableDirectory(parent); err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(path, 0o700), atomicfile.SyncDirectory(vfs.Default, parent))
}

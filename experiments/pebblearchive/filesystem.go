package pebblearchive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const (
	// writeBytesPerSecond paces table writes, so that the log's fsync on the same disk
	// never waits behind a burst. It is above the need of 1M request IDs a second.
	writeBytesPerSecond    = 256 << 20
	writeBurstBytes        = 1 << 20
	diskFullRetryInterval  = 100 * time.Millisecond
	diskFullReportInterval = 10 * time.Second
)

// pacedFileSystem paces table writes and retries writes on a full disk, because
// Pebble cannot continue after a failed write of its manifest.
type pacedFileSystem struct {
	vfs.FS
	ctx     context.Context
	logger  *slog.Logger
	limiter *rate.Limiter
	report  rate.Sometimes
}

func newPacedFileSystem(ctx context.Context, base vfs.FS, logger *slog.Logger) *pacedFileSystem {
	return &pacedFileSystem{
		FS:      base,
		ctx:     ctx,
		logger:  logger,
		limiter: rate.NewLimiter(writeBytesPerSecond, writeBurstBytes),
		report:  rate.Sometimes{Interval: diskFullReportInterval},
	}
}

func (f *pacedFileSystem) Lock(name string) (io.Closer, error) {
	lock, err := f.FS.Lock(name)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errLocked, err)
	}
	return lock, nil
}

func (f *pacedFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	created := &pacedFile{fileSystem: f, ctx: context.WithoutCancel(f.ctx)}
	if strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ingestName) {
		created.ctx, created.isTable = f.ctx, true // Only a table write can be abandoned.
	}
	err := f.retryWhileFull(created.ctx, func() (err error) {
		created.File, err = f.FS.Create(name, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	return created, nil
}

func (f *pacedFileSystem) retryWhileFull(ctx context.Context, operation func() error) error {
	for {
		err := operation()
		if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
			return err
		}
		f.report.Do(func() { f.logger.Warn("request ID archive waits for disk space", "error", err) })
		if sleep(ctx, diskFullRetryInterval) != nil {
			return err
		}
	}
}

type pacedFile struct {
	vfs.File
	fileSystem *pacedFileSystem
	ctx        context.Context
	isTable    bool
}

func (f *pacedFile) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		end := min(written+writeBurstBytes, len(data))
		if f.isTable {
			if err := f.fileSystem.limiter.WaitN(f.ctx, end-written); err != nil {
				return written, err
			}
		}
		err = f.fileSystem.retryWhileFull(f.ctx, func() error {
			count, err := f.File.Write(data[written:end])
			written += count
			return err
		})
	}
	return written, err
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}

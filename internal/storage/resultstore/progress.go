package resultstore

import (
	"context"
	"fmt"
	"io"
	"time"
)

// A transfer has no deadline, because its duration depends on the link and on the concurrent transfers. It is timed by
// the interval since its last bytes.

type progressKey struct{}

// WatchProgress returns the context for one operation of a Store, which ends once that has transferred nothing for
// timeout.
func WatchProgress(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(timeout, func() {
		cancel(fmt.Errorf("the result store has transferred nothing for %s: %w", timeout, context.DeadlineExceeded))
	})
	return context.WithValue(ctx, progressKey{}, func() { timer.Reset(timeout) }), func() {
		cancel(nil)
		timer.Stop()
	}
}

func isWatched(ctx context.Context) bool { return ctx.Value(progressKey{}) != nil }

func recordProgress(ctx context.Context) {
	if record, found := ctx.Value(progressKey{}).(func()); found {
		record()
	}
}

// progressReader calls record after each Read that returns data.
type progressReader struct {
	io.ReadCloser
	record func()
}

func (r progressReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.ReadCloser.Read(buffer)
	if byteCount > 0 {
		r.record()
	}
	return byteCount, err
}

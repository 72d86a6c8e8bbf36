package resultstore

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The held mutex blocks openBucket and ignores ctx, as a stat(2) of a hung mount does.
func TestEachOperationOnAHungDirectoryEndsAtItsDeadline(t *testing.T) {
	store := New(FormatDirectoryURL(t.TempDir()), "cluster")
	store.mutex.Lock()
	defer func() {
		store.mutex.Unlock()
		require.NoError(t, store.directoryOperations.Acquire(t.Context(), maxDirectoryOperations))
	}()
	for name, operation := range map[string]func(context.Context) error{
		"Prepare":       store.Prepare,
		"Write":         func(ctx context.Context) error { return store.Write(ctx, testName, newOutput(1)) },
		"Remove":        func(ctx context.Context) error { return store.Remove(ctx, testName) },
		"RemoveExpired": func(ctx context.Context) error { return store.RemoveExpired(ctx, testName.Window) },
		"Read": func(ctx context.Context) error {
			_, err := store.Read(ctx, testName, 0, 1)
			return err
		},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		require.ErrorIs(t, operation(ctx), context.DeadlineExceeded, name)
		cancel()
	}
}

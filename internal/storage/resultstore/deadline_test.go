package resultstore

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The held mutex blocks openBucket and ignores ctx, as a stat(2) of a hung mount does.
func TestEachOperationOnAHungDirectoryEndsAtItsDeadline(t *testing.T) {
	store := New(FormatDirectoryURL(t.TempDir()), "cluster")
	store.mutex.Lock()
	defer func() {
		store.mutex.Unlock()
		require.NoError(t, store.directoryOperations.permits.Acquire(t.Context(), maxDirectoryOperations))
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

func TestDirectoryWorksAgainAfterItsHungMountIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, hungMount := New(FormatDirectoryURL(t.TempDir()), "cluster"), make(chan struct{})
		defer close(hungMount)
		var blockedCount atomic.Int64
		run := func(isHung bool) error {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			return runActionWithinDeadline(ctx, store, func() error {
				if isHung {
					blockedCount.Add(1)
					<-hungMount
				}
				return nil
			})
		}
		for start := time.Now(); time.Since(start) < 24*time.Hour; {
			require.Error(t, run(true))
		}
		require.Less(t, blockedCount.Load(), int64(maxDirectoryOperations+1000))
		time.Sleep(4 * time.Minute)
		for range 2 * maxDirectoryOperations {
			require.NoError(t, run(false))
		}
	})
}

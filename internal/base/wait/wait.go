// Package wait sleeps and polls in real time, until a context ends.
package wait

import (
	"context"
	"time"
)

// Sleep waits for duration, and reports false if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

var processStart = time.Now()

// SleepAligned is Sleep until the next multiple of period since the process started. Periodic tasks that
// use it share their wake-ups.
func SleepAligned(ctx context.Context, period time.Duration) bool {
	return Sleep(ctx, GetAlignedDelay(period))
}

// GetAlignedDelay returns the duration of SleepAligned.
func GetAlignedDelay(period time.Duration) time.Duration {
	return period - time.Since(processStart)%period
}

// Until calls condition at once and then every interval.
// It reports whether condition held before timeout or the end of ctx.
func Until(ctx context.Context, timeout, interval time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); {
		if time.Now().After(deadline) || !Sleep(ctx, interval) {
			return false
		}
	}
	return true
}

// Retry is Until for an operation that must return nil. It returns the operation's last error.
func Retry(ctx context.Context, timeout, interval time.Duration, operation func() error) (err error) {
	Until(ctx, timeout, interval, func() bool {
		err = operation()
		return err == nil
	})
	return err
}

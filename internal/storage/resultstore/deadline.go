package resultstore

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxDirectoryOperations bounds the threads that one hung mount can block, apart from its trials.
	maxDirectoryOperations = 256
	// maxReplacedMounts bounds them for a directory that hangs again and again.
	maxReplacedMounts = 16
	// The interval between two trials grows by trialIntervalStep each time, so a day's hang blocks 830 more threads.
	trialIntervalStep = 250 * time.Millisecond
	// cancellationTimeout lets a cancelled operation on a working directory remove its temporary file.
	cancellationTimeout = 200 * time.Millisecond
)

// operationLimiter bounds the operations on a directory. Those on a hung mount stay blocked when the mount is replaced.
// So while no permit is free or returned, it admits a trial at intervals, and gets new permits if one returns.
type operationLimiter struct {
	mutex   sync.Mutex
	permits *semaphore.Weighted
	// activeAt is the time of the last trial, or at which a permit was last taken without waiting or returned.
	activeAt                  time.Time
	trialCount, replacedCount int
}

func (l *operationLimiter) acquire(ctx context.Context) (release func(), err error) {
	l.mutex.Lock()
	permits, now := l.permits, time.Now()
	hasPermit := permits.TryAcquire(1)
	isTrial := !hasPermit && now.Sub(l.activeAt) > time.Second+trialIntervalStep*time.Duration(l.trialCount)
	if isTrial {
		l.trialCount++
	}
	if hasPermit || isTrial {
		l.activeAt = now
	}
	l.mutex.Unlock()
	if isTrial {
		return func() { l.finishTrial(now) }, nil
	} else if !hasPermit {
		err = permits.Acquire(ctx, 1)
	}
	return func() {
		permits.Release(1)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.activeAt, l.trialCount = time.Now(), 0
	}, err
}

func (l *operationLimiter) finishTrial(startedAt time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.activeAt.Equal(startedAt) && l.replacedCount < maxReplacedMounts {
		l.permits, l.trialCount = semaphore.NewWeighted(maxDirectoryOperations), 0
		l.replacedCount++
	}
}

// runWithinDeadline returns soon after the end of ctx, if that has a deadline or is of WatchProgress. A system call on
// a hung mount ignores ctx, so operation may then still be running.
func runWithinDeadline[T any](ctx context.Context, s *Store, operation func() (T, error)) (T, error) {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline && !isWatched(ctx) || !s.IsDirectory() {
		return operation()
	}
	var zero, value T
	release, err := s.directoryOperations.acquire(ctx)
	if err != nil {
		return zero, fmt.Errorf("%s has %d unfinished operations: %w", s.location, maxDirectoryOperations, err)
	}
	finished := make(chan error, 1)
	go func() {
		var err error
		value, err = operation()
		release()
		finished <- err
	}()
	select {
	case err := <-finished:
		return value, err
	case <-ctx.Done():
	}
	select {
	case err := <-finished:
		return value, err
	case <-time.After(cancellationTimeout):
		return zero, fmt.Errorf("%s does not respond: %w", s.location, context.Cause(ctx))
	}
}

// runActionWithinDeadline is runWithinDeadline for an operation without a value.
func runActionWithinDeadline(ctx context.Context, s *Store, action func() error) error {
	_, err := runWithinDeadline(ctx, s, func() (struct{}, error) { return struct{}{}, action() })
	return err
}

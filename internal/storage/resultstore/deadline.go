package resultstore

import (
	"context"
	"fmt"
	"time"
)

const (
	// maxDirectoryOperations bounds the threads that one hung mount can block.
	maxDirectoryOperations = 256
	// cancellationTimeout lets a cancelled operation on a working directory remove its temporary file.
	cancellationTimeout = 200 * time.Millisecond
)

// runWithinDeadline returns soon after the end of ctx, if that has a deadline or is of WatchProgress. A system call on
// a hung mount ignores ctx, so operation may then still be running.
func runWithinDeadline[T any](ctx context.Context, s *Store, operation func() (T, error)) (T, error) {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline && !isWatched(ctx) || !s.IsDirectory() {
		return operation()
	}
	var zero, value T
	if err := s.directoryOperations.Acquire(ctx, 1); err != nil {
		return zero, fmt.Errorf("%s has %d unfinished operations: %w", s.location, maxDirectoryOperations, err)
	}
	finished := make(chan error, 1)
	go func() {
		defer s.directoryOperations.Release(1)
		var err error
		value, err = operation()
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

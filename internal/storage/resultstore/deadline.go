package resultstore

import (
	"context"
	"fmt"
	"time"
)

// maxDirectoryOperations bounds the threads that one hung mount can block.
const maxDirectoryOperations = 256

// runWithinDeadline returns by the deadline of ctx, if it has one. A system call on a hung mount ignores ctx, so
// operation may then still be running.
func runWithinDeadline[T any](ctx context.Context, s *Store, operation func() (T, error)) (T, error) {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline || !s.isDirectory() {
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
	case <-time.After(time.Until(deadline)):
		return zero, fmt.Errorf("%s does not respond: %w", s.location, context.DeadlineExceeded)
	}
}

// runActionWithinDeadline is runWithinDeadline for an operation without a value.
func runActionWithinDeadline(ctx context.Context, s *Store, action func() error) error {
	_, err := runWithinDeadline(ctx, s, func() (struct{}, error) { return struct{}{}, action() })
	return err
}

package audit

import (
	"context"
	"iter"
	"runtime"
	"sync"
)

// getParallelism returns the count of goroutines for one stage of a scan.
func getParallelism() int { return min(runtime.GOMAXPROCS(0), 16) }

// mapOrdered applies convert to about limit elements of input at once, and yields
// the results in input order. It ends at the first error.
func mapOrdered[T, U any](
	ctx context.Context,
	input iter.Seq2[T, error],
	limit int,
	convert func(T) (U, error),
) iter.Seq2[U, error] {
	type result struct {
		value U
		err   error
	}
	return func(yield func(U, error) bool) {
		var goroutines sync.WaitGroup
		defer goroutines.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		futures := make(chan chan result, limit)
		goroutines.Go(func() {
			defer close(futures)
			for element, err := range input {
				future := make(chan result, 1)
				select {
				case futures <- future:
				case <-ctx.Done():
					return
				}
				if err != nil {
					future <- result{err: err}
					return
				}
				goroutines.Go(func() {
					value, err := convert(element)
					future <- result{value, err}
				})
			}
		})
		for future := range futures {
			if next := <-future; !yield(next.value, next.err) || next.err != nil {
				return
			}
		}
		if err := ctx.Err(); err != nil {
			var zero U
			yield(zero, err)
		}
	}
}

// iterateSlice yields values, without errors.
func iterateSlice[T any](values []T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for _, value := range values {
			if !yield(value, nil) {
				return
			}
		}
	}
}

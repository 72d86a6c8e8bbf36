package checker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// records are the per-request records of one partition, or of one request.
type records struct {
	attempts   []history.Attempt
	executions []history.Execution
	events     []history.AuditEvent
}

// checkPartitions applies the per-request checks. Each goroutine holds one partition, of about 40 MB.
func checkPartitions(ctx context.Context, partitions map[uint64][]storedBlock, total *aggregate) error {
	return visitPartitions(ctx, partitions, func(partition records) {
		part := newAggregate(total.runData)
		part.checkRecords(partition)
		total.merge(part)
	})
}

// visitPartitions calls visit concurrently. Its argument is valid until it returns.
func visitPartitions(ctx context.Context, partitions map[uint64][]storedBlock, visit func(records)) error {
	numbers := slices.Sorted(maps.Keys(partitions))
	group, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() error {
			var loader partitionLoader
			for {
				index := int(next.Add(1) - 1)
				if index >= len(numbers) || ctx.Err() != nil {
					return ctx.Err()
				}
				records, err := loader.loadPartition(partitions[numbers[index]])
				if err != nil {
					return err
				}
				visit(records)
			}
		})
	}
	return group.Wait()
}

type partitionLoader struct {
	attempts   recordLoader[history.Attempt]
	executions recordLoader[history.Execution]
	events     recordLoader[history.AuditEvent]
}

// loadPartition returns the blocks' records, sorted by key and then by time. They are valid until the next call.
func (l *partitionLoader) loadPartition(blocks []storedBlock) (records, error) {
	attempts, attemptsErr := l.attempts.loadRecords(&attemptKind, blocks)
	executions, executionsErr := l.executions.loadRecords(&executionKind, blocks)
	events, eventsErr := l.events.loadRecords(&eventKind, blocks)
	return records{attempts, executions, events}, errors.Join(attemptsErr, executionsErr, eventsErr)
}

// recordLoader reads one kind of record, and reuses its memory.
type recordLoader[T any] struct {
	recordSorter[T]
	coder    blockCoder
	buffer   []byte
	unsorted []T
}

func (l *recordLoader[T]) loadRecords(kind *recordKind[T], blocks []storedBlock) ([]T, error) {
	l.coder.isDecoding = true
	l.unsorted = l.unsorted[:0]
	for _, block := range blocks {
		if block.Kind != kind.name {
			continue
		}
		l.buffer = slices.Grow(l.buffer[:0], block.Size)[:block.Size]
		_, readErr := block.file.ReadAt(l.buffer, block.Offset)
		start := len(l.unsorted)
		l.unsorted = slices.Grow(l.unsorted, block.RecordCount)[:start+block.RecordCount]
		clear(l.unsorted[start:])
		l.coder.block = l.buffer
		kind.codeColumns(&l.coder, l.unsorted[start:])
		if err := cmp.Or(readErr, l.coder.err); err != nil {
			return nil, fmt.Errorf("%s is damaged at offset %d: %w", block.file.Name(), block.Offset, err)
		}
	}
	return l.sortRecords(kind, l.unsorted), nil
}

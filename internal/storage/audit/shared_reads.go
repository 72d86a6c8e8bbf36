package audit

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/floorguard/floorguard/internal/storage/wal"
)

// shareReads returns two listings of segments for two concurrent passes, each over all of them in order. A read
// of primary reaches the source, and waits until the same read of secondary has taken its entries. So the passes
// advance together, and hold no more in memory than each reads ahead. Any repeated read goes to the source.
//
// A pass that stops early must cancel the context of the other. Neither may change the entries.
func shareReads(segments []Segment) (primary, secondary []Segment) {
	primary = slices.Clone(segments)
	secondary = slices.Clone(segments)
	for position, segment := range segments {
		shared := make(chan []wal.Entry)
		replaceFirstRead(&primary[position], func(ctx context.Context) ([]wal.Entry, error) {
			entries, err := segment.Read(ctx)
			if err != nil {
				return nil, err
			}
			select {
			case shared <- entries:
				return entries, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		})
		replaceFirstRead(&secondary[position], func(ctx context.Context) ([]wal.Entry, error) {
			select {
			case entries := <-shared:
				return entries, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		})
	}
	return primary, secondary
}

func replaceFirstRead(segment *Segment, readFirstTime func(context.Context) ([]wal.Entry, error)) {
	readSource := segment.Read
	var wasRead atomic.Bool
	segment.Read = func(ctx context.Context) ([]wal.Entry, error) {
		isRepeated := wasRead.Swap(true)
		if isRepeated {
			return readSource(ctx)
		}
		return readFirstTime(ctx)
	}
}

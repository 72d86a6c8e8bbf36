package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// listAttempts bounds the listings of one group, each of which a concurrent prune can outdate.
const listAttempts = 3

// listSegments merges a group's history from all sources. A segment that is pruned before it is read is
// then read from an archive.
func listSegments(ctx context.Context, sources []Source, group uint32) (merged []Segment, err error) {
	for range listAttempts {
		if merged, err = mergeSources(ctx, sources, group); !errors.Is(err, errComparisonFailed) {
			break
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", protocol.GetGroupName(group), err)
	}
	for index, segment := range merged {
		merged[index].Read = withRelisting(sources, group, segment, func(s Segment) readFunc { return s.Read })
		merged[index].ReadFirst = withRelisting(sources, group, segment, func(s Segment) readFunc { return s.ReadFirst })
	}
	return merged, nil
}

// mergeSources lists the last source first. A segment is archived before it is pruned, so an archive that is
// listed after a cluster has every segment that the cluster's listing lacks.
func mergeSources(ctx context.Context, sources []Source, group uint32) (merged []Segment, err error) {
	for _, source := range slices.Backward(sources) {
		segments, err := source.ListSegments(ctx, group)
		if err != nil {
			return nil, err
		}
		if merged, err = mergeSegments(ctx, segments, merged); err != nil {
			return nil, err
		}
	}
	return merged, nil
}

type readFunc = func(context.Context) ([]wal.Entry, error)

// withRelisting returns a read of segment that, if it fails, is repeated on a new listing of each source.
func withRelisting(sources []Source, group uint32, segment Segment, selectRead func(Segment) readFunc) readFunc {
	return func(ctx context.Context) ([]wal.Entry, error) {
		entries, err := selectRead(segment)(ctx)
		if err == nil {
			return entries, nil
		}
		for _, source := range sources {
			segments, _ := source.ListSegments(ctx, group) // The first error is the one to report.
			if relisted := findSegmentOf(
				segments,
				segment.LastIndex,
			); relisted != nil &&
				relisted.FirstIndex == segment.FirstIndex {
				if entries, err := selectRead(*relisted)(ctx); err == nil {
					return truncateEntries(entries, segment.LastIndex), nil
				}
			}
		}
		return nil, err
	}
}

// findSegmentOf returns the segment that holds index, or nil.
func findSegmentOf(segments []Segment, index uint64) *Segment {
	position := slices.IndexFunc(segments, func(s Segment) bool { return s.FirstIndex <= index && index <= s.LastIndex })
	if position < 0 {
		return nil
	}
	return &segments[position]
}

func truncateEntries(entries []wal.Entry, lastIndex uint64) []wal.Entry {
	if end := slices.IndexFunc(entries, func(entry wal.Entry) bool { return entry.Index > lastIndex }); end >= 0 {
		return entries[:end]
	}
	return entries
}

// mergeSegments returns the union of two listings of one history, and prefers the segments of the first.
func mergeSegments(ctx context.Context, preferred, other []Segment) ([]Segment, error) {
	if err := checkSameHistory(ctx, preferred, other); err != nil {
		return nil, err
	}
	if len(preferred) == 1 && preferred[0].LastIndex < preferred[0].FirstIndex && len(other) > 0 {
		return other, nil // An archive whose segments were all deleted need not adjoin the rest.
	}
	return appendSegments(preferred, other)
}

var errComparisonFailed = errors.New("cannot compare the sources")

// checkSameHistory compares the last segment that two listings share. Entries have timestamps, so
// histories that have parted differ in every later segment.
func checkSameHistory(ctx context.Context, a, b []Segment) error {
	if len(a) == 0 || len(b) == 0 {
		return nil
	}
	lastIndex := min(a[len(a)-1].LastIndex, b[len(b)-1].LastIndex)
	first, second := findSegmentOf(a, lastIndex), findSegmentOf(b, lastIndex)
	if first == nil || second == nil {
		return nil
	}
	firstEntries, firstError := first.Read(ctx)
	secondEntries, secondError := second.Read(ctx)
	if err := errors.Join(firstError, secondError); err != nil {
		return fmt.Errorf("%w: %w", errComparisonFailed, err)
	}
	isEqual := func(x, y wal.Entry) bool { return x.Index == y.Index && bytes.Equal(x.Data, y.Data) }
	if first.FirstIndex != second.FirstIndex ||
		!slices.EqualFunc(truncateEntries(firstEntries, lastIndex), truncateEntries(secondEntries, lastIndex), isEqual) {
		return fmt.Errorf("%w; the logs differ before index %d", wal.ErrOtherHistory, lastIndex+1)
	}
	return nil
}

// appendSegments returns earlier, extended in both directions by later.
func appendSegments(earlier, later []Segment) ([]Segment, error) {
	if len(earlier) == 0 || len(later) == 0 {
		return append(earlier, later...), nil
	}
	if later[0].FirstIndex < earlier[0].FirstIndex {
		earlier, later = later, earlier
	}
	for _, segment := range later {
		last := &earlier[len(earlier)-1]
		switch {
		case segment.LastIndex <= last.LastIndex:
			last.IsSealed = last.IsSealed && (segment.IsSealed || segment.LastIndex < last.LastIndex)
		case segment.FirstIndex == last.FirstIndex: // last was unsealed
			*last = segment
		case segment.FirstIndex == last.LastIndex+1:
			earlier = append(earlier, segment)
		default:
			return nil, fmt.Errorf("the history ends at index %d and continues at index %d", last.LastIndex, segment.FirstIndex)
		}
	}
	return earlier, nil
}

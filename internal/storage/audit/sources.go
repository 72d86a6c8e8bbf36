package audit

import (
	"bytes"
	"cmp"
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
		merged[index].Read = func(ctx context.Context) ([]wal.Entry, error) {
			entries, err := segment.Read(ctx)
			if err != nil {
				return readAgain(ctx, sources, group, segment, err)
			}
			return entries, nil
		}
		merged[index].ReadFirst = func(ctx context.Context) ([]wal.Entry, error) {
			entries, err := segment.ReadFirst(ctx)
			if err != nil {
				entries, err = readAgain(ctx, sources, group, segment, err)
			}
			return entries[:min(len(entries), 1)], err
		}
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
		if merged, err = mergeSegments(ctx, group, segments, merged); err != nil {
			return nil, err
		}
	}
	return merged, nil
}

// readAgain reads the range of segment from a new listing of the sources. If that fails too, it returns cause.
func readAgain(ctx context.Context, sources []Source, group uint32, segment Segment, cause error) ([]wal.Entry, error) {
	segments, err := mergeSources(ctx, sources, group)
	if err != nil {
		return nil, cause
	}
	var entries []wal.Entry
	for index := segment.FirstIndex; index <= segment.LastIndex; {
		next := findSegmentOf(segments, index)
		if next == nil {
			return nil, cause
		}
		part, err := sliceSegment(*next, index, min(next.LastIndex, segment.LastIndex)).Read(ctx)
		if err != nil {
			return nil, cause
		}
		entries = append(entries, part...)
		index = next.LastIndex + 1
	}
	return entries, nil
}

// findSegmentOf returns the segment that holds index, or nil.
func findSegmentOf(segments []Segment, index uint64) *Segment {
	position := slices.IndexFunc(segments, func(s Segment) bool { return s.FirstIndex <= index && index <= s.LastIndex })
	if position < 0 {
		return nil
	}
	return &segments[position]
}

// sliceSegment returns a part of segment. Listings can differ in their bounds, because the unsealed
// entries of one replica may span segments that another has sealed.
func sliceSegment(segment Segment, firstIndex, lastIndex uint64) Segment {
	part := segment
	part.FirstIndex, part.LastIndex, part.Summaries = firstIndex, lastIndex, nil
	part.Read = func(ctx context.Context) ([]wal.Entry, error) {
		entries, err := segment.Read(ctx)
		isOutside := func(entry wal.Entry) bool { return entry.Index < firstIndex || entry.Index > lastIndex }
		return slices.DeleteFunc(slices.Clone(entries), isOutside), err
	}
	part.ReadFirst = func(ctx context.Context) ([]wal.Entry, error) {
		entries, err := part.Read(ctx)
		return entries[:min(len(entries), 1)], err
	}
	return part
}

// mergeSegments returns the union of two listings of one history, and prefers the segments of the first.
func mergeSegments(ctx context.Context, group uint32, preferred, other []Segment) ([]Segment, error) {
	if err := checkSameHistory(ctx, preferred, other); err != nil {
		return nil, err
	}
	if len(preferred) == 1 && preferred[0].LastIndex < preferred[0].FirstIndex && len(other) > 0 {
		return other, nil // An archive whose segments were all deleted need not adjoin the rest.
	}
	segments := slices.Concat(preferred, other)
	slices.SortStableFunc(segments, func(a, b Segment) int { return cmp.Compare(a.FirstIndex, b.FirstIndex) })
	return removeOverlaps(segments, group == protocol.ControlGroup)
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
	firstIndex := max(first.FirstIndex, second.FirstIndex)
	firstEntries, firstError := sliceSegment(*first, firstIndex, lastIndex).Read(ctx)
	secondEntries, secondError := sliceSegment(*second, firstIndex, lastIndex).Read(ctx)
	if err := errors.Join(firstError, secondError); err != nil {
		return fmt.Errorf("%w: %w", errComparisonFailed, err)
	}
	isEqual := func(x, y wal.Entry) bool { return x.Index == y.Index && bytes.Equal(x.Data, y.Data) }
	if !slices.EqualFunc(firstEntries, secondEntries, isEqual) {
		return fmt.Errorf("%w; the logs differ before index %d", wal.ErrOtherHistory, lastIndex+1)
	}
	return nil
}

// removeOverlaps returns each entry of segments, which are sorted by FirstIndex, once.
func removeOverlaps(segments []Segment, allowsGaps bool) (merged []Segment, err error) {
	for _, segment := range segments {
		if len(merged) == 0 {
			merged = append(merged, segment)
			continue
		}
		last := &merged[len(merged)-1]
		switch {
		case segment.LastIndex <= last.LastIndex:
			last.MayContinue = last.MayContinue && (segment.MayContinue || segment.LastIndex < last.LastIndex)
		case segment.FirstIndex == last.FirstIndex: // last was unsealed
			*last = segment
		case segment.FirstIndex <= last.LastIndex:
			merged = append(merged, sliceSegment(segment, last.LastIndex+1, segment.LastIndex))
		case segment.FirstIndex == last.LastIndex+1 || allowsGaps:
			merged = append(merged, segment)
		default:
			return nil, fmt.Errorf("the history ends at index %d and continues at index %d", last.LastIndex, segment.FirstIndex)
		}
	}
	return merged, nil
}

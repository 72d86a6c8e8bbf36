package audit

import (
	"context"
	"fmt"
	"iter"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit/coverage"
)

// A block is the segments whose FirstIndex is equal after a right shift. Blocks have rollups too, so that
// the count of rollups in a bill is logarithmic in the length of its range.
const (
	maxBlockShift  = 28
	minBlockShift  = 4
	blockShiftStep = 4
)

// splitBlocks yields the blocks of segments at shift, or single segments below minBlockShift.
func splitBlocks(segments []Segment, shift int) iter.Seq[[]Segment] {
	return func(yield func([]Segment) bool) {
		for len(segments) > 0 {
			count := 1
			for shift >= minBlockShift && count < len(segments) &&
				segments[count].FirstIndex>>shift == segments[0].FirstIndex>>shift {
				count++
			}
			if !yield(segments[:count]) {
				return
			}
			segments = segments[count:]
		}
	}
}

// readRollup returns nil if the source of segment has no intact rollup of the range.
func readRollup(ctx context.Context, segment Segment, firstIndex, lastIndex uint64, selected *filter) *rollup {
	if segment.Summaries == nil {
		return nil
	}
	return decodeRollup(segment.Summaries.ReadRollup(ctx, firstIndex, lastIndex), firstIndex, lastIndex, selected)
}

// rollupPart is a block with its rollup, or one segment without it.
type rollupPart struct {
	segments []Segment
	rollup   *rollup
}

// visitParts covers segments with the largest blocks whose rollups satisfy acceptsBlock, until visit returns false.
func visitParts(
	ctx context.Context,
	segments []Segment,
	shift int,
	selected *filter,
	acceptsBlock func(*rollup) bool,
	visit func(rollupPart) bool,
) bool {
	for block := range splitBlocks(segments, shift) {
		part := rollupPart{segments: block}
		if len(block) > 1 {
			part.rollup = readRollup(ctx, block[0], block[0].FirstIndex, block[len(block)-1].LastIndex, selected)
			if part.rollup == nil || !acceptsBlock(part.rollup) {
				if !visitParts(ctx, block, shift-blockShiftStep, selected, acceptsBlock, visit) {
					return false
				}
				continue
			}
		}
		if !visit(part) {
			return false
		}
	}
	return true
}

// readParts yields, in order, rollups that cover segments. It decodes each segment
// that is in no accepted block, and has no rollup that selected can use.
func readParts(
	ctx context.Context,
	group uint32,
	segments []Segment,
	selected *filter,
	acceptsBlock func(*rollup) bool,
	parallelism int,
) iter.Seq2[rollupPart, error] {
	return func(yield func(rollupPart, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		parts := func(yield func(rollupPart, error) bool) {
			visitParts(ctx, segments, maxBlockShift, selected, acceptsBlock,
				func(part rollupPart) bool { return yield(part, nil) })
		}
		completePart := func(part rollupPart) (rollupPart, error) {
			segment := part.segments[0]
			if part.rollup == nil {
				part.rollup = readRollup(ctx, segment, segment.FirstIndex, segment.LastIndex, selected)
			}
			if part.rollup != nil && selected.canUseRollup(part.rollup) {
				return part, nil
			}
			entries, err := segment.Read(ctx)
			if err != nil {
				return part, fmt.Errorf("%s: %w", protocol.GetGroupName(group), err)
			}
			part.rollup, err = computeRollup(group, entries, selected, nil)
			return part, err
		}
		for part, err := range mapOrdered(ctx, parts, parallelism, completePart) {
			if !yield(part, err) || err != nil {
				cancel() // mapOrdered waits for its goroutines before the deferred call would run.
				return
			}
		}
	}
}

// prunedRollup is a prefix rollup that replaces the entries up to lastIndex.
type prunedRollup struct {
	*rollup
	lastIndex uint64
}

// selectPrunedRollup reports whether the rollup of the pruned entries of shard can replace them.
func (s *scan) selectPrunedRollup(ctx context.Context, shard protocol.ShardID) bool {
	if !s.log.usesRollups {
		return false
	}
	segments := s.log.shards[shard]
	prunedIndex := segments[0].FirstIndex - 1
	// With an archive beside a cluster, only the source of the last segment is a replica.
	for _, source := range []Summaries{segments[0].Summaries, segments[len(segments)-1].Summaries} {
		if source == nil {
			continue
		}
		data := source.ReadRollup(ctx, 1, prunedIndex)
		content, _ := DecodeEntryRange(data) // decodeRollup checks it.
		next := findSegmentOf(segments, content.LastIndex+1)
		if next != nil && next.FirstIndex != content.LastIndex+1 ||
			next == nil && content.LastIndex != segments[len(segments)-1].LastIndex {
			continue
		}
		if pruned := decodeRollup(data, 1, content.LastIndex, &s.filter); pruned != nil && s.canUseRollup(pruned) {
			s.prunedRollups[shard] = prunedRollup{pruned, content.LastIndex}
			return true
		}
	}
	return false
}

// sumRollups returns the bills of the selected tickets and credits, and the count of those tickets that are open.
func (s *scan) sumRollups(ctx context.Context, byKey bool) (sums bills, openCount int64, err error) {
	sums = bills{}
	for _, shard := range s.shards {
		total, err := s.sumShard(ctx, shard)
		if err != nil {
			return nil, 0, err
		}
		for key, row := range total.rows {
			if !byKey {
				key.apiKey = 0
			}
			sums.getOrCreate(key.billKey).Merge(row.usage)
		}
		openCount += int64(len(total.open))
	}
	return sums, openCount, nil
}

// sumShard returns the selected part of the rollups of shard, and raises lastOutcomeTime.
func (s *scan) sumShard(ctx context.Context, shard protocol.ShardID) (*rollup, error) {
	segments, total := s.log.shards[shard], newRollup(&s.filter)
	if pruned, isSelected := s.prunedRollups[shard]; isSelected {
		total.appendRollup(pruned.rollup, &s.filter)
		segments = segments[findSegment(segments, pruned.lastIndex+1):]
	}
	first, err := seekTime(ctx, segments, s.start)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", protocol.GetGroupName(shard.Group()), err)
	}
	s.totalCount += len(segments) - first
	parallelism := getParallelism()
	if s.isSerial {
		parallelism = 0 // mapOrdered then converts only the next part while the loop has one.
	}
	var laterWindowCount int64 // after the range, in which a gateway could deliver its counts
	for part, err := range readParts(ctx, shard.Group(), segments[first:], &s.filter, s.canUseRollup, parallelism) {
		if err != nil {
			return nil, err
		}
		if total.lastTime >= s.to {
			laterWindowCount += part.rollup.activeWindowCount
		}
		if total.appendRollup(part.rollup, &s.filter); total.contracts != nil {
			total.contracts.compact(total.lastTime)
		}
		total.earlierOutcomes = total.earlierOutcomes[:0] // Their tickets are not selected.
		s.readCount += len(part.segments) - 1
		s.countReadSegment()
		awaitsCounts := total.contracts != nil && laterWindowCount < int64(coverage.MaxDelayWindows)
		if total.lastTime > s.to+decisionDelay && len(total.open) == 0 && !awaitsCounts {
			break
		}
	}
	for _, row := range total.rows {
		s.lastOutcomeTime = max(s.lastOutcomeTime, row.lastOutcomeTime)
	}
	firstArrival := maxTime
	for _, ticket := range total.open {
		firstArrival = min(firstArrival, ticket.window.Start())
	}
	return total, s.checkLostOutcomes(shard, firstArrival)
}

package audit

import (
	"context"
	"slices"

	"github.com/floorguard/floorguard/internal/storage/audit/coverage"
)

// addLateCounts continues a scan that has passed the range and closed its tickets. It reads only
// the segments whose rollups show that they have a gateway's counts of a window before the range's end.
func (b *reportBuilder) addLateCounts(ctx context.Context) error {
	isAfterRange := func(summary *rollup) bool { return summary.firstCountedWindow.Start() >= b.to }
	restricted := *b.log
	restricted.shards = make([][]Segment, len(b.log.shards))
	for _, shard := range b.shards {
		segments := b.log.shards[shard]
		segments = segments[findSegment(segments, b.lastIndexes[shard.Group()]+1):]
		first, err := seekTime(ctx, segments, b.start)
		if err != nil {
			return err
		}
		var activeWindowCount int64
		for part, err := range readParts(ctx, shard.Group(), segments[first:], &selectNone, isAfterRange, getParallelism()) {
			if err != nil {
				return err
			}
			if isAfterRange(part.rollup) {
				activeWindowCount += part.rollup.activeWindowCount
			} else {
				restricted.shards[shard] = append(restricted.shards[shard], part.segments...)
			}
			if activeWindowCount >= int64(coverage.MaxDelayWindows) {
				break
			}
		}
	}
	late := *b.scan
	late.log, late.after = &restricted, cursor{indexes: slices.Clone(b.lastIndexes)}
	_, err := late.visitWindows(ctx, b.visitEvent, b.finishChunk)
	return err
}

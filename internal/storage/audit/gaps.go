package audit

import (
	"context"
	"fmt"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// A Log has a shard's entries after its last gap. A query that ends before a lost range of a shard reads the
// segments before that range instead. No query reads across such a gap.

// splitAtGaps returns, for each of reader.Gaps, the contiguous segments that precede it. No element is empty.
func splitAtGaps(reader *wal.Reader) (runs [][]Segment) {
	remaining := convertSegments(reader.Segments)
	for _, gap := range reader.Gaps {
		count := findSegment(remaining, gap.FirstIndex)
		run := slices.Clone(remaining[:count])
		if count == 0 {
			run = []Segment{newMemorySegment(EntryRange{FirstIndex: gap.FirstIndex, LastIndex: gap.FirstIndex - 1})}
		}
		run[len(run)-1].FollowingGap = &gap
		runs, remaining = append(runs, run), remaining[count:]
	}
	return runs
}

// selectRunBeforeGap makes the scan read the segments of shard before a lost range, and reports whether a directory
// has such segments that cover the scan's whole range.
func (s *scan) selectRunBeforeGap(ctx context.Context, shard protocol.ShardID) bool {
	if s.to == maxTime || len(s.after.indexes) > 0 {
		return false
	}
	// After an error the caller reports the missing entries.
	for _, source := range s.log.sources {
		directories, _ := source.(Directories)
		paths, err := directories.findGroup(shard.Group())
		if err != nil || len(paths) == 0 {
			continue
		}
		reader, err := wal.OpenReaderWithLostGaps(paths...)
		if err != nil {
			continue
		}
		for _, run := range splitAtGaps(reader) {
			candidate := *s.log
			candidate.shards = slices.Clone(s.log.shards)
			candidate.shards[shard] = run
			end, err := readEndTime(ctx, run)
			if err == nil && end > s.to+decisionDelay && candidate.checkNotPruned(ctx, shard, s.start) == nil {
				s.log = &candidate
				return true
			}
		}
	}
	return false
}

// checkOpenTickets fails if the scan has ended at a lost range of a shard while a selected ticket of it was open.
func (s *scan) checkOpenTickets() error {
	for _, shard := range s.shards {
		join := s.joins[shard.Group()]
		if join == nil {
			continue
		}
		firstArrival := maxTime
		for ticket := range join.open.all() {
			firstArrival = min(firstArrival, ticket.arrival)
		}
		if err := s.checkLostOutcomes(shard, firstArrival); err != nil {
			return err
		}
	}
	return nil
}

// checkLostOutcomes takes the firstArrival of the selected tickets of shard that are open, or maxTime without any.
func (s *scan) checkLostOutcomes(shard protocol.ShardID, firstArrival protocol.Time) error {
	segments := s.log.shards[shard]
	if firstArrival == maxTime || segments[len(segments)-1].FollowingGap == nil {
		return nil
	}
	return fmt.Errorf("%s of %s are lost, and may have outcomes of the range's tickets: "+
		"pass an --archive that has them, or a --to of %s or earlier", segments[len(segments)-1].FollowingGap,
		protocol.GetGroupName(shard.Group()), formatTime(firstArrival.Window().Start()))
}

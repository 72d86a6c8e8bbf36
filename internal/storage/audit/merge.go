package audit

import (
	"context"
	"fmt"
	"iter"
	"sort"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// chunkBytes is the size of the entries that one goroutine decodes at a time.
const chunkBytes = 128 << 10

// entry is a log entry of any group.
type entry struct {
	group   uint32
	index   uint64
	header  record.Header // only Time for the control group
	data    []byte        // a shard's records
	control []rareRecord
}

// stream reads one group's entries in order.
type stream struct {
	group uint32
	// head is the next entry, unless ended.
	head      entry
	ended     bool
	lastIndex uint64
	advance   func() error
}

// scan describes one pass over the merged history.
type scan struct {
	log *Log
	filter
	// The entries read are those from start until end.
	start, end protocol.Time
	shards     []protocol.ShardID
	// forExport includes the control group, and the details that only an export shows.
	forExport bool
	// onEntry, if set, makes visitWindows pass every entry to it, and visit gateways, counts and
	// assignments of borrowed priority.
	onEntry func(*entry)
	// joins holds the open tickets of each group, as of the latest chunk.
	joins []*ticketJoin
	// lastOutcomeTime is the time of the latest outcome that visitWindows has visited.
	lastOutcomeTime protocol.Time
	// prunedRollups replace the pruned entries of shards.
	prunedRollups map[protocol.ShardID]prunedRollup
	// hasAllAdmissions is set if the segments of the scan have the admission of each selected ticket.
	hasAllAdmissions bool
	// isSerial limits sumRollups to about one core.
	isSerial bool

	readCount, totalCount int // of segments
}

// newScan prepares a scan of the shards that query selects. It fails if entries up
// to lookback before the query's range were pruned.
func (l *Log) newScan(ctx context.Context, query Query, lookback protocol.Time) (s *scan, err error) {
	s = &scan{log: l, end: maxTime, prunedRollups: map[protocol.ShardID]prunedRollup{}}
	if s.filter, err = l.resolveQuery(query); err != nil {
		return nil, err
	}
	if err := s.after.checkEpoch(l.control); err != nil {
		return nil, err
	}
	if len(s.after.indexes) > len(l.shards)+1 {
		return nil, fmt.Errorf(
			"--after %q names %d shards, but the log has %d",
			query.After,
			len(s.after.indexes)-1,
			len(l.shards),
		)
	}
	if s.shards, err = l.selectShards(s.tenant); err != nil {
		return nil, err
	}
	s.start = s.from - lookback
	for _, shard := range s.shards {
		if segments := l.shards[shard]; len(segments) > 0 && s.after.getFirstIndex(shard.Group()) < segments[0].FirstIndex {
			err := l.checkNotPruned(ctx, shard, s.start)
			if err != nil && !s.selectPrunedRollup(ctx, shard) && !s.selectRunBeforeGap(ctx, shard) {
				return nil, err
			}
		}
	}
	return s, nil
}

// mergeEntries yields the entries of all groups by time, in chunks.
func (s *scan) mergeEntries(ctx context.Context) iter.Seq2[*chunk, error] {
	return func(yield func(*chunk, error) bool) {
		var streams []*stream
		if s.forExport {
			streams = append(streams, s.openControl())
		}
		for _, shard := range s.shards {
			opened, stop, err := s.openShard(ctx, shard)
			if err != nil {
				yield(nil, fmt.Errorf("%s: %w", protocol.GetGroupName(shard.Group()), err))
				return
			}
			defer stop()
			streams = append(streams, opened)
		}
		if err := s.mergeStreams(streams, func(next *chunk) bool { return yield(next, nil) }); err != nil {
			yield(nil, err)
		}
	}
}

func (s *scan) mergeStreams(streams []*stream, yield func(*chunk) bool) error {
	indexes := make([]uint64, len(s.log.shards)+1)
	copy(indexes, s.after.indexes)
	var next *stream // A partly exported entry must come first, or a later cursor would skip its rest.
	for _, candidate := range streams {
		first := s.after.getFirstIndex(candidate.group)
		for skip := true; skip; {
			if err := candidate.advance(); err != nil {
				return err
			}
			skip = !candidate.ended && (candidate.head.index < first || candidate.head.header.Time < s.start)
		}
		if candidate.ended {
			indexes[candidate.group] = max(indexes[candidate.group], candidate.lastIndex)
			continue
		}
		indexes[candidate.group] = max(indexes[candidate.group], candidate.head.index-1)
		if s.after.isInside(candidate.group, candidate.head.index) {
			next = candidate
		}
	}
	if next == nil {
		next = findEarliest(streams)
	}
	current, size := newChunk(indexes), 0
	for ; next != nil && next.head.header.Time < s.end; next = findEarliest(streams) {
		current.entries, indexes[next.group] = append(current.entries, next.head), next.head.index
		size += len(next.head.data) + 32*len(next.head.control)
		if size >= chunkBytes {
			if !yield(current) {
				return nil
			}
			current, size = newChunk(indexes), 0
		}
		if err := next.advance(); err != nil {
			return err
		}
	}
	if len(current.entries) > 0 {
		yield(current)
	}
	return nil
}

func findEarliest(streams []*stream) (earliest *stream) {
	for _, candidate := range streams {
		if !candidate.ended && (earliest == nil || candidate.head.header.Time < earliest.head.header.Time) {
			earliest = candidate
		}
	}
	return earliest
}

func (s *scan) openControl() *stream {
	history, position := s.log.control, -1
	records, opened := history.listRecords(), &stream{lastIndex: history.getLastIndex()}
	if gap := history.getOpenGap(); gap != nil {
		opened.lastIndex = gap.FirstIndex - 1
	}
	opened.advance = func() error {
		position++
		if position == len(records) {
			opened.ended = true
		} else {
			change := history.changes[position]
			opened.head = entry{index: change.index, header: record.Header{Time: change.Time}, control: records[position]}
		}
		return nil
	}
	return opened
}

func (s *scan) openShard(ctx context.Context, shard protocol.ShardID) (opened *stream, stop func(), err error) {
	segments := s.log.shards[shard]
	opened = &stream{group: shard.Group()}
	if len(segments) > 0 {
		opened.lastIndex = segments[len(segments)-1].LastIndex
	}
	first, err := seekTime(ctx, segments, s.start)
	if err != nil {
		return nil, nil, err
	}
	first = max(first, findSegment(segments, s.after.getFirstIndex(opened.group)))
	expectedEnd := len(segments)
	if s.to < maxTime {
		if expectedEnd, err = seekTime(ctx, segments, s.to); err != nil {
			return nil, nil, err
		}
		expectedEnd = min(expectedEnd+1, len(segments))
	}
	s.totalCount += max(expectedEnd-first, 0)

	var entries []wal.Entry
	var decoder record.Decoder
	readNext, stop := iter.Pull2(readSegments(ctx, segments[first:], max(getParallelism()/2/len(s.shards), 1)))
	opened.advance = func() (err error) {
		for len(entries) == 0 {
			var found bool
			entries, err, found = readNext()
			if err != nil {
				return fmt.Errorf("%s: %w", protocol.GetGroupName(opened.group), err)
			} else if !found {
				opened.ended = true
				return nil
			}
			s.countReadSegment()
		}
		opened.head, err = newShardEntry(&decoder, opened.group, entries[0])
		entries = entries[1:]
		return err
	}
	return opened, stop, nil
}

func (s *scan) countReadSegment() {
	s.readCount++
	if s.log.Progress != nil {
		s.log.Progress(s.readCount, max(s.totalCount, s.readCount))
	}
}

func newShardEntry(decoder *record.Decoder, group uint32, source wal.Entry) (entry, error) {
	header, err := decoder.Begin(source.Data)
	result := entry{group: group, index: source.Index, header: header, data: source.Data}
	return result, result.wrapError(err)
}

func (e *entry) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: entry %d: %w", protocol.GetGroupName(e.group), e.index, err)
}

// findSegment returns the position of the first segment that ends at or after index.
func findSegment(segments []Segment, index uint64) int {
	return sort.Search(len(segments), func(position int) bool { return segments[position].LastIndex >= index })
}

// readSegments yields the entries of each segment. If the caller stops early, it cancels the reads in progress.
func readSegments(ctx context.Context, segments []Segment, parallelism int) iter.Seq2[[]wal.Entry, error] {
	return func(yield func([]wal.Entry, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		read := func(segment Segment) ([]wal.Entry, error) { return segment.Read(ctx) }
		for entries, err := range mapOrdered(ctx, iterateSlice(segments), parallelism, read) {
			if !yield(entries, err) || err != nil {
				cancel() // mapOrdered waits for its goroutines before the deferred call would run.
				return
			}
		}
	}
}

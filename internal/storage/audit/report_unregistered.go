package audit

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit/coverage"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/record"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// Gateways of releases up to 0.3.1 have no registration. Such a gateway can be cut off from before a report's scan
// until after it. Only its return shows that, or the start of a successor together with its own last record.
// A report of their period therefore also reads the gateways' records outside its scan.

// getUnregisteredPeriod returns the windows in which an unregistered gateway is presumed able to run.
func (h *controlHistory) getUnregisteredPeriod() coverage.Range {
	period := coverage.Range{First: minTime.Window(), Last: maxTime.Window()}
	if start := h.catalog.GatewayRegistryStart; start > h.firstTime {
		period.Last = start.Window() + coverage.MaxSilentWindows
	} else if start != 0 {
		period.Last = period.First - 1
	}
	return period
}

// hasUnregisteredGateways reports whether one may have run at from or later.
func (h *controlHistory) hasUnregisteredGateways(from protocol.Time) bool {
	return from.Window() <= h.getUnregisteredPeriod().Last
}

// inferGaps sets inferredGaps.
func (b *reportBuilder) inferGaps(ctx context.Context) error {
	b.inferredGaps = map[uint32][]coverage.Range{}
	if err := b.completeCoverage(ctx); err != nil {
		return err
	}
	if err := b.addGatewaysOfOtherShards(ctx); err != nil {
		return err
	}
	period := b.log.control.getUnregisteredPeriod()
	isOfRegisteredGateway := func(gap coverage.Range) bool { return gap.First > period.Last-coverage.MaxSilentWindows }
	for _, shard := range b.shards {
		b.addInferredGaps(shard, b.coverage[shard.Group()].ListSilences(nil)...)
		gaps := slices.DeleteFunc(b.inferredGaps[shard.Group()], isOfRegisteredGateway)
		b.inferredGaps[shard.Group()] = coverage.ClipRanges(gaps, period)
	}
	return nil
}

func (b *reportBuilder) addInferredGaps(shard protocol.ShardID, gaps ...coverage.Range) {
	b.inferredGaps[shard.Group()] = append(b.inferredGaps[shard.Group()], gaps...)
}

// gatewayRecords is the Gateway and Counts records of one segment.
type gatewayRecords struct {
	tracker *coverage.Tracker
	// counts has the sheds and late responses of the report's range.
	counts protocol.Counts
}

// completeCoverage adds the gateways that the scan has not shown to each selected shard's tracker.
func (b *reportBuilder) completeCoverage(ctx context.Context) error {
	// A shard has no record of a gateway that was cut off before the shard was added. The first shard has.
	const firstShard protocol.ShardID = 0
	history, shards := b.log.control, b.shards
	addedShards := slices.DeleteFunc(slices.Clone(shards), func(shard protocol.ShardID) bool {
		return history.getShardStartTime(shard) <= history.getShardStartTime(firstShard)
	})
	for _, shard := range shards {
		if err := b.completeShardCoverage(ctx, shard); err != nil {
			return err
		}
	}
	needsFirstShard := func(shard protocol.ShardID) bool {
		startTime := history.getShardStartTime(shard)
		return startTime < b.to && (startTime >= b.start || b.coverage[shard.Group()].LacksPredecessor(b.from.Window()))
	}
	if !slices.Contains(shards, firstShard) {
		if !slices.ContainsFunc(addedShards, needsFirstShard) {
			return nil
		}
		b.coverage[firstShard.Group()] = coverage.NewTracker()
		if err := b.completeShardCoverage(ctx, firstShard); err != nil {
			return err
		}
	}
	for _, shard := range addedShards {
		b.addInferredGaps(shard, b.coverage[firstShard.Group()].ListSilences(b.coverage[shard.Group()])...)
		if b.log.shards[firstShard] == nil {
			b.addInferredGaps(shard, coverage.Range{Last: history.getShardStartTime(shard).Window() + coverage.MaxSilentWindows})
		}
	}
	return nil
}

// addGatewaysOfOtherShards gives each selected shard a gap for the lifetime of a gateway that reached only others.
func (b *reportBuilder) addGatewaysOfOtherShards(ctx context.Context) (err error) {
	lifetimes := make([]coverage.Lifetimes, len(b.log.shards))
	for index := range lifetimes {
		other := b.coverage[protocol.ShardID(index).Group()]
		if other == nil {
			if other, err = b.readGatewaysNearRange(ctx, protocol.ShardID(index)); err != nil {
				return err
			}
		}
		lifetimes[index] = other.GetLifetimes(b.start.Window())
	}
	for _, shard := range b.shards {
		known := b.coverage[shard.Group()].GetLifetimes(minTime.Window())
		for _, other := range lifetimes {
			b.addInferredGaps(shard, known.ListMissing(other)...)
		}
	}
	return nil
}

// readGatewaysNearRange returns the gateways that shard has logged within coverage.MaxSilentWindows of the range.
func (b *reportBuilder) readGatewaysNearRange(ctx context.Context, shard protocol.ShardID) (*coverage.Tracker, error) {
	tracker, segments := coverage.NewTracker(), b.log.shards[shard]
	first, firstError := seekTime(ctx, segments, b.start)
	last, lastError := seekTime(ctx, segments, b.to+coverage.MaxSilentWindows.Start())
	if err := errors.Join(firstError, lastError); err != nil && !errors.Is(err, wal.ErrCorrupt) {
		return nil, fmt.Errorf("%s: %w", protocol.GetGroupName(shard.Group()), err)
	} else if err == nil && len(segments) > 0 { // After a corrupt segment, the search has no result.
		segments = segments[first : max(first, last)+1]
	}
	b.totalCount = max(b.totalCount, b.readCount) + len(segments)
	isSelected := func(next *entry) bool { return next.header.Time >= b.start }
	for records, err := range b.readGatewayRecords(ctx, shard.Group(), segments, isSelected) {
		if err != nil {
			return nil, err
		}
		b.countReadSegment()
		tracker.Merge(records.tracker)
	}
	return tracker, nil
}

// completeShardCoverage adds the gateways of shard's own log that the scan has not shown.
func (b *reportBuilder) completeShardCoverage(ctx context.Context, shard protocol.ShardID) error {
	if err := b.addUnscannedGateways(ctx, shard); err != nil {
		return err
	}
	segments := b.log.shards[shard]
	if len(segments) == 0 || segments[0].FirstIndex <= 1 {
		return nil
	}
	// The pruned entries may have the last record of a silent gateway.
	startTime, err := readStartTime(ctx, segments)
	gap := coverage.Range{Last: startTime.Window() + coverage.MaxSilentWindows}
	gap.Last = max(gap.Last, b.coverage[shard.Group()].GetLastStartOfANewName(b.from.Window()))
	b.addInferredGaps(shard, gap)
	return err
}

// getShardStartTime returns when the replicas of shard were first all created, or maxTime if they are not yet.
func (h *controlHistory) getShardStartTime(shard protocol.ShardID) protocol.Time {
	isCreated := func(other catalog.Shard) bool { return other.ID == shard && len(other.Pending) == 0 }
	for _, change := range h.changes {
		if slices.ContainsFunc(change.Shards, isCreated) {
			return change.Time
		}
	}
	return maxTime
}

// addUnscannedGateways adds the records of shard after the scan, and before it as far as a predecessor is unknown.
func (b *reportBuilder) addUnscannedGateways(ctx context.Context, shard protocol.ShardID) error {
	group, segments := shard.Group(), b.log.shards[shard]
	tracker, lastIndex := b.coverage[group], b.lastIndexes[group]
	position, err := seekTime(ctx, segments, b.start)
	if err != nil || len(segments) == 0 {
		return err
	}
	later := segments[max(position, findSegment(segments, lastIndex+1)):]
	b.totalCount = max(b.totalCount, b.readCount) + len(later)
	isLater := func(next *entry) bool { return next.index > lastIndex && next.header.Time >= b.start }
	for records, err := range b.readGatewayRecords(ctx, group, later, isLater) {
		if err != nil {
			return err
		}
		b.countReadSegment()
		tracker.Merge(records.tracker)
		b.sums.addGatewayCounts(group, &records.counts, maxTime)
	}
	if !tracker.LacksPredecessor(b.from.Window()) {
		return nil
	}
	earlier := slices.Clone(segments[:position+1])
	slices.Reverse(earlier)
	isEarlier := func(next *entry) bool { return next.header.Time < b.start }
	for records, err := range b.readGatewayRecords(ctx, group, earlier, isEarlier) {
		if err != nil {
			return err
		}
		b.countReadSegment()
		if tracker.Merge(records.tracker); !tracker.LacksPredecessor(b.from.Window()) {
			break
		}
	}
	return nil
}

// readGatewayRecords yields the records of the selected entries of each of segments. A corrupt segment has none:
// damage outside the scan must not make a range unreadable.
func (b *reportBuilder) readGatewayRecords(
	ctx context.Context,
	group uint32,
	segments []Segment,
	isSelected func(*entry) bool,
) iter.Seq2[*gatewayRecords, error] {
	return mapOrdered(ctx, iterateSlice(segments), getParallelism()/2+1, func(segment Segment) (*gatewayRecords, error) {
		entries, err := segment.Read(ctx)
		if errors.Is(err, wal.ErrCorrupt) {
			entries = nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", protocol.GetGroupName(group), err)
		}
		records := &gatewayRecords{tracker: coverage.NewTracker()}
		var decoder record.Decoder
		var events []event
		for _, stored := range entries {
			source, err := newShardEntry(&decoder, group, stored)
			if err != nil {
				return nil, err
			} else if !isSelected(&source) {
				continue
			}
			if events, err = b.appendEvents(events[:0], &decoder, &source, 0); err != nil {
				return nil, err
			}
			for index := range events {
				records.addEvent(&events[index], source.header.Time.Window(), &b.filter)
			}
		}
		return records, nil
	})
}

func (r *gatewayRecords) addEvent(next *event, now protocol.Window, selected *filter) {
	if next.kind == eventGateway {
		r.tracker.ObserveGateway(protocol.Incarnation(next.id), now)
	}
	if next.kind != eventCounts {
		return
	}
	counts := next.detail.(*protocol.Counts)
	r.tracker.AddCounts(protocol.Incarnation(next.id), counts)
	for _, shed := range counts.Shed {
		if selected.containsWindow(shed.Window) {
			r.counts.Shed = append(r.counts.Shed, shed)
		}
	}
	for _, late := range counts.LateResponses {
		if selected.containsWindow(late.Window) {
			r.counts.LateResponses = append(r.counts.LateResponses, late)
		}
	}
}

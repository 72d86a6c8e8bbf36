package audit

import (
	"context"
	"path/filepath"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit/coverage"
)

// A gateway that is cut off has no record after the pruned entries. Prune therefore saves what those entries tell of
// the gateways, so that a report of a later period marks the same rows as before.

// prunedGatewaysName is a file in a shard's directory: an EntryRange whose one entry is PrunedGateways as JSON.
const prunedGatewaysName = "pruned-gateways"

// PrunedGateways has the gateways of all entries from StartTime through LastIndex.
type PrunedGateways struct {
	StartTime protocol.Time      `json:"start_time"`
	LastIndex uint64             `json:"last_index"`
	Gateways  []coverage.Gateway `json:"gateways"`
}

// ReadPrunedGateways implements Source.
func (d Directories) ReadPrunedGateways(_ context.Context, group uint32) (list []PrunedGateways) {
	for _, directory := range d {
		var stored PrunedGateways
		if readPrunedFile(filepath.Join(directory, protocol.GetGroupName(group), prunedGatewaysName), &stored) {
			list = append(list, stored)
		}
	}
	return list
}

// extendPrunedGateways adds tracker, which has followed segments, to the file in shardDirectory.
func extendPrunedGateways(
	ctx context.Context,
	shardDirectory string,
	segments []Segment,
	tracker *coverage.Tracker,
	writeFile prunedFileWriter,
) error {
	startTime, err := readStartTime(ctx, segments)
	if err != nil || len(segments) == 0 {
		return err
	}
	path, lastIndex := filepath.Join(shardDirectory, prunedGatewaysName), segments[len(segments)-1].LastIndex
	var previous PrunedGateways
	if segments[0].FirstIndex <= 1 {
		startTime = 0
	} else if readPrunedFile(path, &previous) && previous.LastIndex+1 >= segments[0].FirstIndex {
		startTime = min(startTime, previous.StartTime)
		tracker.MergeGateways(previous.Gateways, coverage.Range{Last: maxTime.Window()})
	}
	return writeFile(path, lastIndex, PrunedGateways{startTime, lastIndex, tracker.ListGateways()})
}

// addPrunedGateways adds the gateways whose last record precedes the first readable entry of shard. Without a
// PrunedGateways for the time before that entry, any window in which such a gateway may be silent is a gap.
func (b *reportBuilder) addPrunedGateways(ctx context.Context, shard protocol.ShardID) error {
	segments, tracker := b.log.shards[shard], b.coverage[shard.Group()]
	if len(segments) == 0 || segments[0].FirstIndex <= 1 {
		return nil
	}
	startTime, err := readStartTime(ctx, segments)
	if err != nil || startTime < b.start && !tracker.LacksPredecessor(b.from.Window()) {
		return err
	}
	longest := PrunedGateways{StartTime: startTime}
	for _, source := range b.log.sources {
		for _, stored := range source.ReadPrunedGateways(ctx, shard.Group()) {
			if stored.LastIndex+1 >= segments[0].FirstIndex && stored.StartTime < longest.StartTime {
				longest = stored
			}
		}
	}
	tracker.AddGap(coverage.Range{Last: longest.StartTime.Window() + coverage.MaxSilentWindows})
	tracker.MergeGateways(longest.Gateways, coverage.Range{First: b.start.Window(), Last: startTime.Window()})
	if tracker.LacksPredecessor(b.from.Window()) {
		tracker.MergeGateways(longest.Gateways, coverage.Range{Last: startTime.Window()})
	}
	return nil
}

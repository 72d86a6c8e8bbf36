package audit

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// Of the control log, a bill needs only the latest catalog and the restores that affect its range. A data directory's
// snapshot supplies that catalog across a lost range. Reports and exports need the catalog of each instant.

// bridgeControlGap returns a Log for the bills of query, whose catalog continues from a snapshot after the control
// log's gaps. It returns l if there are none, or if they may hide a restore that affects the range of query.
func (l *Log) bridgeControlGap(ctx context.Context, query Query) (*Log, error) {
	from, _ := query.getBounds()
	if l.control.followingGap == nil || len(l.sources) != 1 {
		return l, nil
	}
	directories, _ := l.sources[0].(Directories)
	snapshot, snapshotIndex := directories.readControlSnapshot()
	if snapshot == nil {
		return l, nil
	}
	segments, err := directories.ListSegmentsAfterGaps(ctx, protocol.ControlGroup)
	if err != nil || snapshotIndex+1 < segments[0].FirstIndex {
		return l, err
	}
	if snapshot.Restore != l.control.catalog.Restore {
		if start, err := readControlStartTime(ctx, segments); err != nil || from-decisionLead < start {
			return l, err
		}
	}
	history := *l.control
	history.catalog, history.snapshotIndex = snapshot, snapshotIndex
	history.changes, history.planChanges = slices.Clip(history.changes), slices.Clip(history.planChanges)
	history.workerNames = maps.Clone(history.workerNames)
	history.registrationTimes = maps.Clone(history.registrationTimes)
	bridged := &Log{Progress: l.Progress, sources: l.sources, control: &history}
	return bridged, bridged.listGroups(ctx, func() ([]Segment, error) {
		return directories.ListSegmentsAfterGaps(ctx, protocol.ControlGroup)
	})
}

// readControlSnapshot returns the latest readable snapshot of the control group and its index, or nil.
func (d Directories) readControlSnapshot() (latest *catalog.Catalog, index uint64) {
	paths, _ := d.findGroup(protocol.ControlGroup) // After an error the caller reports the lost range.
	for _, path := range paths {
		image, err := wal.InspectImage(path)
		if err != nil {
			continue
		}
		data, err := image.ReadSnapshot()
		if errors.Join(err, image.Close()) != nil || image.GetContents().Snapshot.Index <= index {
			continue
		}
		if decoded, err := new(catalog.Catalog).ApplyEncoded(data); err == nil {
			latest, index = decoded, image.GetContents().Snapshot.Index
		}
	}
	return latest, index
}

// readControlStartTime is readStartTime for segments of the control group.
func readControlStartTime(ctx context.Context, segments []Segment) (protocol.Time, error) {
	for _, segment := range segments {
		entries, err := segment.ReadFirst(ctx)
		if err != nil {
			return 0, err
		}
		if len(entries) > 0 {
			var change catalog.Change
			err := codec.Decode(entries[0].Data, &change)
			return change.Time, err
		}
	}
	return maxTime, nil
}

package audit

import (
	"fmt"
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit/coverage"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// After a missing range, the control history continues at the next checkpoint. A bill needs only the latest catalog
// and the restores that affect its range. Reports and exports need the catalog of each instant.

// controlGap is a period of unknown catalogs, from the start of a missing range to the next checkpoint.
type controlGap struct {
	wal.Gap
	// startTime is that of the last entry before the range, or 0.
	startTime protocol.Time
	// checkpoint has no Change if none follows.
	checkpoint controlChange
	// mayHideRestore is set unless the epoch is known to be the same at both ends.
	mayHideRestore bool

	// snapshot has the parts of a checkpoint so far, and pending the changes since its first part.
	snapshot []byte
	pending  []controlChange
}

// getOpenGap returns the last gap if no checkpoint has followed it, or nil.
func (h *controlHistory) getOpenGap() *controlGap {
	if last := len(h.gaps) - 1; last >= 0 && h.gaps[last].checkpoint.Change == nil {
		return h.gaps[last]
	}
	return nil
}

func (h *controlHistory) beginGap(missing wal.Gap) {
	if gap := h.getOpenGap(); gap != nil {
		gap.LastIndex, gap.snapshot, gap.pending = missing.LastIndex, nil, nil
	} else {
		h.gaps = append(h.gaps, &controlGap{Gap: missing, startTime: h.lastTime, mayHideRestore: true})
	}
}

// addChangeInGap collects the parts of a checkpoint. With the last one, the history continues.
func (h *controlHistory) addChangeInGap(gap *controlGap, change controlChange) error {
	part := change.Checkpoint
	if part.TotalBytes > 0 && part.Offset == 0 {
		gap.snapshot, gap.pending = nil, nil
	}
	if part.TotalBytes > 0 && part.Offset == uint64(len(gap.snapshot)) {
		gap.snapshot = append(gap.snapshot, part.Data...)
	}
	if gap.snapshot == nil {
		return nil
	}
	if gap.pending = append(gap.pending, change); uint64(len(gap.snapshot)) != part.TotalBytes {
		return nil
	}
	gap.checkpoint = controlChange{index: gap.pending[0].index - 1, Change: new(catalog.Change), isCheckpoint: true}
	if err := codec.Decode(gap.snapshot, gap.checkpoint.Change); err != nil {
		return fmt.Errorf("the checkpoint in entry %d: %w", change.index, err)
	}
	gap.mayHideRestore = gap.checkpoint.Restore.Epoch != h.catalog.Restore.Epoch
	h.timeline.gaps = append(h.timeline.gaps,
		coverage.Range{First: gap.startTime.Window() + 1, Last: gap.checkpoint.Time.Window()})
	for _, next := range slices.Concat([]controlChange{gap.checkpoint}, gap.pending) {
		h.addChange(next)
	}
	gap.snapshot, gap.pending = nil, nil
	return nil
}

// precedes reports whether the gap ends before the range of selected, or before its cursor.
func (g *controlGap) precedes(selected *filter) bool {
	return g.checkpoint.Change != nil && (g.checkpoint.Time < selected.from-decisionLead ||
		len(selected.after.indexes) > 0 && selected.after.indexes[protocol.ControlGroup] >= g.checkpoint.index)
}

func (g *controlGap) describeLaterRange() string {
	if g.checkpoint.Change == nil {
		return ""
	}
	return ", or a --from of " + formatTime(((g.checkpoint.Time + decisionLead).Window() + 1).Start()) + " or later"
}

// checkControlGaps fails if the selected range needs a catalog that is unknown.
func (l *Log) checkControlGaps(selected *filter) error {
	for _, gap := range l.control.gaps {
		if gap.startTime > selected.to+decisionDelay || gap.precedes(selected) ||
			l.needsOnlyLatestCatalog && gap.checkpoint.Change != nil {
			continue
		}
		hint := gap.describeLaterRange()
		if gap.startTime > 0 {
			hint += ", or a --to before " + formatTime(gap.startTime-decisionDelay)
		}
		return fmt.Errorf("%s of the control log are lost: pass an --archive that has them%s", gap.Gap, hint)
	}
	return nil
}

// checkHiddenRestore fails if a gap may hide a restore that affects the selected range of shards. A restore can
// have lost entries of any earlier time, because a shard's backup can be of any age.
func (l *Log) checkHiddenRestore(selected *filter, shards []protocol.ShardID) error {
	for _, gap := range l.control.gaps {
		if gap.mayHideRestore && !gap.precedes(selected) &&
			(gap.checkpoint.Change != nil || !l.isNeverRestored(shards)) {
			return fmt.Errorf("%s of the control log are lost, and may hide a restore that affects the range: "+
				"pass an --archive that has them%s", gap.Gap, gap.describeLaterRange())
		}
	}
	return nil
}

// isNeverRestored reports whether the terms of the control group and of shards show that. It serves the logs of
// releases up to 0.3.1, which have no checkpoints.
func (l *Log) isNeverRestored(shards []protocol.ShardID) bool {
	directories, _ := l.sources[0].(Directories)
	mayBeRestored := func(shard protocol.ShardID) bool { return !directories.endsInFirstEpoch(shard.Group()) }
	return len(l.sources) == 1 && directories.endsInFirstEpoch(protocol.ControlGroup) &&
		!slices.ContainsFunc(shards, mayBeRestored)
}

// endsInFirstEpoch reports whether the last entry of group is known to be of cluster epoch 0, or the log is empty.
func (d Directories) endsInFirstEpoch(group uint32) bool {
	paths, err := d.findGroup(group)
	if len(paths) == 0 {
		return err == nil && len(d) > 0
	}
	reader, err := wal.OpenReaderAfterGaps(paths...)
	if err != nil {
		return false
	}
	for _, segment := range slices.Backward(reader.Segments) {
		if entries, err := segment.Read(); err != nil || len(entries) > 0 {
			return err == nil && protocol.GetTermEpoch(entries[len(entries)-1].Term) == 0
		}
	}
	return reader.Start.Index == 0
}

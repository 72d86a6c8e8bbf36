package wal

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// On disk, a range that a peer is about to supply looks like one that no member has. Backups, archives and pruning
// continue past a gap only if the file lostName lists it. OpenReader and Verify fail at every gap.

var lostName = filepath.Join(sealedDirectory, "lost")

type lostFile struct{ Ranges []Gap }

// String formats the range for an operator.
func (g Gap) String() string { return fmt.Sprintf("entries %d to %d", g.FirstIndex, g.LastIndex) }

func (g Gap) overlaps(other Gap) bool {
	return g.FirstIndex <= other.LastIndex && other.FirstIndex <= g.LastIndex
}

// isGapLost reports whether lost covers the entries after previousIndex, up to lastIndex.
func isGapLost(lost []Gap, previousIndex, lastIndex uint64) bool {
	for _, r := range lost {
		if r.FirstIndex <= previousIndex+1 {
			previousIndex = max(previousIndex, r.LastIndex)
		}
	}
	return previousIndex >= lastIndex
}

// readLostRanges returns the recorded ranges by first index. A corrupt file counts as empty: its replica replaces it.
func (d directory) readLostRanges() ([]Gap, error) {
	var file lostFile
	if err := d.readCheckedFile(lostName, magicLost, &file, nil); isMissingOrCorrupt(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return file.Ranges, nil
}

// updateLostRanges adds lost to the record, and drops each range that has a stored segment or exceeds headIndex.
func (d directory) updateLostRanges(ctx context.Context, lost []Gap, headIndex uint64) error {
	recorded, err := d.readLostRanges()
	if err != nil || len(recorded)+len(lost) == 0 {
		return err
	}
	stored, err := d.listSegments()
	if err != nil {
		return err
	}
	ranges := slices.DeleteFunc(slices.Concat(recorded, lost), func(gap Gap) bool {
		return gap.LastIndex > headIndex || slices.ContainsFunc(stored, func(r segmentRange) bool {
			return gap.overlaps(Gap{FirstIndex: r.firstIndex, LastIndex: r.lastIndex})
		})
	})
	slices.SortFunc(ranges, func(a, b Gap) int {
		return cmp.Or(cmp.Compare(a.FirstIndex, b.FirstIndex), cmp.Compare(a.LastIndex, b.LastIndex))
	})
	if ranges = slices.Compact(ranges); slices.Equal(ranges, recorded) {
		return nil
	}
	return d.writeCheckedFile(ctx, lostName, magicLost, lostFile{Ranges: ranges}, nil)
}

// RecordLostRanges durably adds lost, gaps that every other member has reported to lack too, to the record.
// It also drops the recorded ranges of which a segment has been stored since. Calls must not be concurrent.
func (s *Store) RecordLostRanges(ctx context.Context, lost []Gap) error {
	return s.updateLostRanges(ctx, lost, s.getHead().Index)
}

// ListLostRanges returns the ranges that a replication directory or an archive records as lost.
func ListLostRanges(path string) ([]Gap, error) {
	return directory{fileSystem: vfs.Default, path: path}.readLostRanges()
}

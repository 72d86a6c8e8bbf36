package wal

import (
	"context"
	"errors"
	"io/fs"
	"runtime"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// Report summarizes a verified history.
type Report struct {
	FirstIndex, LastIndex uint64
	SegmentCount          int    // including the unsealed tail
	EntryCount            uint64 // application entries
	Hash                  Hash   // the chain at LastIndex, equal on all replicas
}

// Verify checks every checksum and the whole hash chain of what OpenReader(directories...) lists,
// of every further copy of a segment, and of the snapshots. An altered, missing or reordered entry
// yields an error that wraps ErrCorrupt and names the file or the index range.
func Verify(ctx context.Context, directories ...string) (Report, error) {
	reader, err := OpenReader(directories...)
	if err != nil {
		return Report{}, err
	}
	last := reader.Start
	var entryCount atomic.Uint64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	listed := map[string]bool{}
	for _, segment := range reader.Segments {
		listed[segment.Path] = true
		last = segment.header.Last
		if !segment.Sealed {
			last = segment.header.Previous.Extend(segment.tail)
		}
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			entries, err := segment.Read()
			if errors.Is(err, fs.ErrNotExist) && segment.isPruned() {
				return nil
			}
			entryCount.Add(uint64(len(entries)))
			return err
		})
	}
	for _, path := range directories {
		group.Go(func() error { return directory{fileSystem: vfs.Default, path: path}.verifyUnlistedFiles(ctx, listed) })
	}
	if err := group.Wait(); err != nil {
		return Report{}, err
	}
	if reader.DeletedCount > 0 {
		return Report{}, newCorruptionError("the oldest entries, %d to %d, are missing; the later ones are intact",
			reader.Start.Index-reader.DeletedCount+1, reader.Start.Index)
	}
	return Report{
		FirstIndex: reader.Start.Index + 1, LastIndex: last.Index,
		SegmentCount: len(reader.Segments), EntryCount: entryCount.Load(), Hash: last.Hash,
	}, nil
}

// isPruned reports whether a prune has removed the segment since it was listed.
func (s Segment) isPruned() bool {
	pruned, err := s.source.readPruned()
	return err == nil && s.LastIndex <= pruned.Index
}

// verifyUnlistedFiles checks the snapshots, and the segments whose paths are not in listed. A
// running replica may remove either meanwhile.
func (d directory) verifyUnlistedFiles(ctx context.Context, listed map[string]bool) error {
	snapshots, snapshotError := d.listFiles(snapshotDirectory, snapshotSuffix)
	ranges, segmentError := d.listSegments()
	if err := errors.Join(snapshotError, segmentError); err != nil {
		return err
	}
	for _, name := range snapshots {
		if err := d.readCheckedFile(
			name,
			magicSnapshot,
			&SnapshotInfo{},
			nil,
		); err != nil &&
			!errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, r := range ranges {
		if err := ctx.Err(); err != nil {
			return err
		}
		if !listed[d.getPath(r.formatName())] {
			if _, _, _, err := d.readSegment(r); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

package wal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
)

// scrubBytesPerSecond paces Scrub, so that it leaves the device to commits.
const scrubBytesPerSecond = 32 << 20

// readPruned returns the newest pruned entry, or the zero Checkpoint if none was pruned.
func (d directory) readPruned() (Checkpoint, error) {
	file, err := d.readCheckpoint(prunedName)
	if errors.Is(err, fs.ErrNotExist) {
		return Checkpoint{}, nil
	}
	return file.Checkpoint, err
}

// loadHead rebuilds a lost head from the snapshot. Replay then seals the later segments again.
func (s *Store) loadHead(ctx context.Context, snapshot Checkpoint) error {
	if _, err := s.readPruned(); errors.Is(err, ErrCorrupt) {
		if err := s.quarantineFile(prunedName); err != nil {
			return err
		}
	}
	file, err := s.readCheckpoint(headName)
	if isMissingOrCorrupt(err) || (err == nil && file.Index < snapshot.Index) {
		s.head = snapshot
		return s.writeCheckpoint(ctx, headName, s.options.Group, snapshot)
	}
	s.head = file.Checkpoint
	return err
}

func (s *Store) advanceHeadLocked(ctx context.Context, checkpoint Checkpoint) error {
	if checkpoint.Index <= s.head.Index {
		return nil
	}
	if err := s.writeCheckpoint(ctx, headName, s.options.Group, checkpoint); err != nil {
		return err
	}
	s.head = checkpoint
	return nil
}

// Seal durably stores committed entries, which follow previous, as one segment, and returns the
// checkpoint after them. Sealing a segment again, as replay does, has no effect.
func (s *Store) Seal(ctx context.Context, previous Checkpoint, entries []Entry) (Checkpoint, error) {
	header := segmentHeader{Group: s.options.Group, Previous: previous, Last: previous.Extend(entries)}
	s.sealedMutex.Lock()
	defer s.sealedMutex.Unlock()
	if previous.Index < s.head.Index {
		if stored, err := s.reconcileSegmentLocked(ctx, header); err != nil {
			return previous, err
		} else if stored {
			return header.Last, s.advanceHeadLocked(ctx, header.Last)
		}
	}
	err := s.writeCheckedFile(ctx, header.getRange().formatName(), magicSegment, header, func(body io.Writer) error {
		return encodeSegmentBody(body, entries)
	})
	if err != nil {
		return previous, err
	}
	return header.Last, s.advanceHeadLocked(ctx, header.Last)
}

// reconcileSegmentLocked reports whether the segment is stored or pruned. Segments of a different
// history, which only a restore of the whole group can leave behind, are quarantined.
func (s *Store) reconcileSegmentLocked(ctx context.Context, header segmentHeader) (stored bool, err error) {
	pruned, err := s.readPruned()
	if err != nil || header.Last.Index <= pruned.Index {
		return err == nil, err
	}
	ranges, err := s.listSegments()
	position := slices.IndexFunc(ranges, func(r segmentRange) bool { return r.firstIndex == header.Previous.Index+1 })
	if err != nil || position < 0 {
		return false, err
	}
	existing, err := s.readSegmentHeader(ranges[position])
	if isMissingOrCorrupt(err) {
		return false, s.removeFile(ranges[position].formatName())
	} else if err != nil || existing == header {
		return err == nil, err
	}
	s.options.Logger.Error(
		"sealed segments differ from the committed log and are quarantined",
		"first_index",
		header.Previous.Index+1,
	)
	return false, s.truncateHistoryLocked(ctx, header.Previous)
}

// DiscardEarlierHistory removes what a restore has replaced from the sealed history. The committed log continues
// after checkpoint, and reaches minTerm before any entry that the replaced history lacks. That history has no
// entry of minTerm or later.
func (s *Store) DiscardEarlierHistory(ctx context.Context, checkpoint Checkpoint, minTerm uint64) error {
	s.sealedMutex.Lock()
	defer s.sealedMutex.Unlock()
	later, listError := s.listSegmentsAfter(checkpoint.Index)
	pruned, prunedError := s.readPruned()
	if err := errors.Join(listError, prunedError); err != nil {
		return err
	}
	if len(later) == 0 && max(s.head.Index, pruned.Index) <= checkpoint.Index {
		return nil
	}
	if len(later) > 0 {
		oldest, oldestError := s.readSegmentHeader(later[0])
		_, _, entries, newestError := s.readSegment(later[len(later)-1])
		for _, err := range []error{oldestError, newestError} {
			if err != nil && !isMissingOrCorrupt(err) {
				return err
			}
		}
		if newestError == nil && entries[len(entries)-1].Term >= minTerm &&
			(pruned.Index <= checkpoint.Index || oldest.Previous == pruned) {
			return nil
		}
	}
	s.options.Logger.Warn("the sealed history after a restore is rebuilt from the log",
		"first_index", checkpoint.Index+1, "quarantined_segments", len(later))
	return s.truncateHistoryLocked(ctx, checkpoint)
}

// truncateHistoryLocked makes the prune marker, the head and the segments end at checkpoint. The newest segment
// goes last, so that DiscardEarlierHistory decides the same after a crash.
func (s *Store) truncateHistoryLocked(ctx context.Context, checkpoint Checkpoint) error {
	later, listError := s.listSegmentsAfter(checkpoint.Index)
	pruned, prunedError := s.readPruned()
	if err := errors.Join(listError, prunedError); err != nil {
		return err
	}
	if pruned.Index > checkpoint.Index {
		if err := s.writeCheckpoint(ctx, prunedName, s.options.Group, checkpoint); err != nil {
			return err
		}
	}
	if err := s.writeCheckpoint(ctx, headName, s.options.Group, checkpoint); err != nil {
		return err
	}
	s.head = checkpoint
	for _, r := range later {
		if err := s.quarantineFile(r.formatName()); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) listSegmentsAfter(index uint64) ([]segmentRange, error) {
	ranges, err := s.listSegments()
	return slices.DeleteFunc(ranges, func(r segmentRange) bool { return r.lastIndex <= index }), err
}

// Gap is a range of sealed history that a replica lacks.
type Gap struct{ FirstIndex, LastIndex uint64 }

// ListGaps returns the missing ranges between the pruned entries and the head, in log order.
func (s *Store) ListGaps() ([]Gap, error) {
	head := s.getHead()
	ranges, err := s.listSegments()
	if err != nil {
		return nil, err
	}
	pruned, err := s.readPruned()
	if err != nil {
		return nil, err
	}
	var gaps []Gap
	covered := pruned.Index
	for _, r := range append(ranges, segmentRange{firstIndex: head.Index + 1}) {
		if last := min(r.firstIndex-1, head.Index); last > covered {
			gaps = append(gaps, Gap{FirstIndex: covered + 1, LastIndex: last})
		}
		covered = max(covered, r.lastIndex, r.firstIndex-1)
	}
	return gaps, nil
}

// listSegmentsOf returns the segments that hold the entries of gap, up to the first missing one.
func (s *Store) listSegmentsOf(gap Gap) (selected []segmentRange, err error) {
	ranges, err := s.listSegments()
	for _, r := range ranges {
		if r.firstIndex <= gap.FirstIndex && gap.FirstIndex <= r.lastIndex && r.lastIndex <= gap.LastIndex {
			selected, gap.FirstIndex = append(selected, r), r.lastIndex+1
		}
	}
	return selected, err
}

// CountSegmentsAfter returns the number of sealed segments with entries after index, and whether
// they reach the head without a gap.
func (s *Store) CountSegmentsAfter(index uint64) (count int, complete bool, err error) {
	head := s.getHead()
	ranges, err := s.listSegmentsOf(Gap{FirstIndex: index + 1, LastIndex: head.Index})
	if len(ranges) > 0 {
		index = ranges[len(ranges)-1].lastIndex
	}
	return len(ranges), index >= head.Index, err
}

// ExportSegments passes the segment files of gap that exist to send, in order, and returns the
// index after the last one. It quarantines a corrupt file and fails with ErrCorrupt.
func (s *Store) ExportSegments(gap Gap, send func(data []byte) error) (nextIndex uint64, err error) {
	ranges, err := s.listSegmentsAfter(gap.FirstIndex - 1)
	if err != nil {
		return 0, err
	}
	for _, r := range ranges {
		if r.lastIndex > gap.LastIndex {
			break
		}
		data, err := s.readAll(r.formatName())
		if err != nil {
			return 0, err
		}
		if err := decodeFile(
			bytes.NewReader(data),
			int64(len(data)),
			magicSegment,
			&segmentHeader{},
			nil,
		); errors.Is(
			err,
			ErrCorrupt,
		) {
			return 0, errors.Join(fmt.Errorf("%s: %w", s.getPath(r.formatName()), err), s.quarantineFile(r.formatName()))
		}
		if err := send(data); err != nil {
			return 0, err
		}
		gap.FirstIndex = r.lastIndex + 1
	}
	return gap.FirstIndex, nil
}

// DecodeSegment verifies a segment file from a peer's ExportSegments and returns all its entries.
func DecodeSegment(data []byte) ([]Entry, error) {
	_, entries, err := decodeSegment(data)
	return entries, err
}

// GetPruned returns the newest entry that this replica has pruned.
func (s *Store) GetPruned() (Checkpoint, error) { return s.readPruned() }

func (s *Store) getHead() Checkpoint {
	s.sealedMutex.Lock()
	defer s.sealedMutex.Unlock()
	return s.head
}

// ImportSegment stores a segment file from a peer. The file must be intact, and its hash chain must
// join whichever of the adjacent segments and the head this replica has.
func (s *Store) ImportSegment(ctx context.Context, data []byte) error {
	header, _, err := decodeSegment(data)
	if err != nil {
		return err
	}
	ranges, err := s.listSegments()
	if err != nil {
		return err
	}
	known := []Checkpoint{{}, s.getHead()}
	for _, r := range ranges {
		if r.lastIndex == header.Previous.Index || r.firstIndex == header.Last.Index+1 {
			if neighbor, err := s.readSegmentHeader(r); err == nil {
				known = append(known, neighbor.Previous, neighbor.Last)
			}
		}
	}
	for _, checkpoint := range known {
		if err := errors.Join(
			compareCheckpoints(checkpoint, header.Previous),
			compareCheckpoints(checkpoint, header.Last),
		); err != nil {
			return err
		}
	}
	if header.Group != s.options.Group {
		return fmt.Errorf("segment is of group %d, expected group %d", header.Group, s.options.Group)
	}
	return s.copySegment(ctx, header.getRange(), data)
}

// compareCheckpoints fails if both checkpoints are of the same index but differ.
func compareCheckpoints(a, b Checkpoint) error {
	if a.Index == b.Index && a.Hash != b.Hash {
		return newCorruptionError("hash chain has both %s and %s at index %d", a.Hash, b.Hash, a.Index)
	}
	return nil
}

// AdoptPruned records that history up to checkpoint exists only in an archive, as a peer reported.
func (s *Store) AdoptPruned(ctx context.Context, checkpoint Checkpoint) error {
	s.sealedMutex.Lock()
	defer s.sealedMutex.Unlock()
	if checkpoint.Index > s.head.Index { // This replica cannot verify a later checkpoint, and seals those entries itself.
		checkpoint = s.head
	}
	return s.writeCheckpoint(ctx, prunedName, s.options.Group, checkpoint)
}

// Scrub checks the checksums of all sealed segments, newest first. It quarantines each corrupt one,
// which thereby becomes a Gap, and calls onCorruption.
func (s *Store) Scrub(ctx context.Context, onCorruption func(error)) error {
	ranges, err := s.listSegments()
	if err != nil {
		return err
	}
	for _, r := range slices.Backward(ranges) {
		var size int64
		err := s.readCheckedFile(r.formatName(), magicSegment, &segmentHeader{}, func(body io.Reader) (err error) {
			size, err = io.Copy(io.Discard, body)
			return err
		})
		if errors.Is(err, ErrCorrupt) {
			if err := s.quarantineFile(r.formatName()); err != nil {
				return err
			}
			onCorruption(err)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if !wait.Sleep(ctx, time.Duration(size)*time.Second/scrubBytesPerSecond) {
			return ctx.Err()
		}
	}
	return nil
}

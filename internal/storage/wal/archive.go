package wal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrOtherHistory marks two logs of which neither is a prefix of the other. It wraps ErrCorrupt.
var ErrOtherHistory = newCorruptionError("the archive is of another cluster, or of a history that a restore has " +
	"replaced (continue in a new one: audit archive --to NEW --copy-from OLD)")

var errPartialArchive = errors.New("the archive ends within the pruned history " +
	"(complete it: audit archive --copy-from OLD)")

// Archive copies the sealed segments that archiveDirectory lacks from a replication directory, without
// creating a gap other than one that the directory records as lost. Each copy is read back and verified, and must
// continue the archive's hash chain. Any replica of the group can continue an archive. The archive holds one group.
func Archive(ctx context.Context, sourceDirectory, archiveDirectory string) (copiedCount int, err error) {
	source, archive, err := openArchive(sourceDirectory, archiveDirectory)
	if err != nil {
		return 0, err
	}
	if _, err := compareChains(source, archive); err != nil {
		return 0, err
	}
	start, err := source.readPruned()
	if err != nil {
		return 0, err
	}
	return archive.extendArchive(ctx, source, start, math.MaxUint64)
}

// ArchivePruned copies the segments that a replication directory has pruned from an old archive to a new one.
// The old archive may continue with another history after them.
func ArchivePruned(ctx context.Context, sourceDirectory, oldDirectory, archiveDirectory string) (int, error) {
	source, archive, err := openArchive(sourceDirectory, archiveDirectory)
	if err != nil {
		return 0, err
	}
	pruned, err := source.readPruned()
	if err != nil || pruned.Index == 0 {
		return 0, err
	}
	old := directory{fileSystem: vfs.Default, path: oldDirectory}
	if head, err := archive.readCheckpoint(headName); err == nil && head.Index >= pruned.Index {
		return archive.prependSegments(ctx, old, head) // The source may have pruned to archive since.
	}
	reader, err := OpenReaderWithLostGaps(oldDirectory)
	if err != nil || reader.Start.Index >= pruned.Index {
		return 0, err
	}
	if archived, err := old.findCheckpoint(pruned.Index); err != nil {
		return 0, err
	} else if archived != pruned {
		return 0, fmt.Errorf("%w; %s did not prune to %s", ErrOtherHistory, source.path, old.path)
	}
	if start, err := archive.readPruned(); err != nil {
		return 0, err
	} else if start.Index > reader.Start.Index {
		return 0, fmt.Errorf("archive %s starts after index %d: --copy-from needs a new directory", archive.path, start.Index)
	}
	return archive.extendArchive(ctx, old, reader.Start, pruned.Index)
}

// prependSegments copies the segments of archive old that precede the index at which archive d was started.
// It does nothing after a call that has finished.
func (d directory) prependSegments(ctx context.Context, old directory, head checkpointFile) (int, error) {
	start, err := d.readPruned()
	if err != nil || start.Index == 0 {
		return 0, err
	}
	reader, err := OpenReaderWithLostGaps(old.path)
	if err != nil || reader.Start.Index >= start.Index {
		return 0, err
	}
	if archived, err := old.findCheckpoint(start.Index); err != nil {
		return 0, err
	} else if archived != start {
		return 0, fmt.Errorf("%w; %s does not continue %s", ErrOtherHistory, d.path, old.path)
	}
	ranges, err := d.listSegments()
	if err != nil {
		return 0, err
	}
	firstIndex := getFirstArchivedIndex(ranges, head.Index)
	if firstIndex > start.Index+1 {
		return 0, fmt.Errorf("entries %d to %d were deleted from archive %s, so --copy-from would leave a gap",
			start.Index+1, firstIndex-1, d.path)
	}
	lost := slices.DeleteFunc(reader.Gaps, func(gap Gap) bool { return gap.LastIndex >= firstIndex })
	copiedCount := 0
	for _, segment := range slices.Backward(reader.Segments) { // In this order, an interruption leaves no gap.
		if segment.LastIndex >= firstIndex {
			continue
		}
		r := segment.header.getRange()
		data, _, _, err := old.readSegment(r)
		if err == nil && r.lastIndex+1 < firstIndex {
			err = d.updateLostRanges(ctx, lost, head.Index)
		}
		if err == nil {
			err = d.copySegment(ctx, r, data)
		}
		if err == nil {
			_, _, _, err = d.readSegment(r)
		}
		if err != nil {
			return copiedCount, err
		}
		copiedCount, firstIndex = copiedCount+1, r.firstIndex
	}
	return copiedCount, d.writeCheckpoint(ctx, prunedName, head.Group, reader.Start)
}

// ArchiveLost copies the segments that a replication directory records as lost from an old archive to a new one.
// It omits a range unless both hash chains are equal at its end: the old archive may have another history there.
func ArchiveLost(ctx context.Context, sourceDirectory, oldDirectory, archiveDirectory string) (int, error) {
	source, archive, err := openArchive(sourceDirectory, archiveDirectory)
	if err != nil {
		return 0, err
	}
	lost, err := source.readLostRanges()
	if err != nil {
		return 0, err
	}
	old := directory{fileSystem: vfs.Default, path: oldDirectory}
	var lastIndex uint64
	for _, gap := range lost {
		expected, sourceError := source.findCheckpoint(gap.LastIndex)
		archived, oldError := old.findCheckpoint(gap.LastIndex)
		if err := errors.Join(sourceError, oldError); err == nil && archived == expected {
			lastIndex = max(lastIndex, gap.LastIndex)
		} else if err != nil && !isMissingOrCorrupt(err) {
			return 0, err
		}
	}
	if lastIndex == 0 {
		return 0, nil
	}
	if _, err := OpenReaderWithLostGaps(oldDirectory); err != nil { // checks that its segments form one chain
		return 0, err
	}
	if _, err := Archive(ctx, sourceDirectory, archiveDirectory); err != nil {
		return 0, err
	}
	return archive.extendArchive(ctx, old, Checkpoint{}, lastIndex)
}

// extendArchive copies the segments of source up to lastIndex that d lacks. A new archive starts after start.
// The caller has checked that both hash chains agree as far as both reach.
func (d directory) extendArchive(
	ctx context.Context,
	source directory,
	start Checkpoint,
	lastIndex uint64,
) (copiedCount int, err error) {
	head, err := d.readCheckpoint(headName)
	if errors.Is(err, fs.ErrNotExist) {
		head, err = d.createArchive(ctx, source, start)
	}
	if err != nil {
		return 0, err
	}
	ranges, listError := d.listSegmentsToCopy(source, head.Index)
	lost, lostError := source.readLostRanges()
	if err := errors.Join(listError, lostError); err != nil {
		return 0, err
	}
	for _, r := range ranges {
		if r.lastIndex > lastIndex {
			continue
		}
		data, header, _, err := source.readSegment(r)
		if err != nil {
			return copiedCount, err
		}
		if previous := header.Previous; previous.Index > head.Index && isGapLost(lost, head.Index, previous.Index) {
			gap := Gap{FirstIndex: head.Index + 1, LastIndex: previous.Index}
			if err := d.updateLostRanges(ctx, []Gap{gap}, gap.LastIndex); err != nil {
				return copiedCount, err
			}
			head.Checkpoint = previous
		}
		if header.Group != head.Group || (r.lastIndex > head.Index && header.Previous != head.Checkpoint) {
			return copiedCount, newCorruptionError("%s does not continue archive %s, which ends at index %d of group %d",
				source.getPath(r.formatName()), d.path, head.Index, head.Group)
		}
		if err := d.copySegment(ctx, r, data); err != nil {
			return copiedCount, err
		}
		if _, _, _, err := d.readSegment(r); err != nil {
			return copiedCount, err
		}
		if r.lastIndex > head.Index {
			head.Checkpoint = header.Last
			if err := d.writeCheckpoint(ctx, headName, head.Group, head.Checkpoint); err != nil {
				return copiedCount, err
			}
		}
		copiedCount++
	}
	return copiedCount, d.updateLostRanges(ctx, nil, head.Index) // Another replica may have supplied a lost range.
}

// listSegmentsToCopy returns the segments of source that archive d, which ends at headIndex, lacks. Of those before
// its first entry, it returns only the contiguous ones, newest first, so that no prefix of the result leaves a gap.
func (d directory) listSegmentsToCopy(source directory, headIndex uint64) (selected []segmentRange, err error) {
	stored, storedError := source.listSegments()
	archived, archivedError := d.listSegments()
	if err := errors.Join(storedError, archivedError); err != nil {
		return nil, err
	}
	firstIndex := getFirstArchivedIndex(archived, headIndex)
	oldestIndex := firstIndex
	for _, r := range slices.Backward(stored) {
		if r.lastIndex+1 == oldestIndex {
			selected, oldestIndex = append(selected, r), r.firstIndex
		}
	}
	isArchived := make(map[segmentRange]bool, len(archived))
	for _, r := range archived {
		isArchived[r] = r.lastIndex <= headIndex
	}
	for _, r := range stored {
		if r.lastIndex >= firstIndex && !isArchived[r] {
			selected = append(selected, r)
		}
	}
	return selected, nil
}

// getFirstArchivedIndex returns the first index of archived, or headIndex+1 if it has no segment up to headIndex.
func getFirstArchivedIndex(archived []segmentRange, headIndex uint64) uint64 {
	if len(archived) == 0 {
		return headIndex + 1
	}
	return min(archived[0].firstIndex, headIndex+1)
}

// CheckArchive fails unless the sealed history of one directory is a prefix of the other's. It reports
// whether the archive exists, and writes nothing.
func CheckArchive(sourceDirectory, archiveDirectory string) (exists bool, err error) {
	source, archive, err := openArchive(sourceDirectory, archiveDirectory)
	if err != nil {
		return false, err
	}
	return compareChains(source, archive)
}

// CheckPartialArchive is like CheckArchive, but compares an archive that ends within the source's pruned history,
// as after an interrupted ArchivePruned, with oldDirectory. ArchivePruned compares that with the source.
func CheckPartialArchive(sourceDirectory, oldDirectory, archiveDirectory string) (exists bool, err error) {
	exists, err = CheckArchive(sourceDirectory, archiveDirectory)
	if errors.Is(err, errPartialArchive) {
		return CheckArchive(oldDirectory, archiveDirectory)
	}
	return exists, err
}

// compareChains compares both hash chains at the earlier head, which covers every entry before it.
func compareChains(source, archive directory) (exists bool, err error) {
	archiveHead, err := archive.readCheckpoint(headName)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	sourceHead, sourceError := source.readCheckpoint(headName)
	if err := errors.Join(err, sourceError); err != nil {
		return true, err
	}
	expected, shorter, longer := archiveHead.Checkpoint, archive, source
	if sourceHead.Index < archiveHead.Index {
		expected, shorter, longer = sourceHead.Checkpoint, source, archive
	}
	checkpoint, err := longer.findCheckpoint(expected.Index)
	if errors.Is(err, ErrCorrupt) { // A lost range has no checkpoint, so the chains are compared before it.
		lost, lostError := longer.readLostRanges()
		if lostError != nil {
			return true, lostError
		}
		if position := slices.IndexFunc(lost, Gap{expected.Index, expected.Index}.overlaps); position >= 0 {
			var shorterError error
			expected, shorterError = shorter.findCheckpoint(lost[position].FirstIndex - 1)
			checkpoint, err = longer.findCheckpoint(lost[position].FirstIndex - 1)
			err = errors.Join(err, shorterError)
		}
	}
	if errors.Is(err, ErrCorrupt) {
		if pruned, prunedError := source.readPruned(); prunedError == nil && archiveHead.Index < pruned.Index {
			return true, fmt.Errorf("%w: %w", errPartialArchive, err)
		}
	}
	if err == nil && (checkpoint != expected || sourceHead.Group != archiveHead.Group) {
		err = fmt.Errorf("%w; %s and %s differ before index %d", ErrOtherHistory, source.path, archive.path, expected.Index+1)
	}
	return true, err
}

// findCheckpoint returns the hash chain at the end of the segment that holds index.
func (d directory) findCheckpoint(index uint64) (Checkpoint, error) {
	ranges, err := d.listSegments()
	if err != nil || index == 0 {
		return Checkpoint{}, err
	}
	for _, r := range slices.Backward(ranges) {
		if r.firstIndex-1 <= index && index <= r.lastIndex {
			header, err := d.readSegmentHeader(r)
			if errors.Is(err, fs.ErrNotExist) { // It was pruned meanwhile.
				break
			} else if header.Previous.Index == index {
				return header.Previous, err
			}
			return header.Last, err
		}
	}
	for _, name := range []string{prunedName, headName} {
		if file, err := d.readCheckpoint(name); err == nil && file.Index == index {
			return file.Checkpoint, nil
		}
	}
	return Checkpoint{}, newCorruptionError("%s lacks index %d, so the other log does not continue it", d.path, index)
}

func openArchive(sourceDirectory, archiveDirectory string) (source, archive directory, err error) {
	source = directory{fileSystem: vfs.Default, path: sourceDirectory}
	archive = directory{fileSystem: vfs.Default, path: archiveDirectory, inheritsOwner: true}
	sourceInfo, err := os.Stat(source.getPath(sealedDirectory))
	if err != nil {
		return source, archive, fmt.Errorf("%s is not a replication directory: %w", sourceDirectory, err)
	}
	if archiveInfo, err := os.Stat(archive.getPath(sealedDirectory)); err == nil && os.SameFile(sourceInfo, archiveInfo) {
		return source, archive, fmt.Errorf("archive %s is the replication directory itself", archiveDirectory)
	}
	if _, err := os.Stat(archive.getPath(identityName)); err == nil {
		return source, archive, fmt.Errorf("archive %s is a replication directory", archiveDirectory)
	}
	return source, archive, nil
}

// createArchive starts an empty archive of the group of source.
func (d directory) createArchive(ctx context.Context, source directory, start Checkpoint) (checkpointFile, error) {
	head, err := source.readCheckpoint(headName)
	if err != nil {
		return head, err
	}
	head.Checkpoint = start
	if err := d.createDirectory(sealedDirectory); err != nil {
		return head, err
	}
	if head.Index > 0 {
		if err := d.writeCheckpoint(ctx, prunedName, head.Group, head.Checkpoint); err != nil {
			return head, err
		}
	}
	return head, d.writeCheckpoint(ctx, headName, head.Group, head.Checkpoint)
}

// Prune removes the oldest sealed segments of a replication directory, as far as archiveDirectory
// holds verified copies of them. It is safe beside a running replica.
func Prune(ctx context.Context, sourceDirectory, archiveDirectory string) (removedCount int, err error) {
	source, archive, err := openArchive(sourceDirectory, archiveDirectory)
	if err != nil {
		return 0, err
	}
	source.inheritsOwner = true
	return source.pruneSegments(ctx, archive)
}

func (d directory) pruneSegments(ctx context.Context, archive directory) (removedCount int, err error) {
	head, err := archive.readCheckpoint(headName)
	if err != nil {
		return 0, fmt.Errorf("%s is not an archive: %w", archive.path, err)
	}
	if _, err := compareChains(d, archive); err != nil {
		return 0, err
	}
	stored, listError := d.listSegments()
	pruned, prunedError := d.readPruned()
	archivedRanges, archiveError := archive.listSegments()
	lost, lostError := d.readLostRanges()
	if err := errors.Join(listError, prunedError, archiveError, lostError); err != nil {
		return 0, err
	}
	firstArchivedIndex := getFirstArchivedIndex(archivedRanges, head.Index)
	missing, err := d.listArchivedGaps(archive, stored, pruned)
	if err != nil {
		return 0, err
	}
	ranges := slices.SortedFunc(slices.Values(slices.Concat(stored, missing)),
		func(a, b segmentRange) int { return cmp.Compare(a.firstIndex, b.firstIndex) })
	var markerError error
	for _, r := range ranges {
		if r.lastIndex > head.Index || !isGapLost(lost, pruned.Index, r.firstIndex-1) {
			break
		}
		// A replica that adopted a peer's prune marker can have older segments. Those that precede the archive stay.
		if r.lastIndex <= pruned.Index && r.lastIndex < firstArchivedIndex {
			continue
		}
		_, archived, _, err := archive.readSegment(r)
		isStored := !slices.Contains(missing, r)
		if err = errors.Join(err, ctx.Err()); err == nil && isStored {
			err = d.compareSegmentHeader(archived, archive)
		}
		if err != nil {
			return removedCount, err
		}
		// The marker comes first, or a replica would fetch the segment again after a crash. A full disk has no
		// space for it until a segment is removed.
		if r.lastIndex > pruned.Index {
			pruned = archived.Last
			markerError = d.writeCheckpoint(ctx, prunedName, head.Group, pruned)
			if markerError != nil && !IsDiskFull(markerError) {
				return removedCount, markerError
			}
		}
		if isStored {
			if err := d.removeFile(r.formatName()); err != nil {
				return removedCount, err
			}
			removedCount++
		}
	}
	if markerError != nil {
		return removedCount, d.writeCheckpoint(ctx, prunedName, head.Group, pruned)
	}
	return removedCount, nil
}

// IsDiskFull reports whether err is a lack of disk space or quota.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// listArchivedGaps returns the segments of archive that d should have but lacks, as it does after a prune that
// could not write its marker.
func (d directory) listArchivedGaps(
	archive directory,
	stored []segmentRange,
	pruned Checkpoint,
) ([]segmentRange, error) {
	head, headError := d.readCheckpoint(headName)
	archived, listError := archive.listSegments()
	return slices.DeleteFunc(archived, func(r segmentRange) bool {
		return r.lastIndex <= pruned.Index || r.lastIndex > head.Index || slices.Contains(stored, r)
	}), errors.Join(headError, listError)
}

func (d directory) compareSegmentHeader(archived segmentHeader, archive directory) error {
	original, err := d.readSegmentHeader(archived.getRange())
	if err == nil && original != archived {
		return newCorruptionError("%s differs from its copy in %s",
			d.getPath(archived.getRange().formatName()), archive.path)
	}
	return err
}

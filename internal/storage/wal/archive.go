package wal

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Archive copies the sealed segments that archiveDirectory lacks from a replication directory, in
// log order. Each copy is read back and verified, and must continue the archive's hash chain. Any
// replica of the group can continue an archive. The archive holds one group.
func Archive(ctx context.Context, sourceDirectory, archiveDirectory string) (copiedCount int, err error) {
	source, archive, err := openArchive(sourceDirectory, archiveDirectory)
	if err != nil {
		return 0, err
	}
	head, err := archive.readCheckpoint(headName)
	if errors.Is(err, fs.ErrNotExist) {
		head, err = archive.createArchive(ctx, source)
	}
	if err != nil {
		return 0, err
	}
	ranges, err := source.listSegments()
	if err != nil {
		return 0, err
	}
	for _, r := range ranges {
		if r.lastIndex <= head.Index {
			if _, err := archive.fileSystem.Stat(archive.getPath(r.formatName())); err == nil {
				continue
			}
		}
		data, header, _, err := source.readSegment(r)
		if err != nil {
			return copiedCount, err
		}
		if header.Group != head.Group || (r.lastIndex > head.Index && header.Previous != head.Checkpoint) {
			return copiedCount, newCorruptionError("%s does not continue archive %s, which ends at index %d of group %d",
				source.getPath(r.formatName()), archive.path, head.Index, head.Group)
		}
		if err := archive.copySegment(ctx, r, data); err != nil {
			return copiedCount, err
		}
		if _, _, _, err := archive.readSegment(r); err != nil {
			return copiedCount, err
		}
		if r.lastIndex > head.Index {
			head.Checkpoint = header.Last
			if err := archive.writeCheckpoint(ctx, headName, head.Group, head.Checkpoint); err != nil {
				return copiedCount, err
			}
		}
		copiedCount++
	}
	return copiedCount, compareHeads(source, archive, ranges, head)
}

// compareHeads detects a source of another history that had no segment to add to the archive.
func compareHeads(source, archive directory, ranges []segmentRange, head checkpointFile) error {
	if len(ranges) == 0 {
		return nil
	}
	last := ranges[len(ranges)-1]
	original, sourceError := source.readSegmentHeader(last)
	archived, archiveError := archive.readSegmentHeader(last)
	if err := errors.Join(sourceError, archiveError); err != nil {
		return err
	}
	if original != archived {
		return newCorruptionError(
			"%s and archive %s, of group %d, differ at index %d",
			source.path,
			archive.path,
			head.Group,
			last.lastIndex,
		)
	}
	return nil
}

func openArchive(sourceDirectory, archiveDirectory string) (source, archive directory, err error) {
	source = directory{fileSystem: vfs.Default, path: sourceDirectory}
	archive = directory{fileSystem: vfs.Default, path: archiveDirectory}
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

// createArchive starts an archive where the unpruned history of source starts.
func (d directory) createArchive(ctx context.Context, source directory) (checkpointFile, error) {
	head, err := source.readCheckpoint(headName)
	if err != nil {
		return head, err
	}
	if head.Checkpoint, err = source.readPruned(); err != nil {
		return head, err
	}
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
	head, err := archive.readCheckpoint(headName)
	if err != nil {
		return 0, fmt.Errorf("%s is not an archive: %w", archiveDirectory, err)
	}
	ranges, listError := source.listSegments()
	pruned, prunedError := source.readPruned()
	if err := errors.Join(listError, prunedError); err != nil {
		return 0, err
	}
	for _, r := range ranges {
		if r.lastIndex > head.Index || r.firstIndex > pruned.Index+1 {
			break
		}
		original, sourceError := source.readSegmentHeader(r)
		_, archived, _, archiveError := archive.readSegment(r)
		if err := errors.Join(sourceError, archiveError, ctx.Err()); err != nil {
			return removedCount, err
		}
		if original != archived {
			return removedCount, newCorruptionError(
				"%s differs from its copy in %s",
				source.getPath(r.formatName()),
				archive.path,
			)
		}
		// The marker comes first, or a replica would fetch the segment again after a crash.
		if r.lastIndex > pruned.Index {
			pruned = original.Last
			if err := source.writeCheckpoint(ctx, prunedName, original.Group, pruned); err != nil {
				return removedCount, err
			}
		}
		if err := source.removeFile(r.formatName()); err != nil {
			return removedCount, err
		}
		removedCount++
	}
	return removedCount, nil
}

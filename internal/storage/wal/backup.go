package wal

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"
)

// Image is a consistent state of a replication directory, whose replica may be running.
type Image struct {
	source   directory
	snapshot vfs.File // open, so that the replica may remove it; nil without a snapshot
	contents Contents
}

// CaptureImage captures a directory. It calls captureBulk after the snapshot and before the log, so the data kept
// outside snapshots are no older than the first and no newer than the second. It may call it several times.
func CaptureImage(path string, captureBulk func() error) (*Image, error) {
	return captureImage(path, captureBulk, true)
}

// InspectImage captures a directory for reading only, so its replica may be empty or recovering.
func InspectImage(path string) (*Image, error) {
	return captureImage(path, func() error { return nil }, false)
}

func captureImage(path string, captureBulk func() error, mustBeComplete bool) (image *Image, err error) {
	for range liveReadAttempts {
		image = &Image{source: directory{fileSystem: vfs.Default, path: path}}
		if err = image.capture(captureBulk, mustBeComplete); err == nil {
			return image, nil
		}
		if err = errors.Join(err, image.Close()); !isMissingOrCorrupt(err) {
			break
		}
	}
	return nil, err
}

func (i *Image) capture(captureBulk func() error, mustBeComplete bool) error {
	names, err := i.source.listFiles(snapshotDirectory, snapshotSuffix)
	if err != nil {
		return err
	}
	var info SnapshotInfo
	if len(names) > 0 {
		name := names[len(names)-1]
		if i.snapshot, err = vfs.Default.Open(i.source.getPath(name)); err != nil {
			return err
		}
		if err := i.source.readHeader(name, magicSnapshot, &info); err != nil {
			return err
		}
	}
	if err := captureBulk(); err != nil {
		return err
	}
	replay, err := i.source.replayHotFiles()
	if err != nil {
		return err
	}
	if replay.damage != nil {
		return replay.damage
	}
	cause := replay.state.Recovery
	isComplete := replay.frameNumber > 0 &&
		slices.Contains([]RecoveryCause{CauseNone, CauseMoved, CauseCopied, CauseRestored}, cause)
	if mustBeComplete && !isComplete {
		return fmt.Errorf("the replica in %s is empty or still catching up", i.source.path)
	}
	i.contents, _, err = MergeContents(info, replay.log, replay.state)
	return err
}

// GetContents returns the image's state and entries, which the caller must not modify.
func (i *Image) GetContents() Contents { return i.contents }

// ReadSnapshot returns the state machine's snapshot, or nil if the image has none.
func (i *Image) ReadSnapshot() (data []byte, err error) {
	if i.snapshot == nil {
		return nil, nil
	}
	info, err := i.snapshot.Stat()
	if err != nil {
		return nil, err
	}
	reader := bufio.NewReader(io.NewSectionReader(i.snapshot, 0, info.Size()))
	err = decodeFile(reader, info.Size(), magicSnapshot, &SnapshotInfo{}, func(body io.Reader) (err error) {
		data, err = io.ReadAll(s2.NewReader(body))
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("the snapshot in %s: %w", i.source.path, err)
	}
	return data, nil
}

// GetLastIndex returns the index of the image's last entry.
func (i *Image) GetLastIndex() uint64 {
	return i.contents.Snapshot.Index + uint64(len(i.contents.Entries))
}

func (i *Image) getLastTerm() uint64 {
	if entries := i.contents.Entries; len(entries) > 0 {
		return entries[len(entries)-1].Term
	}
	return i.contents.Snapshot.Term
}

// IsAheadOf compares two logs as a Raft election does. The longer one may be a deposed leader's.
func (i *Image) IsAheadOf(other *Image) bool {
	if i.getLastTerm() != other.getLastTerm() {
		return i.getLastTerm() > other.getLastTerm()
	}
	return i.GetLastIndex() > other.GetLastIndex()
}

// Write creates a verified replication directory from the image, durably marked as restored.
func (i *Image) Write(ctx context.Context, options Options) error {
	info := i.contents.Snapshot
	state := State{Term: i.contents.State.Term, Commit: i.contents.State.Commit, Recovery: CauseRestored}
	if err := Create(ctx, options, Batch{ResetIndex: info.Index, Entries: i.contents.Entries, State: state}); err != nil {
		return err
	}
	if i.snapshot == nil {
		return nil
	}
	target, name := directory{fileSystem: vfs.Default, path: options.Directory}, formatSnapshotName(info.Index)
	err := target.writeFile(ctx, name, func(writer io.Writer) error {
		_, err := io.Copy(writer, i.snapshot)
		return err
	})
	if err == nil {
		err = target.readCheckedFile(name, magicSnapshot, &SnapshotInfo{}, nil)
	}
	if err == nil {
		err = i.writeSegments(ctx, target, options.Group)
	}
	if err == nil {
		_, err = OpenReaderWithLostGaps(options.Directory) // It finds a segment that the source lacks.
	}
	return err
}

// writeSegments copies the history up to the snapshot. Replaying the log seals the later segments again.
func (i *Image) writeSegments(ctx context.Context, target directory, group uint32) error {
	head := i.contents.Snapshot.Checkpoint
	ranges, err := i.source.listSegments()
	if err != nil {
		return err
	}
	for _, r := range ranges {
		if r.lastIndex > head.Index {
			break
		}
		data, _, _, err := i.source.readSegment(r)
		if errors.Is(err, fs.ErrNotExist) { // It was pruned meanwhile.
			continue
		} else if err != nil {
			return err
		}
		if err := target.copySegment(ctx, r, data); err != nil {
			return err
		}
	}
	lost, err := i.source.readLostRanges()
	if err != nil {
		return err
	}
	for index := range lost {
		lost[index].LastIndex = min(lost[index].LastIndex, head.Index)
	}
	lost = slices.DeleteFunc(lost, func(gap Gap) bool { return gap.FirstIndex > head.Index })
	if err := target.updateLostRanges(ctx, lost, head.Index); err != nil {
		return err
	}
	pruned, err := i.source.readPruned()
	if pruned.Index > head.Index {
		pruned = head
	}
	if err == nil && pruned.Index > 0 {
		err = target.writeCheckpoint(ctx, prunedName, group, pruned)
	}
	return errors.Join(err, target.writeCheckpoint(ctx, headName, group, head))
}

// Close releases the image's files.
func (i *Image) Close() error {
	if i.snapshot == nil {
		return nil
	}
	return i.snapshot.Close()
}

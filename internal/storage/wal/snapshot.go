package wal

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"
)

const snapshotSuffix = ".snap"

// SnapshotInfo is the header of a snapshot. Its Index is the last of a sealed segment, so the
// snapshot, the sealed segments up to it and the entries after it need no other data.
type SnapshotInfo struct {
	Checkpoint
	Group      uint32
	Term       uint64
	Membership Membership
}

func formatSnapshotName(index uint64) string {
	return filepath.Join(snapshotDirectory, fmt.Sprintf("%016d%s", index, snapshotSuffix))
}

// loadNewestSnapshot quarantines corrupt snapshots and returns the newest intact one, if any.
func (s *Store) loadNewestSnapshot() (SnapshotInfo, error) {
	names, err := s.listFiles(snapshotDirectory, snapshotSuffix)
	if err != nil {
		return SnapshotInfo{}, err
	}
	for _, name := range slices.Backward(names) {
		var info SnapshotInfo
		err := s.readCheckedFile(name, magicSnapshot, &info, nil)
		if err == nil && (name != formatSnapshotName(info.Index) || info.Group != s.options.Group) {
			err = newCorruptionError("%s holds index %d of group %d", s.getPath(name), info.Index, info.Group)
		}
		if !errors.Is(err, ErrCorrupt) {
			return info, err
		}
		s.options.Logger.Error("snapshot is damaged", "error", err)
		if err := s.quarantineFile(name); err != nil {
			return SnapshotInfo{}, err
		}
	}
	return SnapshotInfo{}, nil
}

// QuarantineSnapshot sets aside the snapshot at index. The next Open treats the log as
// damaged, unless the hot files continue an earlier snapshot or start at the first entry.
func (s *Store) QuarantineSnapshot(index uint64) error {
	return s.quarantineFile(formatSnapshotName(index))
}

// WriteSnapshot durably stores the output of write, compressed, and returns its uncompressed size.
// write is called exactly once: with a failing io.Writer if the file cannot be created.
func (s *Store) WriteSnapshot(
	ctx context.Context,
	info SnapshotInfo,
	write func(io.Writer) error,
) (size int64, err error) {
	info.Group = s.options.Group
	counter := &countingWriter{}
	err = s.writeCheckedFile(ctx, formatSnapshotName(info.Index), magicSnapshot, info, func(body io.Writer) error {
		compressor := s2.NewWriter(body, s2.WriterConcurrency(1))
		counter.writer = compressor
		return errors.Join(write(counter), compressor.Close())
	})
	if counter.writer == nil {
		AbandonSnapshot(write)
	}
	return counter.count, err
}

// AbandonSnapshot calls write with a failing io.Writer, so that it releases what it captured.
func AbandonSnapshot(write func(io.Writer) error) {
	_, closed := io.Pipe()
	_ = closed.Close()
	_ = write(closed)
}

type countingWriter struct {
	writer io.Writer
	count  int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	count, err := w.writer.Write(data)
	w.count += int64(count)
	return count, err
}

// ReadSnapshot passes the contents of the snapshot at index to read, and returns its header.
func (s *Store) ReadSnapshot(index uint64, read func(io.Reader) error) (info SnapshotInfo, err error) {
	err = s.readCheckedFile(formatSnapshotName(index), magicSnapshot, &info, func(body io.Reader) error {
		return read(s2.NewReader(body))
	})
	return info, err
}

// ExportSnapshot copies the newest snapshot file to writer, verifying it on the way.
func (s *Store) ExportSnapshot(writer io.Writer) error {
	names, err := s.listFiles(snapshotDirectory, snapshotSuffix)
	if err != nil {
		return err
	}
	if len(names) == 0 {
		return newCorruptionError("%s has no snapshot: %w", s.path, fs.ErrNotExist)
	}
	return s.readFile(names[len(names)-1], func(reader io.Reader, size int64) error {
		return decodeFile(
			bufio.NewReaderSize(io.TeeReader(reader, writer), 256<<10),
			size,
			magicSnapshot,
			&SnapshotInfo{},
			nil,
		)
	})
}

// ImportSnapshot stores and verifies the output of a peer's ExportSnapshot, then calls prepare.
// Only if that succeeds does the snapshot become one that Open may choose.
func (s *Store) ImportSnapshot(
	ctx context.Context,
	reader io.Reader,
	prepare func() error,
) (info SnapshotInfo, err error) {
	temporary, err := s.writeTemporaryFile(ctx, filepath.Join(snapshotDirectory, "import"), func(writer io.Writer) error {
		_, err := io.Copy(writer, reader)
		return err
	})
	if err != nil {
		return info, err
	}
	defer func() { err = errors.Join(err, s.removeFile(temporary)) }()
	if err := s.readCheckedFile(temporary, magicSnapshot, &info, nil); err != nil {
		return info, err
	}
	if info.Group != s.options.Group {
		return info, fmt.Errorf("snapshot is of group %d, expected group %d", info.Group, s.options.Group)
	}
	if err := prepare(); err != nil {
		return info, err
	}
	return info, s.renameFile(temporary, formatSnapshotName(info.Index))
}

// Release removes the snapshots and hot files that the durable snapshot at checkpoint supersedes.
// Sealed segments up to checkpoint that this replica lacks count as missing from then on.
func (s *Store) Release(ctx context.Context, checkpoint Checkpoint) error {
	s.sealedMutex.Lock()
	err := s.advanceHeadLocked(ctx, checkpoint)
	s.sealedMutex.Unlock()
	if err != nil {
		return err
	}
	names, err := s.listFiles(snapshotDirectory, snapshotSuffix)
	for _, name := range names {
		if name < formatSnapshotName(checkpoint.Index) {
			err = errors.Join(err, s.removeFile(name))
		}
	}
	return errors.Join(err, s.releaseHotFiles(checkpoint.Index))
}

// ReadOldestState returns the contents of a directory's snapshot or, without one, its first application
// entry. It returns nil if the directory has neither. It writes nothing and takes no lock.
func ReadOldestState(path string) (data []byte, err error) {
	d := directory{fileSystem: vfs.Default, path: path}
	names, err := d.listFiles(snapshotDirectory, snapshotSuffix)
	if err != nil {
		return nil, err
	}
	if len(names) > 0 {
		err = d.readCheckedFile(names[0], magicSnapshot, &SnapshotInfo{}, func(body io.Reader) (err error) {
			data, err = io.ReadAll(s2.NewReader(body))
			return err
		})
		return data, err
	}
	replay, err := d.replayHotFiles()
	if err != nil {
		return nil, err
	}
	if position := slices.IndexFunc(replay.log.Entries, isApplicationEntry); position >= 0 && replay.log.Offset == 0 {
		return replay.log.Entries[position].Data, nil
	}
	return nil, replay.damage
}

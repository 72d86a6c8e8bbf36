package wal

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Hot files double in size from minHotBytes, so that a small cluster stays small.
const (
	minHotBytes = 256 << 10
	maxHotBytes = 32 << 20
)

// recycledNames are for released hot files of full size, which save zeroing the next ones.
// A snapshot releases two or three.
var recycledNames = []string{
	filepath.Join(hotDirectory, "recycled"),
	filepath.Join(hotDirectory, "recycled-2"),
	filepath.Join(hotDirectory, "recycled-3"),
}

// findRecycledName returns the first of recycledNames for which matches accepts the result of Stat.
func (s *Store) findRecycledName(matches func(vfs.FileInfo, error) bool) (string, bool) {
	for _, name := range recycledNames {
		if matches(s.fileSystem.Stat(s.getPath(name))) {
			return name, true
		}
	}
	return "", false
}

// hotWriter is a hot file that is open for writing.
type hotWriter struct {
	hotFile
	file vfs.File
}

func (s *Store) openHotFile(file hotFile) (*hotWriter, error) {
	handle, err := s.fileSystem.OpenReadWrite(s.getPath(formatHotName(file.Number)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &hotWriter{hotFile: file, file: handle}, nil
}

// createHotFile durably creates a hot file whose blocks are all written, so that fdatasync of a
// frame needs no metadata update. first, if not nil, is its first frame.
func (s *Store) createHotFile(ctx context.Context, number uint64, size int64, first *frame) (*hotWriter, error) {
	file := hotFile{hotHeader: hotHeader{Group: s.options.Group, Number: number, Salt: generateRandomID(), Size: size}}
	prefix, err := encodeHeader(magicHot, file.hotHeader)
	if err != nil {
		return nil, err
	}
	file.offset = int64(len(prefix))
	if first != nil {
		data := encodeFrame(nil, file.Salt, *first)
		prefix = append(prefix, data...)
		file.recordFrame(first.batches, len(data))
	}
	if recycledName, found := s.findRecycledName(
		func(info vfs.FileInfo, err error) bool { return err == nil && info.Size() >= size },
	); found {
		err = s.reuseHotFile(ctx, recycledName, formatHotName(number), prefix)
	} else {
		err = s.writeFile(ctx, formatHotName(number), func(writer io.Writer) error {
			_, err := writer.Write(prefix)
			zeros := make([]byte, min(size, backgroundSyncBytes))
			for remaining := size - int64(len(prefix)); err == nil && remaining > 0; remaining -= int64(len(zeros)) {
				_, err = writer.Write(zeros[:min(remaining, int64(len(zeros)))])
			}
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	return s.openHotFile(file)
}

func (s *Store) reuseHotFile(ctx context.Context, recycledName, name string, prefix []byte) error {
	file, err := s.fileSystem.OpenReadWrite(s.getPath(recycledName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(s.writeDurably(ctx, file, prefix, 0), file.Close()); err != nil {
		return err
	}
	return s.renameFile(recycledName, name)
}

func (s *Store) writeDurably(ctx context.Context, file vfs.File, data []byte, offset int64) error {
	if err := s.faults.injectFault(ctx); err != nil {
		return err
	}
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.SyncData()
}

// Append makes batches durable with one write and one fdatasync. Calls must not overlap. After an
// error the caller may retry with the same batches, followed by newer ones: the whole frame is
// written again, so the retry does not depend on pages that a failed fdatasync marked clean.
func (s *Store) Append(ctx context.Context, batches ...Batch) error {
	f := frame{number: s.frameNumber + 1, batches: batches, state: batches[len(batches)-1].State}
	if f.state.MinimumLog != (EntryID{}) {
		if err := s.saveMinimumLog(ctx, f.state.MinimumLog); err != nil {
			return err
		}
	}
	if !s.retrying {
		if err := s.rotateHotFile(); err != nil {
			return err
		}
	}
	s.buffer = encodeFrame(s.buffer, s.active.Salt, f)
	err := s.writeDurably(ctx, s.active.file, s.buffer, s.active.offset)
	if err == nil {
		err = s.saveMinimumLog(ctx, f.state.MinimumLog)
	}
	s.retrying = err != nil
	if s.retrying {
		return err
	}
	s.active.recordFrame(batches, len(s.buffer))
	s.frameNumber = f.number
	s.sequence.Store(f.state.Sequence)
	if cap(s.buffer) > maxHotBytes/8 {
		s.buffer = nil
	}
	return nil
}

// rotateHotFile switches to the spare file once the active one is nearly full. Without a spare
// file the active one grows, which is slower but never waits.
func (s *Store) rotateHotFile() error {
	if s.active.offset < s.active.Size-s.active.Size/16 {
		return nil
	}
	s.hotMutex.Lock()
	defer s.hotMutex.Unlock()
	if s.spare == nil {
		return nil
	}
	previous := s.active
	s.retired = append(s.retired, previous.hotFile)
	s.active, s.spare = s.spare, nil
	select {
	case s.rotated <- struct{}{}:
	default:
	}
	return previous.file.Close()
}

// prepareSpareFile creates the successor of the active file, unless it exists.
func (s *Store) prepareSpareFile(ctx context.Context) error {
	s.recycleMutex.Lock()
	defer s.recycleMutex.Unlock()
	s.hotMutex.Lock()
	active, exists := s.active.hotHeader, s.spare != nil
	s.hotMutex.Unlock()
	if exists {
		return nil
	}
	spare, err := s.createHotFile(ctx, active.Number+1, min(2*active.Size, s.options.MaxHotBytes), nil)
	if err != nil {
		return err
	}
	s.hotMutex.Lock()
	defer s.hotMutex.Unlock()
	s.spare = spare
	return nil
}

// releaseHotFiles removes the oldest files whose entries all precede snapshotIndex. The entry at
// snapshotIndex stays, so that a restart can tell whether the log continues the snapshot.
func (s *Store) releaseHotFiles(snapshotIndex uint64) error {
	s.recycleMutex.Lock()
	defer s.recycleMutex.Unlock()
	s.hotMutex.Lock()
	retired := s.retired
	s.hotMutex.Unlock()
	for _, file := range retired {
		if file.lastIndex >= snapshotIndex {
			break
		}
		name := formatHotName(file.Number)
		var err error
		recycledName, isUnused := s.findRecycledName(
			func(_ vfs.FileInfo, err error) bool { return errors.Is(err, fs.ErrNotExist) },
		)
		// An earlier call may have renamed the file and then failed to sync the directory.
		if _, statError := s.fileSystem.Stat(
			s.getPath(name),
		); statError == nil && isUnused &&
			file.Size == s.options.MaxHotBytes {
			err = s.renameFile(name, recycledName)
		} else {
			// One sync per file, because a crash must not leave a gap in the file numbers.
			err = errors.Join(s.removeFile(name), s.syncDirectory(hotDirectory))
		}
		if err != nil {
			return err
		}
		s.hotMutex.Lock()
		s.retired = s.retired[1:]
		s.hotMutex.Unlock()
	}
	return nil
}

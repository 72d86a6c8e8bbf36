package wal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// watermark is a file outside the replication directory, and so outlasts a rollback of it.
type watermark struct {
	ReplicaID uint64
	Sequence  string // of fixed width, so that an update overwrites the file without resizing it
	Inode     string // of the file's directory
}

// watermarkWriter keeps the watermark open, so that a write to it needs no lookup of its path.
type watermarkWriter struct {
	updateMutex    sync.Mutex // serializes UpdateWatermark, and protects syncedSequence
	syncedSequence uint64
	// A change of the fields below needs both mutexes. Writes to file need mutex.
	mutex     sync.Mutex
	file      vfs.File // nil without Options.WatermarkFile
	syncError error    // of the last UpdateWatermark
}

// watermarkEvidence is what the watermark shows of the replication directory. Without a watermark it is zero.
type watermarkEvidence struct {
	// sequence is one that the directory has reached.
	sequence uint64
	// isOriginal is set if the watermark is this replica's, and was not copied. A copy may be as old as the directory.
	isOriginal bool
	// isReplaced is set if another directory has served as the replica since this one did.
	isReplaced bool
}

func (s *Store) getWatermarkDirectory() directory {
	return directory{fileSystem: s.fileSystem, path: filepath.Dir(s.options.WatermarkFile)}
}

func (s *Store) readWatermark() (evidence watermarkEvidence, err error) {
	if s.options.WatermarkFile == "" {
		return evidence, nil
	}
	outside := s.getWatermarkDirectory()
	if err := outside.createDirectory("."); err != nil {
		return evidence, err
	}
	if s.watermarkInode, err = s.describeInode(outside.path); err != nil {
		return evidence, err
	}
	var mark watermark
	err = outside.readCheckedFile(filepath.Base(s.options.WatermarkFile), magicWatermark, &mark, nil)
	switch {
	case isMissingOrCorrupt(err):
		return evidence, nil
	case err != nil:
		return evidence, err
	case mark.ReplicaID != s.identity.ReplicaID:
		return watermarkEvidence{isReplaced: s.identity.wasOpened}, nil
	}
	evidence.isOriginal = mark.Inode == s.watermarkInode
	_, err = fmt.Sscanf(mark.Sequence, "%x", &evidence.sequence)
	return evidence, err
}

// removeUnusableWatermark removes a file that UpdateWatermark cannot overwrite, because its size may differ.
func (s *Store) removeUnusableWatermark(evidence watermarkEvidence) error {
	if s.options.WatermarkFile == "" || evidence.isOriginal {
		return nil
	}
	return s.getWatermarkDirectory().removeFile(filepath.Base(s.options.WatermarkFile))
}

// WriteWatermark durably records the sequence of the last durable batch in Options.WatermarkFile. No batch may be
// acknowledged before it succeeds, which it does not while UpdateWatermark fails. It must follow the log's sync: a
// watermark that is ahead of a torn write would look like a rollback.
func (s *Store) WriteWatermark() error {
	s.watermark.mutex.Lock()
	defer s.watermark.mutex.Unlock()
	if s.watermark.file == nil || s.watermark.syncError != nil {
		return s.watermark.syncError
	}
	return errors.Join(s.writeWatermarkLocked(s.watermark.file), s.watermark.file.SyncData())
}

func (s *Store) writeWatermarkLocked(file vfs.File) error {
	var buffer bytes.Buffer
	sequence := fmt.Sprintf("%016x", s.sequence.Load())
	mark := watermark{ReplicaID: s.identity.ReplicaID, Sequence: sequence, Inode: s.watermarkInode}
	if err := encodeFile(&buffer, magicWatermark, mark, nil); err != nil {
		return err
	}
	_, err := file.WriteAt(buffer.Bytes(), 0)
	return err
}

// UpdateWatermark is WriteWatermark that also opens the file, or creates it again if it was deleted.
func (s *Store) UpdateWatermark(ctx context.Context) error {
	w := &s.watermark
	w.updateMutex.Lock()
	defer w.updateMutex.Unlock()
	sequence := s.sequence.Load()
	if s.options.WatermarkFile == "" || w.file != nil && w.syncError == nil && sequence == w.syncedSequence {
		return nil
	}
	if err := s.faults.injectFault(ctx); err != nil {
		return err
	}
	err := s.syncWatermark()
	if err != nil {
		err = fmt.Errorf("write the watermark (--watermark-dir): %w", err)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.syncedSequence, w.syncError = sequence, err
	return err
}

// syncWatermark opens the file by its path each time, because an operator may have deleted it.
func (s *Store) syncWatermark() error {
	outside := s.getWatermarkDirectory()
	if err := outside.createDirectory("."); err != nil {
		return err
	}
	_, statError := s.fileSystem.Stat(s.options.WatermarkFile)
	file, err := s.fileSystem.OpenReadWrite(s.options.WatermarkFile, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w := &s.watermark
	w.mutex.Lock()
	previous := w.file
	w.file, err = file, s.writeWatermarkLocked(file)
	w.mutex.Unlock()
	if previous != nil {
		err = errors.Join(err, previous.Close())
	}
	if err = errors.Join(err, file.SyncData()); err == nil && (previous == nil || statError != nil || w.syncError != nil) {
		err = outside.syncDirectory(".")
	}
	return err
}

package wal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
)

// watermark is a file outside the replication directory, and so outlasts a rollback of it.
type watermark struct {
	ReplicaID uint64
	Sequence  string // of fixed width, so that an update overwrites the file without resizing it
	Inode     string // of the file's directory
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

// UpdateWatermark records the sequence of the last durable batch in Options.WatermarkFile.
func (s *Store) UpdateWatermark(ctx context.Context) error {
	s.watermarkMutex.Lock()
	defer s.watermarkMutex.Unlock()
	sequence := s.sequence.Load()
	if s.options.WatermarkFile == "" || sequence == s.watermarkSequence {
		return nil
	}
	var buffer bytes.Buffer
	mark := watermark{ReplicaID: s.identity.ReplicaID, Sequence: fmt.Sprintf("%016x", sequence), Inode: s.watermarkInode}
	if err := encodeFile(&buffer, magicWatermark, mark, nil); err != nil {
		return err
	}
	file, err := s.fileSystem.OpenReadWrite(s.options.WatermarkFile, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(s.writeDurably(ctx, file, buffer.Bytes(), 0), file.Close()); err != nil {
		return err
	}
	if s.watermarkSequence == 0 {
		if err := atomicfile.SyncDirectory(s.fileSystem, filepath.Dir(s.options.WatermarkFile)); err != nil {
			return err
		}
	}
	s.watermarkSequence = sequence
	return nil
}

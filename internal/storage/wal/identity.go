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

const identityName = "identity"

type identity struct {
	Group     uint32
	Member    uint64
	ReplicaID uint64 // random; ties a watermark to this directory
	Inode     string // of the hot directory; empty before the first Open

	changed bool
}

type watermark struct {
	ReplicaID uint64
	Sequence  string // of fixed width, so that an update overwrites the file without resizing it
}

// loadIdentity reports whether the directory is not the one that the last Open saw.
func (s *Store) loadIdentity() (moved bool, err error) {
	err = s.readCheckedFile(identityName, magicIdentity, &s.identity, nil)
	if isMissingOrCorrupt(err) {
		s.identity = identity{Group: s.options.Group, Member: s.options.Member, ReplicaID: generateRandomID()}
		moved = true
	} else if err != nil {
		return false, err
	}
	if s.identity.Group != s.options.Group || s.identity.Member != s.options.Member {
		return false, fmt.Errorf("%s belongs to member %d of group %d, not to member %d of group %d",
			s.path, s.identity.Member, s.identity.Group, s.options.Member, s.options.Group)
	}
	inode := "virtual"
	if s.fileSystem == vfs.Default {
		if inode, err = describeInode(s.getPath(hotDirectory)); err != nil {
			return false, err
		}
	}
	moved = moved || (s.identity.Inode != "" && s.identity.Inode != inode)
	s.identity.changed, s.identity.Inode = s.identity.Inode != inode, inode
	return moved, nil
}

func (s *Store) saveIdentity(ctx context.Context) error {
	if !s.identity.changed {
		return nil
	}
	return s.writeCheckedFile(ctx, identityName, magicIdentity, s.identity, nil)
}

// readWatermark returns the sequence that this directory is known to have reached. A missing,
// torn or mismatched watermark says nothing, and yields zero.
func (s *Store) readWatermark() (sequence uint64, err error) {
	if s.options.WatermarkFile == "" {
		return 0, nil
	}
	outside := directory{fileSystem: s.fileSystem, path: filepath.Dir(s.options.WatermarkFile)}
	if err := outside.createDirectory("."); err != nil {
		return 0, err
	}
	var mark watermark
	err = outside.readCheckedFile(filepath.Base(s.options.WatermarkFile), magicWatermark, &mark, nil)
	if isMissingOrCorrupt(err) || (err == nil && mark.ReplicaID != s.identity.ReplicaID) {
		return 0, outside.removeFile(filepath.Base(s.options.WatermarkFile))
	} else if err != nil {
		return 0, err
	}
	_, err = fmt.Sscanf(mark.Sequence, "%x", &sequence)
	return sequence, err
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
	mark := watermark{ReplicaID: s.identity.ReplicaID, Sequence: fmt.Sprintf("%016x", sequence)}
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

package wal

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const identityName = "identity"

type identity struct {
	Group     uint32
	Member    uint64
	ReplicaID uint64 // random; ties a watermark to this directory
	Inode     string // of the hot directory; empty before the first Open

	changed bool
	// wasOpened is set if an earlier Open has recorded an Inode.
	wasOpened bool
}

// loadIdentity reports whether the directory is not the one that the last Open saw.
func (s *Store) loadIdentity() (isCopy bool, err error) {
	err = s.readCheckedFile(identityName, magicIdentity, &s.identity, nil)
	if isMissingOrCorrupt(err) {
		s.identity = identity{Group: s.options.Group, Member: s.options.Member, ReplicaID: generateRandomID()}
		isCopy = true
	} else if err != nil {
		return false, err
	}
	if s.identity.Group != s.options.Group || s.identity.Member != s.options.Member {
		return false, fmt.Errorf("%s belongs to member %d of group %d, not to member %d of group %d",
			s.path, s.identity.Member, s.identity.Group, s.options.Member, s.options.Group)
	}
	inode, err := s.describeInode(s.getPath(hotDirectory))
	if err != nil {
		return false, err
	}
	s.identity.wasOpened, s.identity.changed = s.identity.Inode != "", s.identity.Inode != inode
	s.identity.Inode = inode
	return isCopy || s.identity.wasOpened && s.identity.changed, nil
}

func (s *Store) describeInode(path string) (string, error) {
	if s.fileSystem != vfs.Default {
		return "virtual", nil
	}
	return describeInode(path)
}

func (s *Store) saveIdentity(ctx context.Context) error {
	if !s.identity.changed {
		return nil
	}
	return s.writeCheckedFile(ctx, identityName, magicIdentity, s.identity, nil)
}

package audit

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/storage/wal"
)

// A guard keeps the directory of a replica that has moved away. Only the catalog tells it from a current one.

// ReadCatalog returns the catalog after all entries of a control log, committed or not. It does not correct
// reservations, as a replica does.
func ReadCatalog(image *wal.Image) (*catalog.Catalog, error) {
	current := new(catalog.Catalog)
	snapshot, err := image.ReadSnapshot()
	if err == nil && snapshot != nil {
		current, err = current.ApplyEncoded(snapshot)
	}
	if err != nil {
		return nil, err
	}
	for _, entry := range image.GetContents().Entries {
		if entry.Kind != wal.KindApplication {
			continue
		}
		if current, err = current.ApplyEncoded(entry.Data); err != nil {
			return nil, fmt.Errorf("control entry %d: %w", entry.Index, err)
		}
	}
	return current, nil
}

// IsAbandoned reports whether group is a shard of current that member does not host.
func IsAbandoned(current *catalog.Catalog, group uint32, member protocol.MemberID) bool {
	return slices.ContainsFunc(current.Shards, func(shard catalog.Shard) bool {
		return shard.ID.Group() == group && !slices.Contains(shard.Replicas, member)
	})
}

// listHostedGroups returns the groups of member's data directory, without its abandoned replicas. A directory
// without an identity file, whose member is 0, has none.
func listHostedGroups(dataDirectory string, member protocol.MemberID) (groups []uint32, err error) {
	if groups, err = (Directories{dataDirectory}).ListGroups(); err != nil || member == 0 {
		return groups, err
	}
	image, err := wal.InspectImage(filepath.Join(dataDirectory, protocol.GetGroupName(protocol.ControlGroup)))
	if err != nil {
		return nil, err
	}
	current, err := ReadCatalog(image)
	if err := errors.Join(err, image.Close()); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(groups, func(group uint32) bool { return IsAbandoned(current, group, member) }), nil
}

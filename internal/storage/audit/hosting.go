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

// SplitGroups divides the groups of a data directory into those that its guard hosts and those that it has abandoned.
// A directory without an identity file has abandoned none. A shard that a restore has lost is not hosted.
func SplitGroups(dataDirectory string) (hosted, abandoned []uint32, err error) {
	identity, err := readIdentity(dataDirectory, dataIdentityName)
	if err != nil {
		return nil, nil, err
	}
	groups, err := Directories{dataDirectory}.ListGroups()
	if err != nil || identity.Member == 0 {
		return groups, nil, err
	}
	current, err := readDirectoryCatalog(dataDirectory)
	if err != nil {
		return nil, nil, err
	}
	for _, group := range groups {
		isLost, err := hasLostReplica(current, dataDirectory, group)
		if err != nil {
			return nil, nil, err
		}
		if IsAbandoned(current, group, identity.Member) {
			abandoned = append(abandoned, group)
		} else if !isLost {
			hosted = append(hosted, group)
		}
	}
	return hosted, abandoned, nil
}

// ListAbsentShards returns the groups of the shards that the guard of dataDirectory neither hosts nor has abandoned,
// and of those whose directory still has the replica of a lost shard.
func ListAbsentShards(dataDirectory string) (absent []uint32, err error) {
	identity, err := readIdentity(dataDirectory, dataIdentityName)
	if err != nil || identity.Member == 0 {
		return nil, err
	}
	groups, listError := Directories{dataDirectory}.ListGroups()
	current, catalogError := readDirectoryCatalog(dataDirectory)
	if err := errors.Join(listError, catalogError); err != nil {
		return nil, err
	}
	for _, shard := range current.Shards {
		isLost, err := hasLostReplica(current, dataDirectory, shard.ID.Group())
		if err != nil {
			return nil, err
		}
		if isLost || !slices.Contains(groups, shard.ID.Group()) && !slices.Contains(shard.Replicas, identity.Member) {
			absent = append(absent, shard.ID.Group())
		}
	}
	return absent, nil
}

func readDirectoryCatalog(dataDirectory string) (*catalog.Catalog, error) {
	image, err := wal.InspectImage(filepath.Join(dataDirectory, protocol.GetGroupName(protocol.ControlGroup)))
	if err != nil {
		return nil, err
	}
	current, err := ReadCatalog(image)
	return current, errors.Join(err, image.Close())
}

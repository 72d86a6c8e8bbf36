package guard

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// A guard can outlive a restore with a replica of a shard that the restore lost. To keep it apart from a new shard
// with the same ID, directories, Raft messages and announced leaders all carry the epoch of catalog.ShardCreation.

// creationFilePrefix precedes the creation epoch in the name of an empty file in a shard's directory.
// Epoch 0 has no file.
const creationFilePrefix = "created-in-epoch-"

// writeCreationEpoch must precede the first write of a log to directory.
func writeCreationEpoch(directory string, epoch protocol.ClusterEpoch) error {
	if epoch == 0 {
		return nil
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(directory, fmt.Sprint(creationFilePrefix, uint64(epoch))), nil, 0o600)
}

// readCreationEpoch returns the creation epoch of a replica's directory. isUsed is false if the directory has neither
// an epoch nor log files.
func readCreationEpoch(directory string) (epoch protocol.ClusterEpoch, isUsed bool, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, false, err
	}
	for _, entry := range entries {
		if digits, hasPrefix := strings.CutPrefix(entry.Name(), creationFilePrefix); hasPrefix {
			if value, err := strconv.ParseUint(digits, 10, 64); err == nil {
				return protocol.ClusterEpoch(value), true, nil
			}
		} else if entry.IsDir() && !isUsed {
			files, err := os.ReadDir(filepath.Join(directory, entry.Name()))
			if err != nil {
				return 0, false, err
			}
			isUsed = len(files) > 0
		}
	}
	return 0, isUsed, nil
}

// claimShardDirectory reports whether a shard of current may use its directory, and labels an unused one.
func (n *Node) claimShardDirectory(current *catalog.Catalog, id protocol.ShardID) (isClaimed bool, err error) {
	directory := filepath.Join(n.config.DataDirectory, protocol.GetGroupName(id.Group()))
	epoch, isUsed, err := readCreationEpoch(directory)
	if err != nil {
		return false, err
	}
	if !isUsed {
		err := writeCreationEpoch(directory, current.GetCreationEpoch(id.Group()))
		return err == nil, err
	}
	if !current.HasGroup(id.Group(), epoch) {
		n.scannedEpoch = 0 // setAsideLostShards decides whether the directory or the catalog is out of date.
		return false, nil
	}
	return true, nil
}

// setAsideLostShards moves the replicas of the shards that a restore has lost to the superseded directory. None of
// them is open: the process restarts when its catalog's history is replaced. A replica stays until the restore is
// acknowledged or its ID is assigned again, because a second restore from a later copy may have the shard.
func (n *Node) setAsideLostShards() error {
	if n.GetCatalog().Restore.Epoch == n.scannedEpoch {
		return nil
	}
	// A catalog that is being replayed lacks shards that exist.
	status := n.GetGroup(protocol.ControlGroup).GetStatus()
	if status.Recovering || status.Leader == 0 || status.Applied < status.Commit || !n.IsCatalogFresh() {
		return nil
	}
	current := n.GetCatalog()
	groups, err := audit.Directories{n.config.DataDirectory}.ListGroups()
	if err != nil {
		return err
	}
	scannedEpoch := current.Restore.Epoch
	for _, group := range groups {
		if n.GetGroup(group) != nil {
			continue
		}
		name := protocol.GetGroupName(group)
		epoch, isUsed, err := readCreationEpoch(filepath.Join(n.config.DataDirectory, name))
		if err == nil && isUsed && epoch < current.Restore.Epoch && !current.HasGroup(group, epoch) {
			if current.Restore.Loss != catalog.LossAcknowledged && int(group) > len(current.Shards) {
				scannedEpoch = 0
				continue
			}
			err = moveToSuperseded(&n.config, group, "a restore has lost the addition of "+name)
		}
		if err != nil {
			return err
		}
	}
	n.scannedEpoch = scannedEpoch
	return nil
}

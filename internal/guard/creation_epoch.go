package guard

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/floorguard/floorguard/internal/base/atomicfile"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// A guard can outlive a restore with a replica of a shard that the restore lost. To keep it apart from a new shard
// with the same ID, directories, Raft messages and announced leaders all carry the epoch of catalog.ShardCreation.

// writeCreationEpoch must precede the first write of a log to directory.
func writeCreationEpoch(directory string, epoch protocol.ClusterEpoch) error {
	if epoch == 0 {
		return nil
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(directory, fmt.Sprint(audit.CreationFilePrefix, uint64(epoch))), nil, 0o600)
}

// claimShardDirectory reports whether a shard of current may use its directory, and labels an unused one.
func (n *Node) claimShardDirectory(current *catalog.Catalog, id protocol.ShardID) (isClaimed bool, err error) {
	directory := filepath.Join(n.config.DataDirectory, protocol.GetGroupName(id.Group()))
	epoch, isUsed, err := audit.ReadCreationEpoch(directory)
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
		epoch, isUsed, err := audit.ReadCreationEpoch(filepath.Join(n.config.DataDirectory, name))
		if err == nil && isUsed && audit.IsLostShard(current, group, epoch) {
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

package audit

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// CreationFilePrefix precedes the creation epoch in the name of an empty file in a shard's directory.
// Epoch 0 has no file.
const CreationFilePrefix = "created-in-epoch-"

// ReadCreationEpoch returns the creation epoch of a replica's directory. isUsed is false if the directory has neither
// an epoch nor log files.
func ReadCreationEpoch(directory string) (epoch protocol.ClusterEpoch, isUsed bool, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, false, err
	}
	for _, entry := range entries {
		if digits, hasPrefix := strings.CutPrefix(entry.Name(), CreationFilePrefix); hasPrefix {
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

// IsLostShard reports whether a restore has lost the shard that was added as group in creationEpoch.
// It is false for a shard that current lacks only because it is behind.
func IsLostShard(current *catalog.Catalog, group uint32, creationEpoch protocol.ClusterEpoch) bool {
	return creationEpoch < current.Restore.Epoch && !current.HasGroup(group, creationEpoch)
}

// hasLostReplica reports whether the directory of group in dataDirectory is that of a lost shard.
func hasLostReplica(current *catalog.Catalog, dataDirectory string, group uint32) (bool, error) {
	epoch, isUsed, err := ReadCreationEpoch(filepath.Join(dataDirectory, protocol.GetGroupName(group)))
	return isUsed && IsLostShard(current, group, epoch), err
}

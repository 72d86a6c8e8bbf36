package catalog

import (
	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// ShardCreation is the epoch in which a shard was added. A restore can lose a shard, whose ID is then assigned again
// in a later epoch, so only the two together identify a shard.
type ShardCreation struct {
	Shard protocol.ShardID
	Epoch protocol.ClusterEpoch
}

// Code implements codec.Codable.
func (s *ShardCreation) Code(c *codec.Coder) {
	codec.Uint(c, &s.Shard)
	codec.Uint(c, &s.Epoch)
}

// GetCreationEpoch returns the epoch in which group was added. It is 0 for the control group, for an unknown group,
// and for a shard that version 0.3.0 or earlier added.
func (c *Catalog) GetCreationEpoch(group uint32) protocol.ClusterEpoch {
	for _, creation := range c.ShardCreations {
		if creation.Shard.Group() == group {
			return creation.Epoch
		}
	}
	return 0
}

// HasGroup reports whether the catalog has the group that was added in creationEpoch.
func (c *Catalog) HasGroup(group uint32, creationEpoch protocol.ClusterEpoch) bool {
	return int(group) <= len(c.Shards) && c.GetCreationEpoch(group) == creationEpoch
}

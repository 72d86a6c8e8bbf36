package control

import (
	"errors"
	"fmt"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// ErrShardHasTenants is RemoveShard's refusal of a shard that a tenant is on, or is moving to.
var ErrShardHasTenants = errors.New("the shard still has tenants")

// RemoveShard ends a shard's service for good. Its Raft group remains, as the former shard of its tenants: their bills,
// audit records and request IDs are its log and its ledger, and need replication as before. It is idempotent.
func RemoveShard(id protocol.ShardID) Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		shard := current.GetShard(id)
		switch {
		case shard == nil || len(shard.Pending) > 0:
			return fmt.Errorf("shard %d does not exist or is still being created", id)
		case shard.Removed:
			return nil
		case len(current.ListCells()) == 1:
			return fmt.Errorf("shard-%d is the last shard that serves requests", id)
		}
		for tenant := range current.Tenants.All() {
			if !tenant.Deleted && current.HasOwner(tenant, id, catalog.OwnerActive) {
				return fmt.Errorf("%w, such as %q", ErrShardHasTenants, tenant.Name)
			}
		}
		removed := *shard
		removed.Removed = true
		change.Shards = append(change.Shards, removed)
		return nil
	}
}

// excludeRemovedShards clears the demand of each removed shard whose tickets need no slot, so that it gets no slack.
// It returns weights, or nil if those give such a shard any, and so must be replaced.
func excludeRemovedShards(current *catalog.Catalog, weights []uint32, demands []*protocol.Demand) []uint32 {
	for shard, demand := range demands {
		if current.Shards[shard].Removed && demand != nil && demand.Required+demand.Borrowed == 0 &&
			len(demand.BestEffort) == 0 {
			demands[shard] = nil
			if shard < len(weights) && weights[shard] > 0 {
				weights = nil
			}
		}
	}
	return weights
}

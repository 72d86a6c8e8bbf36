package control

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// A control group that resumed from copied data may be older than a shard, whose log then has moves and plan versions
// that the catalog lacks. So each shard has MergeShardPlans committed before its first entry and its first report of
// an epoch. No ownership changes otherwise until every shard has reported, so the latest ChangedAt is the last state.

// ShardPlans is what a shard's log has copied from the catalogs of earlier epochs.
type ShardPlans struct {
	Version    uint64
	Ownerships catalog.Ownerships
}

// Code implements codec.Codable.
func (p *ShardPlans) Code(c *codec.Coder) {
	codec.Uint(c, &p.Version)
	codec.Slice(c, (*[]catalog.Ownership)(&p.Ownerships))
}

// IsMerged reports whether the plans of current replace p, and lose none of its moves.
func (p *ShardPlans) IsMerged(current *catalog.Catalog) bool {
	return p.Version < max(current.PlansVersion, 1) && len(p.listLostOwnerships(current)) == 0
}

func (p *ShardPlans) listLostOwnerships(current *catalog.Catalog) (lost catalog.Ownerships) {
	for _, logged := range p.Ownerships {
		known := current.Ownerships.Find(logged.Tenant)
		if current.GetTenant(logged.Tenant) != nil && len(logged.Owners) > 0 &&
			(known == nil || known.ChangedAt < logged.ChangedAt) {
			lost = append(lost, logged)
		}
	}
	return lost
}

// MergeShardPlans makes plans.IsMerged true. It is idempotent.
func MergeShardPlans(plans *ShardPlans) Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		if plans.IsMerged(current) {
			return nil
		}
		change.PlansVersion, change.Plans = max(plans.Version, current.PlansVersion)+1, current.Plans
		for _, ownership := range plans.listLostOwnerships(current) {
			tenant := *current.GetTenant(ownership.Tenant)
			ownership.PlansVersion, ownership.Owners = change.PlansVersion, removeLostOwners(current, &tenant, ownership.Owners)
			for _, owner := range slices.Backward(ownership.Owners) {
				if owner.State == catalog.OwnerActive {
					tenant.Shard = owner.Shard
				}
			}
			change.Tenants, change.Ownerships = append(change.Tenants, tenant), append(change.Ownerships, ownership)
		}
		return nil
	}
}

// removeLostOwners returns owners without the shards that current lacks. If the last one is among those, the tenant
// returns to its latest remaining shard.
func removeLostOwners(current *catalog.Catalog, tenant *catalog.Tenant, owners []catalog.Owner) []catalog.Owner {
	isLost := func(owner catalog.Owner) bool { return current.GetShard(owner.Shard) == nil }
	last, remaining := owners[len(owners)-1], slices.DeleteFunc(slices.Clone(owners), isLost)
	if isLost(last) {
		last.Sequence, last.Shard = last.Sequence+1, tenant.Shard
		if count := len(remaining); count > 0 {
			last.Shard = remaining[count-1].Shard
		}
	} else if source, _ := (&catalog.Ownership{Owners: remaining}).GetMove(); source != nil {
		return remaining
	}
	// As at the end of a move, the active owner's ledger answers for its own earlier period.
	return append(slices.DeleteFunc(remaining, func(owner catalog.Owner) bool { return owner.Shard == last.Shard }), last)
}

package control

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// A control group that resumed from copied data may be older than a shard, whose log then has moves and plan versions
// that the catalog lacks. So each shard has MergeShardPlans committed before its first entry and its first report of
// an epoch. The merge only makes that shard a sealed owner of the tenants for which it may have request IDs or bills.
// It changes no other owner, so it is safe in any order, and after any requests and moves of the new epoch.

// ShardPlans is what a shard's log has copied from the catalogs of earlier epochs.
type ShardPlans struct {
	Version uint64
	owners  []loggedOwner
	shard   protocol.ShardID
	// epoch is that of the catalog with which owners were compared.
	epoch protocol.ClusterEpoch
}

// loggedOwner is the shard's own ownership of a tenant, sealed at the end of its log at the latest.
type loggedOwner struct {
	catalog.Owner
	tenant protocol.TenantID
}

// Code implements codec.Codable.
func (o *loggedOwner) Code(c *codec.Coder) {
	o.Owner.Code(c)
	codec.Uint(c, &o.tenant)
}

// Code implements codec.Codable.
func (p *ShardPlans) Code(c *codec.Coder) {
	codec.Uint(c, &p.Version)
	codec.Slice(c, &p.owners)
	codec.Uint(c, &p.shard)
	codec.Uint(c, &p.epoch)
}

// ShardLog is the state of a shard that decides nothing until its plans are merged.
type ShardLog interface {
	GetLoggedPlans() (version uint64, ownerships catalog.Ownerships)
	FindServedTenants() map[protocol.TenantID]bool
	ComputeSeal(ownership *catalog.Ownership) protocol.Seal
}

// NewShardPlans returns the plans version in the log of shard, and those of its own ownerships that current lacks.
func NewShardPlans(current *catalog.Catalog, shard protocol.ShardID, log ShardLog) *ShardPlans {
	version, ownerships := log.GetLoggedPlans()
	plans := &ShardPlans{Version: version, shard: shard, epoch: current.Restore.Epoch}
	isServed := log.FindServedTenants()
	for tenant := range current.Tenants.All() {
		ownership := ownerships.Find(tenant.ID)
		if ownership == nil {
			if !isServed[tenant.ID] && !current.HasOwner(tenant, shard, catalog.OwnerExpired) {
				continue
			}
			// The shard may have served the tenant under an earlier restore that lacked the moves of current,
			// or have dropped its ownership under one that lacked the tenant.
			ownership = &catalog.Ownership{Tenant: tenant.ID, Owners: []catalog.Owner{{Shard: shard}}}
		}
		var logged loggedOwner
		for _, owner := range ownership.Owners {
			if owner.Shard == shard { // The windows of a later period include those of an earlier one.
				logged = loggedOwner{owner, ownership.Tenant}
			}
		}
		if logged.tenant == 0 {
			continue
		}
		if known := logged.findKnownOwner(current); known != nil && known.State < catalog.OwnerSealed {
			continue // ComputeSeal scans all accounts.
		}
		if logged.State < catalog.OwnerSealed {
			seal := log.ComputeSeal(ownership)
			logged.State = catalog.OwnerSealed
			logged.LastWindow, logged.LastEmbeddedWindow = seal.LastWindow, seal.LastEmbeddedWindow
		}
		if logged.isLost(current) {
			plans.owners = append(plans.owners, logged)
		}
	}
	return plans
}

// findKnownOwner returns the entry of o's shard in current, or nil. It skips the target of a move that can still be
// cancelled.
func (o *loggedOwner) findKnownOwner(current *catalog.Catalog) *catalog.Owner {
	tenant := current.GetTenant(o.tenant)
	if tenant == nil {
		return nil
	}
	for _, owner := range current.ListOwners(tenant) {
		if owner.Shard == o.Shard {
			return &owner
		} else if owner.State == catalog.OwnerActive {
			break
		}
	}
	return nil
}

// isLost reports whether current lets a request skip o's shard, although that may have its request ID.
func (o *loggedOwner) isLost(current *catalog.Catalog) bool {
	known := o.findKnownOwner(current)
	if known == nil {
		return current.GetTenant(o.tenant) != nil
	}
	return known.State >= catalog.OwnerSealed &&
		(known.LastWindow < o.LastWindow || known.LastEmbeddedWindow < o.LastEmbeddedWindow)
}

// mergeOwners returns the tenant's owners in current, with o as the first. It requires o.isLost(current).
func (o *loggedOwner) mergeOwners(current *catalog.Catalog) []catalog.Owner {
	merged, owners := o.Owner, slices.Clone(current.ListOwners(current.GetTenant(o.tenant)))
	if known := o.findKnownOwner(current); known != nil {
		merged.State = min(merged.State, known.State)
		merged.LastWindow = max(merged.LastWindow, known.LastWindow)
		merged.LastEmbeddedWindow = max(merged.LastEmbeddedWindow, known.LastEmbeddedWindow)
		owners = slices.DeleteFunc(owners, func(owner catalog.Owner) bool { return owner == *known })
	}
	// With unused sequence numbers, a redirect from before the merge skips no owner.
	firstSequence := owners[len(owners)-1].Sequence + 1
	owners = slices.Insert(owners, 0, merged)
	for index := range owners {
		owners[index].Sequence = firstSequence + uint32(index)
	}
	return owners
}

// IsMerged reports whether the shard may adopt the plans of current.
func (p *ShardPlans) IsMerged(current *catalog.Catalog) bool {
	return p.isReplacedBy(current) && !current.IsUnmerged(p.shard)
}

// isReplacedBy reports whether the plans of current replace p, and lose none of its owners.
func (p *ShardPlans) isReplacedBy(current *catalog.Catalog) bool {
	return p.Version < max(current.PlansVersion, 1) &&
		!slices.ContainsFunc(p.owners, func(logged loggedOwner) bool { return logged.isLost(current) })
}

// MergeShardPlans makes plans.IsMerged true, unless plans are of another epoch. It is idempotent.
func MergeShardPlans(plans *ShardPlans) Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		if plans.epoch != current.Restore.Epoch {
			return nil
		}
		if current.IsUnmerged(plans.shard) {
			change.UnmergedShards = []catalog.UnmergedShard{{Shard: plans.shard}}
		}
		if plans.isReplacedBy(current) {
			return nil
		}
		change.PlansVersion, change.Plans = max(plans.Version, current.PlansVersion)+1, current.Plans
		for _, logged := range plans.owners {
			if logged.isLost(current) {
				change.Ownerships = append(change.Ownerships, catalog.Ownership{
					Tenant: logged.tenant, PlansVersion: change.PlansVersion, ChangedAt: change.Time,
					Owners: logged.mergeOwners(current),
				})
			}
		}
		return nil
	}
}

package control

import (
	"fmt"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// A control group that resumed from copied data may be older than a shard, whose bills and request IDs then have
// tenant IDs that the catalog lacks. A new tenant with such an ID would own them. The same holds for models.

// maxReservedTenants limits the tenants that reserveTenantIDs adds to one change.
const maxReservedTenants = 1000

func (r *shardReport) hasUnknownIDs(current *catalog.Catalog) bool {
	return int(r.LastTenantID) > len(current.Tenants) || int(r.LastModelID) > len(current.Models)
}

// confirmTenantIDs logs, once in each epoch, that the catalog has the tenant IDs of every shard. Later leaders of
// that epoch then need no reports.
func (l *Leader) confirmTenantIDs(change *catalog.Change) {
	current := l.catalog
	isUnconfirmed := func(shard catalog.Shard) bool {
		report := l.reports[shard.ID]
		return report.Epoch != current.Restore.Epoch || report.hasUnknownIDs(current)
	}
	if current.TenantIDsEpoch != current.Restore.Epoch && !slices.ContainsFunc(current.Shards, isUnconfirmed) {
		change.TenantIDsEpoch = current.Restore.Epoch
	}
}

// reserveTenantIDs adds a deleted tenant, named "#ID", for each tenant ID that only a shard knows.
func (l *Leader) reserveTenantIDs(change *catalog.Change) {
	current := l.catalog
	if current.Restore.Epoch == 0 || len(change.Tenants) > 0 {
		return
	}
	id := protocol.TenantID(len(current.Tenants) + 1)
	for _, shard := range current.Shards {
		for ; id <= l.reports[shard.ID].LastTenantID && len(change.Tenants) < maxReservedTenants; id++ {
			name := fmt.Sprint("#", id)
			for current.FindTenant(name) != nil {
				name += "#"
			}
			change.Tenants = append(
				change.Tenants,
				catalog.Tenant{ID: id, Name: name, Shard: shard.ID, Weight: 1, Deleted: true},
			)
		}
	}
}

func (l *Leader) hasUnreservedModelID() bool {
	return slices.ContainsFunc(l.catalog.Shards, func(shard catalog.Shard) bool {
		return int(l.reports[shard.ID].LastModelID) > len(l.catalog.Models)
	})
}

// reserveModelIDs adds a model, named "#ID", for the first model ID that only a shard knows.
func (l *Leader) reserveModelIDs(change *catalog.Change) {
	current := l.catalog
	if current.Restore.Epoch == 0 || len(change.Models) > 0 || !l.hasUnreservedModelID() {
		return
	}
	name := fmt.Sprint("#", len(current.Models)+1)
	for current.FindModel(name) != nil {
		name += "#"
	}
	ensureModel(current, change, name)
}

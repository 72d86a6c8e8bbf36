package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// A control group that resumed from copied data may be older than a shard, whose bills and request IDs then have
// tenant IDs that the catalog lacks. A new tenant with such an ID would own them.

const (
	// shardReportTimeout is the age of a leadership up to which a new tenant waits for the shards' first reports.
	shardReportTimeout = 5 * time.Second
	// maxReservedTenants limits the tenants that reserveTenantIDs adds to one change.
	maxReservedTenants = 1000
)

// checkNewTenantIDs fails if change creates a tenant whose ID a shard may have used.
func (l *Leader) checkNewTenantIDs(change *catalog.Change) error {
	current := l.catalog
	isNew := func(tenant catalog.Tenant) bool { return current.GetTenant(tenant.ID) == nil }
	if current.Restore.Epoch == 0 || !slices.ContainsFunc(change.Tenants, isNew) {
		return nil
	}
	for _, shard := range current.Shards {
		report, isReported := l.reports[shard.ID]
		switch {
		case len(shard.Pending) > 0 || isReported && int(report.LastTenantID) <= len(current.Tenants):
		case !isReported && current.TenantIDsEpoch == current.Restore.Epoch:
		case isReported || current.Elapsed-l.leadingSince < shardReportTimeout:
			return ErrDeferred
		default:
			return fmt.Errorf("after a restore or a move of the data, a new tenant needs the tenant IDs of every shard, "+
				"but %s has not reported them; retry once it serves requests", protocol.GetGroupName(shard.ID.Group()))
		}
	}
	return nil
}

// confirmTenantIDs logs, once in each epoch, that the catalog has the tenant IDs of every shard. Later leaders of
// that epoch then need no reports.
func (l *Leader) confirmTenantIDs(change *catalog.Change) {
	current := l.catalog
	isUnconfirmed := func(shard catalog.Shard) bool {
		report := l.reports[shard.ID]
		return report.epoch != current.Restore.Epoch || int(report.LastTenantID) > len(current.Tenants)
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

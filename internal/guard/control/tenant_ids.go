package control

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// A control group that resumed from copied data may be older than a shard, whose bills and request IDs then have
// tenant IDs that the catalog lacks. A new tenant with such an ID would own them. The same holds for models.
//
// So an epoch's IDs start at its number, which follows the clock, and no ID is ever maxIDLead ahead of that clock.
// An epoch that lacks the report of a shard starts maxIDLead later, above the IDs of every earlier history.
const (
	maxIDLead = 1 << 20
	// idInterval is the time in which the number of the next epoch rises by 1.
	idInterval = time.Second / 2
)

// getNextID returns the ID of a new tenant or model, given the highest one so far.
func getNextID[ID ~uint32](current *catalog.Catalog, lastID ID) ID {
	if current.Restore.Epoch == 0 {
		return lastID + 1
	}
	// The epoch is from one guard's clock, which may be slow, and its lowest bit is no part of the time.
	firstID := ID(max(current.Restore.Epoch/2*2, protocol.ClusterEpoch(0).Next(current.Restore.ResumedAt.UTC(), false)))
	if current.TenantIDsEpoch != current.Restore.Epoch {
		firstID += maxIDLead
	}
	return max(lastID+1, firstID)
}

// checkIDLead fails if an epoch that starts at now could assign id again.
func checkIDLead[ID ~uint32](current *catalog.Catalog, now protocol.Time, id ID) error {
	limit := min(int64(current.Restore.Epoch.Next(now.UTC(), false))+maxIDLead, math.MaxUint32)
	switch delay := time.Duration(int64(id)+1-limit) * idInterval; {
	case delay <= 0:
		return nil
	case delay <= ShardReportTimeout:
		return ErrDeferred
	default:
		return fmt.Errorf("without the report of every shard after a restore or a move of the data, only 2 tenant IDs "+
			"and 2 model IDs become available each second; create fewer, or retry in %s", delay.Round(time.Second))
	}
}

// checkNewIDs is checkIDLead for the new tenants and models of change.
func checkNewIDs(current *catalog.Catalog, change *catalog.Change) error {
	var highestID uint32
	for _, tenant := range change.Tenants {
		if current.GetTenant(tenant.ID) == nil {
			highestID = max(highestID, uint32(tenant.ID))
		}
	}
	for _, model := range change.Models {
		highestID = max(highestID, uint32(model.ID))
	}
	return checkIDLead(current, change.Time, highestID)
}

// listUnknownTenants returns the tenant IDs of the report that current lacks.
func (r *shardReport) listUnknownTenants(current *catalog.Catalog) []protocol.TenantID {
	isKnown := func(id protocol.TenantID) bool { return current.GetTenant(id) != nil }
	return slices.DeleteFunc(slices.Clone(r.UnknownTenants), isKnown)
}

// listUnknownModels is listUnknownTenants for models.
func (r *shardReport) listUnknownModels(current *catalog.Catalog) []protocol.ModelID {
	isKnown := func(id protocol.ModelID) bool { return current.GetModel(id) != nil }
	return slices.DeleteFunc(slices.Clone(r.UnknownModels), isKnown)
}

func (r *shardReport) hasUnknownIDs(current *catalog.Catalog) bool {
	return len(r.listUnknownTenants(current))+len(r.listUnknownModels(current)) > 0
}

// confirmTenantIDs logs, once in each epoch, that the catalog has the tenant IDs of every shard. Later leaders of
// that epoch then need no reports.
func (l *Leader) confirmTenantIDs(change *catalog.Change) {
	if l.isConfirmationDue() {
		change.TenantIDsEpoch = l.catalog.Restore.Epoch
	}
}

func (l *Leader) isConfirmationDue() bool {
	current := l.catalog
	isUnconfirmed := func(shard catalog.Shard) bool {
		report := l.reports[shard.ID]
		return report.Epoch != current.Restore.Epoch || report.hasUnknownIDs(current)
	}
	return current.TenantIDsEpoch != current.Restore.Epoch && !slices.ContainsFunc(current.Shards, isUnconfirmed)
}

// reserveTenantIDs adds a deleted tenant, named "#ID", for each unknown tenant ID of one shard.
func (l *Leader) reserveTenantIDs(change *catalog.Change) {
	for _, shard := range l.catalog.Shards {
		if len(change.Tenants) > 0 {
			return
		}
		report := l.reports[shard.ID]
		for _, id := range report.listUnknownTenants(l.catalog) {
			change.Tenants = append(change.Tenants, catalog.Tenant{
				ID: id, Name: findReservedName(id, l.catalog.FindTenant), Shard: shard.ID, Weight: 1, Deleted: true,
			})
		}
	}
}

// reserveModelIDs is reserveTenantIDs for models.
func (l *Leader) reserveModelIDs(change *catalog.Change) {
	for _, shard := range l.catalog.Shards {
		if len(change.Models) > 0 {
			return
		}
		report := l.reports[shard.ID]
		for _, id := range report.listUnknownModels(l.catalog) {
			change.Models = append(change.Models, catalog.Model{ID: id, Name: findReservedName(id, l.catalog.FindModel)})
		}
	}
}

// findReservedName returns a name for id for which findByName returns nil.
func findReservedName[ID ~uint32, T any](id ID, findByName func(string) *T) string {
	name := fmt.Sprint("#", id)
	for findByName(name) != nil {
		name += "#"
	}
	return name
}

package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// A control group that resumed from copied data may be older than a shard, whose bills and request IDs then have
// tenant IDs that the catalog lacks. A new tenant with such an ID would own them. The same holds for models.
//
// So after a resumption IDs are ticks of a clock, and a history assigns only the ticks that have passed since it
// resumed. No shard's report could permit more: a lost tenant without requests is known only to a backup.

// idInterval is the time between two ticks.
const idInterval = time.Second / 2

// getFirstID returns the lowest tenant or model ID of a history that resumes at resumedAt.
func getFirstID(resumedAt protocol.Time) uint32 {
	return uint32(protocol.ClusterEpoch(0).Next(resumedAt.UTC(), false))
}

// getNextID returns the ID of a new tenant or model, given the highest one so far.
func getNextID[ID ~uint32](current *catalog.Catalog, lastID ID) ID {
	if current.Restore.Epoch == 0 {
		return lastID + 1
	}
	return max(lastID+1, ID(getFirstID(current.Restore.ResumedAt)))
}

// getEarliestResumeTime returns a lower bound for the ResumedAt of any history that starts after change.
// Cluster time that is ahead of the wall clocks repeats in each restore of the same data.
func (l *Leader) getEarliestResumeTime(change *catalog.Change) protocol.Time {
	return min(change.Time, cmp.Or(l.WallTime, change.Time))
}

// checkIDLead fails if a history that resumes at now could assign id again.
func checkIDLead[ID ~uint32](current *catalog.Catalog, now protocol.Time, id ID) error {
	switch delay := time.Duration(int64(id)+1-int64(getFirstID(now))) * idInterval; {
	case delay <= 0 || current.Restore.Epoch == 0:
		return nil
	case delay <= ShardReportTimeout:
		return ErrDeferred
	default:
		return fmt.Errorf("after a restore or a move of the data, only 2 tenant IDs and 2 model IDs become available "+
			"each second from %s; create fewer, or retry in %s",
			current.Restore.ResumedAt.UTC().Format(time.RFC3339), delay.Round(time.Second))
	}
}

// checkNewIDs is checkIDLead for the new tenants and models of change.
func checkNewIDs(current *catalog.Catalog, now protocol.Time, change *catalog.Change) error {
	var highestID uint32
	for _, tenant := range change.Tenants {
		if current.GetTenant(tenant.ID) == nil {
			highestID = max(highestID, uint32(tenant.ID))
		}
	}
	for _, model := range change.Models {
		highestID = max(highestID, uint32(model.ID))
	}
	for _, model := range change.ListedModels {
		if current.GetListedModel(model.ID) == nil {
			highestID = max(highestID, uint32(model.ID))
		}
	}
	return checkIDLead(current, now, highestID)
}

// listUnknownTenants returns the tenant IDs of the report that current lacks.
func (r *shardReport) listUnknownTenants(current *catalog.Catalog) []protocol.TenantID {
	isKnown := func(id protocol.TenantID) bool { return current.GetTenant(id) != nil }
	return slices.DeleteFunc(slices.Clone(r.UnknownTenants), isKnown)
}

// listUnknownModels is listUnknownTenants for models.
func (r *shardReport) listUnknownModels(current *catalog.Catalog) []protocol.ModelID {
	isKnown := func(id protocol.ModelID) bool { return current.GetModelName(id) != "" }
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

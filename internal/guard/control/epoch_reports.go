package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// Until a shard has reported in the current epoch, it may have tenants, models and moves that the catalog has lost.

// ShardReportTimeout is how long after the start of a leadership or an epoch a change waits for the shards' reports.
const ShardReportTimeout = 5 * time.Second

// MayHaveLostMoves reports whether only the suspension of the API keys keeps requests from a shard that their tenant
// may have left.
func MayHaveLostMoves(current *catalog.Catalog) bool {
	return current.Restore.Suspension.APIKeys && len(current.Shards) > 1 &&
		current.TenantIDsEpoch != current.Restore.Epoch
}

// checkShardReports fails if change needs the report of a shard, and that is missing.
func (l *Leader) checkShardReports(change *catalog.Change) error {
	if !l.needsShardReports(change) {
		return checkNewIDs(l.catalog, l.getEarliestResumeTime(change), change)
	}
	shard := l.findUnconfirmedShard()
	if shard == nil || l.reports[shard.ID].Epoch == l.catalog.Restore.Epoch || !l.hasReportTimeoutExpired() ||
		l.catalog.Restore.Loss != catalog.LossUnacknowledged {
		return ErrDeferred
	}
	return fmt.Errorf("after a restore or a move of the data, this change needs the tenants of every shard, "+
		"but %s has not reported them; retry once it has a leader, or after 'restore acknowledge'",
		protocol.GetGroupName(shard.ID.Group()))
}

// findUnconfirmedShard returns a shard that may have IDs or moves that the catalog lacks, or nil.
func (l *Leader) findUnconfirmedShard() *catalog.Shard {
	current, epoch := l.catalog, l.catalog.Restore.Epoch
	if epoch == 0 {
		return nil
	}
	for index, shard := range current.Shards {
		report := l.reports[shard.ID]
		isKnown := report.Epoch == epoch || current.TenantIDsEpoch == epoch ||
			current.GetCreationEpoch(shard.ID.Group()) == epoch
		if !isKnown || report.hasUnknownIDs(current) {
			return &current.Shards[index]
		}
	}
	return nil
}

// mustDelayNewIDs reports whether a new tenant or model must wait for the shards' reports. A shard that is lost for
// good never reports, so after ShardReportTimeout it blocks them only while a loss is unacknowledged.
func (l *Leader) mustDelayNewIDs() bool {
	current := l.catalog
	hasUnknownIDs := func(shard catalog.Shard) bool {
		report := l.reports[shard.ID]
		return report.hasUnknownIDs(current)
	}
	return current.TenantIDsEpoch != current.Restore.Epoch && !l.hasReportTimeoutExpired() || l.isConfirmationDue() ||
		slices.ContainsFunc(current.Shards, hasUnknownIDs) ||
		current.Restore.Loss == catalog.LossUnacknowledged && l.findUnconfirmedShard() != nil
}

func (l *Leader) hasReportTimeoutExpired() bool {
	return l.catalog.Elapsed-l.epochSince >= ShardReportTimeout
}

// needsShardReports reports whether change assigns a tenant or model ID that a shard may have used, or creates an
// API key that bypasses a suspension.
func (l *Leader) needsShardReports(change *catalog.Change) bool {
	current := l.catalog
	isNewTenant := func(tenant catalog.Tenant) bool { return current.GetTenant(tenant.ID) == nil }
	isNewAPIKey := func(key catalog.Key) bool { return key.Tenant != 0 && current.GetKey(key.ID) == nil }
	return (slices.ContainsFunc(change.Tenants, isNewTenant) || len(change.Models) > 0) && l.mustDelayNewIDs() ||
		MayHaveLostMoves(current) && slices.ContainsFunc(change.Keys, isNewAPIKey) && l.findUnconfirmedShard() != nil
}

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
	shard := l.findUnconfirmedShard()
	if shard == nil || !l.needsShardReports(change) {
		return nil
	}
	if l.reports[shard.ID].Epoch == l.catalog.Restore.Epoch || !l.hasReportTimeoutExpired() {
		return ErrDeferred
	}
	return fmt.Errorf("after a restore or a move of the data, this change needs the tenants of every shard, "+
		"but %s has not reported them; retry once it has a leader", protocol.GetGroupName(shard.ID.Group()))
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
		// A pending shard can have run only in a lost history.
		isEmpty := len(shard.Pending) > 0 && current.Restore.Loss == catalog.NoLossKnown && l.hasReportTimeoutExpired()
		if !isKnown && !isEmpty || report.hasUnknownIDs(current) {
			return &current.Shards[index]
		}
	}
	return nil
}

// mayHaveLostModels reports whether a new model must wait for a shard's report. A shard that is lost for good never
// reports, so after ShardReportTimeout only an unacknowledged loss blocks models. A new tenant always waits: a reused
// model ID mislabels bills, but a reused tenant ID discloses responses.
func (l *Leader) mayHaveLostModels() bool {
	return l.findUnconfirmedShard() != nil && (!l.hasReportTimeoutExpired() ||
		l.catalog.Restore.Loss == catalog.LossUnacknowledged || l.hasUnreservedModelID())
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
	return slices.ContainsFunc(change.Tenants, isNewTenant) || len(change.Models) > 0 && l.mayHaveLostModels() ||
		MayHaveLostMoves(current) && slices.ContainsFunc(change.Keys, isNewAPIKey)
}

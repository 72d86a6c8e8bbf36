package catalog

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/requestid"
)

// UnmergedShard is a shard whose plans have not been merged since the control group resumed from copied data.
// Any tenant may have moved to it in a lost history, so it may have request IDs that no ownership leads to.
type UnmergedShard struct {
	Shard protocol.ShardID
	// ResumedAt bounds the end of the lost history. In a Change, 0 removes the entry.
	ResumedAt protocol.Time
	// LastTenantID is the catalog's at ResumedAt.
	LastTenantID protocol.TenantID
}

// Code implements codec.Codable.
func (u *UnmergedShard) Code(c *codec.Coder) {
	codec.Uint(c, &u.Shard)
	codec.Int(c, &u.ResumedAt)
	codec.Uint(c, &u.LastTenantID)
}

func applyUnmergedShards(current, updates []UnmergedShard) []UnmergedShard {
	if len(updates) == 0 {
		return current
	}
	next := merge(current, updates, func(u *UnmergedShard) uint64 { return uint64(u.Shard) })
	return slices.DeleteFunc(next, func(u UnmergedShard) bool { return u.ResumedAt == 0 })
}

// IsUnmerged reports whether UnmergedShards lists shard.
func (c *Catalog) IsUnmerged(shard protocol.ShardID) bool {
	return slices.ContainsFunc(c.UnmergedShards, func(u UnmergedShard) bool { return u.Shard == shard })
}

// MayUnmergedShardHaveTenant reports whether an unmerged shard may have served tenant in a lost history.
func (c *Catalog) MayUnmergedShardHaveTenant(tenant protocol.TenantID) bool {
	return len(c.UnmergedShards) > 0 && tenant <= c.UnmergedShards[0].LastTenantID
}

// MayUnmergedShardHaveRequestID reports whether, at now, an unmerged shard may retain a request ID of tenant.
// embedded is the creation time in that ID, or 0.
func (c *Catalog) MayUnmergedShardHaveRequestID(
	tenant protocol.TenantID,
	embedded protocol.Window,
	now protocol.Time,
) bool {
	if !c.MayUnmergedShardHaveTenant(tenant) {
		return false
	}
	unmerged := &c.UnmergedShards[0] // Each resumption gives all entries the same bounds.
	// The lost history's clocks may have been ahead, so no embedded time shows that an ID is new. The limit on embedded
	// ends the refusals for a shard that never returns.
	embedded = min(embedded, unmerged.ResumedAt.Add(requestid.MaxLead).Window())
	lastWindow := max(unmerged.ResumedAt.Add(protocol.MaxAttemptLead).Window(), embedded)
	return lastWindow >= c.GetRetentionWatermark(now)
}

// GetRetentionWatermark returns the earliest window whose request IDs a decision at now must consider.
// A request that arrived within the retention may be decided MaxAttemptAge later.
func (c *Catalog) GetRetentionWatermark(now protocol.Time) protocol.Window {
	earliest, _ := c.GetTimeBounds()
	return min(now, earliest).Add(-c.Settings.RequestIDRetention).Add(-protocol.MaxAttemptAge).Window()
}

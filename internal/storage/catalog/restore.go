package catalog

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// LossState tells whether a restore lost data, and whether an operator knows.
type LossState uint8

// The states of a Restore.
const (
	// NoLossKnown is the state of data that were moved, until a gateway shows that they are old.
	NoLossKnown LossState = iota
	LossUnacknowledged
	LossAcknowledged
)

// Restore describes the start of the cluster's current epoch. It is zero in epoch 0.
type Restore struct {
	Epoch protocol.ClusterEpoch
	// LostAfter is the earliest time, over the restored groups, of the last entry that survived, or 0 if it is unknown.
	LostAfter protocol.Time
	ResumedAt protocol.Time
	Loss      LossState
	// Suspension lasts until the loss is acknowledged.
	Suspension Suspension
}

// Suspension disables the keys and admin tokens whose revocation a restore may have lost.
type Suspension struct {
	// LastKeyID is the last key or admin token of the history that survived, or 0 if only shards were restored.
	LastKeyID            protocol.KeyID
	APIKeys, AdminTokens bool
}

// Covers reports whether key is suspended.
func (s Suspension) Covers(key *Key) bool {
	if key.ID > s.LastKeyID || key.Revoked {
		return false
	}
	if key.Tenant == 0 {
		return s.AdminTokens
	}
	return s.CoversAPIKeys()
}

// CoversAPIKeys reports whether the API keys up to LastKeyID are suspended. Version 0.3.0 cleared APIKeys on a
// gateway's report, which may have lacked revocations. Only the acknowledgement clears AdminTokens.
func (s Suspension) CoversAPIKeys() bool { return s.APIKeys || s.AdminTokens }

// Code implements codec.Codable.
func (r *Restore) Code(c *codec.Coder) {
	codec.Uint(c, &r.Epoch)
	codec.Int(c, &r.LostAfter)
	codec.Int(c, &r.ResumedAt)
	codec.Uint(c, &r.Loss)
	codec.Uint(c, &r.Suspension.LastKeyID)
	codec.Flags(c, &r.Suspension.APIKeys, &r.Suspension.AdminTokens)
}

// ShardResumption describes the log from which a restored shard continues.
type ShardResumption struct {
	Shard protocol.ShardID
	Epoch protocol.ClusterEpoch
	// LastEntryTime is 0 if the log has no entry.
	LastEntryTime protocol.Time
	PlansVersion  uint64
	// Voters are those of the log.
	Voters []protocol.MemberID
	// CreationEpoch is the epoch in which the shard was added.
	CreationEpoch protocol.ClusterEpoch
}

// Code implements codec.Codable.
func (r *ShardResumption) Code(c *codec.Coder) {
	codec.Uint(c, &r.Shard)
	codec.Uint(c, &r.Epoch)
	codec.Int(c, &r.LastEntryTime)
	codec.Uint(c, &r.PlansVersion)
	codec.SliceFunc(c, &r.Voters, codec.Uint[protocol.MemberID])
	codec.Uint(c, &r.CreationEpoch)
}

// HasLeftShard reports whether the removal of member id from the cluster has passed shard. A restore must not return
// the replica to it: even if the removal is incomplete, it may no longer receive the catalog.
func (c *Catalog) HasLeftShard(shard protocol.ShardID, id protocol.MemberID) bool {
	member := c.GetMember(id)
	return member != nil &&
		(member.Removed || member.Leaving && int(shard) < len(c.Shards) && !slices.Contains(c.Shards[shard].Replicas, id))
}

// ListRestoredReplicas returns the replicas of shard once it continues from a log with voters: those that have not
// left. Current replicas keep their order.
func (c *Catalog) ListRestoredReplicas(shard *Shard, voters []protocol.MemberID) (replicas []protocol.MemberID) {
	for _, id := range slices.Concat(shard.Replicas, voters) {
		isMember := c.GetMember(id) != nil && !c.HasLeftShard(shard.ID, id)
		if isMember && slices.Contains(voters, id) && !slices.Contains(replicas, id) {
			replicas = append(replicas, id)
		}
	}
	return replicas
}

// RestoreReport is what a gateway knew when its epoch ended.
type RestoreReport struct {
	CatalogTime protocol.Time
	RevokedKeys []SecretHash
	// Revocations are sent from cluster version 1.
	Revocations protocol.Revocations
}

// NewRestoreReport returns the report of a gateway that has this catalog.
func (c *Catalog) NewRestoreReport() *RestoreReport {
	report := &RestoreReport{CatalogTime: c.Time, Revocations: c.Revocations}
	for key := range c.Keys.All() {
		if c.IsRevoked(key) {
			report.RevokedKeys = append(report.RevokedKeys, key.Hash)
		}
	}
	return report
}

// Code implements codec.Codable.
func (r *RestoreReport) Code(c *codec.Coder) {
	codec.Int(c, &r.CatalogTime)
	codec.Slice(c, &r.RevokedKeys)
	if c.GetClusterVersion() >= 1 {
		r.Revocations.Code(c)
	}
}

// Code implements codec.Codable.
func (h *SecretHash) Code(c *codec.Coder) { codec.Array(c, h[:]) }

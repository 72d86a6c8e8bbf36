package control

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// MaxShards limits the shards of a cluster.
const MaxShards = 256

// Preview returns the catalog that command would produce at time now, before
// reservations are recomputed, and changes nothing.
func Preview(current *catalog.Catalog, now protocol.Time, command Command) (*catalog.Catalog, error) {
	change := catalog.Change{
		ClusterVersion: current.ClusterVersion,

		Version:      current.Version + 1,
		Time:         max(now, current.Time),
		LastWorkerID: current.LastWorkerID,
	}
	if err := command(current, &change); err != nil {
		return nil, err
	}
	// A deferral only delays the change.
	if err := checkNewIDs(current, change.Time, &change); err != nil && !errors.Is(err, ErrDeferred) {
		return nil, err
	}
	if _, err := schedulePlan(current, &change); err != nil && !errors.Is(err, ErrDeferred) {
		return nil, err
	}
	if err := checkCommandSize(current, &change); err != nil && !errors.Is(err, ErrDeferred) {
		return nil, err
	}
	addBoundaryPlans(current, &change)
	return current.Apply(&change), nil
}

// CreateKeys stores API keys and admin tokens, and sets their ID and Created. A
// key that is already stored is skipped, so the command can be retried.
func CreateKeys(keys []catalog.Key) Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		added := make(map[catalog.SecretHash]*catalog.Key, len(keys))
		for _, key := range keys {
			stored, tenant := cmp.Or(current.FindKey(key.Hash), added[key.Hash]), current.GetTenant(key.Tenant)
			if key.Tenant != 0 && (tenant == nil || tenant.Deleted && stored == nil) {
				return fmt.Errorf("tenant %d does not exist", key.Tenant)
			}
			if len(key.Label) > protocol.MaxNameBytes {
				return fmt.Errorf("label is longer than %d bytes", protocol.MaxNameBytes)
			}
			switch {
			case stored == nil:
				key.ID, key.Created = getNextKeyID(current)+protocol.KeyID(len(change.Keys)), change.Time
				change.Keys, added[key.Hash] = append(change.Keys, key), &key
			case findDifferentField(current, stored, &key) != "":
				return fmt.Errorf("sha256 %x already belongs to key %d, with another %s",
					key.Hash, stored.ID, findDifferentField(current, stored, &key))
			}
		}
		return nil
	}
}

// findDifferentField returns the name of a field in which two keys differ, or "". It compares tenants by name: the key
// of a deleted tenant stays revoked if the name is created again.
func findDifferentField(current *catalog.Catalog, stored, key *catalog.Key) string {
	switch {
	case stored.Tenant != key.Tenant && (stored.Tenant == 0 || key.Tenant == 0 ||
		current.GetTenant(stored.Tenant).Name != current.GetTenant(key.Tenant).Name):
		return "tenant"
	case stored.Label != key.Label:
		return "label"
	case stored.ReadOnly != key.ReadOnly:
		return "read_only"
	case !stored.Expires.UTC().Equal(key.Expires.UTC()):
		return "expires"
	}
	return ""
}

// RevokeKey revokes an API key or an admin token, but never the last token that can write.
func RevokeKey(id protocol.KeyID) Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		key := current.GetKey(id)
		if key == nil {
			return fmt.Errorf("key %d does not exist", id)
		}
		if key.Tenant == 0 && !hasOtherWriteToken(current, id) {
			return errors.New("this is the last admin token that can write; create another first")
		}
		if !key.Revoked {
			change.Keys = append(change.Keys, revokeKey(*key))
		}
		return nil
	}
}

func hasOtherWriteToken(current *catalog.Catalog, id protocol.KeyID) bool {
	for other := range current.Keys.All() {
		if other.ID != id && other.Tenant == 0 && !other.ReadOnly && !other.Revoked {
			return true
		}
	}
	return false
}

func revokeKey(key catalog.Key) catalog.Key {
	key.Revoked = true
	return key
}

// SetSettings replaces the cluster-wide timeouts.
func SetSettings(settings catalog.Settings) Command {
	return func(_ *catalog.Catalog, change *catalog.Change) error {
		if settings.QueueTimeout <= 0 || settings.RequestTimeout < time.Second ||
			settings.RequestIDRetention < settings.RequestTimeout {
			return errors.New(
				"queue_timeout must be positive, request_timeout at least 1s, and request_id_retention at least request_timeout",
			)
		}
		change.Settings = []catalog.Settings{settings}
		return nil
	}
}

// PutMember adds a guard process (ID 0), or updates or removes one. It changes
// only the catalog; the caller changes the Raft groups.
func PutMember(member catalog.Member) Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		if other := current.FindMember(member.Name); other != nil && other.ID != member.ID {
			return fmt.Errorf("member %q already exists", member.Name)
		}
		if member.Name == "" || member.Address == "" || member.ID > uint64(len(current.Members)) {
			return errors.New("a member needs a name, an address and, for an update, a known ID")
		}
		change.Members = append(change.Members, member)
		if member.ID == 0 {
			change.Members[len(change.Members)-1].ID = uint64(len(current.Members)) + 1
		}
		return nil
	}
}

// AddShard adds shard id, the next unused one, on the given members, which then create it.
func AddShard(id protocol.ShardID, replicas []protocol.MemberID) Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		if int(id) != len(current.Shards) || id >= MaxShards {
			return fmt.Errorf("cannot add shard %d to a cluster of %d shards (limit %d)", id, len(current.Shards), MaxShards)
		}
		change.Shards = append(change.Shards, catalog.Shard{ID: id, Replicas: replicas, Pending: replicas})
		if epoch := current.Restore.Epoch; epoch != 0 {
			change.ShardCreations = append(change.ShardCreations, catalog.ShardCreation{Shard: id, Epoch: epoch})
		}
		return checkReplicas(current, replicas)
	}
}

// StartShardWithQuorum ends the creation of a shard if a majority of its replicas has created it. The others have
// acknowledged nothing, and join as replicas with an empty disk do.
func StartShardWithQuorum(id protocol.ShardID) Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		if shard := current.GetShard(id); shard != nil && len(shard.Pending) > 0 &&
			2*len(shard.Pending) < len(shard.Replicas) {
			change.Shards = append(change.Shards, catalog.Shard{ID: id, Replicas: shard.Replicas})
		}
		return nil
	}
}

// SetShardReplicas sets which members host a shard. A member starts or stops its
// replica accordingly; the caller changes the Raft group.
func SetShardReplicas(id protocol.ShardID, replicas []protocol.MemberID) Command {
	return func(current *catalog.Catalog, change *catalog.Change) error {
		shard := current.GetShard(id)
		if shard == nil || len(shard.Pending) > 0 {
			return fmt.Errorf("shard %d does not exist or is still being created", id)
		}
		change.Shards = append(change.Shards, catalog.Shard{ID: id, Replicas: replicas, Removed: shard.Removed})
		return checkReplicas(current, replicas)
	}
}

func checkReplicas(current *catalog.Catalog, replicas []protocol.MemberID) error {
	if len(replicas) == 0 {
		return errors.New("a shard needs at least one replica")
	}
	for index, id := range replicas {
		if member := current.GetMember(id); member == nil || member.Removed || slices.Contains(replicas[:index], id) {
			return fmt.Errorf("member %d is unknown, removed or listed twice", id)
		}
	}
	return nil
}

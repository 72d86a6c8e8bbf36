package catalog

import (
	"sort"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// getByID indexes a list whose IDs run from 1 without gaps.
func getByID[T any](list []T, id uint64) *T {
	if id == 0 || id > uint64(len(list)) {
		return nil
	}
	return &list[id-1]
}

// findIndex returns the index of id, or -1, in a list whose IDs run from 1 with a gap for each epoch.
func findIndex[T any](list []T, id uint64, getID func(*T) uint64) int {
	if element := getByID(list, id); element != nil && getID(element) == id {
		return int(id - 1)
	}
	index := sort.Search(len(list), func(index int) bool { return getID(&list[index]) >= id })
	if index == len(list) || getID(&list[index]) != id {
		return -1
	}
	return index
}

// GetMember returns the member, removed or not, or nil.
func (c *Catalog) GetMember(id protocol.MemberID) *Member { return getByID(c.Members, id) }

// GetShard returns the shard, or nil.
func (c *Catalog) GetShard(id protocol.ShardID) *Shard { return getByID(c.Shards, uint64(id)+1) }

// GetTenant returns the tenant, deleted or not, or nil.
func (c *Catalog) GetTenant(id protocol.TenantID) *Tenant { return c.Tenants.Get(uint64(id)) }

// GetLastTenantID returns the highest tenant ID, or 0.
func (c *Catalog) GetLastTenantID() protocol.TenantID {
	if last := c.Tenants.GetLast(); last != nil {
		return last.ID
	}
	return 0
}

// GetModel returns the model, or nil.
func (c *Catalog) GetModel(id protocol.ModelID) *Model {
	return getByID(c.Models, uint64(c.FindModelIndex(id)+1))
}

// FindModelIndex returns the model's index in Models, or -1.
func (c *Catalog) FindModelIndex(id protocol.ModelID) int {
	return findIndex(c.Models, uint64(id), func(model *Model) uint64 { return uint64(model.ID) })
}

// GetKey returns the key or token, revoked or not, or nil.
func (c *Catalog) GetKey(id protocol.KeyID) *Key { return c.Keys.Get(uint64(id)) }

// FindKey returns the key or token with that hash, revoked or not, or nil.
func (c *Catalog) FindKey(hash SecretHash) *Key { return c.GetKey(c.keysByHash.get(hash)) }

// IsRevoked reports whether the key is revoked, or about to be for the deletion of its tenant.
func (c *Catalog) IsRevoked(key *Key) bool {
	tenant := c.GetTenant(key.Tenant)
	return key.Revoked || tenant != nil && tenant.Deleted
}

// GetLastKeyID returns the highest ID of a key or token, or 0.
func (c *Catalog) GetLastKeyID() protocol.KeyID {
	if last := c.Keys.GetLast(); last != nil {
		return last.ID
	}
	return 0
}

// GetWorker returns the worker, or nil. An absent ID up to LastWorkerID was lost;
// a higher one is newer than this catalog.
func (c *Catalog) GetWorker(id protocol.WorkerID) *Worker { return c.Workers.Get(uint64(id)) }

// IsWorkerLost reports whether the worker's registration has ended for good.
func (c *Catalog) IsWorkerLost(id protocol.WorkerID) bool {
	if worker := c.GetWorker(id); worker != nil {
		return worker.Liveness == Lost
	}
	return id <= c.LastWorkerID
}

// FindTenant returns the newest tenant with that name, deleted or not, or nil.
func (c *Catalog) FindTenant(name string) *Tenant { return c.GetTenant(c.tenantsByName.get(name)) }

// FindModel returns the model with that name, or nil.
func (c *Catalog) FindModel(name string) *Model { return c.GetModel(c.modelsByName[name]) }

// FindMember returns the current member with that name, or nil.
func (c *Catalog) FindMember(name string) *Member {
	for index := range c.Members {
		if member := &c.Members[index]; member.Name == name && !member.Removed {
			return member
		}
	}
	return nil
}

// Authenticate returns the key or admin token with that secret, or nil if it is unknown, revoked, expired or
// suspended. The caller checks Key.Tenant: 0 is an administrator, and no tenant.
func (c *Catalog) Authenticate(secret []byte) *Key {
	key := c.FindKey(HashSecret(secret))
	if key == nil || key.Revoked || key.IsExpired(c.Time) || c.Restore.Suspension.Covers(key) {
		return nil
	}
	return key
}

// FindSuspendedKey returns the suspended key or admin token with that secret, or nil.
func (c *Catalog) FindSuspendedKey(secret []byte) *Key {
	if c.Restore.Loss != LossUnacknowledged {
		return nil
	}
	if key := c.FindKey(HashSecret(secret)); key != nil && c.Restore.Suspension.Covers(key) {
		return key
	}
	return nil
}

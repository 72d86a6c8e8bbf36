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
func (c *Catalog) GetTenant(id protocol.TenantID) *Tenant {
	return getByID(c.Tenants, uint64(c.FindTenantIndex(id)+1))
}

// FindTenantIndex returns the tenant's index in Tenants, or -1.
func (c *Catalog) FindTenantIndex(id protocol.TenantID) int {
	return findIndex(c.Tenants, uint64(id), func(tenant *Tenant) uint64 { return uint64(tenant.ID) })
}

// GetLastTenantID returns the highest tenant ID, or 0.
func (c *Catalog) GetLastTenantID() protocol.TenantID {
	if len(c.Tenants) == 0 {
		return 0
	}
	return c.Tenants[len(c.Tenants)-1].ID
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
func (c *Catalog) GetKey(id protocol.KeyID) *Key {
	return getByID(c.Keys, uint64(findIndex(c.Keys, uint64(id), func(key *Key) uint64 { return uint64(key.ID) })+1))
}

// FindKey returns the key or token with that hash, revoked or not, or nil.
func (c *Catalog) FindKey(hash SecretHash) *Key { return c.GetKey(c.keysByHash[hash]) }

// GetLastKeyID returns the highest ID of a key or token, or 0.
func (c *Catalog) GetLastKeyID() protocol.KeyID {
	if len(c.Keys) == 0 {
		return 0
	}
	return c.Keys[len(c.Keys)-1].ID
}

// GetWorker returns the worker, or nil. An absent ID up to LastWorkerID was lost;
// a higher one is newer than this catalog.
func (c *Catalog) GetWorker(id protocol.WorkerID) *Worker {
	count := len(c.Workers)
	if count == 0 || id < c.Workers[0].ID || id > c.Workers[count-1].ID {
		return nil
	}
	// IDs ascend, so the distances to the first and the last bound the index. Without gaps they determine it.
	low, high := max(count-1-int(c.Workers[count-1].ID-id), 0), min(int(id-c.Workers[0].ID), count-1)
	index := low + sort.Search(high-low, func(offset int) bool { return c.Workers[low+offset].ID >= id })
	if c.Workers[index].ID != id {
		return nil
	}
	return &c.Workers[index]
}

// IsWorkerLost reports whether the worker's registration has ended for good.
func (c *Catalog) IsWorkerLost(id protocol.WorkerID) bool {
	if worker := c.GetWorker(id); worker != nil {
		return worker.Liveness == Lost
	}
	return id <= c.LastWorkerID
}

// FindTenant returns the newest tenant with that name, deleted or not, or nil.
func (c *Catalog) FindTenant(name string) *Tenant { return c.GetTenant(c.tenantsByName[name]) }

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

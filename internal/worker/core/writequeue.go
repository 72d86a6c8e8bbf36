package core

import (
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/worker/resultcache"
)

const (
	// A write costs 1 for each blocksPerWriteCost of its result, up to maxWriteCost. Fewer large results than small ones
	// are thus written at once, which keeps the queue of a saturated link short.
	blocksPerWriteCost, maxWriteCost = 2, 4
	// writeCapacity bounds the cost of the concurrent writes of one priority.
	writeCapacity = 32
	// conformingWriteCapacity replaces it for protocol.PriorityConforming, whose rate the contracts bound.
	conformingWriteCapacity = 128
)

// writeQueue has the waiting writes of one priority. Its tenants take turns.
type writeQueue struct {
	tenants []protocol.TenantID
	// keys has an entry, which is not empty, for each of tenants.
	keys map[protocol.TenantID][]resultcache.Key
	// activeCost is that of the writes in progress.
	activeCost int
}

func (q *writeQueue) pushKey(tenant protocol.TenantID, key resultcache.Key) {
	if q.keys == nil {
		q.keys = map[protocol.TenantID][]resultcache.Key{}
	}
	if len(q.keys[tenant]) == 0 {
		q.tenants = append(q.tenants, tenant)
	}
	q.keys[tenant] = append(q.keys[tenant], key)
}

// popKey requires a tenant.
func (q *writeQueue) popKey() resultcache.Key {
	tenant, _ := takeFirst(&q.tenants)
	keys := q.keys[tenant]
	if len(keys) == 1 {
		delete(q.keys, tenant)
	} else {
		q.keys[tenant], q.tenants = keys[1:], append(q.tenants, tenant)
	}
	return keys[0]
}

func (q *writeQueue) canStartWrite(priority protocol.Priority) bool {
	return len(q.tenants) > 0 &&
		(q.activeCost < writeCapacity || priority == protocol.PriorityConforming && q.activeCost < conformingWriteCapacity)
}

func (r *StoredResult) getWriteCost() int {
	return min((len(r.Output.Blocks)+blocksPerWriteCost-1)/blocksPerWriteCost, maxWriteCost)
}

// enqueueWrite gives a write its job's priority only if the completion waits for it, since no other has a deadline.
func (s *outputStore) enqueueWrite(stored *output) {
	priority := protocol.PriorityBestEffort
	if stored.storingJob != nil {
		priority = stored.storingJob.Assignment.Priority
	}
	s.writes[priority].pushKey(stored.Tenant, stored.key)
}

package lifecycle

import (
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// tenantQueue holds call handles, and returns them in turn among tenants.
// Each element has at least one handle, and the first element is next.
type tenantQueue []tenantHandles

type tenantHandles struct {
	tenant  protocol.TenantID
	handles []uint64
}

// getHandles adds an element if the tenant has none. The caller must add a handle.
func (q *tenantQueue) getHandles(tenant protocol.TenantID) *[]uint64 {
	index := slices.IndexFunc(*q, func(queued tenantHandles) bool { return queued.tenant == tenant })
	if index < 0 {
		index = len(*q)
		*q = append(*q, tenantHandles{tenant: tenant})
	}
	return &(*q)[index].handles
}

func (q *tenantQueue) push(tenant protocol.TenantID, handle uint64) {
	handles := q.getHandles(tenant)
	*handles = append(*handles, handle)
}

// pushFront puts handle before the tenant's other handles.
func (q *tenantQueue) pushFront(tenant protocol.TenantID, handle uint64) {
	handles := q.getHandles(tenant)
	*handles = slices.Insert(*handles, 0, handle)
}

// pop requires a queue that is not empty.
func (q *tenantQueue) pop() (handle uint64) {
	next := (*q)[0]
	*q = (*q)[1:]
	if len(next.handles) > 1 {
		*q = append(*q, tenantHandles{next.tenant, next.handles[1:]})
	}
	return next.handles[0]
}

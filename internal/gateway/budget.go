package gateway

import (
	"sync/atomic"

	"github.com/floorguard/floorguard/internal/base/bufferpool"
	"github.com/floorguard/floorguard/internal/gateway/allowance"
	"github.com/floorguard/floorguard/internal/gateway/httpserver"
	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const requestOverheadBytes = allowance.RequestOverheadBytes

// queryReserveDivisor sets the fraction of Config.MaxConnections that queries may use beyond the best-effort pool.
const queryReserveDivisor = 32

// In-floor requests leave one part in acceptReserveDivisor of Config.MaxConnections for new connections. Of the rest,
// a tenant may hold inFloorRequestsPerFreeOne times what remains free.
const acceptReserveDivisor, inFloorRequestsPerFreeOne = 16, 32

// view is the immutable state that connection goroutines read without the mutex.
type view struct {
	catalog *catalog.Catalog
	// accounts has one element for each tenant.
	accounts catalog.List[tenantAccount]
	bounds   allowance.Bounds
	// connectionSum is that of the accounts' ReservedConnections.
	connectionSum int64
	// lists is shared with later views.
	lists *listCache
}

type tenantAccount struct {
	tenant protocol.TenantID
	*account
}

// GetListID implements catalog.Entity.
func (a *tenantAccount) GetListID() uint64 { return uint64(a.tenant) }

func (v *view) getAccount(tenant protocol.TenantID) *account {
	return v.accounts.Get(uint64(tenant)).account
}

// account is one tenant's share of the gateway.
type account struct {
	httpserver.Account
	// contractBytes and inFloorLimit are the MaxRequestBytes and LimitBytes of its allowance, or 0.
	contractBytes, inFloorLimit         atomic.Int64
	inFloorBytes, bestEffortBytes       atomic.Int64
	bestEffortRequests, reservedQueries atomic.Int64
	inFloorRequests                     atomic.Int64
	largeBodies                         largeBodyHistory
}

func (v *view) withCatalog(next *catalog.Catalog, memory protocol.InFloorMemory) *view {
	var added []tenantAccount
	for _, tenant := range next.Tenants.Changes(v.catalog.Tenants) {
		if tenant != nil && v.accounts.Get(uint64(tenant.ID)) == nil {
			added = append(added, tenantAccount{tenant.ID, new(account)})
		}
	}
	updated := &view{
		catalog: next, accounts: catalog.Put(v.accounts, added...), bounds: v.bounds, connectionSum: v.connectionSum,
	}
	if updated.lists = v.lists; v.lists == nil {
		updated.lists = new(listCache)
	}
	if next.PlansVersion != v.catalog.PlansVersion {
		updated.updateBounds(memory)
	}
	return updated
}

// updateBounds gives the accounts their bounds in the plans of v.catalog.
func (v *view) updateBounds(memory protocol.InFloorMemory) {
	previous := v.bounds
	v.bounds = previous.WithPlans(v.catalog.Plans, memory)
	for bounds := range v.bounds.Changes(previous) {
		owner := v.getAccount(bounds.Tenant)
		owner.inFloorLimit.Store(bounds.LimitBytes)
		owner.FloorRPS.Store(bounds.FloorRPS)
		owner.contractBytes.Store(bounds.MaxRequestBytes)
		v.connectionSum += bounds.Connections - owner.ReservedConnections.Swap(bounds.Connections)
	}
}

// charge is the memory and the connection that one request holds, in one of two lanes. The in-floor lane has a limit
// for each tenant, and a memoryBudget for their sum. The best-effort pool is shared, and a tenant may hold no more
// of its bytes or its requests than remain free, so a flood leaves room for others.
type charge struct {
	gateway *gateway
	account *account
	inFloor bool
	// isMultiplexed says that the request holds no connection of its own: it is an HTTP/2 stream, or has no client.
	isMultiplexed bool
	// isQuery says that the request is a lookup, a cancellation or a usage query.
	isQuery bool
	// isInQueryReserve says that the query is in neither lane.
	isInQueryReserve bool
	// isUncertain says that the body is large, and may well not be in-floor: see large_body.go.
	isUncertain bool
	byteCount   int64
}

// AllocateBody implements httpserver.Reserver. A pooled buffer is faster, but can have twice the size that is charged,
// so bodies get those only while they hold little of the memory.
func (c *charge) AllocateBody(byteCount int) []byte {
	if g := c.gateway; g.inFloorBytes.Load()+g.bestEffortBytes.Load() > g.memory.reservedBytes {
		return bufferpool.Allocate(byteCount)
	}
	return bufferpool.Grow(nil, byteCount)
}

// Reserve implements httpserver.Reserver.
func (c *charge) Reserve(byteCount int) bool {
	return c.isInQueryReserve || c.reserveInLane(byteCount) || c.isQuery && c.byteCount == 0 && c.enterQueryReserve()
}

// enterQueryReserve admits a query for which the best-effort pool has no room, so that other tenants' requests cannot
// keep a tenant from its billed results. Beyond one query, a tenant may hold no more than remains free.
func (c *charge) enterQueryReserve() bool {
	freeCount := int64(c.gateway.config.MaxConnections/queryReserveDivisor) - c.gateway.reservedQueries.Add(1)
	c.isInQueryReserve = true
	if c.account.reservedQueries.Add(1) > max(freeCount, 1) {
		c.release()
	}
	return c.isInQueryReserve
}

func (c *charge) reserveInLane(byteCount int) bool {
	added, requestCount := int64(byteCount), int64(0)
	if c.byteCount == 0 {
		added, requestCount = added+requestOverheadBytes, 1
	}
	if !c.add(added, requestCount) {
		c.add(-added, -requestCount)
		return false
	}
	c.byteCount += added
	return true
}

// add changes the counters of the charge's lane.
func (c *charge) add(byteCount, requestCount int64) (withinLimit bool) {
	if c.isMultiplexed {
		requestCount = 0
	}
	freeRequests := c.gateway.getRequestLimit() - c.gateway.requestCount.Add(requestCount)
	if c.inFloor {
		tenantBytes, totalBytes := c.account.inFloorBytes.Add(byteCount), c.gateway.inFloorBytes.Add(byteCount)
		hasConnection := requestCount == 0 || c.countInFloorRequests(requestCount)
		return byteCount <= 0 || hasConnection && c.hasInFloorRoom(tenantBytes, totalBytes, c.byteCount+byteCount)
	}
	hasConnection := c.account.bestEffortRequests.Add(requestCount) <= freeRequests || requestCount == 0
	freeBytes := c.gateway.memory.bestEffortBytes - c.gateway.bestEffortBytes.Add(byteCount)
	return c.account.bestEffortBytes.Add(byteCount) <= freeBytes && hasConnection
}

// countInFloorRequests reports whether the tenant's in-floor requests leave connections for other contracts. Beyond
// that a new request is refused, since a full gateway would evict an older one, and delay every new connection.
func (c *charge) countInFloorRequests(requestCount int64) (hasConnection bool) {
	g := c.gateway
	limit := int64(g.config.MaxConnections - g.config.MaxConnections/acceptReserveDivisor)
	freeCount := limit - g.inFloorRequestCount.Add(requestCount)
	return c.account.inFloorRequests.Add(requestCount) <= inFloorRequestsPerFreeOne*(freeCount+1)
}

// hasInFloorRoom takes the bytes of the tenant, of all tenants and of the request, each with the new ones.
func (c *charge) hasInFloorRoom(tenantBytes, totalBytes, requestBytes int64) bool {
	g, limit, heldBytes := c.gateway, c.account.inFloorLimit.Load(), tenantBytes-requestBytes
	if c.isUncertain {
		tenantBytes += min(uncertainFreeMultiple*requestBytes, limit/2, heldBytes)
	}
	return tenantBytes <= limit && (g.memory.hasSharedRoom(heldBytes, totalBytes) ||
		g.memory.hasReservedRoom(tenantBytes, totalBytes, g.view.Load().getReserveShare(c.account)))
}

// getReserveShare divides half of memoryBudget.reservedBytes equally, and half by the requests that floors keep open.
func (v *view) getReserveShare(owner *account) float64 {
	connectionShare := float64(owner.ReservedConnections.Load()) / float64(max(v.connectionSum, 1))
	return (1/float64(max(v.bounds.CountTenants(), 1)) + connectionShare) / 2
}

// getOutputPressure returns the tenant's unsent output or, as that of all tenants nears its bound, the threshold from
// which each client gets less at a time. The clients of tenants with floors keep their rate for longer.
func (g *gateway) getOutputPressure(owner *account) (byteCount int64) {
	totalBytes, hasFloor := g.server.GetUnsentBytes(), owner.ReservedConnections.Load() > 0
	switch {
	case totalBytes <= g.memory.outputBytes/4, hasFloor && totalBytes <= g.memory.outputBytes/2:
	case hasFloor && totalBytes <= g.memory.outputBytes*3/4:
		byteCount = singleBlockThresholdBytes
	default:
		byteCount = smallChunkThresholdBytes
	}
	return max(byteCount, owner.GetUnsentBytes())
}

// getRequestLimit returns the count of open requests at which none more may be best-effort.
// The other connections are for in-floor requests, so that no open request has to be evicted.
func (g *gateway) getRequestLimit() int64 { return int64(max(g.config.MaxConnections*3/4, 2)) }

// demote moves the charge to the best-effort pool, if that has room.
func (c *charge) demote() {
	if c.inFloor && c.hasBestEffortRoom() {
		c.add(-c.byteCount, -1)
		c.inFloor = false
		c.add(c.byteCount, 1)
	}
}

// ReleaseBody implements lifecycle.Output. The request keeps only its overhead.
func (g *gateway) ReleaseBody(request *lifecycle.Request) {
	bufferpool.Release(request.Body)
	c := &request.Attachment.(*exchange).charge
	c.add(requestOverheadBytes-c.byteCount, 0)
	c.byteCount = requestOverheadBytes
}

func (c *charge) release() {
	if c.byteCount != 0 {
		c.add(-c.byteCount, -1)
		c.byteCount = 0
	}
	if c.isInQueryReserve {
		c.isInQueryReserve = false
		c.gateway.reservedQueries.Add(-1)
		c.account.reservedQueries.Add(-1)
	}
}

// releaseConnection is for a request that stays open without its client.
func (c *charge) releaseConnection() {
	if c.byteCount != 0 {
		c.add(0, -1)
	}
	c.isMultiplexed = true
}

// hasBestEffortRoom reports whether the best-effort pool could take an in-floor charge.
func (c *charge) hasBestEffortRoom() bool {
	g := c.gateway
	return c.account.bestEffortBytes.Load()+2*c.byteCount <= g.memory.bestEffortBytes-g.bestEffortBytes.Load() &&
		(c.isMultiplexed || c.account.bestEffortRequests.Load() < g.getRequestLimit()-g.requestCount.Load())
}

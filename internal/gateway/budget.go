package gateway

import (
	"sync/atomic"
	"time"

	"github.com/floorguard/floorguard/internal/gateway/httpserver"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// requestOverheadBytes is charged for each open request, beside its body.
const requestOverheadBytes = 2 << 10

// view is the immutable state that connection goroutines read without the mutex.
type view struct {
	catalog *catalog.Catalog
	// accounts has one element for each tenant, in the catalog's order.
	accounts []*account
}

// account is one tenant's share of the gateway.
type account struct {
	httpserver.Account
	// contractBytes is the largest max_request_bytes of the tenant's contracts, or 0 without any.
	contractBytes                 atomic.Int64
	inFloorBytes, bestEffortBytes atomic.Int64
	bestEffortRequests            atomic.Int64
}

func (v *view) withCatalog(next *catalog.Catalog) *view {
	accounts := v.accounts
	for len(accounts) < len(next.Tenants) {
		accounts = append(accounts, new(account))
	}
	if next.PlansVersion != v.catalog.PlansVersion {
		contractBytes, connections := make([]int64, len(accounts)), make([]int64, len(accounts))
		for _, plan := range next.Plans {
			for _, contract := range plan.Contracts {
				index := contract.Tenant - 1
				contractBytes[index] = max(contractBytes[index], int64(contract.MaxRequestBytes))
				// A floor keeps about floor × deadline requests open.
				connections[index] = max(
					connections[index],
					1+int64(contract.FloorRPS)*contract.Deadline.Milliseconds()/time.Second.Milliseconds(),
				)
			}
		}
		for index, account := range accounts {
			account.contractBytes.Store(contractBytes[index])
			account.ReservedConnections.Store(connections[index])
		}
	}
	return &view{catalog: next, accounts: accounts}
}

// charge is the memory and the connection that one request holds, in one of two lanes. The in-floor
// lane belongs to the tenant alone. The best-effort pool is shared, and a tenant may hold no more
// of its bytes or its requests than remain free, so a flood leaves room for others.
type charge struct {
	gateway   *gateway
	account   *account
	inFloor   bool
	byteCount int64
}

// Reserve implements httpserver.Reserver.
func (c *charge) Reserve(byteCount int) bool {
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
	config := &c.gateway.config
	freeRequests := c.gateway.getRequestLimit() - c.gateway.requestCount.Add(requestCount)
	if c.inFloor {
		return c.account.inFloorBytes.Add(byteCount) <= config.InFloorBytes
	}
	hasConnection := c.account.bestEffortRequests.Add(requestCount) <= freeRequests || requestCount == 0
	return c.account.bestEffortBytes.Add(byteCount) <= config.BestEffortBytes-c.gateway.bestEffortBytes.Add(byteCount) &&
		hasConnection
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

func (c *charge) release() {
	if c.byteCount != 0 {
		c.add(-c.byteCount, -1)
		c.byteCount = 0
	}
}

// hasBestEffortRoom reports whether the best-effort pool could take an in-floor charge.
func (c *charge) hasBestEffortRoom() bool {
	g := c.gateway
	return c.account.bestEffortBytes.Load()+2*c.byteCount <= g.config.BestEffortBytes-g.bestEffortBytes.Load() &&
		c.account.bestEffortRequests.Load() < g.getRequestLimit()-g.requestCount.Load()
}

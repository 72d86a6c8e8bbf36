// Package allowance divides a gateway's memory for request bodies among the tenants with contracts. Gateways enforce
// the result, and apply refuses a contract that does not fit it.
package allowance

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

const (
	// RequestOverheadBytes is charged for each open request, beside its body.
	RequestOverheadBytes = 2 << 10
	// MaxBodyBytes caps every body limit, well below transport.MaxFrameBytes.
	MaxBodyBytes = 32 << 20
	// unstartedFloorCount floors of large bodies can wait for their workers: one on each side of a window's boundary.
	unstartedFloorCount = 2
	// maxDemandBytes exceeds any machine's memory, and keeps sums of demands from overflowing.
	maxDemandBytes = 1 << 50
)

// Allowance is one tenant's part of a gateway.
type Allowance struct {
	// FloorRPS is the sum of the tenant's floors, and MaxRequestBytes the largest size limit of its contracts.
	FloorRPS, MaxRequestBytes int64
	// Connections is the count of requests that the floors keep open at a steady rate.
	Connections int64
	// DemandBytes is the most that the in-floor requests occupy if each starts within a second and
	// ends within its deadline.
	DemandBytes int64
	// LimitBytes is what they may occupy.
	LimitBytes int64
}

// Fits reports whether the tenant's in-floor requests fit even if one gateway gets them all.
func (a Allowance) Fits() bool { return a.DemandBytes <= a.LimitBytes }

// Compute returns the allowance of each tenant that has a contract in plan. The pool first covers the demands, the
// smallest first. What remains is divided equally, for requests that outlast their deadlines, as streams do.
func Compute(plan *catalog.Plan, memory protocol.InFloorMemory) map[protocol.TenantID]Allowance {
	allowances := sumContracts(plan.Contracts)
	tenants := slices.SortedFunc(maps.Keys(allowances), func(a, b protocol.TenantID) int {
		return cmp.Or(cmp.Compare(allowances[a].DemandBytes, allowances[b].DemandBytes), cmp.Compare(a, b))
	})
	freeBytes := memory.PoolBytes
	for index, tenant := range tenants {
		allowance := allowances[tenant]
		granted := min(max(allowance.DemandBytes-memory.TenantBytes, 0), freeBytes/int64(len(tenants)-index))
		freeBytes -= granted
		allowance.LimitBytes = memory.TenantBytes + granted
		allowances[tenant] = allowance
	}
	for tenant, allowance := range allowances {
		allowance.LimitBytes += freeBytes / int64(len(tenants))
		allowances[tenant] = allowance
	}
	return allowances
}

func sumContracts(contracts []catalog.Contract) map[protocol.TenantID]Allowance {
	allowances := map[protocol.TenantID]Allowance{}
	for _, contract := range contracts {
		floor, seconds := float64(contract.FloorRPS), contract.Deadline.Seconds()
		// A whole floor may arrive at either end of a window, so one deadline overlaps this many floors.
		windowCount := math.Ceil(seconds) + 1
		keptBytes := min(contract.MaxRequestBytes, protocol.LargeBodyBytes)
		demand := floor * windowCount * float64(keptBytes+RequestOverheadBytes)
		demand += floor * unstartedFloorCount * float64(contract.MaxRequestBytes-keptBytes)

		sum := allowances[contract.Tenant]
		sum.FloorRPS += int64(contract.FloorRPS)
		sum.MaxRequestBytes = max(sum.MaxRequestBytes, int64(contract.MaxRequestBytes))
		sum.Connections += 1 + int64(floor*seconds)
		sum.DemandBytes += int64(min(demand, maxDemandBytes))
		allowances[contract.Tenant] = sum
	}
	return allowances
}

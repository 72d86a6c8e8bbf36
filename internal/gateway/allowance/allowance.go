// Package allowance divides a gateway's memory for request bodies among the tenants with contracts. Gateways enforce
// the result, and apply refuses a contract that does not fit it.
package allowance

import (
	"cmp"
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
	// defaultBodyBytes is the memory for the bodies of a contract with the default byte limits. It is half of what every
	// tenant has by default, which leaves the overhead of a floor of 32,000 with a deadline of a second.
	defaultBodyBytes = 128 << 20
	// maxDemandBytes exceeds any machine's memory, and keeps sums of demands from overflowing.
	maxDemandBytes = 1 << 50
)

// Allowance is one tenant's part of a gateway.
type Allowance struct {
	Tenant protocol.TenantID
	// FloorRPS is the sum of getRequestRate, and MaxRequestBytes the largest size limit of its contracts.
	FloorRPS, MaxRequestBytes int64
	// Connections is the count of requests that the floors keep open at a steady rate.
	Connections int64
	// DemandBytes is the most that the in-floor requests within GetByteRate occupy, if each starts within a second and
	// ends within its deadline.
	DemandBytes int64
	// LimitBytes is what they may occupy.
	LimitBytes int64
}

// Fits reports whether the tenant's in-floor requests fit even if one gateway gets them all.
func (a Allowance) Fits() bool { return a.DemandBytes <= a.LimitBytes }

// Compute returns the allowance of each tenant that has a contract in plan, in order. The pool first covers the
// demands, the smallest first. What remains is divided equally, for requests that outlast their deadlines,
// as streams do.
func Compute(plan *catalog.Plan, memory protocol.InFloorMemory) []Allowance {
	allowances := sumContracts(plan.Contracts)
	var needy []*Allowance
	for index := range allowances {
		if allowances[index].DemandBytes > memory.TenantBytes {
			needy = append(needy, &allowances[index])
		}
	}
	slices.SortStableFunc(needy, func(a, b *Allowance) int { return cmp.Compare(a.DemandBytes, b.DemandBytes) })
	freeBytes := memory.PoolBytes
	for index, allowance := range needy {
		allowance.LimitBytes = min(allowance.DemandBytes-memory.TenantBytes, freeBytes/int64(len(needy)-index))
		freeBytes -= allowance.LimitBytes
	}
	commonBytes := memory.TenantBytes + freeBytes/int64(max(len(allowances), 1))
	for index := range allowances {
		allowances[index].LimitBytes += commonBytes
	}
	return allowances
}

func sumContracts(contracts []catalog.Contract) []Allowance {
	allowances := make([]Allowance, 0, len(contracts))
	for index := range contracts {
		contract := &contracts[index]
		if index == 0 || contracts[index-1].Tenant != contract.Tenant {
			allowances = append(allowances, Allowance{Tenant: contract.Tenant})
		}
		sum := &allowances[len(allowances)-1]
		sum.FloorRPS += getRequestRate(contract)
		sum.MaxRequestBytes = max(sum.MaxRequestBytes, int64(contract.MaxRequestBytes))
		sum.Connections += max(
			1+int64(float64(contract.FloorRPS)*contract.Deadline.Seconds()),
			int64(contract.MaxConcurrency),
		)
		sum.DemandBytes += int64(min(computeDemand(contract), maxDemandBytes))
	}
	return allowances
}

// getRequestRate returns floor_rps or, for a token floor, max_concurrency: no more of its in-floor requests are open.
func getRequestRate(contract *catalog.Contract) int64 {
	return int64(cmp.Or(contract.FloorRPS, contract.MaxConcurrency))
}

// countOpenWindows returns how many windows' requests can be open at once: a floor may arrive at either end of one.
func countOpenWindows(contract *catalog.Contract) int64 {
	return int64(math.Ceil(contract.Deadline.Seconds())) + 1
}

// getSmallByteRate returns the most that a window has of the bodies that a gateway keeps until their requests end.
func getSmallByteRate(contract *catalog.Contract) int64 {
	return getRequestRate(contract) * protocol.LargeBodyBytes
}

// GetByteRate returns the contract's floor_bytes_per_second, and whether that is below floor_rps × max_request_bytes.
// That product is the default. With the default max_request_bytes, where a floor of thousands would exceed any
// machine, the default is at most the rate at which the bodies fill defaultBodyBytes.
func GetByteRate(contract *catalog.Contract) (bytesPerSecond int64, isLimiting bool) {
	fullRate := getRequestRate(contract) * int64(contract.MaxRequestBytes)
	rate := fullRate
	if contract.FloorBytesPerSecond != 0 {
		rate = int64(contract.FloorBytesPerSecond)
	} else if contract.MaxRequestBytes == catalog.DefaultMaxRequestBytes {
		rate = computeDefaultByteRate(contract)
	}
	return min(rate, fullRate), rate < fullRate
}

func computeDefaultByteRate(contract *catalog.Contract) int64 {
	windowCount, smallRate := countOpenWindows(contract), getSmallByteRate(contract)
	if smallRate > defaultBodyBytes/windowCount {
		return defaultBodyBytes / windowCount
	}
	return smallRate + (defaultBodyBytes-smallRate*windowCount)/unstartedFloorCount
}

func computeDemand(contract *catalog.Contract) (byteCount float64) {
	rate, _ := GetByteRate(contract)
	smallRate := min(rate, getSmallByteRate(contract))
	openRate := smallRate + getRequestRate(contract)*RequestOverheadBytes
	return float64(countOpenWindows(contract))*float64(openRate) + unstartedFloorCount*float64(rate-smallRate)
}

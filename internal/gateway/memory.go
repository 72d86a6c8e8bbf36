package gateway

import (
	"fmt"
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// These divide the memory among the open requests that may be in-floor, the others, and the unread output.
	// The rest is for connections, the catalog and garbage.
	inFloorMemoryDivisor, bestEffortMemoryDivisor, outputMemoryDivisor = 2, 8, 8
	// maxDefaultBestEffortBytes limits the default of Config.BestEffortBytes.
	maxDefaultBestEffortBytes = 512 << 20
	// defaultTenantBytes is the least limit of a contracted tenant, unless --in-floor-bytes is given.
	defaultTenantBytes = 256 << 20
	// One part in reserveDivisor of the in-floor memory is reserved for each tenant's floors, and the rest is shared.
	reserveDivisor = 8
	// A tenant leaves heldFreeMultiple times what it already holds free in the shared memory, up to one part in
	// sharedFreeDivisor of that. So the tenants that hold the most are refused first, and one that holds nothing last.
	heldFreeMultiple, sharedFreeDivisor = 16, 8
	// heapLimitFraction keeps the garbage collector from doubling a heap that is full of bodies.
	heapLimitFraction = 0.9
)

// memoryBudget has the bounds on the sums over all tenants.
type memoryBudget struct {
	// sharedBytes and reservedBytes are for the open requests that may be in-floor.
	sharedBytes, reservedBytes   int64
	bestEffortBytes, outputBytes int64
	// tenantLimits sets each tenant's own limit, which it can reach while the others hold nothing.
	tenantLimits protocol.InFloorMemory
}

// divideMemory returns the budget for availableBytes. Config.InFloorBytes and Config.BestEffortBytes may exceed it.
func divideMemory(availableBytes int64, config *Config) memoryBudget {
	inFloorBytes := availableBytes / inFloorMemoryDivisor
	budget := memoryBudget{
		reservedBytes:   inFloorBytes / reserveDivisor,
		sharedBytes:     inFloorBytes - inFloorBytes/reserveDivisor,
		bestEffortBytes: config.BestEffortBytes,
		outputBytes:     availableBytes / outputMemoryDivisor,
	}
	if config.BestEffortBytes == 0 {
		budget.bestEffortBytes = max(
			min(availableBytes/bestEffortMemoryDivisor, maxDefaultBestEffortBytes), config.getMinLaneBytes())
	}
	if config.InFloorBytes != 0 {
		budget.tenantLimits.TenantBytes = config.InFloorBytes
		budget.sharedBytes = max(budget.sharedBytes, config.InFloorBytes+config.InFloorBytes/(sharedFreeDivisor-1))
		return budget
	}
	maxTenantBytes := budget.sharedBytes - budget.sharedBytes/sharedFreeDivisor
	budget.tenantLimits.TenantBytes = min(defaultTenantBytes, maxTenantBytes)
	budget.tenantLimits.PoolBytes = maxTenantBytes - budget.tenantLimits.TenantBytes
	return budget
}

// hasSharedRoom reports whether a tenant whose other requests hold heldBytes may raise the sum to totalBytes.
func (b *memoryBudget) hasSharedRoom(heldBytes, totalBytes int64) bool {
	return totalBytes+min(heldFreeMultiple*heldBytes, b.sharedBytes/sharedFreeDivisor) <= b.sharedBytes
}

// hasReservedRoom reports whether a tenant with that share of the reserve may hold tenantBytes of totalBytes.
func (b *memoryBudget) hasReservedRoom(tenantBytes, totalBytes int64, share float64) bool {
	return float64(tenantBytes) <= share*float64(b.reservedBytes) && totalBytes <= b.sharedBytes+b.reservedBytes
}

// configureMemory returns the memory of the machine, the container or GOMEMLIMIT. Without the last, it limits the heap.
func configureMemory() (availableBytes int64, err error) {
	available, err := memlimit.FromSystem()
	if err != nil {
		return 0, fmt.Errorf("read the machine's memory size: %w", err)
	}
	if groupLimit, err := memlimit.FromCgroup(); err == nil {
		available = min(available, groupLimit)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(heapLimitFraction * float64(available)))
	}
	heapLimit := debug.SetMemoryLimit(-1) // A negative value only reads the limit.
	return int64(min(float64(available), float64(heapLimit)/heapLimitFraction)), nil
}

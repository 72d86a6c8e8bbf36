package gateway

import (
	"fmt"
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

const (
	// defaultTenantBytes is the least memory for a contracted tenant's open requests, unless --in-floor-bytes is given.
	defaultTenantBytes = 256 << 20
	// inFloorPoolFraction of the memory is divided among those tenants in addition.
	inFloorPoolFraction = 0.5
	// heapLimitFraction keeps the garbage collector from doubling a heap that is full of bodies.
	heapLimitFraction = 0.9
)

// configureMemory returns the memory for in-floor requests. It also limits the heap, unless GOMEMLIMIT does.
func configureMemory(inFloorBytes int64) (protocol.InFloorMemory, error) {
	if inFloorBytes != 0 {
		return protocol.InFloorMemory{TenantBytes: inFloorBytes}, nil
	}
	available, err := memlimit.FromSystem()
	if err != nil {
		return protocol.InFloorMemory{}, fmt.Errorf("read the machine's memory size, or give --in-floor-bytes: %w", err)
	}
	if groupLimit, err := memlimit.FromCgroup(); err == nil {
		available = min(available, groupLimit)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(heapLimitFraction * float64(available)))
	}
	heapLimit := debug.SetMemoryLimit(-1) // A negative value only reads the limit.
	poolBytes := inFloorPoolFraction * min(float64(available), float64(heapLimit)/heapLimitFraction)
	return protocol.InFloorMemory{TenantBytes: defaultTenantBytes, PoolBytes: int64(poolBytes)}, nil
}

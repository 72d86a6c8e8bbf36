package main

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// staleness is the age of what a gateway knows of the other gateways' admissions.
const staleness = 50 * time.Millisecond

// staleCount is one contract's admissions in a window.
type staleCount struct {
	window protocol.Window
	// sharedCount is known to every gateway. The admissions in unshared, oldest
	// first, are known only to the gateway that made them.
	sharedCount    uint32
	unshared       []*request
	unsharedCounts map[protocol.Incarnation]uint32
}

// newStaleGateways is the control in which each gateway admits by itself while its view of the
// count is below the floor.
func newStaleGateways(c *cluster) design {
	counts := make([]staleCount, c.catalog.Tenants.Len())
	return newGuard(c, func(r *request) {
		count := &counts[r.planned.Tenant]
		if count.window != c.Now.Window() {
			*count = staleCount{window: c.Now.Window(), unsharedCounts: map[protocol.Incarnation]uint32{}}
		}
		for ; len(count.unshared) > 0 &&
			c.Now.Sub(count.unshared[0].Arrival) >= staleness; count.unshared = count.unshared[1:] {
			count.sharedCount++
			count.unsharedCounts[count.unshared[0].Gateway]--
		}
		if count.sharedCount+count.unsharedCounts[r.Gateway] < r.Features.FloorRPS {
			r.Class, r.Conforming = protocol.Assured, true
			count.unshared = append(count.unshared, r)
			count.unsharedCounts[r.Gateway]++
		}
	})
}

package gateway

import (
	"context"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
)

// A proxy without health checks tries another gateway if its connection is refused, but not after an error response.
// So a gateway that is not ready listens, and answers guard_unavailable, only once its startup makes no more progress.
const (
	// startupIdleTimeout is the longest wait for the next step.
	startupIdleTimeout = time.Second
	// leaderTimeout replaces that while a fresh catalog shows that the guards have a majority, but no request could be
	// decided yet.
	leaderTimeout = 3 * time.Second
)

// startupProgress has the monotonic time of the last step towards the first catalog.
type startupProgress struct {
	lastStepAt               time.Duration
	hasConnected, hasCatalog bool
}

func (p *startupProgress) recordConnect(now time.Duration) {
	if !p.hasConnected {
		p.hasConnected, p.lastStepAt = true, now
	}
}

// recordTransfer takes a part of a frame, which before the first catalog is a part of that.
func (p *startupProgress) recordTransfer(now time.Duration) {
	if !p.hasCatalog {
		p.lastStepAt = now
	}
}

func (p *startupProgress) recordCatalog(now time.Duration) {
	if !p.hasCatalog {
		p.hasCatalog, p.lastStepAt = true, now
	}
}

// waitForStartup returns once the gateway is ready, its startup has stalled, or ctx has ended.
func (g *gateway) waitForStartup(ctx context.Context) {
	start := g.readMonotonic()
	for g.checkReadiness() != nil {
		g.mutex.Lock()
		idleTime, canServe := g.readMonotonic()-max(start, g.startup.lastStepAt), g.machine.Guards.CanServe()
		g.mutex.Unlock()
		timeout := startupIdleTimeout
		if !canServe && lifecycle.IsCatalogFresh(g.view.Load().catalog, g.getClusterTime()) {
			timeout = leaderTimeout
		}
		if idleTime >= timeout || !wait.Sleep(ctx, pollInterval) {
			return
		}
	}
}

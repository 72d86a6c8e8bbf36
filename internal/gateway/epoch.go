package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/transport"
)

const (
	restoreReportTimeout    = 5 * time.Second
	restoreReportRetryDelay = 100 * time.Millisecond
)

// leaveEpoch answers the open requests with guard_unavailable and stops serving. Unlike stop, it sends no
// final counts, which no guard would accept.
func (g *gateway) leaveEpoch(ctx context.Context) {
	g.reportRestore(ctx)
	g.server.Drain()
	_ = g.config.Listener.Close()
	g.machine.Stop(g.lock())
	g.unlock()
	g.waitUntil(finalCountsTimeout, func() bool { return g.server.GetConnectionCount() == 0 })
	g.server.Close()
}

// reportRestore gives the control leader the revocations that this gateway has seen, which a restore may have
// lost. It returns once they are committed, or ctx ends.
func (g *gateway) reportRestore(ctx context.Context) {
	current := g.view.Load().catalog
	if current.Version == 0 { // It knows no revocation, and perhaps not the leader's address.
		return
	}
	report, addresses := current.NewRestoreReport(), slices.Clone(g.config.Guards)
	for _, member := range current.Members {
		addresses = append(addresses, member.Address)
	}
	slices.Sort(addresses)
	// This endpoint has no lineage, because the gateway's own refuses the guards of the new epoch.
	endpoint := &transport.Endpoint{Credentials: g.config.Credentials, Logger: g.config.Logger}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var calls sync.WaitGroup
	for _, address := range slices.Compact(addresses) {
		calls.Go(func() {
			for ctx.Err() == nil {
				callContext, cancel := context.WithTimeout(ctx, restoreReportTimeout)
				if endpoint.Call(callContext, address, pki.RoleGuard, transport.LabelRestoreReport, report) == nil {
					stop()
				}
				cancel()
				wait.Sleep(ctx, restoreReportRetryDelay)
			}
		})
	}
	calls.Wait()
}

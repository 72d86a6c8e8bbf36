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

// reportRestore gives the control leader the revocations that this gateway has seen, which a restore may have
// lost. It returns once they are committed, or ctx ends.
func (g *gateway) reportRestore(ctx context.Context) {
	current := g.view.Load().catalog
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

package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/transport"
)

// shutdownReportTimeout is how long a stopping gateway waits for the commit of its restore report.
const shutdownReportTimeout = 2 * time.Second

// UnreportedCounts tells a gateway's next run which windows reports must mark as incomplete. A shard's log does not
// show them if it has no record of this run.
type UnreportedCounts struct {
	Windows lifecycle.UnreportedWindows
	// FirstUncountedTime is the local wall time from which refusals have no window, or zero.
	FirstUncountedTime time.Time
}

// EpochEndError wraps a *transport.NewEpochError, and adds the next run's Config.Unreported.
type EpochEndError struct {
	newEpoch   transport.NewEpochError
	Unreported UnreportedCounts
}

func (e *EpochEndError) Error() string { return e.newEpoch.Error() }
func (e *EpochEndError) Unwrap() error { return &e.newEpoch }

// leaveEpoch answers the open requests with guard_unavailable and stops serving. Unlike stop, it sends no
// final counts, which no guard would accept. It returns an *EpochEndError.
func (g *gateway) leaveEpoch(ctx context.Context) error {
	g.reportRestore(ctx)
	g.stopAccepting()
	g.machine.Stop(g.lock())
	discovered := g.machine.Guards.ListDiscoveredAddresses()
	g.unlock()
	g.waitUntil(finalCountsTimeout, func() bool { return g.server.GetConnectionCount() == 0 })
	g.server.Close()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	unreported := UnreportedCounts{Windows: g.machine.GetUnreportedWindows()}
	if first, found := g.machine.GetFirstUncountedTime(); found {
		unreported.FirstUncountedTime = time.Now().Add(first - g.readMonotonic())
	}
	return &EpochEndError{transport.NewEpochError{DiscoveredGuards: discovered}, unreported}
}

// reportRestore gives the control leader the revocations that this gateway has seen, which a restore may have
// lost. It returns once they are committed, or shutdownReportTimeout after ctx ends.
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
	callContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(shutdownReportTimeout, cancel) })()
	_ = endpoint.CallAny(callContext, slices.Compact(addresses), pki.RoleGuard, transport.LabelRestoreReport, report)
}

// errKeySuspended is no 401, since the key is most likely valid and its client should retry.
var errKeySuspended = &apiError{errUnavailable.status, errUnavailable.code, "",
	"the API key is suspended until an operator acknowledges a restore from a backup; retry later"}

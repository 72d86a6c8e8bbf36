// Package worker is the worker process. It drives the state machine of package
// core with connections, a clock and an executor: the simulator or a model server.
package worker

import (
	"cmp"
	"context"
	"fmt"
	"net"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/worker/backend"
	"github.com/floorguard/floorguard/internal/worker/executionlog"
	"github.com/floorguard/floorguard/internal/worker/simulator"
)

// Run serves until ctx ends, then withdraws the workers' capacity and finishes their tickets.
// If the cluster starts a new epoch, it returns a *Handover for the Config of the next call.
func Run(ctx context.Context, config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer func() { _ = listener.Close() }()
	config.Address = cmp.Or(config.Address, listener.Addr().String())
	if err := validateAddress(config.Address); err != nil {
		return err
	}

	serving, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	group, serving := errgroup.WithContext(serving)
	var recorder executionlog.Recorder
	if config.ExecutionLog != "" {
		writer, err := executionlog.Open(config.ExecutionLog)
		if err != nil {
			return err
		}
		recorder = writer
		group.Go(func() error { return writer.Run(serving) })
	}
	if err := config.checkCertificateLimits(); err != nil {
		return err
	}
	loop, err := eventloop.NewAdaptive(config.CoalesceInterval)
	if err != nil {
		return err
	}
	start := func(run func(context.Context)) { group.Go(func() error { run(serving); return nil }) }

	a := newAgent(&config, loop)
	if err := a.openResultStores(serving); err != nil {
		return err
	}
	if config.Backend.URL == "" {
		a.simulator = simulator.New(config.Simulator, a.host, recorder)
	}
	for _, name := range config.listWorkerNames() {
		registration := config.Registration
		registration.Name = name
		if a.simulator != nil {
			a.simulator.AddWorker(registration)
		} else {
			a.backends = append(
				a.backends,
				backend.New(config.Backend, a, loop, registration, config.Limits.MaxOutputBytes, recorder, config.Logger),
			)
		}
	}
	a.applyHandover()
	if config.ResumesShutdown {
		a.host.BeginShutdown()
		a.host.RejectNewJobs()
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		cancel()
	}
	a.registerOps()
	for _, executor := range a.backends {
		start(executor.Monitor)
	}
	start(func(ctx context.Context) { loop.Run(ctx, a.finishRound) })
	start(a.runHeartbeats)
	start(a.limitHeapGrowth)
	a.stores.goroutines.Go(func() { a.maintainStores(serving) })
	a.stores.goroutines.Go(func() { a.runCheckpoints(serving) })
	start(func(ctx context.Context) {
		a.endpoint.Serve(ctx, listener, transport.Server{Roles: []pki.Role{pki.RoleGateway, pki.RoleGuard},
			HandleConn: a.serveConn})
	})
	config.Logger.Info(
		"worker listening",
		"address",
		config.Address,
		"model",
		config.Model,
		"workers",
		max(config.Count, 1),
	)

	epochContext, cancelEpoch := a.endpoint.Lineage.WithEpochEnd(serving)
	defer cancelEpoch()
	select {
	case <-ctx.Done():
		if config.DrainTimeout > 0 && !config.ResumesShutdown {
			a.waitUntilStopGranted(epochContext)
		}
		a.stores.goroutines.Go(func() { a.closeLog(context.WithoutCancel(ctx)) })
		a.shutDown(epochContext)
	case <-epochContext.Done():
	}
	hasEpochEnded := a.endpoint.Lineage.HasEpochEnded()
	stopServing()
	err = group.Wait()
	areStoresClosed := a.closeStores()
	if hasEpochEnded && err == nil {
		handover := a.leaveEpoch()
		if err = handover; ctx.Err() == nil || handover.newEpoch.IsRestartRequired {
			return err
		}
	}
	if areStoresClosed {
		a.runUntilTimeout(cacheSaveTimeout, func() { a.saveFetchedResults(context.WithoutCancel(ctx)) })
	}
	return err
}

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

const drainTimeout = time.Minute

// run is what one part's gateways share. Its times are set before the first arrival.
type run struct {
	options                         *options
	cluster                         *cluster
	workload                        *workload
	tenants                         []catalog.Tenant // by index in workload.tenants
	keys                            map[protocol.TenantID]protocol.KeyID
	model                           protocol.ModelID
	startTime, measureTime, endTime protocol.Time
	gateways                        []*gateway
}

func runPart(ctx context.Context, o *options) (*result, error) {
	temporaryDirectory, err := os.MkdirTemp("", "decisions-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(temporaryDirectory) }()
	if o.clusterPath != "" {
		file, err := clusterfile.Read(o.clusterPath)
		if err != nil {
			return nil, err
		}
		return driveCluster(ctx, o, file, nil, temporaryDirectory)
	}
	// The cluster's one real gateway and worker stay idle.
	local, err := devcluster.Start(
		ctx,
		devcluster.Options{
			Directory:  cmp.Or(o.directory, filepath.Join(temporaryDirectory, "cluster")),
			Executable: o.executable,
			Guards:     o.guardCount,
			Shards:     o.shardCount,
			Learners:   o.learnerCount,
			Gateways:   1,
			Workers:    1,
			Warnings:   os.Stderr,
		},
	)
	if err != nil {
		return nil, err
	}
	outcome, err := driveCluster(ctx, o, local.GetFile(), local, temporaryDirectory)
	if err == nil && o.restartGuard {
		err = measureRestarts(ctx, local)
	}
	return outcome, errors.Join(err, local.Stop())
}

// driveCluster runs the load. local is nil for a cluster that this process did not start.
func driveCluster(
	ctx context.Context,
	o *options,
	file *clusterfile.File,
	local *devcluster.Cluster,
	credentialsDirectory string,
) (*result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r, err := newRun(ctx, o, file, credentialsDirectory)
	if err != nil {
		return nil, err
	}
	usageBefore, err := r.gateways[0].queryUsage(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.startArrivals(); err != nil {
		return nil, err
	}
	total := newResult(r)
	var fault errgroup.Group
	if o.fault != "" {
		fault.Go(func() error { return r.injectFault(ctx, local) })
	}
	if err := errors.Join(r.observeNodes(ctx, &total), fault.Wait()); err != nil {
		return nil, err
	}
	if err := waitUntil(ctx, drainTimeout, "every ticket's outcome", func() bool {
		return !slices.ContainsFunc(r.gateways, func(g *gateway) bool { return !g.isIdle() })
	}); err != nil {
		return nil, err
	}
	usageAfter, err := r.gateways[0].queryUsage(ctx)
	for _, g := range r.gateways {
		g.mutex.Lock()
		total.merge(&g.result)
		g.mutex.Unlock()
	}
	total.UsageBefore, total.UsageAfter = usageBefore, usageAfter
	return &total, err
}

func newRun(ctx context.Context, o *options, file *clusterfile.File, credentialsDirectory string) (*run, error) {
	connected, err := connectCluster(ctx, file, o, credentialsDirectory)
	if err != nil {
		return nil, err
	}
	r := &run{options: o, cluster: connected, workload: newWorkload(o)}
	connected.startWorkers(ctx, o)
	if err := connected.prepareTenants(ctx, o, r.workload); err != nil {
		return nil, err
	}
	current := connected.catalog.Load()
	r.model = current.FindModel(modelName).ID
	for _, tenant := range r.workload.tenants {
		r.tenants = append(r.tenants, *current.FindTenant(tenant.Name))
	}
	r.keys = getKeyIDs(current)
	for index := o.part; index < o.gatewayCount; index += o.partCount {
		r.gateways = append(r.gateways, newGateway(ctx, r))
	}
	driverCount := max(runtime.GOMAXPROCS(0)/2, 2)
	for gateways := range slices.Chunk(r.gateways, (len(r.gateways)+driverCount-1)/driverCount) {
		go r.driveGateways(ctx, gateways)
	}
	return r, waitUntil(ctx, setupTimeout, "the gateways' sessions", func() bool {
		return !slices.ContainsFunc(r.gateways, func(g *gateway) bool { return !g.isReady() })
	})
}

func (r *run) driveGateways(ctx context.Context, gateways []*gateway) {
	time.Sleep(rand.N(r.options.flushInterval))
	for ticks := time.Tick(r.options.flushInterval); ctx.Err() == nil; <-ticks {
		for _, g := range gateways {
			g.tick()
		}
	}
}

func (r *run) startArrivals() error {
	now := r.cluster.getTime()
	r.startTime = cmp.Or(protocol.Window(r.options.startAt).Start(), now.Add(500*time.Millisecond))
	if r.startTime < now {
		return fmt.Errorf("the setup ended %s after --start-at", now.Sub(r.startTime))
	}
	r.measureTime = r.startTime.Add(r.options.warmUp)
	r.endTime = r.measureTime.Add(r.options.duration)
	for _, g := range r.gateways {
		g.mutex.Lock()
		g.nextArrival = r.startTime
		g.mutex.Unlock()
	}
	return nil
}

// Package bench runs a scenario against a cluster as a black-box client, and runs the checker on it.
//
// A run has four steps, which share only the files of one directory. Prepare creates tenants and keys
// and fixes a start time. RunPart, on each machine, offers that machine's load and injects its faults.
// Collect fetches the cluster's records, or Pack does on each machine. Package checker verifies them.
// Run does all four on one machine.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/tools/affinity"
	"github.com/floorguard/floorguard/internal/tools/bench/injector"
	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/bench/workload"
	"github.com/floorguard/floorguard/internal/tools/checker"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

// localStartDelay lets generator processes start and connect before the first request.
const localStartDelay = 2 * time.Second

// Bench holds what the steps of a run have in common.
type Bench struct {
	// Directory holds the run's files.
	Directory string
	// Cluster is the cluster to drive. If it is nil, Run starts the scenario's own.
	Cluster *clusterfile.File
	// Backend is the URL of a model server to which the workers of the scenario's own cluster forward,
	// instead of simulating.
	Backend string
	// AllowSharedCache is those workers' --allow-shared-cache.
	AllowSharedCache bool
	// GeneratorNice is the generators' nice value. A negative one keeps them on schedule on a saturated
	// machine; it is 0 by default because it needs privileges (journal/load-generator.md).
	GeneratorNice int
	// Progress receives a line for each second, fault and step.
	Progress io.Writer

	// ownCluster is the cluster that Run started, or nil.
	ownCluster *devcluster.Cluster
	// balancer is nil unless ownCluster oversubscribes the machine.
	balancer *affinity.Balancer
	// haproxyURL replaces the URLs of the gateways, unless it is empty.
	haproxyURL string
	// tuning describes how ownCluster differs from a deployment with default flags.
	tuning        []string
	progressMutex sync.Mutex
}

func (b *Bench) printProgress(format string, arguments ...any) {
	b.progressMutex.Lock()
	defer b.progressMutex.Unlock()
	_, _ = fmt.Fprintf(b.Progress, format+"\n", arguments...)
}

// Run runs a whole scenario from this machine.
func (b *Bench) Run(ctx context.Context, s *scenario.Scenario) (*checker.Report, error) {
	if err := b.runAndCollect(ctx, s); err != nil {
		return nil, err
	}
	return b.Check(ctx)
}

func (b *Bench) runAndCollect(ctx context.Context, s *scenario.Scenario) (err error) {
	if b.Cluster != nil && b.Backend != "" {
		return errors.New("--backend and --cluster exclude each other: a running cluster's workers have their own backends")
	} else if b.Cluster == nil && s.Cluster.RequiresBackend && b.Backend == "" {
		return scenario.ErrBackendRequired
	}
	if b.Cluster != nil && s.ReplacesWorkers() {
		return errors.New("the action replace needs a cluster that bench starts: omit --cluster")
	}
	if s.Client.Balancer != scenario.BalancerNone && s.Client.Protocol == scenario.ProtocolHTTP2 {
		return errors.New("client.balancer needs protocol http1: the HAProxy configuration refuses HTTP/2")
	}
	if s.Client.TLS && (b.Cluster != nil || s.Client.Balancer != scenario.BalancerNone) {
		return errors.New("client.tls excludes client.balancer and --cluster, whose gateway URLs decide whether TLS is used")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := b.createDirectory(s); err != nil {
		return err
	}
	var processes injector.Processes = injector.ExternalProcesses{Cluster: b.Cluster}
	if b.Cluster == nil {
		var cluster *devcluster.Cluster
		if cluster, err = b.startCluster(ctx, s); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, cluster.Stop()) }()
		b.Cluster = cluster.GetFile()
		b.ownCluster = cluster
		processes = cluster
	} else if b.Cluster.APIKeys, err = b.createTenants(ctx, s); err != nil {
		return err
	}
	if s.Client.Balancer != scenario.BalancerNone {
		stop, err := b.startHAProxy(ctx, s.Client)
		if err != nil {
			return err
		}
		defer stop()
	}
	if err := b.writePlan(ctx, s, Parts{Load: 1}, localStartDelay); err != nil {
		return err
	}
	if err := b.runPart(ctx, 0, processes); err != nil {
		return err
	}
	return b.Collect(ctx)
}

func (b *Bench) startCluster(ctx context.Context, s *scenario.Scenario) (*devcluster.Cluster, error) {
	directory, shape := filepath.Join(b.Directory, "cluster"), s.Cluster
	b.printProgress("starting a cluster in %s", directory)
	options := devcluster.Options{
		Directory: directory, TenantsFile: filepath.Join(b.Directory, tenantsFileName), Model: s.Model,
		Guards: shape.Guards, Shards: shape.Shards, Gateways: shape.Gateways, Learners: shape.Learners,
		Zones: shape.Zones, Workers: shape.Workers, WorkersPerProcess: shape.WorkersPerProcess,
		Slots: shape.Slots, CapacityRPS: shape.CapacityRPS, ServiceTimeMS: shape.ServiceTimeMs, Backend: b.Backend,
		AllowSharedCache: b.AllowSharedCache, Batching: shape.Batching, CapacityTokens: shape.CapacityTokens,
		HasSuccessors: s.ReplacesWorkers(), GatewayTLS: s.Client.TLS,
		ExtraArguments: shape.Arguments, ExtraEnvironment: shape.Environment, ExecutionLogs: true, Warnings: b.Progress,
	}
	if err := b.tuneOversubscribedCluster(ctx, &options); err != nil {
		return nil, err
	}
	b.recordArguments(options.ExtraArguments)
	return devcluster.Start(ctx, options)
}

// Check verifies the directory's files.
func (b *Bench) Check(ctx context.Context) (*checker.Report, error) {
	b.printProgress("checking the records")
	return checker.Check(ctx, b.Directory)
}

// createDirectory validates the scenario's traces and writes its tenants file into a new or empty directory.
func (b *Bench) createDirectory(s *scenario.Scenario) error {
	if _, err := workload.NewSchedule(s, 0, s.Client.Generators, 1); err != nil {
		return err
	}
	if entries, _ := os.ReadDir(b.Directory); len(entries) > 0 {
		return fmt.Errorf("output directory %s is not empty", b.Directory)
	}
	if err := os.MkdirAll(b.Directory, 0o700); err != nil {
		return err
	}
	return writeTenantsFile(filepath.Join(b.Directory, tenantsFileName), s)
}

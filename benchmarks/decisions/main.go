// Command decisions offers open-loop load to real guards and learners on the internal protocol, through
// emulated gateways and workers, and checks that every count is exact. benchmarks/README.md describes it.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"
)

type options struct {
	executable, directory, clusterPath, authorityDirectory string
	guardCount, shardCount, learnerCount                   int

	floorRate                                                 float64
	rate                                                      float64
	warmUp, duration, serviceTime, flushInterval, logInterval time.Duration
	gatewayCount, workerCount, tenantCount, uuidVersion       int

	workersPerConnection int

	part, partCount  int
	startAt          int64
	outputPath       string
	profileDirectory string
	restartGuard     bool
	fault            string
}

func main() {
	var o options
	flag.StringVar(&o.executable, "floorguard", "bin/floorguard", "`binary` that runs a new local cluster")
	flag.StringVar(&o.directory, "dir", "", "`directory` of the local cluster, which is kept (default: a temporary one)")
	flag.IntVar(&o.guardCount, "guards", 3, "guards of the local cluster")
	flag.IntVar(&o.shardCount, "shards", 1, "shards of the local cluster")
	flag.IntVar(&o.learnerCount, "learners", 1, "learners of the local cluster")
	flag.StringVar(&o.clusterPath, "cluster", "", "cluster.json `file` of a running test cluster, instead of a local one")
	flag.StringVar(
		&o.authorityDirectory,
		"authority",
		"",
		"`directory` of the certificate authority (default: that of the cluster's ca_file)",
	)
	flag.Float64Var(&o.rate, "rate", 100_000, "requests a second, over all parts")
	flag.Float64Var(&o.floorRate, "floor-rate", 0,
		"the rate from which the floors follow; above it, contracts flood (default: --rate, at most 200000)")
	flag.DurationVar(
		&o.warmUp,
		"warm-up",
		4*time.Second,
		"load before the measurement; the rate rises during its first half",
	)
	flag.DurationVar(&o.duration, "duration", 10*time.Second, "length of the measurement")
	flag.DurationVar(&o.serviceTime, "service-time", 40*time.Millisecond, "median time from an assignment to its outcome")
	flag.DurationVar(&o.flushInterval, "flush", 2*time.Millisecond, "time between a gateway's batches")
	flag.DurationVar(
		&o.logInterval,
		"log-interval",
		0,
		"time between progress lines with the local guards' memory (default: none)",
	)
	flag.IntVar(&o.gatewayCount, "gateways", 64, "emulated gateways, over all parts")
	flag.IntVar(&o.workerCount, "workers", 2000, "emulated workers, over all parts")
	flag.IntVar(
		&o.workersPerConnection,
		"workers-per-connection",
		32,
		"emulated workers whose heartbeats share a connection, as in one process",
	)
	flag.IntVar(
		&o.tenantCount,
		"tenants",
		400,
		"tenants, with Zipf rates; the largest tenth have floors at 80% of their rates",
	)
	flag.IntVar(&o.uuidVersion, "uuid", 4, "UUID version of the request IDs: 4 or 7")
	flag.IntVar(&o.part, "part", 0, "index of this process among --parts")
	flag.IntVar(&o.partCount, "parts", 1, "processes that share the load; each needs --start-at and --output")
	flag.Int64Var(&o.startAt, "start-at", 0, "Unix `time` at which the load starts (default: when the cluster is ready)")
	flag.StringVar(
		&o.outputPath,
		"output",
		"",
		"`file` for this part's result; pass all parts' files as arguments to check them",
	)
	flag.StringVar(&o.profileDirectory, "profile", "", "`directory` for a CPU profile of each guard and learner")
	flag.BoolVar(&o.restartGuard, "restart", false, "afterwards, kill each local guard in turn and time its restart")
	flag.StringVar(
		&o.fault,
		"fault",
		"",
		"kill-leader, pause-leader, slow-leader, kill-follower or wipe-follower, from second 4 to 8 of the measurement; "+
			"it voids the CPU figures",
	)
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := execute(ctx, &o, flag.Args())
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "decisions:", err)
		os.Exit(1)
	}
}

func execute(ctx context.Context, o *options, resultPaths []string) error {
	if len(resultPaths) > 0 {
		return checkFiles(resultPaths)
	}
	if err := o.validate(); err != nil {
		return err
	}
	outcome, err := runPart(ctx, o)
	if err != nil {
		return err
	}
	if o.outputPath != "" {
		data, err := json.Marshal(outcome)
		if err == nil {
			err = os.WriteFile(o.outputPath, data, 0o600)
		}
		if err != nil || o.partCount > 1 {
			return err
		}
	}
	return outcome.printReport()
}

func (o *options) validate() error {
	switch {
	case o.uuidVersion != 4 && o.uuidVersion != 7:
		return fmt.Errorf("--uuid must be 4 or 7, got %d", o.uuidVersion)
	case o.rate < 1 || o.duration <= 0 || o.flushInterval <= 0 || o.serviceTime <= 0 || o.serviceTime > 10*time.Second:
		return errors.New("--rate, --duration, --flush and --service-time must be positive, and --service-time at most 10s")
	case o.fault != "" &&
		(!slices.Contains(faultNames, o.fault) || o.clusterPath != "" || o.duration < 2*faultOffset+faultDuration):
		return fmt.Errorf(
			"--fault must be one of %v, and needs a local cluster and a --duration of at least %s",
			faultNames,
			2*faultOffset+faultDuration,
		)
	case o.workersPerConnection < 1:
		return fmt.Errorf("--workers-per-connection must be positive, got %d", o.workersPerConnection)
	case o.tenantCount < 1 || o.tenantCount > 1<<16:
		return fmt.Errorf("--tenants must be from 1 to 65536, got %d", o.tenantCount)
	case o.part < 0 || o.part >= o.partCount || o.gatewayCount < o.partCount || o.workerCount < o.partCount:
		return errors.New("--part must be below --parts, which must not exceed --gateways or --workers")
	case o.partCount > 1 && (o.startAt == 0 || o.outputPath == "" || o.clusterPath == ""):
		return errors.New("--parts requires --cluster, --start-at and --output")
	}
	return nil
}

func checkFiles(paths []string) error {
	var merged result
	for _, path := range paths {
		var part result
		data, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(data, &part)
		}
		if err != nil {
			return fmt.Errorf("read result %s: %w", path, err)
		}
		merged.merge(&part)
	}
	return merged.printReport()
}

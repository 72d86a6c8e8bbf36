// Command machines runs a bench scenario on separate machines. Start it on each with the same flags,
// apart from --host. Each copy derives its own processes from those flags; the copies exchange only
// credentials, the plan and records, as archives over plain HTTP. Use a private network.
package main

import (
	"cmp"
	"context"
	"errors"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
)

// options are the flags.
type options struct {
	host, coordinator                                string
	guardHosts, gatewayHosts, workerHosts, loadHosts []string
	executable, benchExecutable, scenarioFile        string
	runName, workDirectory, outputDirectory          string
	shardCount                                       int
	timeout, startDelay, flushInterval               time.Duration
	backendURL                                       string
	isBareChain, skipsCheck, isSteered, isResuming   bool
	isReporting                                      bool
}

func main() {
	var o options
	pflag.StringVar(&o.host, "host", "", "this machine's name in the lists below")
	pflag.StringVar(&o.coordinator, "coordinator", "", "the machine that creates the cluster and checks the records")
	pflag.StringSliceVar(&o.guardHosts, "guards", nil, "machines for one guard and its learner each")
	pflag.StringSliceVar(&o.gatewayHosts, "gateways", nil, "machines to which the gateways are assigned round-robin")
	pflag.StringSliceVar(&o.workerHosts, "workers", nil, "machines to which the worker processes are assigned round-robin")
	pflag.StringSliceVar(&o.loadHosts, "load", nil, "machines that offer load")
	pflag.StringVar(&o.executable, "floorguard", "bin/floorguard", "the binary of the nodes")
	pflag.StringVar(&o.benchExecutable, "bench", "", "the binary that offers load and checks (default: --floorguard)")
	pflag.StringVar(&o.scenarioFile, "scenario", "", "the scenario file, whose cluster section sizes the cluster")
	pflag.IntVar(&o.shardCount, "shards", 0, "the number of shards (default: the scenario's, or 1)")
	pflag.BoolVar(&o.isSteered, "steered", false, "send each tenant to the gateways of its cell")
	pflag.StringVar(&o.runName, "run", "run", "a name that differs between consecutive runs")
	pflag.StringVar(&o.workDirectory, "work-dir", "/var/tmp/floorguard-machines", "parent of the run's temporary files")
	pflag.StringVar(&o.outputDirectory, "output", "results", "parent of the run's report and logs")
	pflag.DurationVar(&o.timeout, "timeout", 40*time.Minute, "time limit of the run, until its records are collected")
	pflag.DurationVar(&o.startDelay, "start-in", 3*time.Second, "time for every machine to get the plan and to connect")
	pflag.BoolVar(&o.skipsCheck, "skip-check", false, "exit once the records are in WORK-DIR/RUN/run on the coordinator")
	pflag.StringVar(
		&o.backendURL,
		"backend",
		"",
		"URL of the model server to which workers forward, as seen from their machines",
	)
	pflag.BoolVar(&o.isBareChain, "bare-chain", false, "make only the round trips of each request, without Floorguard")
	pflag.DurationVar(
		&o.flushInterval,
		"flush-interval",
		time.Millisecond,
		"with --bare-chain, the least time between a gateway's writes to a leader",
	)
	pflag.BoolVar(
		&o.isResuming,
		"resume",
		false,
		"restart a guard's machine in the middle of a run, as after a power loss",
	)
	pflag.BoolVar(&o.isReporting, "report", false, "only write the tables again, from OUTPUT/RUN/"+measurementFileName)
	pflag.Parse()
	if err := runMachine(o); err != nil {
		log.Fatal(err)
	}
}

func runMachine(o options) error {
	if o.isReporting {
		return writeReports(filepath.Join(o.outputDirectory, o.runName))
	}
	if o.host == "" || o.coordinator == "" ||
		min(len(o.guardHosts), len(o.gatewayHosts), len(o.workerHosts), len(o.loadHosts)) == 0 {
		return errors.New("--host, --coordinator, --guards, --gateways, --workers and --load are required")
	}
	if o.isResuming && (o.host == o.coordinator || slices.Contains(o.loadHosts, o.host)) {
		return errors.New("--resume needs a --host that is neither --coordinator nor in --load")
	}
	s, err := scenario.Load(o.scenarioFile, "")
	if err != nil {
		return err
	}
	if s.Cluster.RequiresBackend && o.backendURL == "" {
		return scenario.ErrBackendRequired
	}
	if o.benchExecutable == "" {
		o.benchExecutable = o.executable
	}
	o.shardCount = cmp.Or(o.shardCount, s.Cluster.Shards, 1)
	m := &machine{options: o, scenario: s}
	m.workDirectory = filepath.Join(o.workDirectory, o.runName)
	m.outputDirectory = filepath.Join(o.outputDirectory, o.runName)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	runContext, cancel := context.WithTimeout(ctx, o.timeout)
	defer cancel()
	if err := m.run(runContext); err != nil {
		return err
	}
	if m.isChecking() && !o.skipsCheck {
		m.checkRecords(ctx)
	}
	return nil
}

package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/tools/bench"
	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/checker"
)

func init() { registerCommand(newBenchCommand) }

// benchFlags holds the flags of bench and its steps. Each command adds the ones that it takes.
type benchFlags struct {
	allowSharedCache                                      bool
	scenarioFile, traceFile, clusterFile, outputDirectory string
	backendURL, protocol                                  string
	generatorNice                                         int
	json, tls, steered                                    bool
}

func (f *benchFlags) addScenarioFlags(command *cobra.Command) {
	command.Flags().
		StringVar(&f.scenarioFile, "scenario", "", "scenario `file`, or quickstart for the built-in one (required)")
	command.Flags().
		StringVar(&f.traceFile, "trace", "", "CSV or JSON Lines `file`, plain or gzip, "+
			"for the scenario's groups that use a trace")
	command.Flags().StringVar(&f.protocol, "protocol", "", "http1 or http2, instead of the scenario's client.protocol")
	command.Flags().BoolVar(&f.tls, "tls", false, "set the scenario's client.tls")
	command.Flags().BoolVar(&f.steered, "steered", false, "set the scenario's client.steered")
}

func (f *benchFlags) addJSONFlag(command *cobra.Command) {
	command.Flags().BoolVar(&f.json, "json", false, "print the report as JSON")
}

func (f *benchFlags) addNiceFlag(command *cobra.Command) {
	command.Flags().
		IntVar(&f.generatorNice, "generator-nice", 0, "nice value of the generators; "+
			"-10 keeps them on schedule on a saturated machine, and needs privileges")
}

func (f *benchFlags) loadScenario() (*scenario.Scenario, error) {
	if f.scenarioFile == "" {
		return nil, errors.New("--scenario is required, such as --scenario scenarios/quickstart.yaml")
	}
	protocol := scenario.Protocol(f.protocol)
	if protocol != "" && protocol != scenario.ProtocolHTTP1 && protocol != scenario.ProtocolHTTP2 {
		return nil, fmt.Errorf("invalid --protocol %q: expected http1 or http2", protocol)
	}
	s, err := scenario.Load(f.scenarioFile, f.traceFile)
	if err == nil && protocol != "" {
		s.Client.Protocol = protocol
	}
	if err == nil && f.steered {
		s.Client.Steered = true
	}
	if err == nil && f.tls {
		s.Client.TLS = true
	}
	return s, err
}

func (f *benchFlags) newBench(command *cobra.Command, requireCluster bool) (b *bench.Bench, err error) {
	if f.outputDirectory == "" {
		return nil, errors.New("--output is required")
	}
	b = &bench.Bench{
		Directory:        f.outputDirectory,
		Backend:          f.backendURL,
		AllowSharedCache: f.allowSharedCache,
		GeneratorNice:    f.generatorNice,
		Progress:         command.ErrOrStderr(),
	}
	if f.clusterFile != "" {
		b.Cluster, err = clusterfile.Read(f.clusterFile)
	} else if requireCluster {
		err = errors.New("--cluster is required")
	}
	return b, err
}

// printReport prints the report, and returns an error unless the run passed.
func (f *benchFlags) printReport(command *cobra.Command, report *checker.Report) (err error) {
	if f.json {
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		err = encoder.Encode(report)
	} else {
		err = report.WriteText(command.OutOrStdout())
	}
	if err == nil && report.Verdict != checker.VerdictPass {
		err = fmt.Errorf("the verdict is %s; the run's files are in %s", report.Verdict, f.outputDirectory)
	}
	return err
}

func newBenchCommand() *cobra.Command {
	flags := new(benchFlags)
	command := &cobra.Command{
		Use:   "bench",
		Short: "Offer a scenario's load and faults, and check every promise",
		Long: `Offer a scenario's load and faults, and check promises P1 to P10 from the clients' and the
workers' own records. The exit status is non-zero if a promise is broken or the run is void.

Without --cluster, bench starts the scenario's cluster on loopback. With it, bench creates the
scenario's tenants and keys on that cluster and injects faults into it: use a test cluster.
The steps prepare, run, drain, pack and check do the same from several machines.`,
		Example: `  floorguard bench --scenario quickstart
  floorguard bench --scenario scenarios/trace.yaml --trace requests.csv --json`,
		GroupID: groupOperator,
		Args:    rejectArguments,
		RunE:    func(command *cobra.Command, _ []string) error { return flags.runScenario(command) },
	}
	flags.addScenarioFlags(command)
	flags.addJSONFlag(command)
	flags.addNiceFlag(command)
	command.Flags().
		StringVar(&flags.backendURL, "backend", "", "`URL` of an OpenAI-compatible server to which workers forward, "+
			"instead of simulating")
	command.Flags().BoolVar(&flags.allowSharedCache, "allow-shared-cache", false, allowSharedCacheUsage)
	command.PersistentFlags().
		StringVar(&flags.clusterFile, "cluster", "", "cluster.json `file` of a running cluster; "+
			"FLOORGUARD_CLUSTER does not set it")
	// An operator's shell has that variable for the production cluster, whose tenants bench would replace.
	command.PersistentFlags().Lookup("cluster").Annotations = map[string][]string{noVariableAnnotation: nil}
	command.PersistentFlags().StringVar(&flags.outputDirectory, "output", "",
		"`directory` for the run's files (default for a whole run: a temporary one, deleted if the run passes)")
	command.AddCommand(
		flags.newPrepareCommand(),
		flags.newRunCommand(),
		flags.newDrainCommand(),
		flags.newPackCommand(),
		flags.newCheckCommand(),
		flags.newGenerateCommand(),
	)
	return command
}

func (f *benchFlags) runScenario(command *cobra.Command) (err error) {
	s, err := f.loadScenario()
	if err != nil {
		return err
	}
	if f.outputDirectory == "" {
		if f.outputDirectory, err = os.MkdirTemp("", "floorguard-bench-"); err != nil {
			return err
		}
		defer func() {
			if entries, _ := os.ReadDir(f.outputDirectory); err == nil || len(entries) == 0 || command.Context().Err() != nil {
				err = errors.Join(err, os.RemoveAll(f.outputDirectory))
			}
		}()
	}
	b, err := f.newBench(command, false)
	if err != nil {
		return err
	}
	report, err := b.Run(command.Context(), s)
	if err != nil {
		return err
	}
	return f.printReport(command, report)
}

func (f *benchFlags) newPrepareCommand() *cobra.Command {
	var parts bench.Parts
	var startDelay time.Duration
	command := &cobra.Command{
		Use:   "prepare",
		Short: "Create a scenario's tenants and keys, and plan a run from several machines",
		Example: "  floorguard bench prepare --scenario corvane.yaml --cluster cluster.json --output run " +
			"--parts 4 --start-in 1m",
		Args: rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			s, err := f.loadScenario()
			if err != nil {
				return err
			}
			b, err := f.newBench(command, true)
			if err != nil {
				return err
			}
			return b.Prepare(command.Context(), s, parts, startDelay)
		},
	}
	f.addScenarioFlags(command)
	command.Flags().IntVar(&parts.Load, "parts", 1, "number of machines that offer load")
	command.Flags().
		IntVar(&parts.FaultsOnly, "fault-parts", 0, "number of further machines that only inject the "+
			"faults on their own nodes")
	command.Flags().DurationVar(&startDelay, "start-in", time.Minute, "time until the load starts")
	return command
}

func (f *benchFlags) newRunCommand() *cobra.Command {
	var part int
	command := &cobra.Command{
		Use:     "run",
		Short:   "Offer one machine's part of a prepared run",
		Example: "  floorguard bench run --cluster cluster.json --output run --part 0",
		Args:    rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			b, err := f.newBench(command, true)
			if err != nil {
				return err
			}
			return b.RunPart(command.Context(), part)
		},
	}
	f.addNiceFlag(command)
	command.Flags().IntVar(&part, "part", 0, "this machine's part, from 0")
	return command
}

func (f *benchFlags) newDrainCommand() *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:     "drain",
		Short:   "Wait until the cluster has no open ticket, so that its logs can be copied",
		Example: "  floorguard bench drain --cluster cluster.json --output run",
		Args:    rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			b, err := f.newBench(command, true)
			if err != nil {
				return err
			}
			return b.Drain(command.Context(), timeout)
		},
	}
	command.Flags().DurationVar(&timeout, "timeout", time.Minute, "time after which an open ticket is an error")
	return command
}

func (f *benchFlags) newPackCommand() *cobra.Command {
	var part int
	var guards []string
	command := &cobra.Command{
		Use:     "pack",
		Short:   "Parse and compress one machine's records of a drained run, for check",
		Example: "  floorguard bench pack --cluster cluster.json --output run --part 4 --guard guard-1",
		Args:    rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			b, err := f.newBench(command, true)
			if err != nil {
				return err
			}
			return b.Pack(command.Context(), part, guards)
		},
	}
	command.Flags().IntVar(&part, "part", 0, "this machine's part, from 0")
	command.Flags().StringSliceVar(&guards, "guard", nil,
		"`name` of a guard whose share of the audit log this machine reads; name each guard on one machine, best its own")
	return command
}

func (f *benchFlags) newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "check",
		Short:   "Check a run's files; with --cluster, fetch the audit export and usage first",
		Example: "  floorguard bench check --cluster cluster.json --output run",
		Args:    rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			b, err := f.newBench(command, false)
			if err == nil && b.Cluster != nil {
				err = b.Collect(command.Context())
			}
			if err != nil {
				return err
			}
			report, err := b.Check(command.Context())
			if err != nil {
				return err
			}
			return f.printReport(command, report)
		},
	}
	f.addJSONFlag(command)
	return command
}

func (f *benchFlags) newGenerateCommand() *cobra.Command {
	var index int
	command := &cobra.Command{
		Use:    "generate",
		Short:  "Run one generator process of a prepared run",
		Hidden: true,
		Args:   rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			return bench.Generate(command.Context(), f.outputDirectory, index, command.OutOrStdout())
		},
	}
	command.Flags().IntVar(&index, "generator", 0, "index of the generator")
	return command
}

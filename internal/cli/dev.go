package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/floorguard/floorguard/internal/learner/fault"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

func init() { registerCommand(newDevCommand) }

func newDevCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dev",
		Short: "Start a whole cluster on loopback, one process per node",
		Long: `Start a whole cluster on loopback, one process per node, and print a working curl command.

Once requests can be served, DIR/cluster.json lists the API keys and each node's process ID
and command line. A node that dies is not restarted; running its argv restarts it. Ctrl-C or
SIGTERM stops the nodes. Run on the same directory again, dev resumes that cluster with the
same ports, keys and history, and each omitted size keeps its previous value.`,
		Example: `  floorguard dev
  floorguard dev --learner-fault mislabel=0.3
  floorguard dev --dir /tmp/large --gateways 64 --workers 500 --tenants tenants.yaml
  floorguard dev --workers 1 --backend http://127.0.0.1:8000 --slots 4 --capacity-rps 10`,
		GroupID: groupOperator,
		Args:    rejectArguments,
	}
	var options devcluster.Options
	flags := command.Flags()
	addCount := func(value *int, name string, defaultValue any, usage string) {
		flags.IntVar(value, name, 0, fmt.Sprintf("%s (default %v)", usage, defaultValue))
	}
	flags.StringVar(&options.Directory, "dir", devcluster.DefaultDirectory, "`directory` of the cluster's files")
	flags.StringVar(
		&options.TenantsFile,
		"tenants",
		"",
		"tenants `file` to apply (default: acme, assured, and hobby, best-effort)",
	)
	addCount(&options.Guards, "guards", devcluster.DefaultGuards, "guard processes")
	addCount(&options.Shards, "shards", devcluster.DefaultShards, "shards")
	addCount(&options.Zones, "zones", "none", "zones a, b, ..., to which each role's processes are assigned in turn")
	addCount(&options.Gateways, "gateways", devcluster.DefaultGateways, "gateway processes")
	addCount(&options.Learners, "learners", devcluster.DefaultLearners, "learner processes")
	addCount(&options.Workers, "workers", devcluster.DefaultWorkers, "workers")
	addCount(
		&options.WorkersPerProcess,
		"workers-per-process",
		"1, or as many as fit all workers into 16 processes",
		"workers that one process hosts",
	)
	addCount(&options.Slots, "slots",
		fmt.Sprintf("%d, or %d with --batching", devcluster.DefaultSlots, devcluster.DefaultBatchingSlots),
		"requests that each worker runs at once")
	addCount(
		&options.CapacityRPS,
		"capacity-rps",
		"half of slots / service time",
		"requests per second that each worker declares",
	)
	addCount(
		&options.CapacityTokens,
		"capacity-tokens-per-second",
		"that of --capacity-rps typical requests, or none with --backend",
		"weighted tokens per second that each worker declares",
	)
	flags.Float64Var(
		&options.ServiceTimeMS,
		"service-time-ms",
		0,
		fmt.Sprintf("the simulator's median service time (default %d)", devcluster.DefaultServiceTimeMS),
	)
	flags.StringVar(
		&options.Model,
		"model",
		"",
		"model `name` that the workers serve (default "+devcluster.DefaultModel+")",
	)
	flags.StringVar(
		&options.Backend,
		"backend",
		"",
		"`URL` of an OpenAI-compatible server to which workers forward, instead of simulating",
	)
	flags.StringVar(&options.Batching, "batching", "", batchingUsage)
	command.MarkFlagsMutuallyExclusive("batching", "backend")
	command.MarkFlagsMutuallyExclusive("batching", "service-time-ms")
	flags.BoolVar(&options.AllowSharedCache, "allow-shared-cache", false, allowSharedCacheUsage)
	flags.StringVar(
		&options.LearnerFault,
		"learner-fault",
		"",
		"make the learner misbehave: `KIND[=VALUE]`, such as mislabel=0.3 or hang",
	)
	flags.BoolVar(&options.ExecutionLogs, "execution-logs", false, "make each worker record its executions")
	isMoved := flags.Bool("moved", false, "declare that --dir is a copy that was made after the cluster's last run")
	flags.DurationVar(
		&options.StartTimeout,
		"start-timeout",
		devcluster.DefaultStartTimeout,
		"time limit until requests can be served",
	)

	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := rejectZeroValues(flags); err != nil {
			return err
		}
		if _, err := fault.Parse(options.LearnerFault); options.LearnerFault != "" && err != nil {
			return fmt.Errorf("--learner-fault: %w", err)
		}
		if *isMoved {
			options.ExtraArguments = map[string][]string{string(pki.RoleGuard): {"--moved"}}
		}
		ctx, started := command.Context(), time.Now()
		options.Warnings = command.ErrOrStderr()
		cluster, err := devcluster.Start(ctx, options)
		if err != nil {
			return err
		}
		err = serveDashboard(ctx, cluster.GetFile(), 0, func(link string) {
			printDevSummary(command.OutOrStdout(), cluster, link, time.Since(started))
		})
		command.PrintErrln("Stopping the nodes.")
		return errors.Join(err, cluster.Stop())
	}
	return command
}

// rejectZeroValues refuses an explicit 0, which devcluster would read as "use the default".
func rejectZeroValues(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		if flag.Value.Type() != "string" && flag.Value.String() == "0" {
			err = fmt.Errorf("--%s must be positive, got 0", flag.Name)
		}
	})
	return err
}

func printDevSummary(output io.Writer, cluster *devcluster.Cluster, dashboardLink string, elapsed time.Duration) {
	file := cluster.GetFile()
	gateways, workerCount := file.ListNodes(pki.RoleGateway), 0
	for _, node := range file.Nodes {
		workerCount += len(node.Workers)
	}
	fmt.Fprintf(
		output,
		"Ready in %.1f s. Guards: %d, gateways: %d, workers: %d, tenants: %d. Keys, ports and logs: %s\n\n",
		elapsed.Seconds(),
		len(file.ListNodes(pki.RoleGuard)),
		len(gateways),
		workerCount,
		len(file.APIKeys),
		cluster.GetFilePath(),
	)
	if tenants := slices.Sorted(maps.Keys(file.APIKeys)); len(tenants) > 0 {
		model, _ := json.Marshal(cluster.GetModel()) // A string always encodes.
		fmt.Fprintf(
			output,
			"Send a request as %s:\n\n"+
				"curl -i %s/v1/chat/completions -H 'Authorization: Bearer %s' "+
				"-H 'Content-Type: application/json' -H \"Idempotency-Key: demo-$$-$(date +%%s)\" -d %s\n\n",
			tenants[0],
			gateways[0].URL,
			file.APIKeys[tenants[0]],
			quoteForShell(`{"model": `+string(model)+`, "messages": [{"role": "user", "content": "Hello"}]}`),
		)
	}
	fmt.Fprintf(output, "Open the dashboard:\n\n%s\n\n", dashboardLink)
	// After "go run", the program is not on PATH.
	fmt.Fprintf(
		output,
		"Inspect the cluster:\n\n%s status --cluster %s\n\nPress Ctrl-C to stop.\n",
		quoteForShell(os.Args[0]),
		quoteForShell(cluster.GetFilePath()),
	)
}

var shellSafePattern = regexp.MustCompile(`^[A-Za-z0-9_./:,=-]+$`)

func quoteForShell(text string) string {
	if shellSafePattern.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

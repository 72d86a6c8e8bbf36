package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/floorguard/floorguard/internal/net/guardcache"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/worker"
	"github.com/floorguard/floorguard/internal/worker/backend"
	"github.com/floorguard/floorguard/internal/worker/simulator"
	"github.com/floorguard/floorguard/internal/worker/simulator/batching"
)

// defaultBackendCancelDelay is declared until the delay is measured, and if it cannot be.
const defaultBackendCancelDelay = time.Second

func init() { registerCommand(newWorkerCommand) }

func newWorkerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "worker",
		Short: "Run a worker: an agent with a model server or the simulator",
		Example: "  floorguard worker --credentials worker-1 --guards 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000 \\\n" +
			"    --listen 10.0.1.1:7200 --backend http://127.0.0.1:8000 --model llama --slots 16 --capacity-rps 20",
	}
	node := addNodeFlags(command, pki.RoleWorker)
	config := worker.NewDefaultConfig()
	flags := command.Flags()
	flags.StringVar(&config.Listen, "listen", config.Listen, "`address` for connections from gateways and guards")
	flags.StringVar(
		&config.Address,
		"advertise",
		"",
		"`address` that gateways and guards dial (default: the --listen address)",
	)
	flags.StringSliceVar(&config.Guards, "guards", nil, "guard `addresses`, separated by commas (required)")
	flags.StringVar(&config.Model, "model", "", "`name` of the model that the worker serves (required)")
	flags.StringVar(&config.Zone, "zone", "", "`name` of the failure domain, as in the guards' zone= (default: unknown)")
	flags.Uint32Var(&config.Slots, "slots", 0, "maximum requests that run at once (required)")
	flags.Uint32Var(
		&config.CapacityRPS,
		"capacity-rps",
		0,
		"requests per second that the worker sustains; floors are sold against it (required)",
	)
	flags.Uint32Var(&config.CapacityTokens, "capacity-tokens-per-second", 0,
		"the same capacity in weighted tokens per second; token floors are sold against it")
	flags.IntVar(
		&config.Count,
		"count",
		0,
		"host this many workers, named NAME-1 to NAME-COUNT (default: one worker named NAME)",
	)
	cancelDelay := flags.String(
		"cancel-delay",
		"",
		"how long a cancelled request keeps its slot: a `duration`, or never if it runs to its end "+
			"(default: measured with --backend, else 0s)",
	)
	flags.DurationVar(
		&config.Simulator.StallTimeout,
		"stall-timeout",
		config.Simulator.StallTimeout,
		"time without progress on any request after which the executor is checked for a hang",
	)
	flags.DurationVar(&config.DrainTimeout, "drain-timeout", 0,
		"on SIGTERM, serve for up to this long while the floors need this worker, then stop as a drained one does")
	flags.DurationVar(
		&config.ShutdownTimeout,
		"shutdown-timeout",
		config.ShutdownTimeout,
		"time after SIGTERM at which open requests fail",
	)
	flags.DurationVar(
		&config.CoalesceInterval,
		"coalesce-interval",
		config.CoalesceInterval,
		"time between rounds of input while cores are scarce; 0 disables",
	)
	flags.StringVar(
		&config.ExecutionLog,
		"execution-log",
		"",
		"append the start and end of each execution to this JSON Lines `file`",
	)
	flags.DurationVar(
		&config.Limits.ResultRetention,
		"result-retention",
		config.Limits.ResultRetention,
		"least time for which unfetched results are kept; fetched ones stay while --result-cache-bytes has room",
	)
	flags.IntVar(
		&config.Limits.ResultCacheBytes,
		"result-cache-bytes",
		config.Limits.ResultCacheBytes,
		"size limit of the fetched results that are kept for duplicates",
	)
	flags.IntVar(
		&config.Limits.MaxOutputBytes,
		"max-output-bytes",
		config.Limits.MaxOutputBytes,
		"size limit of one response or stream",
	)
	flags.IntVar(&config.Limits.MaxUnfetchedBytes, "max-unfetched-bytes", config.Limits.MaxUnfetchedBytes,
		"size limit of the results that no client has received; near it, the tenants with the most are refused")
	flags.StringVar(&config.DataDirectory, "data-dir", "",
		"`directory` that stores unfetched results, unless the cluster has a result_store; empty for none "+
			"(default: in $XDG_STATE_HOME or ~/.local/state)")
	flags.StringVar(&config.ImportedResults, "import-results", "",
		"`file` in which release 0.3.0 saved this cluster's results; the worker serves them, and leaves the file unchanged")
	serviceTime := flags.Float64(
		"service-time-ms",
		config.Simulator.ServiceTime.Seconds()*1000,
		"simulator: median time for 64 prompt and 16 output tokens",
	)
	addBackendFlags(flags, &config.Backend)
	addSimulatorFlags(flags, &config.Simulator)
	addBatchingFlags(flags, &config.Simulator.Batching)
	command.MarkFlagsMutuallyExclusive("batching", "backend")

	command.RunE = node.wrapRun(func(ctx context.Context, node *nodeEnvironment) (err error) {
		config.Name = node.Name
		config.Credentials, config.Versions = node.Credentials, node.Versions
		config.Logger = node.Logger
		config.Ops, config.EnableFaultInjection = node.Ops, node.EnableFaultInjection
		config.Simulator.ServiceTime = time.Duration(*serviceTime * float64(time.Millisecond))
		config.UsesDefaultDataDirectory = !flags.Changed("data-dir")
		config.Backend.StallTimeout = config.Simulator.StallTimeout
		config.Backend.MeasureCancelDelay = *cancelDelay == ""
		if config.CancelDelay, err = parseCancelDelay(*cancelDelay, config.Backend.URL != ""); err != nil {
			return err
		}
		if newEpoch, isRestart := errors.AsType[*transport.NewEpochError](node.RestartCause); isRestart {
			config.DiscoveredGuards = newEpoch.DiscoveredGuards
			config.Handover, _ = errors.AsType[*worker.Handover](node.RestartCause)
			config.ResumesShutdown = ctx.Err() != nil && newEpoch.IsRestartRequired
		}
		config.GuardCache = guardcache.Open(config.Credentials.GetClusterID(), config.Guards, config.Logger)
		defer config.GuardCache.Close()
		config.DiscoveredGuards = config.GuardCache.Merge(config.DiscoveredGuards)
		return worker.Run(ctx, config)
	})
	return command
}

const allowSharedCacheUsage = "use a model server even if one tenant could learn another's prompts, as on Ollama"

func addBackendFlags(flags *pflag.FlagSet, config *backend.Config) {
	flags.StringVar(&config.URL, "backend", "", "root `URL` of an OpenAI-compatible model server (default: simulate)")
	flags.StringVar(
		&config.Model,
		"backend-model",
		"",
		"backend: the server's own model `name`, if it differs from --model",
	)
	flags.BoolVar(&config.AdoptsListedModel, "adopt-listed-model", false,
		"backend: without --backend-model, accept whichever model llama.cpp lists at the start; for trials only")
	flags.StringVar(
		&config.APIKey,
		"backend-api-key",
		"",
		"backend: bearer `token`; FLOORGUARD_BACKEND_API_KEY keeps it out of the process list",
	)
	flags.BoolVar(
		&config.SendPriority,
		"backend-priority",
		false,
		"backend: send priority 0 to 2 by class instead of 0, for vLLM with --scheduling-policy priority",
	)
	flags.StringSliceVar(&config.ExtraFields, "backend-extra-fields", nil,
		"backend: request `fields` to forward besides the built-in list; every tenant can then set them")
	flags.BoolVar(&config.AllowSharedCache, "allow-shared-cache", false, "backend: "+allowSharedCacheUsage)
	flags.DurationVar(
		&config.HealthInterval,
		"health-interval",
		config.HealthInterval,
		"backend: time between health checks",
	)
	flags.DurationVar(&config.ProbeTimeout, "probe-timeout", config.ProbeTimeout,
		"backend: time without progress or an answer to a probe, after which capacity is withdrawn")
	flags.DurationVar(&config.HangTimeout, "hang-timeout", config.HangTimeout,
		"backend: time without progress or an answer to a probe, after which open requests fail")
	flags.DurationVar(&config.LostTimeout, "lost-timeout", config.LostTimeout,
		"backend: time without progress after which a request fails, if the server serves later ones or is withdrawn")
	flags.DurationVar(&config.LoadTimeout, "load-timeout", config.LoadTimeout,
		"backend: longest wait for a server that may be reading a prompt or, within --lost-timeout, loading its model")
	flags.DurationVar(&config.PromptTokenTime, "prompt-token-time", config.PromptTokenTime,
		"backend: extends --probe-timeout and --hang-timeout for each token of a prompt that has no output yet")
	flags.DurationVar(&config.SaturatedStallTimeout, "saturated-stall-timeout", config.SaturatedStallTimeout,
		"backend: silence on every slot after which a unary request that outlasts its token limit fails, for a probe")
}

func addSimulatorFlags(flags *pflag.FlagSet, config *simulator.Config) {
	flags.Float64Var(
		&config.PrefillShare,
		"prefill-share",
		config.PrefillShare,
		"simulator: fraction of --service-time-ms spent on the prompt",
	)
	flags.Float64Var(
		&config.NoiseSigma,
		"noise-sigma",
		config.NoiseSigma,
		"simulator: sigma of each request's lognormal noise",
	)
	flags.Float64Var(
		&config.TailProbability,
		"tail-probability",
		config.TailProbability,
		"simulator: fraction of requests slowed by a Pareto factor",
	)
	flags.Float64Var(
		&config.TailShape,
		"tail-shape",
		config.TailShape,
		"simulator: shape of that Pareto distribution; lower is heavier",
	)
	flags.Float64Var(&config.TailMax, "tail-max", config.TailMax, "simulator: largest Pareto factor")
	flags.Float64Var(
		&config.WorkerSpread,
		"worker-spread",
		config.WorkerSpread,
		"simulator: workers differ in speed by a factor of up to exp(±value)",
	)
	flags.Float64Var(
		&config.PhaseSpread,
		"phase-spread",
		config.PhaseSpread,
		"simulator: a worker's prefill and decode speeds differ oppositely by up to exp(±value)",
	)
	flags.Float64Var(
		&config.Drift,
		"drift",
		config.Drift,
		"simulator: relative amplitude of each worker's periodic change in speed",
	)
	flags.DurationVar(&config.DriftPeriod, "drift-period", config.DriftPeriod, "simulator: period of the drift")
	flags.Float64Var(
		&config.Contention,
		"contention",
		config.Contention,
		"simulator: relative slowdown when every slot is in use",
	)
	flags.DurationVar(
		&config.ChunkInterval,
		"chunk-interval",
		config.ChunkInterval,
		"simulator: minimum time between the writes of a stream",
	)
	flags.BoolVar(
		&config.HideUnaryTokens,
		"hide-unary-tokens",
		config.HideUnaryTokens,
		"simulator: show a unary request's tokens only at its end, like a backend that cannot run it as a stream",
	)
	flags.Uint64Var(&config.Seed, "seed", config.Seed, "simulator: random seed, combined with each worker's name")
}

var batchingUsage = "simulate a batching server with a prefix cache, of this `profile`: " + batching.ListProfiles()

func addBatchingFlags(flags *pflag.FlagSet, config *simulator.BatchingConfig) {
	flags.StringVar(&config.Profile, "batching", "", batchingUsage)
	flags.IntVar(&config.MemoryTokens, "kv-cache-tokens", 0,
		"batching: size of the memory for running sequences and cached prefixes (default: the profile's)")
	flags.IntVar(&config.BlockTokens, "kv-block-tokens", config.BlockTokens,
		"batching: unit of that memory and of the prefix cache; a larger one saves the simulator's memory")
	flags.IntVar(&config.StepTokens, "step-tokens", config.StepTokens, "batching: token budget of a step")
	flags.IntVar(&config.ChunkTokens, "prefill-chunk-tokens", 0,
		"batching: most tokens of one prompt in a step (default: --step-tokens)")
	flags.BoolVar(&config.UsesPriority, "batching-priority", false,
		"batching: admit and preempt by class before arrival, like a server with --backend-priority")
	flags.IntVar(&config.MeanOutputTokens, "mean-output-tokens", config.MeanOutputTokens,
		"batching: mean length at which an output stops, unless max_tokens is less")
}

func parseCancelDelay(text string, hasBackend bool) (time.Duration, error) {
	switch {
	case text == "never":
		return -time.Second, nil
	case text == "" && hasBackend:
		return defaultBackendCancelDelay, nil
	case text == "":
		return 0, nil
	}
	delay, err := time.ParseDuration(text)
	if err != nil || delay < 0 {
		return 0, fmt.Errorf("invalid --cancel-delay %q: expected a duration such as 50ms, or never", text)
	}
	return delay, nil
}

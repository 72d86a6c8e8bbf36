package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/net/codec"
	"github.com/floorguard/floorguard/internal/net/ops"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/tools/pidfile"
)

// pidFileTimeout lets a restarted node wait for its killed predecessor to exit.
const pidFileTimeout = 5 * time.Second

// nodeFlags holds the flags that all node roles share:
//
//	flags := addNodeFlags(command, pki.RoleWorker)
//	command.RunE = flags.wrapRun(func(ctx context.Context, node *nodeEnvironment) error { ... })
type nodeFlags struct {
	role                 pki.Role
	name                 string
	credentialsDirectory string
	opsAddress           string
	pidFile              string
	logLevel             string
	logFormat            string
	maxProcs             int
	// enableFaultInjection lets tests inject faults, and enableProfiling serves CPU and heap profiles.
	// Both are off because the operations address has no authentication. Set the first only in
	// a test cluster, and the second to diagnose a node on a private address (journal/switches.md).
	enableFaultInjection bool
	enableProfiling      bool
}

// nodeEnvironment is what nodeFlags builds for a role.
type nodeEnvironment struct {
	Name        string
	Logger      *slog.Logger
	Credentials *pki.Credentials
	// Versions stops the node if its release is too old for the cluster.
	Versions *transport.VersionTracker
	// Ops is already being served, and stays up until the role's function returns.
	Ops                  *ops.Server
	EnableFaultInjection bool
	// RestartCause is the error of the role's previous call in this process, or nil.
	RestartCause error

	logQueue *logQueue
}

// addNodeFlags adds the shared flags to command and lists it among the node commands.
func addNodeFlags(command *cobra.Command, role pki.Role) *nodeFlags {
	command.GroupID, command.Args = groupNodes, rejectArguments
	node, flags := &nodeFlags{role: role}, command.Flags()
	flags.StringVar(&node.name, "name", "", "node name (default: the name in the certificate)")
	flags.StringVar(
		&node.credentialsDirectory,
		"credentials",
		"",
		"`directory` with ca.pem, cert.pem and key.pem (required)",
	)
	flags.StringVar(&node.opsAddress, "ops-listen", "", "`address` for /healthz, /readyz and /metrics (default: disabled)")
	flags.StringVar(&node.pidFile, "pid-file", "", "`file` that holds the process ID and stays locked while the node runs")
	flags.StringVar(&node.logLevel, "log-level", "info", "debug, info, warn or error")
	flags.StringVar(&node.logFormat, "log-format", "json", "json or text")
	flags.IntVar(&node.maxProcs, "gomaxprocs", 0, "maximum CPU cores that run Go code at once (default: all available)")
	flags.BoolVar(
		&node.enableFaultInjection,
		"enable-fault-injection",
		false,
		"accept unauthenticated PUT /fault and PUT /partitions/ID on the operations address; for tests only",
	)
	flags.BoolVar(&node.enableProfiling, "enable-profiling", false, "serve /debug on the operations address")
	return node
}

// wrapRun returns a cobra RunE function that serves the operations address and calls run. The
// context of run is cancelled on SIGINT or SIGTERM, or if the operations server fails.
func (f *nodeFlags) wrapRun(
	run func(ctx context.Context, node *nodeEnvironment) error,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, _ []string) error {
		node, err := f.buildEnvironment(command.ErrOrStderr())
		if err != nil {
			return err
		}
		defer node.logQueue.flush()
		if f.pidFile != "" {
			lock, err := pidfile.Acquire(f.pidFile, pidFileTimeout)
			if err != nil {
				return err
			}
			defer func() { _ = lock.Close() }()
		}
		slog.SetDefault(node.Logger)
		if f.maxProcs > 0 {
			runtime.GOMAXPROCS(f.maxProcs)
		}

		ctx := command.Context()
		err = f.runRole(ctx, node, run)
		for errors.Is(err, transport.ErrNewEpoch) && (ctx.Err() == nil || isRestartRequired(err)) {
			node.Logger.Warn("node restarting", "reason", err)
			if f.role != pki.RoleWorker {
				node.logQueue.flush()
				return restartProcess(err)
			}
			// An exec would lose the results in memory, and a signal during it would be dropped or end the process.
			node.Ops, node.RestartCause = f.newOpsServer(node.Credentials), err
			err = f.runRole(ctx, node, run)
		}
		if err != nil && !errors.Is(err, transport.ErrNewEpoch) && (ctx.Err() == nil || !errors.Is(err, context.Canceled)) {
			return err
		}
		node.Logger.Info("node stopped")
		return nil
	}
}

// runRole serves the operations address until run returns.
func (f *nodeFlags) runRole(
	ctx context.Context,
	node *nodeEnvironment,
	run func(ctx context.Context, node *nodeEnvironment) error,
) error {
	node.Logger.Info("node starting", "version", getVersion(), "gomaxprocs", runtime.GOMAXPROCS(0))
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	node.Versions = &transport.VersionTracker{NodeName: node.Name, Release: getVersion(), HandleTooOld: stop}
	group, groupContext := errgroup.WithContext(ctx)
	opsContext, stopOps := context.WithCancel(context.WithoutCancel(ctx))
	defer stopOps()
	if f.opsAddress != "" {
		group.Go(func() error { return node.Ops.Serve(opsContext, f.opsAddress) })
	}
	group.Go(func() error {
		defer stopOps()
		return run(groupContext, node)
	})
	err := group.Wait()
	if tooOld, isTooOld := errors.AsType[*codec.TooOldError](context.Cause(ctx)); isTooOld {
		return tooOld
	}
	return err
}

func (f *nodeFlags) buildEnvironment(logOutput io.Writer) (*nodeEnvironment, error) {
	logger, queue, err := newLogger(logOutput, f.logLevel, f.logFormat)
	if err != nil {
		return nil, err
	}
	if f.credentialsDirectory == "" {
		return nil, errors.New(
			"--credentials is required: create the directory with 'floorguard init' or 'floorguard cert issue'",
		)
	}
	credentials, err := pki.Load(f.credentialsDirectory)
	if err != nil {
		return nil, err
	}
	identity := credentials.GetIdentity()
	if identity.Role != f.role {
		return nil, fmt.Errorf(
			"the certificate in %s has role %q, expected %q",
			f.credentialsDirectory,
			identity.Role,
			f.role,
		)
	}
	if f.name != "" {
		identity.Name = f.name
	}
	if err := identity.Validate(); err != nil {
		return nil, err
	}
	return &nodeEnvironment{
		Name:                 identity.Name,
		Logger:               logger.With("role", f.role, "node", identity.Name),
		Credentials:          credentials,
		Ops:                  f.newOpsServer(credentials),
		EnableFaultInjection: f.enableFaultInjection,
		logQueue:             queue,
	}, nil
}

func (f *nodeFlags) newOpsServer(credentials *pki.Credentials) *ops.Server {
	server := ops.New()
	if f.enableProfiling {
		server.EnableProfiling()
	}
	if f.enableFaultInjection {
		server.Mux.HandleFunc("PUT /partitions/{id}", func(_ http.ResponseWriter, request *http.Request) {
			transport.SetPartition(request.PathValue("id"), request.URL.Query()["peer"])
		})
	}
	server.Registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "floorguard_certificate_expiry_timestamp_seconds",
		Help: "Unix time at which the node certificate expires.",
	}, func() float64 { return float64(credentials.GetExpiry().Unix()) }))
	return server
}

func newLogger(output io.Writer, levelName, format string) (logger *slog.Logger, _ *logQueue, _ error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return nil, nil, fmt.Errorf("invalid --log-level %q: expected debug, info, warn or error", levelName)
	}
	queue := &logQueue{output: output, reportDropped: func(lineCount int) {
		logger.Error("log lines were dropped while standard error was blocked", "line_count", lineCount)
	}}
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "json":
		return slog.New(slog.NewJSONHandler(queue, options)), queue, nil
	case "text":
		return slog.New(slog.NewTextHandler(queue, options)), queue, nil
	default:
		return nil, nil, fmt.Errorf("invalid --log-format %q: expected json or text", format)
	}
}

package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/base/heapmemory"
	"github.com/floorguard/floorguard/internal/guard"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/guard/shard"
	"github.com/floorguard/floorguard/internal/net/eventloop"
	"github.com/floorguard/floorguard/internal/net/pki"
)

func init() { registerCommand(newGuardCommand) }

func newGuardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "guard",
		Short: "Run a guard: one replica of the control group and of each of its shards",
		Example: `  floorguard guard --credentials /etc/floorguard/guard-1 --data-dir /var/lib/floorguard \
    --listen :7000 --admin-listen :7001 --peers guard-1:7000,guard-2:7000,guard-3:7000 --learners learner-1:7300`,
	}
	node, flags := addNodeFlags(command, pki.RoleGuard), command.Flags()
	var config guard.Config
	var adminAddress string
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`directory` of the logs, snapshots and request IDs (required)")
	flags.StringVar(
		&config.WatermarkDirectory,
		"watermark-dir",
		"",
		"`directory` on another disk whose files reveal a rollback of --data-dir "+
			"(default: in $XDG_STATE_HOME or ~/.local/state)",
	)
	flags.BoolVar(
		&config.Restored,
		"restored",
		false,
		"declare that --data-dir is an old copy; the replicas catch up before they vote",
	)
	flags.BoolVar(&config.Moved, "moved", false, "declare that --data-dir was copied after this guard's last run")
	flags.StringVar(&config.ListenAddress, "listen", "", "`address` for guards, gateways and workers (required)")
	flags.StringVar(&adminAddress, "admin-listen", "", "`address` of the admin API (required)")
	flags.StringSliceVar(
		&config.Peers,
		"peers",
		nil,
		"guard `addresses` from which a new or wiped guard learns the member list",
	)
	flags.StringSliceVar(&config.Learners, "learners", nil, "learner `addresses` (default: the baseline policy only)")
	flags.DurationVar(
		&config.CoalesceInterval,
		"coalesce-interval",
		guard.DefaultCoalesceInterval,
		"decide in steps this far apart while cores are scarce, to save CPU; 0 disables",
	)
	flags.Duration("learner-budget", 0, "")
	_ = flags.MarkDeprecated("learner-budget", "no request waits for the learner") // The flag exists.
	flags.Uint64Var(
		&config.MinDiskFreeBytes,
		"min-disk-free-bytes",
		1<<28,
		"free space below which best-effort traffic is shed",
	)
	flags.IntVar(
		&config.GenerationSize,
		"request-ids-in-memory",
		shard.DefaultGenerationSize,
		"closed tickets that a shard keeps in memory before it moves them to disk",
	)
	flags.Int64Var(
		&config.SegmentBytes,
		"segment-bytes",
		32<<20,
		"log size at which a segment is sealed; snapshots are at least two segments apart",
	)
	command.RunE = node.wrapRun(func(ctx context.Context, environment *nodeEnvironment) error {
		if config.DataDirectory == "" || config.ListenAddress == "" || adminAddress == "" {
			return errors.New("--data-dir, --listen and --admin-listen are required")
		}
		if config.CoalesceInterval < 0 || config.CoalesceInterval > eventloop.MaxInterval {
			return fmt.Errorf("invalid --coalesce-interval %s: expected 0 to %s", config.CoalesceInterval, eventloop.MaxInterval)
		}
		if config.GenerationSize < 1 || config.GenerationSize > shard.DefaultGenerationSize {
			return errors.New("--request-ids-in-memory must be from 1 to 250000")
		}
		if config.SegmentBytes < 64<<10 || config.SegmentBytes > 64<<20 {
			return errors.New("--segment-bytes must be from 65536 to 67108864")
		}
		config.Name = environment.Name
		config.Credentials, config.Versions = environment.Credentials, environment.Versions
		config.Logger = environment.Logger
		if err := heapmemory.PrepareHeap(ctx); err != nil {
			config.Logger.Warn("the heap has no huge pages, so peers detect a crash later", "error", err)
		}
		return guard.Run(ctx, config, func(ctx context.Context, node *guard.Node) error {
			environment.Ops.SetGatherer(node)
			environment.Ops.SetReadiness(node.CheckReadiness)
			if environment.EnableFaultInjection {
				environment.Ops.HandleFault(func(fault string, _ *http.Request) error { return node.SetFault(fault) })
			}
			return admin.Serve(ctx, adminAddress, environment.Credentials, node)
		})
	})
	return command
}

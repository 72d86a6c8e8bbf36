package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/learner"
	"github.com/floorguard/floorguard/internal/net/pki"
)

func init() { registerCommand(newLearnerCommand) }

func newLearnerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "learner",
		Short: "Run a learner, which proposes admission and placement to the guards",
		Long: `Run a learner, which proposes admission and placement to the guards.

The learner only listens, and accepts only guards; list its address in their --learners.
It trains online on the outcomes that they send. The cluster keeps its promises without it.

--fault makes it misbehave, for tests: mislabel=0.3, promote=0.3, refuse-all, admit-all, hotspot,
slowest, miscalibrate=0.1, stale=5s, delay=500ms, hang or garbage. Append ",period=2s" to alternate
2 s of the fault with 2 s of good behaviour.`,
		Example: "  floorguard learner --credentials learner/credentials --listen :7300 --data-dir " +
			"/var/lib/floorguard/learner",
	}
	var config learner.Config
	flags := command.Flags()
	flags.StringVar(&config.ListenAddress, "listen", "", "`address` on which guards connect (required)")
	flags.StringVar(
		&config.DataDirectory,
		"data-dir",
		"",
		"`directory` for model checkpoints (default: the models start untrained)",
	)
	flags.DurationVar(
		&config.CheckpointInterval,
		"checkpoint-interval",
		learner.DefaultCheckpointInterval,
		"time between checkpoints",
	)
	flags.StringVar(&config.Fault, "fault", "", "initial fault, as `KIND[=VALUE][,period=DURATION]`")
	command.RunE = addNodeFlags(command, pki.RoleLearner).wrapRun(func(ctx context.Context, node *nodeEnvironment) error {
		if config.ListenAddress == "" {
			return errors.New("--listen is required")
		}
		config.Credentials = node.Credentials
		config.Ops = node.Ops
		config.Logger = node.Logger
		config.EnableFaultInjection = node.EnableFaultInjection
		return learner.Run(ctx, config)
	})
	return command
}

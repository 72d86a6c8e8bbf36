package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/guard/admin"
)

const drainPollInterval = 250 * time.Millisecond

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NAME",
		Short: "Withdraw a worker's capacity",
		Long: `Withdraw a worker's capacity and give it no new tickets. Its open tickets finish. The command
refuses to cause a shortfall without --force.`,
		Example: "  floorguard worker drain gpu-17 --wait --timeout 10m",
		Args:    cobra.ExactArgs(1),
	}
	force := command.Flags().Bool("force", false, "drain even if the remaining capacity is below the sum of floors")
	wait := command.Flags().Bool("wait", false, "return only once the worker has no open tickets")
	setAdminRun(command, admin.DefaultTimeout, func(ctx context.Context, client *admin.Client, arguments []string) error {
		if err := client.SetWorkerDrained(ctx, arguments[0], true, *force); err != nil {
			return err
		}
		if *wait {
			if err := waitUntilWorkerIdle(ctx, client, arguments[0]); err != nil {
				return err
			}
		}
		fmt.Fprintf(command.OutOrStdout(), "Drained %s.\n", arguments[0])
		return nil
	})
	return command
}

// waitUntilWorkerIdle trusts a count of tickets only if the leader of every shard has reported it.
func waitUntilWorkerIdle(ctx context.Context, client *admin.Client, name string) error {
	for {
		if !wait.Sleep(ctx, drainPollInterval) {
			return fmt.Errorf("%s is drained, but may still have open tickets: %w", name, context.Cause(ctx))
		}
		status, err := client.GetStatus(ctx)
		if err == nil && !status.Stale && !slices.ContainsFunc(status.Workers, func(worker admin.WorkerStatus) bool {
			return worker.Name == name && (worker.Assigned > 0 || worker.AssignedIncomplete)
		}) {
			return nil
		}
	}
}

func newUndrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "undrain NAME",
		Short:   "Restore a drained worker's capacity",
		Example: "  floorguard worker undrain gpu-17",
		Args:    cobra.ExactArgs(1),
	}
	setAdminRun(command, admin.DefaultTimeout, func(ctx context.Context, client *admin.Client, arguments []string) error {
		if err := client.SetWorkerDrained(ctx, arguments[0], false, false); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Undrained %s.\n", arguments[0])
		return nil
	})
	return command
}

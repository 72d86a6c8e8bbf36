package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/guard/admin"
)

func newShardRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove SHARD",
		Short: "Remove a shard, and keep its records",
		Long: `Move a shard's tenants to the least loaded shards, and take it out of service for good. Its gateways
and workers join other shards. It is refused if those could not decide its floors.

Its bills, audit records and request IDs stay available, in a replica group that decides nothing new.
That group leaves each guard that hosts no other shard, which you can then remove. This copies its
unpruned history at up to 64 MiB/s. It is safe to interrupt and to repeat.`,
		Example: "  floorguard shard remove 2",
		Args:    cobra.ExactArgs(1),
	}
	setAdminRun(command, time.Hour, func(ctx context.Context, client *admin.Client, arguments []string) error {
		shard, err := parseShardID(arguments[0])
		if err != nil {
			return err
		}
		client.OnPending = newProgressPrinter(command)
		idleGuards, err := client.RemoveShard(ctx, shard, func(step string) { command.PrintErrln(step) })
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Removed shard-%d.\n", shard)
		if len(idleGuards) > 0 {
			fmt.Fprintf(command.OutOrStdout(), "These guards host no shard, so 'member remove' can remove them: %s.\n",
				strings.Join(idleGuards, ", "))
		}
		return nil
	})
	return command
}

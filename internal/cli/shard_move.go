package cli

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/guard/admin"
)

func newShardListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List each tenant's shard and load",
		Long: `List each tenant's shard, its floors, and its decisions per second in the last 10 to 20 s.
Former shards still answer for request IDs from before a move.`,
		Example: "  floorguard shard list",
	}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	setStatusRun(command, admin.DefaultTimeout, func(_ context.Context, _ *admin.Client, status *admin.Status) error {
		if status.Stale {
			command.PrintErrln("warning: no guard has contact with a majority; this list is as of",
				status.Time.Format(time.RFC3339))
		}
		if *asJSON {
			return printIndentedJSON(command.OutOrStdout(), status.Placements)
		}
		const header = "TENANT,SHARD,FLOORS/S,DECISIONS/S,FORMER_SHARDS"
		return printColumns(command.OutOrStdout(), header, status.Placements, listPlacementCells)
	})
	return command
}

func listPlacementCells(placement admin.TenantPlacement) []any {
	var rate any = "?"
	if placement.DecisionRPS != nil {
		rate = *placement.DecisionRPS
	}
	formerShards := strings.Trim(fmt.Sprint(placement.FormerShards), "[]")
	return []any{placement.Tenant, placement.Shard, placement.FloorRPS, rate, formerShards}
}

func parseShardID(text string) (int, error) {
	shard, err := strconv.Atoi(strings.TrimPrefix(text, "shard-"))
	if err != nil {
		return 0, fmt.Errorf("SHARD must be a number or shard-NUMBER, got %q", text)
	}
	return shard, nil
}

func newShardMoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "move TENANT SHARD",
		Short: "Move a tenant to another shard",
		Long: `Move a tenant to another shard while it is served. Its open tickets finish on the former shard.

Until request_id_retention has passed, a request whose Idempotency-Key is not a UUIDv7 or ULID
first asks the former shard, and so needs it to be available. With a token floor or a
max_concurrency, every request does so for request_timeout, and at least 10 minutes.`,
		Example: "  floorguard shard move acme 2",
		Args:    cobra.ExactArgs(2),
	}
	setAdminRun(command, time.Minute, func(ctx context.Context, client *admin.Client, arguments []string) error {
		shard, err := parseShardID(arguments[1])
		if err != nil {
			return err
		}
		client.OnPending = newProgressPrinter(command)
		if err := client.MoveTenant(ctx, arguments[0], shard); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Tenant %q is on shard-%d.\n", arguments[0], shard)
		return nil
	})
	return command
}

func newShardRebalanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rebalance",
		Short: "Move tenants until the shards have about equal loads",
		Long: `Move tenants, one at a time, until the shards' loads differ by at most a fifth of their mean, or no
move would help. A tenant's load is the sum of its floors, or its rate in the last 10 to 20 s if that
is higher, so run this under typical traffic. It is safe to interrupt and to repeat.`,
		Example: "  floorguard shard rebalance --dry-run\n  floorguard shard add && floorguard shard rebalance",
	}
	dryRun := command.Flags().Bool("dry-run", false, "print the moves without making them")
	asJSON := command.Flags().Bool("json", false, "print JSON")
	maxMoveCount := command.Flags().Uint16("max-moves", 100, "move at most this many tenants")
	setStatusRun(command, 10*time.Minute, func(ctx context.Context, client *admin.Client, status *admin.Status) error {
		plan, err := admin.PlanRebalance(status, int(*maxMoveCount))
		if err != nil {
			return err
		}
		if *asJSON {
			err = printIndentedJSON(command.OutOrStdout(), plan)
		} else {
			err = printRebalancePlan(command.OutOrStdout(), plan)
		}
		if err != nil || len(plan.Moves) == 0 {
			return err
		}
		if *dryRun {
			command.PrintErrln("Dry run: no tenant was moved.")
			return nil
		}
		client.OnPending = newProgressPrinter(command)
		for index, move := range plan.Moves {
			if err := client.MoveTenant(ctx, move.Tenant, move.To); err != nil {
				return fmt.Errorf("move %d of %d, of tenant %q: %w", index+1, len(plan.Moves), move.Tenant, err)
			}
			command.PrintErrf("Tenant %q is on shard-%d (%d of %d).\n", move.Tenant, move.To, index+1, len(plan.Moves))
		}
		return nil
	})
	return command
}

func printRebalancePlan(output io.Writer, plan *admin.RebalancePlan) error {
	shards := make([]int, len(plan.LoadsBefore))
	for index := range shards {
		shards[index] = index
	}
	err := printColumns(output, "SHARD,LOAD_BEFORE/S,LOAD_AFTER/S", shards, func(shard int) []any {
		return []any{shard, plan.LoadsBefore[shard], plan.LoadsAfter[shard]}
	})
	if err != nil {
		return err
	}
	if len(plan.Moves) == 0 {
		fmt.Fprintln(output, "\nNo tenant to move.")
	}
	return printSection(output, "TENANT,FROM,TO,LOAD/S", plan.Moves, func(move admin.PlannedMove) []any {
		return []any{move.Tenant, move.From, move.To, move.LoadRPS}
	})
}

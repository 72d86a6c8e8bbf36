package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/guard/admin"
)

func init() {
	registerCommand(func() *cobra.Command {
		return newParentCommand(
			"shard",
			"Add and remove shards, and move tenants between them",
			newShardListCommand(),
			newShardAddCommand(),
			newShardRemoveCommand(),
			newShardMoveCommand(),
			newShardRebalanceCommand(),
		)
	})
}

func newShardAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add",
		Short: "Add a shard",
		Long: `Create a shard and wait until it has a leader. A new tenant goes to the shard with the lowest sum of
floors or, without a contract, to the least loaded. Existing tenants stay on theirs
until 'shard move' or 'shard rebalance'.
While a shard is still being created, the command finishes that one, unless --replicas differs.`,
		Example: "  floorguard shard add\n  floorguard shard add --replicas guard-4,guard-5,guard-6",
	}
	replicas := command.Flags().
		StringSlice("replicas", nil, "`guards` that host it, the preferred leader first (default: "+
			"the least loaded, over all zones)")
	setStatusRun(command, time.Minute, func(ctx context.Context, client *admin.Client, status *admin.Status) error {
		client.OnPending = newProgressPrinter(command)
		id, err := chooseAddedShardID(status.Shards, *replicas)
		if err != nil {
			return err
		}
		shard, err := client.AddShard(ctx, admin.ShardPlacement{ID: id, Replicas: *replicas})
		if err != nil && ctx.Err() != nil {
			return fmt.Errorf("%w; shard-%d may still be created, and a repeated command then adds another", err, id)
		} else if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Added shard-%d on %v.\n", shard.ID, shard.Replicas)
		return nil
	})
	return command
}

// chooseAddedShardID returns the ID of a shard that is being created and matches replicas, or else the next unused ID.
func chooseAddedShardID(shards []admin.ShardStatus, replicas []string) (int, error) {
	for _, shard := range slices.Backward(shards) {
		if len(shard.PendingReplicas) > 0 && (len(replicas) == 0 || slices.Equal(replicas, shard.PendingReplicas)) {
			return shard.ID, nil
		}
	}
	if id := len(shards) - 1; id > 0 && mayAwaitFirstLeader(&shards[id]) && matchesReplicas(&shards[id], replicas) {
		return 0, fmt.Errorf("no shard was added: shard-%d, the last one added, has no known leader, so this command "+
			"may repeat its addition; to add another shard, name other guards in --replicas", id)
	}
	return len(shards), nil
}

// mayAwaitFirstLeader reports whether shard is created, but no replica shows that it ever had a leader.
// Before its first election, a shard's log has only its bootstrap entry.
func mayAwaitFirstLeader(shard *admin.ShardStatus) bool {
	return len(shard.PendingReplicas) == 0 && shard.Leader == "" && shard.Commit <= 1
}

// matchesReplicas reports whether names is empty, or lists exactly the replicas of shard, in any order.
func matchesReplicas(shard *admin.ShardStatus, names []string) bool {
	isUnlisted := func(replica admin.ReplicaStatus) bool { return !slices.Contains(names, replica.Name) }
	return len(names) == 0 || len(names) == len(shard.Replicas) && !slices.ContainsFunc(shard.Replicas, isUnlisted)
}

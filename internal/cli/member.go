package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/guard/admin"
)

func init() {
	registerCommand(func() *cobra.Command {
		return newParentCommand(
			"member",
			"List, add and remove guards",
			newMemberListCommand(),
			newMemberAddCommand(),
			newMemberRemoveCommand(),
		)
	})
}

const (
	memberAddTimeout    = 30 * time.Minute // includes starting the guard and copying snapshots
	memberRemoveTimeout = time.Minute
)

func newMemberListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the guards and the groups in which they vote",
		Example: "  floorguard member list",
	}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	setStatusRun(command, admin.DefaultTimeout, func(_ context.Context, _ *admin.Client, status *admin.Status) error {
		if status.Stale {
			command.PrintErrln("warning:", status.Problems[0])
		}
		if *asJSON {
			return printIndentedJSON(command.OutOrStdout(), map[string]any{"stale": status.Stale, "members": status.Members})
		}
		return printColumns(
			command.OutOrStdout(),
			"NAME,ADDRESS,ADMIN,ZONE,CONTROL REPLICA,VOTES IN",
			status.Members,
			func(member admin.Member) []any {
				index := slices.IndexFunc(
					status.Control.Replicas,
					func(replica admin.ReplicaStatus) bool { return replica.Name == member.Name },
				)
				return []any{
					member.Name,
					member.Address,
					member.AdminAddress,
					member.Zone,
					status.Control.Replicas[index].State,
					strings.Join(member.Groups, ","),
				}
			},
		)
	})
	return command
}

func newMemberAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add " + guardSyntax,
		Short: "Add a guard, or give an existing one more replicas",
		Long: `Register a guard and wait until it votes. Start the guard before or while this command runs, with
credentials from 'cert issue', an empty --data-dir and --peers. It joins one group at a time, and
votes only once it has the log, the request IDs and the audit history. If the command is interrupted, run it again.

The admin port defaults to PORT+1. For a guard that is already a member, NAME alone is enough,
and its addresses with zone=ZONE set its zone.`,
		Example: `  floorguard member add guard-4=guard-4.internal:7000,zone=a
  floorguard member add guard-5=guard-5.internal:7000 --groups none
  floorguard member add guard-5 --groups shard-1`,
		Args: cobra.ExactArgs(1),
	}
	groups := command.Flags().
		StringSlice("groups", nil, "`groups` in which it votes: control, shard-N, or none (default: "+
			"those in which all other guards vote)")
	setAdminRun(
		command,
		memberAddTimeout,
		func(ctx context.Context, client *admin.Client, arguments []string) (err error) {
			member := admin.Member{Name: arguments[0]}
			if strings.Contains(arguments[0], "=") {
				if member, err = parseGuard(arguments[0]); err != nil {
					return err
				}
			}
			member.Groups = slices.DeleteFunc(*groups, func(group string) bool { return group == "none" })
			client.OnPending = newProgressPrinter(command)
			added, err := client.AddMember(ctx, member)
			if err != nil {
				return err
			}
			fmt.Fprintf(
				command.OutOrStdout(),
				"%s is a member and votes in %v. Its admin URL, for cluster.json, is https://%s.\n",
				added.Name,
				added.Groups,
				added.AdminAddress,
			)
			return nil
		},
	)
	return command
}

func newMemberRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a guard, or some of its replicas",
		Long: `Remove a guard from one group at a time. First add a replacement to each group in which it votes.
A step that would leave a group without a quorum of live voters is refused, and each step waits until
a quorum has all data. The guard may be running or dead. If the command is interrupted, run it again.`,
		Example: "  floorguard member remove guard-2\n  floorguard member remove guard-1 --groups shard-1",
		Args:    cobra.ExactArgs(1),
	}
	groups := command.Flags().
		StringSlice("groups", nil, "leave only these `shards`, as shard-N (default: leave the cluster)")
	allowFewerVoters := command.Flags().
		Bool("allow-fewer-voters", false, "remove a voter without a replacement, so that its groups tolerate fewer failures")
	setAdminRun(command, memberRemoveTimeout, func(ctx context.Context, client *admin.Client, arguments []string) error {
		client.OnPending = newProgressPrinter(command)
		if err := client.RemoveMember(ctx, arguments[0], *groups, *allowFewerVoters); err != nil {
			return err
		}
		if len(*groups) > 0 {
			fmt.Fprintf(command.OutOrStdout(), "Removed %s from %v.\n", arguments[0], *groups)
		} else {
			fmt.Fprintf(command.OutOrStdout(), "Removed %s from the cluster. Stop its process, and replace it in cluster.json "+
				"and, for their next start, in the --guards of gateways and workers.\n", arguments[0])
		}
		return nil
	})
	return command
}

// newProgressPrinter returns a function that prints why an operation is pending, at most once in
// progressInterval.
func newProgressPrinter(command *cobra.Command) func(reason string) {
	printed := time.Now()
	return func(reason string) {
		if time.Since(printed) >= progressInterval {
			printed = time.Now()
			command.PrintErrln("waiting:", strings.ReplaceAll(reason, "\n", ": "))
		}
	}
}

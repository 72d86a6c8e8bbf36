package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/guard/admin"
)

func init() {
	registerCommand(func() *cobra.Command {
		return newParentCommand("upgrade", "Show the nodes' releases, and finalize a rolling upgrade",
			newUpgradeStatusCommand(), newUpgradeFinalizeCommand())
	})
}

func newUpgradeStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the cluster version and each node's release",
		Long: `Show the cluster version, which selects the formats that all nodes write, and the release of every
guard and of every connected gateway and worker. Learners work with every version, and are not listed.`,
		Example: "  floorguard upgrade status",
	}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	setAdminRun(command, admin.DefaultTimeout, func(ctx context.Context, client *admin.Client, _ []string) error {
		status, err := client.GetUpgradeStatus(ctx)
		if err != nil {
			return err
		} else if *asJSON {
			return printIndentedJSON(command.OutOrStdout(), status)
		}
		return printUpgradeStatus(command.OutOrStdout(), status)
	})
	return command
}

func printUpgradeStatus(output io.Writer, status *admin.UpgradeStatus) error {
	fmt.Fprintf(output, "Cluster version: %d\n\n", status.ClusterVersion)
	err := printColumns(output, "ROLE,RELEASE,NEWEST_VERSION,COUNT,NAMES", status.Releases,
		func(row admin.ReleaseNodes) []any {
			return []any{row.Role, row.Release, row.NewestVersion, len(row.Names), row.FormatNames()}
		})
	switch {
	case len(status.Blockers) > 0:
		fmt.Fprintln(output, "\nNot ready to finalize:")
		for _, blocker := range status.Blockers {
			fmt.Fprintln(output, "-", escapeControlCharacters(blocker))
		}
	case status.CommonVersion > status.ClusterVersion:
		fmt.Fprintf(output, "\nReady to finalize version %d. Until then, any node can roll back.\n", status.CommonVersion)
	default:
		fmt.Fprintln(output, "\nNothing to finalize: no node supports a higher version.")
	}
	return err
}

func newUpgradeFinalizeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finalize",
		Short: "Raise the cluster version, which ends the possibility of a rollback",
		Long: `Raise the cluster version to the highest that the nodes support. It is refused unless every guard
answers, and every guard and connected gateway and worker supports that version. It pauses no request.

This cannot be undone, except by restoring an earlier backup. Afterwards, a node whose release lacks
the version exits at its start. It is safe to repeat.`,
		Example: "  floorguard upgrade finalize",
	}
	setAdminRun(command, admin.DefaultTimeout, func(ctx context.Context, client *admin.Client, _ []string) error {
		status, err := client.FinalizeUpgrade(ctx)
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "The cluster version is %d.\n", status.ClusterVersion)
		}
		return err
	})
	return command
}

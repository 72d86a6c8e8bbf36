package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/guard/admin"
)

func newRetireCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retire NAME...",
		Short: "Declare that silent gateways no longer run",
		Long: `Declare that gateways which stopped without an orderly shutdown no longer run. Until then,
every count is incomplete, since they may be cut off and refusing requests. The windows from a
gateway's last counts to --stopped-at stay incomplete. A gateway that still sends counts is
refused, and one that returns registers again.`,
		Example: `  floorguard gateway retire gateway-7d9f-x2k --stopped-at 2027-01-08T09:05
  floorguard gateway retire --all`,
		Args: cobra.ArbitraryArgs,
	}
	var body admin.RetireRequest
	command.Flags().BoolVar(&body.All, "all", false, "retire every silent gateway")
	command.Flags().Var(timeValue{&body.StoppedAt}, "stopped-at", "a UTC time by which they had stopped (default: now)")
	setAdminRun(command, admin.DefaultTimeout, func(ctx context.Context, client *admin.Client, arguments []string) error {
		body.Names = arguments
		result, err := client.RetireGateways(ctx, body)
		if err != nil {
			return err
		}
		for _, name := range result.Retired {
			fmt.Fprintf(command.OutOrStdout(), "Retired %s.\n", name)
		}
		if len(result.Retired) == 0 {
			fmt.Fprintln(command.OutOrStdout(), "No gateway needed to be retired.")
		}
		return nil
	})
	return command
}

package cli

import (
	"context"
	"fmt"
	"net"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/ops"
)

func init() { registerCommand(newDashboardCommand) }

func newDashboardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve the dashboard on loopback and print a link to it",
		Long: `Serve the dashboard on loopback and print a link that contains the admin token.

Every guard also serves the dashboard on its admin address, to a browser that trusts the
cluster's CA. This command needs no such setup, and moves to another guard when one fails.`,
		Example: "  floorguard dashboard\n" +
			"  FLOORGUARD_TOKEN=$READ_ONLY_TOKEN floorguard dashboard --cluster cluster/cluster.json --port 7080",
		GroupID: groupOperator,
		Args:    rejectArguments,
	}
	cluster := addClusterFlags(command)
	port := command.Flags().Uint16("port", 0, "loopback port (default: a free one)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		file, err := cluster.loadFile()
		if err != nil {
			return err
		}
		return serveDashboard(command.Context(), file, *port, func(link string) {
			fmt.Fprintf(command.OutOrStdout(), "%s\n\nPress Ctrl-C to stop.\n", link)
		})
	}
	return command
}

// serveDashboard serves the dashboard on a loopback port until ctx is cancelled, and calls printLink
// once it listens. The token is in the link's fragment, which a browser does not send.
func serveDashboard(ctx context.Context, file *clusterfile.File, port uint16, printLink func(string)) error {
	client, err := admin.NewClientFromFile(file)
	if err != nil {
		return err
	}
	defer client.Close()
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
	if err != nil {
		return fmt.Errorf("dashboard: %w", err)
	}
	printLink(fmt.Sprintf("http://%s/#token=%s", listener.Addr(), url.QueryEscape(file.AdminToken)))
	return ops.ServeHTTP(ctx, listener, client.NewDashboardProxy())
}

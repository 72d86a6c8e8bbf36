package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/cli/steering"
	"github.com/floorguard/floorguard/internal/guard/admin"
)

func init() {
	registerCommand(func() *cobra.Command {
		return newParentCommand("cell", "Show the cells, and steer tenants to their gateways",
			newCellListCommand(), newCellHAProxyCommand())
	})
}

func newCellListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List each cell's guards and gateways",
		Long:    "List each cell's guards and gateways. With --json, also list its tenants and the hashes of their API keys.",
		Example: "  floorguard cell list",
	}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	setAdminRun(command, admin.DefaultTimeout, func(ctx context.Context, client *admin.Client, _ []string) error {
		cells, err := client.ListCells(ctx)
		if err != nil {
			return err
		} else if *asJSON {
			return printIndentedJSON(command.OutOrStdout(), cells)
		}
		return printColumns(command.OutOrStdout(), "CELL,TENANTS,GUARDS,GATEWAYS", cells, func(cell admin.Cell) []any {
			return []any{cell.ID, len(cell.Tenants), strings.Join(cell.Guards, " "), strings.Join(cell.Gateways, " ")}
		})
	})
	return command
}

func newCellHAProxyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "haproxy CONFIG",
		Short: "Write the files with which HAProxy steers tenants to their cells",
		Long: `Write cells.cfg and cells.map beside CONFIG, which is your copy of deploy/haproxy/floorguard.cfg.
Its servers must have the gateways' names. Repeat this, and reload HAProxy, after changes of keys, tenants,
gateways or shards. Until then the affected requests are served through other cells.`,
		Example: `  floorguard cell haproxy /etc/haproxy/floorguard.cfg
  FLOORGUARD_CELL_MAP=/etc/haproxy/cells.map haproxy -f /etc/haproxy/floorguard.cfg -f /etc/haproxy/cells.cfg`,
		Args: cobra.ExactArgs(1),
	}
	setAdminRun(command, admin.DefaultTimeout, func(ctx context.Context, client *admin.Client, arguments []string) error {
		config, err := os.ReadFile(arguments[0])
		if err != nil {
			return err
		}
		cells, err := client.ListCells(ctx)
		if err != nil {
			return err
		}
		directory := filepath.Dir(arguments[0])
		missingGateways, err := steering.WriteHAProxyFiles(directory, string(config), cells)
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		if len(missingGateways) > 0 {
			command.PrintErrf("warning: %s has no server for %s\n", arguments[0], strings.Join(missingGateways, ", "))
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote %s and %s in %s.\n",
			steering.BackendsFileName, steering.MapFileName, directory)
		return nil
	})
	return command
}

package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/guard/admin"
)

func newCertRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke --name NAME",
		Short: "Revoke every certificate of a name",
		Long: `Revoke the certificates that were issued for NAME until now, by this machine's clock. Within 2 s every
node closes its connections to them, and refuses new ones. A later 'cert issue' for NAME is valid.

NAME is that of 'cert issue', which can differ from a node's --name. Every node that shares the
certificate is cut off, and its open requests fail.`,
		Example: "  floorguard cert revoke --name gpu-17",
	}
	name := command.Flags().String("name", "", "`name` in the certificate (required)")
	// On a node's machine, the variable names that node.
	command.Flags().Lookup("name").Annotations = map[string][]string{noVariableAnnotation: nil}
	setAdminRun(command, admin.DefaultTimeout, func(ctx context.Context, client *admin.Client, _ []string) error {
		if *name == "" {
			return errors.New("--name is required")
		}
		result, err := client.RevokeCertificates(ctx, admin.Revocation{Name: *name, IssuedUntil: time.Now()})
		if err != nil {
			return err
		}
		if !result.WasConnected {
			command.PrintErrf("warning: no guard had a connection to a certificate named %q. "+
				"A running node may use another, such as the shared one of its role from 'init'\n", *name)
		}
		fmt.Fprintf(command.OutOrStdout(), "Revoked the certificates of %s that were issued until %s.\n",
			*name, result.IssuedUntil.UTC().Format(time.RFC3339))
		return nil
	})
	return command
}

func newCertRevocationsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "revocations",
		Short:   "List the revoked names",
		Example: "  floorguard cert revocations --json",
	}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	setAdminRun(command, admin.DefaultTimeout, func(ctx context.Context, client *admin.Client, _ []string) error {
		revocations, err := client.ListRevocations(ctx)
		if err != nil {
			return err
		} else if *asJSON {
			return printIndentedJSON(command.OutOrStdout(), revocations)
		}
		return printColumns(command.OutOrStdout(), "NAME,ISSUED_UNTIL", revocations, func(row admin.Revocation) []any {
			return []any{row.Name, row.IssuedUntil.Format(time.RFC3339)}
		})
	})
	return command
}

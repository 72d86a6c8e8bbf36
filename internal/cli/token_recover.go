package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/transport"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

func newTokenRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover --credentials DIR",
		Short: "Create an admin token after a restore",
		Long: `Create an admin token and print it on standard output. It needs a guard's credentials instead of
a token, and works only from a restore until 'restore acknowledge'.`,
		Example: "  export FLOORGUARD_TOKEN=$(floorguard token recover --credentials cluster/guard-1/credentials)",
		Args:    rejectArguments,
	}
	cluster, flags := addClusterFlags(command), command.Flags()
	directory := flags.String("credentials", "", "a guard's credentials `directory` (required)")
	addresses := flags.StringSlice("guards", nil, "guards' node `addresses`, instead of those in the cluster file")
	timeout := flags.Duration("timeout", admin.DefaultTimeout, "time limit of the command, including retries")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *directory == "" {
			return errors.New("--credentials is required")
		}
		cluster.token = admin.GenerateSecret(admin.AdminTokens)
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		if err := registerToken(ctx, cluster, *directory, *addresses); err != nil {
			return err
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), cluster.token)
		return err
	}
	return command
}

// registerToken sends the hash of cluster.token to the control leader, and verifies that the token works.
func registerToken(ctx context.Context, cluster *clusterFlags, credentialsDirectory string, addresses []string) error {
	credentials, err := pki.Load(credentialsDirectory)
	if err != nil {
		return err
	}
	if role := credentials.GetIdentity().Role; role != pki.RoleGuard {
		return fmt.Errorf("--credentials has role %q, expected %q", role, pki.RoleGuard)
	}
	client, file, err := cluster.newClient()
	if err != nil {
		return err
	}
	defer client.Close()
	if len(addresses) == 0 {
		for _, node := range file.ListNodes(pki.RoleGuard) {
			addresses = append(addresses, node.Address)
		}
	}
	if slices.Contains(addresses, "") {
		return errors.New("--guards is required unless the cluster file has each guard's address")
	}
	endpoint := &transport.Endpoint{Credentials: credentials, Logger: slog.New(slog.DiscardHandler)}
	hash := catalog.HashSecret([]byte(cluster.token))
	if err := endpoint.CallAny(ctx, addresses, pki.RoleGuard, transport.LabelTokenRecovery, &hash); err != nil {
		return fmt.Errorf("no control leader answered within --timeout: %w", err)
	}
	_, err = client.ListKeys(ctx, admin.AdminTokens)
	if failure, isAnswer := errors.AsType[*admin.Error](err); isAnswer && failure.StatusCode == http.StatusUnauthorized {
		return fmt.Errorf("no token was created: either no restore has suspended the admin tokens, or %q is not a member",
			credentials.GetIdentity().Name)
	}
	return err
}

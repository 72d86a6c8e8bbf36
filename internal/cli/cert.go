package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/cli/provision"
	"github.com/floorguard/floorguard/internal/net/pki"
)

func init() {
	registerCommand(func() *cobra.Command {
		return newParentCommand("cert", "Issue and revoke node certificates",
			newCertIssueCommand(), newCertRevokeCommand(), newCertRevocationsCommand())
	})
}

func newCertIssueCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "issue --role ROLE --name NAME",
		Short: "Issue or renew a node's credentials",
		Long: `Write ca.pem, cert.pem and key.pem for one node. It needs the CA key that 'init' created, and
contacts no node. A running node uses replaced files without a restart or a new connection.`,
		Example: `  floorguard cert issue --cluster cluster/cluster.json --role guard --name guard-4
  floorguard cert issue --ca-dir cluster/authority --role worker --name gpu-17 --worker-names gpu-17 --models llama`,
		Args: rejectArguments,
	}
	flags := command.Flags()
	role := flags.String("role", "", "guard, gateway, worker, learner or operator (required)")
	name := flags.String("name", "", "node name (required)")
	clusterPath := flags.String("cluster", defaultClusterFile, "cluster.json `file`, whose ca_file locates the authority")
	authorityDirectory := flags.String("ca-dir", "", "`directory` with ca.pem and ca-key.pem, instead of --cluster")
	outputDirectory := flags.String(
		"output-dir",
		"",
		"`directory` to write (default: NAME/credentials, beside the authority's directory)",
	)
	validity := flags.Duration("validity", pki.DefaultValidity, "lifetime of the certificate")
	hosts := flags.StringSlice(
		"hosts",
		nil,
		"DNS `names` or IP addresses, for clients such as curl; nodes verify only the role "+
			"(default: those of the certificate that is renewed)",
	)
	var limits pki.Limits
	flags.StringSliceVar(&limits.WorkerNames, "worker-names", nil,
		"the only `names`, or patterns such as 'gpu-17-*', that a worker may have (default: as before, or any)")
	flags.StringSliceVar(&limits.Models, "models", nil,
		"the only `models` that a worker may serve (default: as before, or any)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *role == "" || *name == "" {
			return errors.New("--role and --name are required")
		}
		if *authorityDirectory == "" {
			file, err := clusterfile.Read(*clusterPath)
			if err != nil {
				return fmt.Errorf("%w; pass --cluster or --ca-dir", err)
			}
			*authorityDirectory = filepath.Dir(file.CAFile)
		}
		authority, err := pki.LoadAuthority(*authorityDirectory)
		if err != nil {
			return err
		}
		identity := pki.Identity{Role: pki.Role(*role), Name: *name}
		defaultDirectory := filepath.Join(*authorityDirectory, "..", *name, provision.CredentialsDirectoryName)
		directory := cmp.Or(*outputDirectory, defaultDirectory)
		if existing, err := pki.Load(directory); err == nil && existing.GetIdentity() != identity {
			return fmt.Errorf(
				"%s holds the credentials of %s %q: choose another --output-dir",
				directory,
				existing.GetIdentity().Role,
				existing.GetIdentity().Name,
			)
		}
		renewedHosts, renewedLimits, err := readRenewedScope(directory, defaultDirectory)
		if !flags.Changed("hosts") {
			if *hosts = renewedHosts; err != nil {
				return fmt.Errorf("%w; pass --hosts", err)
			}
		}
		if !flags.Changed("worker-names") {
			limits.WorkerNames = renewedLimits.WorkerNames
		}
		if !flags.Changed("models") {
			limits.Models = renewedLimits.Models
		}
		if len(*hosts) == 0 && identity.Role == pki.RoleGuard {
			command.PrintErrln("warning: without --hosts, curl and browsers refuse this guard's admin address")
		}
		if err := authority.IssueLimited(directory, identity, limits, *validity, *hosts...); err != nil {
			return err
		}
		fmt.Fprintf(
			command.OutOrStdout(),
			"Wrote the credentials of %s %s to %s, valid until %s.\n",
			*role,
			*name,
			directory,
			time.Now().Add(*validity).UTC().Format(time.RFC3339),
		)
		if !limits.IsEmpty() {
			fmt.Fprintf(command.OutOrStdout(), "It permits the worker names %s and the models %s.\n",
				cmp.Or(strings.Join(limits.WorkerNames, ","), "*"), cmp.Or(strings.Join(limits.Models, ","), "*"))
		}
		return nil
	}
	return command
}

// readRenewedScope returns the hosts and limits of the certificate in the first of directories that has one.
func readRenewedScope(directories ...string) ([]string, pki.Limits, error) {
	for _, directory := range directories {
		if hosts, limits, err := pki.ReadScope(directory); !errors.Is(err, fs.ErrNotExist) {
			return hosts, limits, err
		}
	}
	return nil, pki.Limits{}, nil
}

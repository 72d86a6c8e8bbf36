package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/cli/provision"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
)

func init() { registerCommand(newInitCommand) }

// guardSyntax is the form in which init and 'member add' take a guard.
const guardSyntax = "NAME=HOST:PORT[,admin=HOST:PORT][,zone=ZONE]"

// sharedCredentialRoles are the roles whose nodes may share one certificate and differ by --name.
var sharedCredentialRoles = []pki.Role{pki.RoleGateway, pki.RoleWorker, pki.RoleLearner}

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init --dir DIR --guard NAME=HOST:PORT ...",
		Short: "Create a cluster's certificates, admin token and first data directories",
		Long: `Create a cluster's ID, certificate authority, node credentials, admin token, and the data
directory of each first guard. It contacts no node, and refuses a directory that is not empty.

Move each guard's directory to its machine, and use it once: a guard that later loses its disk
starts on an empty directory and catches up from its peers.`,
		Example: `  floorguard init --dir cluster \
    --guard guard-1=guard-1.internal:7000,zone=a \
    --guard guard-2=guard-2.internal:7000,zone=b \
    --guard guard-3=guard-3.internal:7000,zone=c`,
		GroupID: groupOperator,
		Args:    rejectArguments,
	}
	var spec provision.Spec
	flags := command.Flags()
	directory := flags.String("dir", "", "new or empty `directory` for the files (required)")
	guards := flags.StringArray(
		"guard",
		nil,
		"a first guard, as `"+guardSyntax+"`; the admin port defaults to PORT+1 (repeatable, required)",
	)
	flags.IntVar(&spec.Shards, "shards", 1, "number of shards")
	flags.IntVar(&spec.Replicas, "replicas", 0,
		"voters in each group (default 3, or 5 with exactly 5 guards); required with fewer than 3 guards")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *directory == "" || len(*guards) == 0 {
			return errors.New("--dir and --guard are required (see 'floorguard init --help')")
		}
		for _, text := range *guards {
			member, err := parseGuard(text)
			if err != nil {
				return err
			}
			spec.Guards = append(spec.Guards, member)
		}
		if count := len(spec.Guards); count < 3 && spec.Replicas == 0 && slices.ContainsFunc(spec.Guards, isOffLoopback) {
			return fmt.Errorf("a cluster of %d guards stops or loses its data when one disk fails: "+
				"give at least 3, or accept that with --replicas %[1]d", count)
		}
		if err := createClusterDirectory(*directory, spec); err != nil {
			return err
		}
		printInitSummary(command.OutOrStdout(), *directory, spec)
		return nil
	}
	return command
}

// isOffLoopback reports whether other machines can reach member. A cluster on loopback has one machine at any size.
func isOffLoopback(member admin.Member) bool {
	host, _, _ := net.SplitHostPort(member.Address) // parseGuard has checked it.
	return host != "localhost" && !net.ParseIP(host).IsLoopback()
}

// parseGuard parses guardSyntax.
func parseGuard(text string) (member admin.Member, err error) {
	parts := strings.Split(text, ",")
	member.Name, member.Address, _ = strings.Cut(parts[0], "=")
	host, portText, splitErr := net.SplitHostPort(member.Address)
	port, portErr := strconv.Atoi(portText)
	if splitErr != nil || portErr != nil {
		return member, fmt.Errorf("invalid guard %q: expected %s", text, guardSyntax)
	}
	member.AdminAddress = net.JoinHostPort(host, strconv.Itoa(port+1))
	for _, option := range parts[1:] {
		switch key, value, _ := strings.Cut(option, "="); key {
		case "admin":
			member.AdminAddress = value
		case "zone":
			member.Zone = value
		default:
			return member, fmt.Errorf("invalid guard %q: unknown option %q, expected %s", text, key, guardSyntax)
		}
	}
	return member, member.Validate()
}

func createClusterDirectory(directory string, spec provision.Spec) error {
	if entries, err := os.ReadDir(directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if len(entries) > 0 {
		return fmt.Errorf("%s is not empty: a cluster is created once, in a new directory", directory)
	}
	for _, member := range spec.Guards {
		if slices.Contains(sharedCredentialRoles, pki.Role(member.Name)) {
			return fmt.Errorf("the guard name %q is reserved", member.Name)
		}
	}
	authority, file, err := provision.Create(directory, spec)
	if err != nil {
		return err
	}
	for _, role := range sharedCredentialRoles {
		credentialsDirectory := filepath.Join(directory, string(role), provision.CredentialsDirectoryName)
		if err := authority.Issue(
			credentialsDirectory,
			pki.Identity{Role: role, Name: string(role)},
			pki.DefaultValidity,
		); err != nil {
			return err
		}
	}
	return file.Write(filepath.Join(directory, clusterfile.FileName))
}

func printInitSummary(output io.Writer, directory string, spec provision.Spec) {
	formatPath := func(elements ...string) string {
		return quoteForShell(filepath.Join(directory, filepath.Join(elements...)))
	}
	var addresses []string
	for _, member := range spec.Guards {
		addresses = append(addresses, member.Address)
	}
	peers := quoteForShell(strings.Join(addresses, ","))
	fmt.Fprintf(
		output,
		"Created the cluster. Keep %s (the admin token) and %s (the CA key) private.\n\n"+
			"Each guard keeps watermarks in ~/.local/state, which reveal a rollback of its --data-dir. If that is on\n"+
			"the same disk, or does not outlast a restart, add --watermark-dir.\n\n"+
			"Start the nodes, each with its own directory:\n\n",
		formatPath(clusterfile.FileName),
		formatPath(provision.AuthorityDirectoryName),
	)
	for _, member := range spec.Guards {
		fmt.Fprintf(
			output,
			"floorguard guard --credentials %s --data-dir %s --listen %s --admin-listen %s --peers %s --learners "+
				"LEARNER_HOST:7300\n",
			formatPath(member.Name, provision.CredentialsDirectoryName),
			formatPath(member.Name, provision.DataDirectoryName),
			quoteForShell(member.Address),
			quoteForShell(member.AdminAddress),
			peers,
		)
	}
	fmt.Fprintf(output, `floorguard learner --credentials %s --listen LEARNER_HOST:7300
floorguard worker --credentials %s --name worker-1 --listen WORKER_HOST:7200 --guards %s `+
		`--backend URL --model MODEL --slots N --capacity-rps N
floorguard gateway --credentials %s --name gateway-1 --guards %[3]s --listen :443 --tls-cert FILE --tls-key FILE

Then add tenants and keys:

floorguard apply --cluster %[5]s -f tenants.yaml
floorguard key create --cluster %[5]s TENANT
`, formatPath("learner", provision.CredentialsDirectoryName),
		formatPath("worker", provision.CredentialsDirectoryName), peers,
		formatPath("gateway", provision.CredentialsDirectoryName), formatPath(clusterfile.FileName))
}

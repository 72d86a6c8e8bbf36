package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/tools/devcluster"
)

// defaultClusterFile is where 'floorguard dev' writes its cluster file by default.
var defaultClusterFile = filepath.Join(devcluster.DefaultDirectory, clusterfile.FileName)

// clusterFlags tell a command how to reach a cluster.
type clusterFlags struct {
	path, caFile, token, operatorCredentials string
	adminURLs                                []string
}

func addClusterFlags(command *cobra.Command) *clusterFlags {
	cluster, flags := new(clusterFlags), command.Flags()
	flags.StringVar(
		&cluster.path,
		"cluster",
		"",
		"cluster.json `file` from 'init' or 'dev' (default: "+defaultClusterFile+")",
	)
	flags.StringSliceVar(
		&cluster.adminURLs,
		"admin-urls",
		nil,
		"guards' admin `URLs`, instead of those in the cluster file",
	)
	flags.StringVar(&cluster.caFile, "ca-file", "", "CA certificate `file`, instead of the one in the cluster file")
	flags.StringVar(
		&cluster.token,
		"token",
		"",
		"admin `token`, instead of the one in the cluster file; FLOORGUARD_TOKEN keeps it out of the process list",
	)
	flags.StringVar(
		&cluster.operatorCredentials,
		"operator-credentials",
		"",
		"`directory` of an operator certificate, which status needs without a majority "+
			"(default: operator/credentials, beside the CA certificate's directory)",
	)
	return cluster
}

// isSet reports whether the user named a cluster.
func (f *clusterFlags) isSet() bool { return f.path != "" || len(f.adminURLs) > 0 }

// loadFile returns the cluster file, overridden by the other flags. The default file is not used with
// --admin-urls, so that its token is never sent to another cluster.
func (f *clusterFlags) loadFile() (*clusterfile.File, error) {
	file := new(clusterfile.File)
	if f.path != "" || !f.isSet() {
		var err error
		if file, err = clusterfile.Read(cmp.Or(f.path, defaultClusterFile)); !f.isSet() && errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf(
				"no cluster given and no %s: pass --cluster FILE, or --admin-urls, --ca-file and --token",
				defaultClusterFile,
			)
		} else if err != nil {
			return nil, err
		}
	}
	if len(f.adminURLs) > 0 {
		file.UnselectedAdminURLs = file.ListKnownAdminURLs()
		file.Nodes = nil
	}
	for _, url := range f.adminURLs {
		if !strings.Contains(url, "://") {
			url = "https://" + url
		}
		file.Nodes = append(file.Nodes, clusterfile.Node{Role: pki.RoleGuard, AdminURL: url})
	}
	if file.OperatorCredentials = f.operatorCredentials; f.operatorCredentials != "" {
		if _, err := pki.Load(f.operatorCredentials); err != nil {
			return nil, fmt.Errorf("--operator-credentials: %w", err)
		}
	}
	file.CAFile = cmp.Or(f.caFile, file.CAFile)
	file.AdminToken = cmp.Or(strings.TrimSpace(f.token), file.AdminToken)
	if file.CAFile == "" || file.AdminToken == "" {
		return nil, errors.New("--ca-file and --token are required unless the cluster file has ca_file and admin_token")
	}
	return file, nil
}

// newClient returns an admin client, which the caller closes, and the result of loadFile.
func (f *clusterFlags) newClient() (*admin.Client, *clusterfile.File, error) {
	file, err := f.loadFile()
	if err != nil {
		return nil, nil, err
	}
	client, err := admin.NewClientFromFile(file)
	return client, file, err
}

// setAdminRun adds the cluster flags and --timeout to command, and makes it call run with a client.
func setAdminRun(
	command *cobra.Command,
	defaultTimeout time.Duration,
	run func(ctx context.Context, client *admin.Client, arguments []string) error,
) {
	cluster := addClusterFlags(command)
	timeout := command.Flags().Duration("timeout", defaultTimeout, "time limit of the command, including retries")
	if command.Args == nil {
		command.Args = rejectArguments
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		client, _, err := cluster.newClient()
		if err != nil {
			return err
		}
		defer client.Close()
		ctx, cancel := context.WithTimeoutCause(command.Context(), *timeout, fmt.Errorf("--timeout %s exceeded", *timeout))
		defer cancel()
		return run(ctx, client, arguments)
	}
}

// setStatusRun is setAdminRun for a command that starts from the cluster's status.
func setStatusRun(
	command *cobra.Command,
	defaultTimeout time.Duration,
	run func(ctx context.Context, client *admin.Client, status *admin.Status) error,
) {
	setAdminRun(command, defaultTimeout, func(ctx context.Context, client *admin.Client, _ []string) error {
		status, err := client.GetStatus(ctx)
		if err != nil {
			return err
		}
		return run(ctx, client, status)
	})
}

// newParentCommand returns an operator command that only groups subcommands. It rejects an unknown one.
func newParentCommand(use, short string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, GroupID: groupOperator, Args: rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() }}
	command.AddCommand(subcommands...)
	return command
}

func printIndentedJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// printColumns prints aligned columns. The header's columns are separated by commas.
func printColumns[T any](output io.Writer, header string, rows []T, listCells func(T) []any) error {
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(writer, strings.ReplaceAll(header, ",", "\t"))
	for _, row := range rows {
		var cells []string
		for _, cell := range listCells(row) {
			cells = append(cells, cmp.Or(escapeControlCharacters(fmt.Sprint(cell)), "-"))
		}
		fmt.Fprintln(writer, strings.Join(cells, "\t"))
	}
	return writer.Flush()
}

// escapeControlCharacters quotes text that would otherwise control the terminal or break a table.
func escapeControlCharacters(text string) string {
	if strings.ContainsFunc(text, unicode.IsControl) {
		return strconv.Quote(text)
	}
	return text
}

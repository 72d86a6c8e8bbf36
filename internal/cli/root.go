// Package cli implements the floorguard command line. Each command is one file that calls
// registerCommand from its init function.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/net/pki"
)

// Sections of the top-level help, for cobra.Command.GroupID.
const (
	groupNodes    = "nodes"
	groupOperator = "operator"
	groupRecords  = "records"
)

var commandConstructors []func() *cobra.Command

// registerCommand adds a top-level command. A command writes to OutOrStdout and ErrOrStderr, and
// its Context is cancelled by SIGINT or SIGTERM.
func registerCommand(constructor func() *cobra.Command) {
	commandConstructors = append(commandConstructors, constructor)
}

// rejectArguments is cobra.NoArgs, except that a command without subcommands does not call its
// argument an unknown command.
func rejectArguments(command *cobra.Command, arguments []string) error {
	if len(arguments) == 0 || command.HasSubCommands() {
		return cobra.NoArgs(command, arguments)
	}
	return fmt.Errorf(
		"unexpected argument %q: this command takes only flags (see '%s --help')",
		arguments[0],
		command.CommandPath(),
	)
}

// NewRootCommand returns a new floorguard command tree.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "floorguard",
		Short: "Admission control that guarantees per-tenant request floors for inference",
		Long: `Floorguard admits, schedules and records inference requests, and keeps each assured
tenant's contracted floor whatever a learned scheduler proposes and while machines fail.

Every flag can also be set as an environment variable (--data-dir is FLOORGUARD_DATA_DIR)
or in the YAML file given by --config. A flag overrides a variable, which overrides the file.
No variable sets the --cluster of bench, the selection of a drain, or the name of a revocation.`,
		Example:       "  floorguard dev\n  floorguard bench --scenario scenarios/quickstart.yaml",
		Version:       getVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			return loadFlagValues(command.Flags())
		},
	}
	root.PersistentFlags().String(configFlagName, "", "YAML `file` that maps this command's flag names to values")
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see '%s --help')", err, command.CommandPath())
	})
	root.AddGroup(
		&cobra.Group{ID: groupOperator, Title: "Create and operate a cluster:"},
		&cobra.Group{ID: groupRecords, Title: "Read the audit log:"},
		&cobra.Group{ID: groupNodes, Title: "Run one node:"})
	for _, constructor := range commandConstructors {
		command := constructor()
		if command.Name() == string(pki.RoleWorker) {
			command.AddCommand(newDrainCommand(), newUndrainCommand())
		} else if command.Name() == string(pki.RoleGateway) {
			command.AddCommand(newRetireCommand())
		}
		root.AddCommand(command)
	}
	rejectRepeatedFlags(root)
	return root
}

// Main runs the command in os.Args and returns the exit code. The first SIGINT or SIGTERM starts a
// graceful shutdown, and the second terminates the process.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	if err := NewRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "floorguard:", err)
		return 1
	}
	return 0
}

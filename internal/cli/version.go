package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/net/codec"
)

func init() { registerCommand(newVersionCommand) }

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version",
		Example: "  floorguard version",
		Args:    rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintf(
				command.OutOrStdout(),
				"floorguard %s %s %s/%s, cluster versions up to %d\n",
				getVersion(),
				runtime.Version(),
				runtime.GOOS,
				runtime.GOARCH,
				codec.NewestClusterVersion,
			)
			return err
		},
	}
}

// getVersion returns the module version that the Go toolchain derived from the tag or commit.
func getVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

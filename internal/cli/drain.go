package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/guard/admin"
)

// maxListedNames is the count of workers beyond which a drain prints only that count.
const maxListedNames = 8

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain [NAME|PATTERN]...",
		Short: "Withdraw workers' capacity",
		Long: `Withdraw the capacity of the selected workers, all or none, and give them no new tickets. Their open
tickets finish. Without --force, the command refuses to cause a shortfall or to violate survive: zone.`,
		Example: "  floorguard worker drain gpu-17 --wait --timeout 10m\n  floorguard worker drain 'old-*' --zone a",
	}
	request := addWorkerSelector(command)
	request.Drained = true
	command.Flags().BoolVar(&request.Force, "force", false, "drain even if the floors need the workers")
	wait := command.Flags().Bool("wait", false, "return only once the workers have no open tickets")
	setAdminRun(command, admin.DefaultTimeout, func(ctx context.Context, client *admin.Client, arguments []string) error {
		request.Names = arguments
		names, err := client.SetWorkersDrained(ctx, *request)
		if err != nil {
			return err
		}
		if *wait {
			if err := client.WaitUntilWorkersIdle(ctx, names); err != nil {
				return fmt.Errorf("drained %s, but tickets may still be open: %w", describeWorkers(names), err)
			}
		}
		fmt.Fprintf(command.OutOrStdout(), "Drained %s.\n", describeWorkers(names))
		return nil
	})
	return command
}

func newUndrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "undrain [NAME|PATTERN]...",
		Short:   "Restore drained workers' capacity",
		Example: "  floorguard worker undrain gpu-17\n  floorguard worker undrain --zone a",
	}
	request := addWorkerSelector(command)
	setAdminRun(command, admin.DefaultTimeout, func(ctx context.Context, client *admin.Client, arguments []string) error {
		request.Names = arguments
		names, err := client.SetWorkersDrained(ctx, *request)
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Undrained %s.\n", describeWorkers(names))
		}
		return err
	})
	return command
}

func addWorkerSelector(command *cobra.Command) *admin.DrainRequest {
	request := new(admin.DrainRequest)
	command.Args = cobra.ArbitraryArgs
	command.Flags().StringVar(&request.Zone, "zone", "", "select only the workers in this `zone`")
	command.Flags().StringVar(&request.Model, "model", "", "select only the workers of this `model`")
	for _, name := range []string{"zone", "model"} { // On a worker's machine, their variables configure that worker.
		command.Flags().Lookup(name).Annotations = map[string][]string{noVariableAnnotation: nil}
	}
	return request
}

func describeWorkers(names []string) string {
	if len(names) == 0 || len(names) > maxListedNames {
		return fmt.Sprintf("%d workers", len(names))
	}
	return escapeControlCharacters(strings.Join(names, ", "))
}

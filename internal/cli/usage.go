package cli

import (
	"fmt"

	"github.com/spf13/cobra"
)

func init() { registerCommand(newUsageCommand) }

func newUsageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "usage",
		Short: "Print each tenant's bill, by model and class",
		Long: `Print the billed requests and tokens of the tickets whose windows start in the range.
The result is final when none of those tickets is open, and no restore has lost part of the range.`,
		Example: "  floorguard usage --cluster cluster.json --from 2027-01 --to 2027-02 --csv\n" +
			"  floorguard usage --data-dir /var/lib/floorguard --tenant acme --json",
		GroupID: groupRecords,
		Args:    rejectArguments,
	}
	history := addHistoryFlags(command)
	query := addQueryFlags(command)
	format := addTableFlags(command)
	grouping := command.Flags().String("by", "", "\"key\" also divides the rows by API key; credits have key_id 0")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if query.ByKey = *grouping == "key"; *grouping != "" && !query.ByKey {
			return fmt.Errorf("--by is %q, expected \"key\"", *grouping)
		}
		log, err := history.openLog()
		if err != nil {
			return err
		}
		usage, err := log.ComputeUsage(command.Context(), *query)
		if err != nil {
			return err
		}
		if usage.LostData {
			fmt.Fprintln(command.ErrOrStderr(), "A restore has lost part of this range, so the result will never be final.")
		}
		return format.printResult(command.OutOrStdout(), usage, usage.GetTable())
	}
	return command
}

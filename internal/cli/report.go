package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/storage/audit"
)

func init() { registerCommand(newReportCommand) }

func newReportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "report",
		Short: "Print each contract's offered, admitted and on-time counts by window",
		Long: `Print how each contract was served in the windows that start in the range, then its totals.
A row is incomplete when a gateway's counts are missing: more may have been offered.`,
		Example: `  floorguard report --cluster cluster.json --tenant acme --from 2027-01-08T09:00 --to 2027-01-08T09:05
  floorguard report --cluster cluster.json --from 2027-01 --to 2027-02 --interval 24h --csv`,
		GroupID: groupRecords,
		Args:    rejectArguments,
	}
	history := addHistoryFlags(command)
	query := addQueryFlags(command)
	format := addTableFlags(command)
	command.Flags().
		DurationVar(&query.Interval, "interval", time.Second, "sum the windows of each interval of this length into one row")
	isSLA := command.Flags().Bool("sla", false, "print each contract's attainment by UTC month")
	command.MarkFlagsMutuallyExclusive("sla", "interval")
	command.RunE = func(command *cobra.Command, _ []string) error {
		log, err := history.openLog()
		if err != nil {
			return err
		}
		if *isSLA {
			var report *audit.SLAReport
			if report, err = log.ComputeSLAReport(command.Context(), *query); err == nil {
				err = format.printResult(command.OutOrStdout(), report, report.GetTable())
			}
		} else {
			var report *audit.Report
			if report, err = log.ComputeReport(command.Context(), *query); err == nil {
				err = format.printResult(command.OutOrStdout(), report, report.GetTable(), report.GetTotalsTable())
			}
		}
		if err != nil || format.json { // Only JSON has the field "final".
			return err
		}
		return log.CheckRangeEnd(command.Context(), *query)
	}
	return command
}

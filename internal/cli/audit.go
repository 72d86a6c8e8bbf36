package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/audit"
)

func init() { registerCommand(newAuditCommand) }

func newAuditCommand() *cobra.Command {
	command := newParentCommand(
		"audit",
		"Export, verify, replay, archive or prune the audit log",
		newAuditExportCommand(),
		newAuditVerifyCommand(),
		newAuditReplayCommand(),
		newAuditArchiveCommand(),
		newAuditPruneCommand(),
	)
	command.GroupID = groupRecords
	return command
}

func newAuditExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export",
		Short: "Print the records of all shards and the control group as JSON Lines",
		Example: `  floorguard audit export --cluster cluster.json --tenant acme --request-id order-17
  floorguard audit export --cluster cluster.json --after "$(tail -n 1 audit.jsonl | jq -r .cursor)" >> audit.jsonl`,
		Args: rejectArguments,
	}
	history, query := addHistoryFlags(command), addQueryFlags(command)
	command.Flags().StringVar(&query.RequestID, "request-id", "", "only the records of this request ID")
	command.Flags().StringVar(&query.After, "after", "", "resume after the record with this `cursor`")
	command.RunE = func(command *cobra.Command, _ []string) error {
		output := exportOutput{command.OutOrStdout()}
		if command.Flags().Changed("after") && query.After == "" && !output.isEmptyFile() {
			return errors.New("--after is empty, which would repeat the whole history: if the last line of the earlier " +
				"export is incomplete, delete that line; for a first export, omit --after")
		}
		log, err := history.openLog()
		if err != nil {
			return err
		}
		if err := log.Export(command.Context(), *query, output); err != nil {
			return err
		}
		return errors.Join(log.CheckRangeEnd(command.Context(), *query), checkLostData(command, log, *query))
	}
	return command
}

// checkLostData fails if a restore may have lost a part of a range that has an end. An export without --to
// only reports the loss, because that is how an incremental export continues past a restore.
func checkLostData(command *cobra.Command, log *audit.Log, query audit.Query) error {
	hasLostData, err := log.HasLostData(query)
	if !hasLostData {
		return err
	}
	const message = "the output may be incomplete: a restore may have lost records of this range; " +
		"the 'restore' record of an export without filters has the period"
	if query.To.IsZero() {
		command.PrintErrln(message)
		return nil
	}
	return errors.New(message)
}

func newAuditVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check the checksums and the hash chain of every copy of the log",
		Long: `Check the checksums and the hash chain. Against a cluster, each replica checks its own disk.
The exit status is 1 if a copy is damaged, or if, without --data-dir, the archives lack a shard.
A replica that does not answer is listed, and is not a failure.`,
		Example: "  floorguard audit verify --cluster cluster.json\n  floorguard audit verify --archive /mnt/audit",
		Args:    rejectArguments,
	}
	history, format := addHistoryFlags(command), addTableFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		sources, err := history.getSources()
		if err != nil {
			return err
		}
		results, err := audit.Verify(command.Context(), sources...)
		if err != nil {
			return err
		}
		if err = results.Err(); err == nil && len(history.archives) > 0 && len(history.dataDirectories) == 0 {
			err = audit.CheckArchivedShards(command.Context(), history.archives)
		}
		return errors.Join(
			format.printResult(command.OutOrStdout(), map[string]any{"copies": results}, results.GetTable()),
			err,
		)
	}
	return command
}

func newAuditReplayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replay",
		Short: "Rebuild the ledgers from the whole log and recheck the invariants",
		Long: `Apply the whole log to new ledgers, and check floors, reservations against capacity across
shards, request IDs, outcomes and bills. The exit status is 1 if an invariant is broken.`,
		Example: "  floorguard audit replay --data-dir /var/lib/floorguard --archive /mnt/audit",
		Args:    rejectArguments,
	}
	history, format := addHistoryFlags(command), addTableFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		log, err := history.openLog()
		if err != nil {
			return err
		}
		replay, err := log.Replay(command.Context())
		if err != nil {
			return err
		}
		if err := errors.Join(
			format.printResult(command.OutOrStdout(), replay, replay.GetTable()),
			replay.Err(),
		); err != nil {
			return err
		}
		if replay.UnverifiedPlans+replay.UnverifiedDecisions > 0 {
			command.PrintErrf("no violation found, but a restore has lost the control entries needed to verify "+
				"%d plans and the shard or lease of %d decisions\n", replay.UnverifiedPlans, replay.UnverifiedDecisions)
			return nil
		}
		command.PrintErrln("all invariants hold")
		return nil
	}
	return command
}

func newAuditArchiveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "archive",
		Short:   "Copy and verify a guard's sealed log segments",
		Long:    "Copy the sealed segments that the archive lacks, and verify each copy. The guard may be running.",
		Example: "  floorguard audit archive --data-dir /var/lib/floorguard --to /mnt/audit --every 1m",
		Args:    rejectArguments,
	}
	flags := command.Flags()
	dataDirectory := flags.String("data-dir", "", "the guard's data `directory`")
	archiveDirectory := flags.String("to", "", "the archive's `directory`")
	oldDirectory := flags.String(
		"copy-from",
		"",
		"after a restore, the earlier archive `directory`, for the pruned segments",
	)
	interval := flags.Duration("every", 0, "repeat at this interval until interrupted (default: once)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *dataDirectory == "" || *archiveDirectory == "" || *interval < 0 {
			return errors.New("--data-dir and --to are required, and --every must not be negative")
		}
		ctx := command.Context()
		if *oldDirectory != "" {
			copiedCount, err := audit.ArchivePruned(ctx, *dataDirectory, *oldDirectory, *archiveDirectory)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "copied %d segments from %s\n", copiedCount, *oldDirectory)
		}
		for isReported, isLossReported := map[uint32]bool{}, map[string]bool{}; ; {
			if err := reportAbandonedShards(command, *dataDirectory, isReported); err != nil {
				return err
			}
			if err := reportAbsentShards(command, *dataDirectory, isReported); err != nil {
				return err
			}
			copiedCount, err := audit.Archive(ctx, *dataDirectory, *archiveDirectory)
			if err == nil {
				err = reportLostRanges(command, *archiveDirectory, isLossReported)
			}
			if err != nil && (*interval == 0 || ctx.Err() == nil) {
				return err
			}
			if copiedCount > 0 || *interval == 0 {
				fmt.Fprintf(command.OutOrStdout(), "archived %d segments\n", copiedCount)
			}
			if *interval == 0 || !wait.Sleep(ctx, *interval) {
				return nil
			}
		}
	}
	return command
}

// reportAbandonedShards names, once each, the shards that an archive of dataDirectory no longer receives.
// It fails if no other shard remains.
func reportAbandonedShards(command *cobra.Command, dataDirectory string, isReported map[uint32]bool) error {
	hosted, abandoned, err := audit.SplitGroups(dataDirectory)
	for _, group := range abandoned {
		if !isReported[group] {
			isReported[group] = true
			command.PrintErrf("skipping %s, which this guard no longer hosts; archive it on one that does\n",
				protocol.GetGroupName(group))
		}
	}
	if len(abandoned) > 0 && len(hosted) == 1 { // the control group
		return fmt.Errorf("the guard of %s no longer hosts any shard: continue the archive on another guard", dataDirectory)
	}
	return err
}

// reportAbsentShards names, once each, the other shards that an archive of dataDirectory does not receive.
func reportAbsentShards(command *cobra.Command, dataDirectory string, isReported map[uint32]bool) error {
	absent, err := audit.ListAbsentShards(dataDirectory)
	for _, group := range absent {
		if !isReported[group] {
			isReported[group] = true
			command.PrintErrf("skipping %s, which this guard does not host; archive it on one that does\n",
				protocol.GetGroupName(group))
		}
	}
	return err
}

func newAuditPruneCommand() *cobra.Command {
	var dataDirectory, archiveDirectory string
	command := &cobra.Command{
		Use:     "prune",
		Short:   "Delete a guard's log segments that an archive holds",
		Long:    "Delete the shards' sealed segments after verifying their copies in the archive. The guard may be running.",
		Example: "  floorguard audit prune --data-dir /var/lib/floorguard --archive /mnt/audit",
		Args:    rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			if dataDirectory == "" || archiveDirectory == "" {
				return errors.New("--data-dir and --archive are required")
			}
			removedCount, err := audit.Prune(command.Context(), dataDirectory, archiveDirectory)
			_, printError := fmt.Fprintf(command.OutOrStdout(), "deleted %d segments\n", removedCount)
			return errors.Join(err, printError)
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "the guard's data `directory`")
	command.Flags().StringVar(&archiveDirectory, "archive", "", "the archive's `directory`")
	return command
}

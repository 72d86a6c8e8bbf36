package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/guard"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/storage/audit"
)

func init() {
	registerCommand(newBackupCommand)
	registerCommand(newRestoreCommand)
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup --data-dir DIR --to DIR",
		Short: "Copy a guard's data directory",
		Long: `Write a consistent, verified copy of a guard's logs and request IDs. The guard may be running.
The backup of a guard that hosts every shard restores the whole cluster.`,
		Example: "  floorguard backup --data-dir /var/lib/floorguard --to /mnt/backups/2027-01-31",
		GroupID: groupRecords,
		Args:    rejectArguments,
	}
	source := command.Flags().String("data-dir", "", "the guard's data `directory` (required)")
	target := command.Flags().String("to", "", "new or empty `directory` for the backup (required)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *source == "" || *target == "" {
			return errors.New("--data-dir and --to are required")
		}
		groups, err := guard.CreateBackup(command.Context(), *source, *target)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Copied %s to %s.\n", formatCopiedGroups(groups), *target)
		return reportLostRanges(command, *target, map[string]bool{})
	}
	return command
}

// reportLostRanges names, once each, the lost ranges of a backup, a data directory or an archive.
func reportLostRanges(command *cobra.Command, directory string, isReported map[string]bool) error {
	descriptions, err := audit.DescribeLostRanges(directory)
	for _, description := range descriptions {
		if !isReported[description] {
			isReported[description] = true
			command.PrintErrf("%s lacks %s, which every replica had lost\n", directory, description)
		}
	}
	return err
}

// formatCopiedGroups names each group with the time of its last entry, which reveals a replica that lags.
func formatCopiedGroups(groups []guard.CopiedGroup) string {
	descriptions := make([]string, len(groups))
	for index, group := range groups {
		descriptions[index] = group.Name + " (empty)"
		if group.EndTime != 0 {
			descriptions[index] = fmt.Sprintf("%s (until %s)", group.Name, group.EndTime.UTC().Format(time.RFC3339))
		}
	}
	return strings.Join(descriptions, ", ")
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore --from DIR --name NAME --data-dir DIR",
		Short: "Create a guard's data directory from backups",
		Long: `Create a guard's data directory from the backup of any guard of its cluster. A guard that starts on it
catches up from its peers. If every guard does, the cluster starts a new epoch, loses what followed
the backup, and suspends its API keys and admin tokens until 'restore acknowledge'.`,
		Example: "  floorguard restore --from /mnt/backups/2027-01-31 --name guard-2 --data-dir /var/lib/floorguard",
		GroupID: groupRecords,
		Args:    rejectArguments,
	}
	var config guard.RestoreConfig
	flags := command.Flags()
	flags.StringArrayVar(
		&config.Sources,
		"from",
		nil,
		"a backup `directory`; repeat it until all shards are covered (required)",
	)
	flags.StringVar(&config.Name, "name", "", "the guard that will use the directory (required)")
	flags.StringVar(&config.Target, "data-dir", "", "new or empty data `directory` (required)")
	replacements := flags.StringArray("replace", nil,
		"`OLD="+guardSyntax+"`: a guard that has replaced OLD since the backup; give every guard the same (repeatable)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if len(config.Sources) == 0 || config.Name == "" || config.Target == "" {
			return errors.New("--from, --name and --data-dir are required")
		}
		for _, text := range *replacements {
			oldName, newGuard, _ := strings.Cut(text, "=")
			member, err := parseGuard(newGuard)
			if err != nil {
				return fmt.Errorf("--replace %q must be OLD=%s: %w", text, guardSyntax, err)
			}
			config.Replacements = append(config.Replacements, guard.Replacement{OldName: oldName,
				Name: member.Name, Address: member.Address, AdminAddress: member.AdminAddress, Zone: member.Zone})
		}
		groups, err := guard.RestoreBackups(command.Context(), config)
		if err != nil {
			return err
		}
		fmt.Fprintf(
			command.OutOrStdout(),
			"Restored %s for %s. Start the guard, then run 'floorguard token recover' if all guards were restored.\n",
			formatCopiedGroups(groups),
			config.Name,
		)
		return reportLostRanges(command, config.Target, map[string]bool{})
	}
	command.AddCommand(newAcknowledgeCommand())
	return command
}

func newAcknowledgeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "acknowledge",
		Short:   "Confirm that the revocations that a restore lost are repeated, and end the suspension of keys",
		Example: "  floorguard restore acknowledge --cluster cluster.json",
		Args:    rejectArguments,
	}
	force := command.Flags().Bool("force", false, "skip a shard that is down; request IDs that it may have are refused")
	setAdminRun(command, admin.DefaultTimeout, func(ctx context.Context, client *admin.Client, _ []string) error {
		if err := client.AcknowledgeRestore(ctx, *force); err != nil {
			return err
		}
		fmt.Fprintln(command.OutOrStdout(), "No restore awaits an acknowledgement now.")
		return nil
	})
	return command
}

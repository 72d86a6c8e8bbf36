package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/cli/config"
	"github.com/floorguard/floorguard/internal/guard/admin"
)

func init() { registerCommand(newApplyCommand) }

func newApplyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply -f FILE",
		Short: "Change tenants, contracts and settings from a file",
		Long: `Make the cluster's tenants, contracts and settings match a YAML file, atomically, and print the
difference. Contracts change at a window boundary, within 2 s. An increase beyond a model's live
capacity is refused. Nothing is deleted without --prune.

  tenants:
    - name: acme
      contracts:
        - {model: sim, floor_rps: 200, deadline_ms: 300}
    - name: hobby`,
		Example: "  floorguard apply -f tenants.yaml --dry-run\n" +
			"  floorguard apply -f tenants.yaml --cluster cluster.json --prune",
		GroupID: groupOperator,
	}
	var request admin.ApplyRequest
	flags := command.Flags()
	path := flags.StringP("file", "f", "", "tenants `file`, or - for standard input (required)")
	flags.BoolVar(&request.DryRun, "dry-run", false, "validate and print the difference, but change nothing")
	flags.BoolVar(
		&request.Prune,
		"prune",
		false,
		"delete the tenants and contracts that the file omits, and revoke those tenants' keys",
	)
	wait := flags.Bool("wait", false, "return only once the contracts are in force")
	asJSON := flags.Bool("json", false, "print JSON")
	setAdminRun(command, admin.DefaultTimeout, func(ctx context.Context, client *admin.Client, _ []string) error {
		file, err := readTenantsFile(*path, command.InOrStdin())
		if err != nil {
			return err
		}
		request.TenantsFile = *file
		result, err := client.Apply(ctx, request)
		if err != nil {
			return err
		}
		if *wait && !request.DryRun {
			if err := client.WaitUntilInForce(ctx, result); err != nil {
				return err
			}
		}
		for _, warning := range result.Warnings {
			command.PrintErrln("warning:", warning)
		}
		if *asJSON {
			return printIndentedJSON(command.OutOrStdout(), result)
		}
		printApplyResult(command.OutOrStdout(), result, request.DryRun)
		return nil
	})
	return command
}

func readTenantsFile(path string, standardInput io.Reader) (*config.TenantsFile, error) {
	switch path {
	case "":
		return nil, errors.New("-f FILE is required")
	case "-":
		return config.DecodeTenants("standard input", standardInput)
	default:
		return config.LoadTenants(path)
	}
}

func printApplyResult(output io.Writer, result *admin.ApplyResult, dryRun bool) {
	changesContracts := false
	for _, change := range result.Changes {
		changesContracts = changesContracts || change.Kind == "contract"
		fmt.Fprintln(output, formatChange(change))
	}
	summary, verb := "Applied.", "take"
	if dryRun {
		summary, verb = "Dry run: nothing was changed.", "would take"
	} else if len(result.Changes) == 0 {
		summary = "No changes."
	}
	if changesContracts || result.GetEffectiveDelay() > 0 {
		summary += fmt.Sprintf(
			" The contracts %s effect in window %d (%s).",
			verb,
			result.EffectiveWindow,
			time.Unix(result.EffectiveWindow, 0).UTC().Format(time.RFC3339),
		)
	}
	fmt.Fprintln(output, summary)
	fmt.Fprintln(output, formatZoneVerdict(&result.ZoneReport))
}

func formatChange(change admin.Change) string {
	subject := strings.TrimSpace(change.Kind + " " + change.Tenant)
	if change.Kind == "model" {
		subject += " " + change.Model
	} else if change.Model != "" {
		subject += "/" + change.Model
	}
	var fields []string
	for _, field := range change.Fields {
		var values []string
		for _, value := range []any{field.Before, field.After} {
			if number, isNumber := value.(float64); isNumber {
				values = append(values, fmt.Sprintf("%.0f", number))
			} else if value != nil {
				values = append(values, fmt.Sprint(value))
			} else if change.Action == "update" {
				values = append(values, "none")
			}
		}
		fields = append(fields, field.Name+" "+strings.Join(values, " -> "))
	}
	sign := map[string]string{"create": "+", "update": "~", "delete": "-"}[change.Action]
	return fmt.Sprintf("%s %s: %s", sign, subject, strings.Join(fields, ", "))
}

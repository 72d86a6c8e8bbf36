package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/guard/admin"
)

func init() { registerCommand(newPlanCommand) }

func newPlanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "plan -f FILE",
		Short: "Show whether a tenants file would survive the loss of a zone",
		Long: `Show what applying a tenants file would change, and the capacity, reservations and replica groups that
the loss of each zone would leave on the present workers and guards. Nothing is changed.
The exit status is 1 if a loss would not be survived, or if apply would refuse the file.`,
		Example: "  floorguard plan -f tenants.yaml\n  floorguard plan -f tenants.yaml --lose-zone a",
		GroupID: groupOperator,
	}
	var request admin.ApplyRequest
	flags := command.Flags()
	path := flags.StringP("file", "f", "", "tenants `file`, or - for standard input (required)")
	lostZone := flags.String("lose-zone", "", "consider only the loss of this `zone`")
	flags.BoolVar(&request.Prune, "prune", false, "assume apply --prune")
	asJSON := flags.Bool("json", false, "print JSON")
	setAdminRun(command, admin.DefaultTimeout, func(ctx context.Context, client *admin.Client, _ []string) error {
		file, err := readTenantsFile(*path, command.InOrStdin())
		if err != nil {
			return err
		}
		request.TenantsFile = *file
		result, err := client.Plan(ctx, request)
		if err == nil && *lostZone != "" {
			err = selectZone(&result.ZoneReport, *lostZone)
		}
		if err != nil {
			return err
		}
		if *asJSON {
			err = printIndentedJSON(command.OutOrStdout(), result)
		} else {
			err = printPlan(command.OutOrStdout(), result)
		}
		switch {
		case err == nil && result.Refusal != "":
			return errors.New("apply would refuse the file: " + result.Refusal)
		case err == nil && result.SurvivesZoneLoss == admin.VerdictNo:
			return errors.New(result.ZoneReason)
		}
		return err
	})
	return command
}

// selectZone reduces report to one zone.
func selectZone(report *admin.ZoneReport, name string) error {
	var names []string
	for _, zone := range report.Zones {
		if names = append(names, zone.Name); zone.Name == name {
			report.Zones, report.SurvivesZoneLoss = []admin.ZoneStatus{zone}, zone.GetVerdict()
			report.ZoneReason = strings.Join(zone.Reasons, "; ")
			return nil
		}
	}
	if len(names) == 0 {
		return fmt.Errorf("the effect of losing zone %q is unknown: %s", name, report.ZoneReason)
	}
	return fmt.Errorf("no guard or live worker is in zone %q: the zones are %q", name, names)
}

func printPlan(output io.Writer, result *admin.PlanResult) error {
	for _, change := range result.Changes {
		fmt.Fprintln(output, formatChange(change))
	}
	for _, warning := range result.Warnings {
		fmt.Fprintln(output, "Warning: "+warning)
	}
	fmt.Fprintln(output, formatZoneVerdict(&result.ZoneReport))
	errs := []error{printZones(output, result.Zones)}
	for _, zone := range result.Zones {
		fmt.Fprintf(output, "\nWithout zone %q:\n", zone.Name)
		errs = append(errs, printColumns(output, modelColumns, zone.Models, listModelCells),
			printSection(output, "CONTRACT,UNIT,FLOOR/S,RESERVED/S", zone.Contracts, listShortfallCells))
	}
	return errors.Join(errs...)
}

func listShortfallCells(contract admin.ContractShortfall) []any {
	return []any{contract.Tenant + "/" + contract.Model, contract.Unit, contract.Floor, contract.Reserved}
}

func formatZoneVerdict(report *admin.ZoneReport) string {
	reason := report.ZoneReason
	if report.SurvivesZoneLoss == admin.VerdictYes {
		reason = "the workers and guards do; unknown for gateways and the result store, which have no zones"
	}
	return "Survives the loss of a zone: " + joinReason(string(report.SurvivesZoneLoss), reason)
}

func printZones(output io.Writer, zones []admin.ZoneStatus) error {
	return printSection(output, "ZONE,GUARDS,WORKERS,FLOORS_SURVIVE,GROUPS_SURVIVE", zones,
		func(zone admin.ZoneStatus) []any {
			return []any{zone.Name, zone.Guards, zone.LiveWorkers, zone.FloorsSurvive, zone.GroupsSurvive}
		})
}

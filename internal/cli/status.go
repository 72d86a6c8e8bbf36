package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/floorguard/floorguard/internal/guard/admin"
)

func init() { registerCommand(newStatusCommand) }

// maxListedRows is the count of workers, gateways or contracts beyond which the text output omits the healthy ones.
const maxListedRows = 32

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show leaders, replicas, capacity, contracts, workers, gateways and learners",
		Long: `Show leaders, replicas, capacity, shortfall, the learner's mode, and the state of each
contract, worker, gateway and learner with its reason. Without a majority of guards it shows
the last known state, marked stale.`,
		Example: "  floorguard status\n  floorguard status --cluster cluster.json --json --check",
		GroupID: groupOperator,
	}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	check := command.Flags().Bool("check", false,
		"exit with status 1 on a missed floor or deadline, a shortfall, lost redundancy, a zone whose loss is not "+
			"survived, no gateway or a stale answer")
	ignoreContracts := command.Flags().Bool("ignore-contracts", false,
		"with --check, pass despite missed floors and deadlines, as between the steps of a restart")
	all := command.Flags().
		Bool("all", false, fmt.Sprintf("list healthy workers, "+
			"gateways and contracts even if there are more than %d", maxListedRows))
	setStatusRun(command, admin.DefaultTimeout, func(_ context.Context, _ *admin.Client, status *admin.Status) error {
		var err error
		if *asJSON {
			err = printIndentedJSON(command.OutOrStdout(), status)
		} else {
			err = printStatus(command.OutOrStdout(), status, *all)
		}
		problems := status.Problems
		if *ignoreContracts {
			problems = status.ClusterProblems
		}
		if err == nil && *check && len(problems) > 0 {
			return errors.New("check failed: " + strings.Join(problems, "; "))
		}
		return err
	})
	return command
}

const groupColumns = "GROUP,LEADER,TERM,DECISIONS/S,CAPACITY/S,BUSY,REPLICAS"

type namedGroup struct {
	name string
	admin.GroupStatus
	decisionRate, utilization, capacity string
}

func printStatus(output io.Writer, status *admin.Status, listAll bool) error {
	health := "Healthy"
	if status.Stale {
		health = "STALE"
	} else if len(status.Problems) > 0 {
		health = "DEGRADED"
	}
	fmt.Fprintf(output, "%s, as of %s from %s\n", health, status.Time.Format(time.RFC3339), status.ReportedBy)
	for _, problem := range status.Problems {
		fmt.Fprintln(output, "  "+problem)
	}
	for _, warning := range status.Warnings {
		fmt.Fprintln(output, "Warning: "+warning)
	}
	if status.Restore != nil && status.Restore.Acknowledged {
		fmt.Fprintln(output, "Acknowledged: "+status.Restore.Describe())
	}
	fmt.Fprintf(
		output,
		"Tenants: %d\nLearner: %s\n",
		len(status.Tenants),
		joinReason(status.Learner.Mode, status.Learner.Reason),
	)
	fmt.Fprintln(output, formatZoneVerdict(&status.ZoneReport))
	for _, model := range status.Models {
		if model.Lending != "" {
			fmt.Fprintf(output, "Model %q: %s\n", model.Name, model.Lending)
		}
	}
	groups := []namedGroup{{name: "control", GroupStatus: status.Control}}
	for _, shard := range status.Shards {
		group := namedGroup{fmt.Sprintf("shard-%d", shard.ID), shard.GroupStatus, "?", "?", "?"}
		if shard.CapacityRPS > 0 {
			group.capacity = strconv.FormatUint(shard.CapacityRPS, 10)
		}
		if shard.LeaderReported {
			group.decisionRate = strconv.FormatUint(shard.DecisionRPS, 10)
			group.utilization = fmt.Sprintf("%.0f%%", 100*shard.Utilization)
		}
		if shard.Removed {
			group.name, group.capacity = group.name+" (removed)", "-"
		}
		groups = append(groups, group)
	}
	workers := status.Workers
	if !listAll && len(workers) > maxListedRows {
		workers = slices.DeleteFunc(
			slices.Clone(workers),
			func(worker admin.WorkerStatus) bool { return worker.State == "live" },
		)
	}
	gateways := status.Gateways
	if !listAll && len(gateways) > maxListedRows {
		gateways = slices.DeleteFunc(
			slices.Clone(gateways),
			func(gateway admin.NodeHealth) bool { return gateway.State == admin.NodeLive },
		)
	}
	listNodeCells := func(node admin.NodeHealth) []any { return []any{node.Name, joinReason(node.State, node.Reason)} }
	contracts := status.Contracts
	if !listAll && len(contracts) > maxListedRows {
		contracts = slices.DeleteFunc(slices.Clone(contracts), func(contract admin.ContractStatus) bool {
			minute := contract.LastMinute
			return contract.State == "reserved" && contract.Problem+contract.Warning == "" && minute != nil &&
				minute.FloorMissed+minute.DeadlineMissed == 0
		})
	}
	err := errors.Join(
		printSection(output, groupColumns, groups, func(group namedGroup) []any {
			var replicas []string
			for _, replica := range group.Replicas {
				replicas = append(replicas, fmt.Sprintf("%s (%s)", replica.Name, replica.State))
			}
			return []any{
				group.name,
				group.Leader,
				group.Term,
				group.decisionRate,
				group.capacity,
				group.utilization,
				strings.Join(replicas, ", "),
			}
		}),
		printSection(output, modelColumns, status.Models, listModelCells),
		printSection(output, tokenModelColumns, listTokenModels(status.Models), listTokenModelCells),
		printZones(output, status.Zones),
		printSection(output, contractColumns, contracts, listContractCells),
		printSection(output, tokenContractColumns, listTokenContracts(contracts), listTokenContractCells),
		printSection(output, workerColumns, workers, func(worker admin.WorkerStatus) []any {
			assigned := fmt.Sprint(worker.Assigned)
			if worker.AssignedIncomplete {
				assigned += "?"
			}
			return []any{
				worker.Name,
				worker.Model,
				worker.Zone,
				assigned,
				worker.Slots,
				worker.CapacityRPS,
				joinReason(worker.State, worker.Reason),
			}
		}),
		printSection(output, "GATEWAY,STATE", gateways, listNodeCells),
		printSection(output, "LEARNER,STATE", status.Learners, listNodeCells),
	)
	isUncertain := func(contract admin.ContractStatus) bool {
		return contract.LastMinute == nil || contract.LastMinute.Incomplete
	}
	if slices.ContainsFunc(status.Contracts, isUncertain) {
		fmt.Fprintln(output, "\n? marks unknown or incomplete counts: some are not reported, or may be of duplicates.")
	}
	if omitted := len(status.Contracts) - len(contracts); omitted > 0 {
		fmt.Fprintf(output, "\n%d reserved contracts without a miss are omitted; --all lists them.\n", omitted)
	}
	if omitted := len(status.Workers) - len(workers); omitted > 0 {
		fmt.Fprintf(output, "\n%d live workers are omitted; --all lists them.\n", omitted)
	}
	if omitted := len(status.Gateways) - len(gateways); omitted > 0 {
		fmt.Fprintf(output, "\n%d live gateways are omitted; --all lists them.\n", omitted)
	}
	return err
}

const workerColumns = "WORKER,MODEL,ZONE,ASSIGNED,SLOTS,CAPACITY/S,STATE"

const modelColumns = "MODEL,WORKERS,CAPACITY/S,FLOORS/S,RESERVED/S,HEADROOM/S,SHORTFALL/S"

func listModelCells(model admin.ModelStatus) []any {
	return []any{
		model.Name,
		model.LiveWorkers,
		model.LiveCapacityRPS,
		model.FloorSumRPS,
		model.ReservedRPS,
		model.HeadroomRPS,
		model.ShortfallRPS,
	}
}

const contractColumns = "CONTRACT,FLOOR/S,RESERVED/S,DEADLINE,OFFERED/S,ASSURED/S,FLOOR_MISSED/MIN," +
	"LATE/MIN,MAX_LATENCY,STATE"

func listContractCells(contract admin.ContractStatus) []any {
	counts := []any{"?", "?", "?", "?", "?"}
	if minute := contract.LastMinute; minute != nil {
		suffix, latency := "", "-"
		if minute.Incomplete {
			suffix = "?"
		}
		if minute.MaxLatencyMS > 0 {
			latency = (time.Duration(math.Ceil(minute.MaxLatencyMS)) * time.Millisecond).String()
		}
		counts = []any{fmt.Sprint(contract.LastWindow.Offered, suffix), contract.LastWindow.Assured,
			fmt.Sprint(minute.FloorMissed, suffix), fmt.Sprint(minute.DeadlineMissed, suffix), latency}
	}
	terms := []any{contract.Tenant + "/" + contract.Model, contract.FloorRPS, contract.ReservedRPS,
		time.Duration(contract.DeadlineMS) * time.Millisecond}
	if contract.FloorTokens != 0 {
		terms[1], terms[2] = fmt.Sprint(contract.FloorTokens, " tokens"), fmt.Sprint(contract.ReservedTokens, " tokens")
	}
	reason := contract.Reason
	if reason == "" && contract.Warning != "" {
		reason = "idle after a missed deadline"
	}
	return slices.Concat(terms, counts, []any{joinReason(contract.State, reason)})
}

// printSection prints a table after an empty line, unless it has no rows.
func printSection[T any](output io.Writer, header string, rows []T, listCells func(T) []any) error {
	if len(rows) == 0 {
		return nil
	}
	fmt.Fprintln(output)
	return printColumns(output, header, rows, listCells)
}

func joinReason(state, reason string) string {
	if reason == "" {
		return state
	}
	return state + ": " + reason
}

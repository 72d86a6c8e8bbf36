package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/floorguard/floorguard/internal/guard/stats"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// maxContractProblems is the count of contracts that Status.Problems describes one by one.
const maxContractProblems = 10

// maxSlowStreamRatio is the part of assured streams that P10 allows to be slow.
const maxSlowStreamRatio = 0.01

// contractReport is a shard leader's counts of one contract.
type contractReport struct {
	Tenant     protocol.TenantID
	Model      protocol.ModelID
	LastWindow WindowCounts
	LastMinute MinuteCounts
	Misses     []string `json:",omitempty"`
	// EndedCount is the weight of LastMinute.MeanLatencyMS.
	EndedCount uint64
	// LatestEndedWindow is the last one in which a conforming ticket ended. IdleMiss describes its misses, if the
	// contract has been idle since.
	LatestEndedWindow protocol.Window
	IdleMiss          string `json:",omitempty"`
}

// add adds the counts of another shard that has owned the tenant.
func (r *contractReport) add(other *contractReport) {
	r.LastWindow.add(&other.LastWindow)
	r.Misses = append(r.Misses, other.Misses...)
	r.EndedCount += other.EndedCount
	if other.LatestEndedWindow > r.LatestEndedWindow {
		r.LatestEndedWindow, r.IdleMiss = other.LatestEndedWindow, other.IdleMiss
	}
	minute, added := &r.LastMinute, &other.LastMinute
	minute.add(&added.WindowCounts)
	minute.Overdue += added.Overdue
	minute.Tokens.Add(added.Tokens)
	addedShare := float64(other.EndedCount) / float64(max(r.EndedCount, 1))
	minute.MeanLatencyMS += (added.MeanLatencyMS - minute.MeanLatencyMS) * addedShare
	minute.MaxLatencyMS = max(minute.MaxLatencyMS, added.MaxLatencyMS)
	minute.Incomplete = minute.Incomplete || added.Incomplete
}

func (c *WindowCounts) add(other *WindowCounts) {
	c.Offered += other.Offered
	c.Assured += other.Assured
	c.BestEffort += other.BestEffort
	c.FloorMissed += other.FloorMissed
	c.DeadlineMissed += other.DeadlineMissed
}

// lacksCounts reports whether a shard that has decided for the tenant in the last minute has incomplete counts.
func lacksCounts(current *catalog.Catalog, tenant *catalog.Tenant, shardReports []replicaReport) bool {
	return slices.ContainsFunc(current.ListOwners(tenant), func(owner catalog.Owner) bool {
		isRecent := owner.State < catalog.OwnerSealed ||
			owner.LastWindow > current.Time.Window()-stats.CountingLag-stats.MinuteWindowCount
		report := &shardReports[owner.Shard]
		return isRecent && (!report.HasCounts || report.IsIncomplete)
	})
}

func convertCounts(counts *stats.Counts) WindowCounts {
	return WindowCounts{counts.Offered, counts.Assured, counts.BestEffort, counts.FloorMissed, counts.DeadlineMissed}
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

func buildContractReport(contract *stats.Contract) contractReport {
	minute := &contract.LastMinute
	report := contractReport{
		Tenant:     contract.Tenant,
		Model:      contract.Model,
		LastWindow: convertCounts(&contract.LastWindow),
		EndedCount: minute.Ended,
		LastMinute: MinuteCounts{
			WindowCounts:  convertCounts(minute),
			Overdue:       contract.Overdue,
			Tokens:        minute.Tokens,
			MeanLatencyMS: toMilliseconds(minute.GetMeanLatency()),
			MaxLatencyMS:  toMilliseconds(max(minute.LatencyMax, contract.OverdueAge)),
			Incomplete:    minute.HasUnknownModel || minute.HasUnconfirmed || contract.HasUnknownOverdue,
		},
	}
	report.LatestEndedWindow = contract.LatestEndedWindow
	report.LastMinute.DeadlineMissed += contract.Overdue
	if missedCount := contract.Recent.FloorMissed; missedCount > 0 {
		report.Misses = append(report.Misses,
			fmt.Sprintf("%d in-floor requests were not admitted in the last %d s", missedCount, stats.HealthWindowCount))
	}
	if unknownCount := contract.Recent.FloorUnknown; unknownCount > 0 {
		report.Misses = append(report.Misses, fmt.Sprintf(
			"it is unknown whether %d requests that got guard_unavailable in the last %d s missed the floor",
			unknownCount, stats.HealthWindowCount))
	}
	if tokens := &contract.Recent.Tokens; float64(tokens.SlowStreams) > maxSlowStreamRatio*float64(tokens.RatedStreams) {
		report.Misses = append(
			report.Misses,
			fmt.Sprintf("%d of %d streams were below min_output_tokens_per_second in the last %d s",
				tokens.SlowStreams, tokens.RatedStreams, stats.HealthWindowCount),
		)
	}
	if contract.IsMissingDeadlines() && contract.IsIdle() {
		report.IdleMiss = fmt.Sprintf("%d of its last %d conforming requests, at %s, were late or failed, "+
			"and none has ended since", contract.LatestEnded.DeadlineMissed, contract.LatestEnded.Conforming,
			contract.LatestEndedWindow.Start().UTC().Format(time.RFC3339))
	} else if contract.IsMissingDeadlines() {
		report.Misses = append(report.Misses, fmt.Sprintf(
			"%d of %d conforming requests were late or failed in the last %d s, and %d more are open past their deadline",
			contract.Recent.DeadlineMissed, contract.Recent.Conforming, stats.HealthWindowCount, contract.Overdue))
	}
	return report
}

// listContracts returns the contracts in force, followed by the new ones of the newest plan.
// shardReports is indexed by shard.
func listContracts(current *catalog.Catalog, shardReports []replicaReport) []ContractStatus {
	type contractKey struct {
		tenant protocol.TenantID
		model  protocol.ModelID
	}
	reports := map[contractKey]contractReport{}
	for _, shard := range shardReports {
		for _, report := range shard.Contracts {
			key := contractKey{report.Tenant, report.Model}
			sum := reports[key]
			sum.add(&report)
			reports[key] = sum
		}
	}
	contracts := make([]ContractStatus, 0, len(current.Plans.GetLatest().Contracts))
	add := func(contract *catalog.Contract, state, reason string) {
		tenant := current.GetTenant(contract.Tenant)
		status := ContractStatus{
			Tenant:         tenant.Name,
			Model:          current.GetModel(contract.Model).Name,
			Shard:          int(tenant.Shard),
			FloorRPS:       contract.FloorRPS,
			ReservedRPS:    contract.ReservedRPS,
			FloorTokens:    contract.FloorTokens,
			ReservedTokens: contract.ReservedTokens,
			MaxConcurrency: contract.MaxConcurrency,
			StartsAt:       contract.StartsAt.ToBound(),
			EndsAt:         contract.EndsAt.ToBound(),
			DeadlineMS:     contract.Deadline.Milliseconds(),
			State:          state,
			Reason:         reason,
		}
		if shardReports[tenant.Shard].HasCounts {
			report := reports[contractKey{contract.Tenant, contract.Model}]
			report.LastMinute.Incomplete = report.LastMinute.Incomplete || lacksCounts(current, tenant, shardReports)
			report.LastMinute.LastWindow = int64(shardReports[tenant.Shard].CountedWindow)
			status.Warning = report.IdleMiss
			status.LastWindow = &report.LastWindow
			status.LastMinute = &report.LastMinute
			status.Problem = strings.Join(report.Misses, "; ")
		}
		contracts = append(contracts, status)
	}
	inForce, latest := current.Plans.FindPlan(current.Time.Window()), current.Plans.GetLatest()
	for _, contract := range inForce.Contracts {
		switch model := current.GetModel(contract.Model); {
		case current.GetTenant(contract.Tenant).Deleted: // Its keys are revoked, and its name may be in use again.
		case contract.GetReservedRate() >= contract.GetFloorRate():
			add(&contract, "reserved", "")
		case model.GetShortfallRPS() > 0:
			add(
				&contract,
				"shortfall",
				fmt.Sprintf(
					"live capacity of %d requests/s is below the floors of %d",
					model.LiveCapacityRPS,
					model.GetFloorSumRPS(),
				),
			)
		default:
			add(&contract, "scheduled", "the increase waits for other shards to release capacity")
		}
	}
	for _, contract := range current.ListContracts() {
		if inForce.FindContract(contract.Tenant, contract.Model) == nil {
			add(
				&contract,
				"scheduled",
				"takes effect at "+max(latest.From, contract.StartsAt).Start().UTC().Format(time.RFC3339),
			)
		}
	}
	return contracts
}

func listContractProblems(contracts []ContractStatus) []string {
	getProblem := func(contract *ContractStatus) string { return contract.Problem }
	return listContractMessages(contracts, getProblem, "miss their floor or deadline")
}

func listContractWarnings(contracts []ContractStatus) []string {
	getWarning := func(contract *ContractStatus) string { return contract.Warning }
	return listContractMessages(contracts, getWarning, "are idle after a missed deadline")
}

// listContractMessages returns the first maxContractProblems messages, and the count of the others with summary.
func listContractMessages(
	contracts []ContractStatus,
	getMessage func(*ContractStatus) string,
	summary string,
) (messages []string) {
	omittedCount := 0
	for _, contract := range contracts {
		switch message := getMessage(&contract); {
		case message == "":
		case len(messages) < maxContractProblems:
			messages = append(messages, fmt.Sprintf("contract %q: %s", contract.Tenant+"/"+contract.Model, message))
		default:
			omittedCount++
		}
	}
	if omittedCount > 0 {
		messages = append(messages, fmt.Sprintf("%d more contracts %s", omittedCount, summary))
	}
	return messages
}

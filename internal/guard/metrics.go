package guard

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/guard/stats"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// The metrics with a series for each contract.
var (
	floorMissedDesc      = newContractDesc("floor_missed_total", "In-floor requests that were not admitted.")
	floorUnknownDesc     = newContractDesc("floor_unknown_total", "Refused attempts that may have missed the floor.")
	conformingDesc       = newContractDesc("conforming_total", "Conforming requests that have ended.")
	deadlineMissedDesc   = newContractDesc("deadline_missed_total", "Conforming requests that failed or ended late.")
	promptTokensDesc     = newContractDesc("assured_prompt_tokens_total", "Prompt tokens of assured requests.")
	cachedTokensDesc     = newContractDesc("assured_cached_tokens_total", "Those of them from a prefix cache.")
	completionTokensDesc = newContractDesc("assured_completion_tokens_total", "Output tokens of assured requests.")
	weightedTokensDesc   = newContractDesc("assured_weighted_tokens_total", "Tokens charged to a token floor.")
	ratedStreamsDesc     = newContractDesc("rated_streams_total", "Assured streams with a minimum output rate.")
	slowStreamsDesc      = newContractDesc("slow_streams_total", "Those of them below it.")
	overdueDesc          = newContractDesc("overdue_requests", "Conforming requests that are open past their deadline.")
	missedAgeDesc        = newContractDesc("floor_missed_age_seconds", "Time since floor_missed_total last increased.")
	unknownAgeDesc       = newContractDesc("floor_unknown_age_seconds", "Time since floor_unknown_total last increased.")
)

func newContractDesc(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("floorguard_"+name, help, []string{"tenant", "model"}, nil)
}

// exportedBucketCount latency buckets reach 17 minutes, beyond the default request_timeout.
const exportedBucketCount = 80

// maxReachableCatalogLag is how far the catalog in a reachable peer's last pong may be behind the local one.
const maxReachableCatalogLag = 3 * time.Second

// Describe implements prometheus.Collector. The metrics depend on the catalog, so none is declared.
func (n *Node) Describe(chan<- *prometheus.Desc) {}

// metricWriter emits metrics; labels alternate names and values.
type metricWriter chan<- prometheus.Metric

func newDesc(name, help string, labels []string) *prometheus.Desc {
	constant := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		constant[labels[index]] = labels[index+1]
	}
	return prometheus.NewDesc("floorguard_"+name, help, nil, constant)
}

func (w metricWriter) writeGauge(name, help string, value float64, labels ...string) {
	w <- prometheus.MustNewConstMetric(newDesc(name, help, labels), prometheus.GaugeValue, value)
}

func (w metricWriter) writeFlag(name, help string, value bool, labels ...string) {
	w.writeGauge(name, help, map[bool]float64{true: 1}[value], labels...)
}

func (w metricWriter) writeCounter(name, help string, value uint64, labels ...string) {
	w <- prometheus.MustNewConstMetric(newDesc(name, help, labels), prometheus.CounterValue, float64(value))
}

// Collect implements prometheus.Collector. Every replica of a shard counts the
// same records, so a query takes the maximum over guards, then the sum over groups.
func (n *Node) Collect(metrics chan<- prometheus.Metric) {
	w := metricWriter(metrics)
	n.collectModels(w)
	n.collectReachableReplicas(w)
	gatewayCount := 0
	for _, gateway := range n.ListGateways() {
		if gateway.IsLive() {
			gatewayCount++
		}
	}
	w.writeGauge("live_gateways", "Gateways with a recent ping at this guard.", float64(gatewayCount))
	n.contractCounters.mutex.Lock()
	summaries := n.summarizeShards()
	n.collectContracts(w, summaries)
	n.contractCounters.mutex.Unlock()
	for _, number := range n.listGroups() {
		group, name := n.GetGroup(number), protocol.GetGroupName(number)
		if group == nil {
			continue
		}
		status := group.GetStatus()
		w.writeFlag("has_leader", "Whether this replica knows a leader.", status.Leader != 0, "group", name)
		w.writeFlag("is_leader", "Whether this replica leads.", status.Leader == n.self, "group", name)
		w.writeFlag(
			"replica_recovering",
			"Whether this replica lacks part of the log, the request IDs or the sealed history.",
			status.Recovering || status.Leader != 0 && n.checkReplica(status) != nil,
			"group",
			name,
		)
		w.writeGauge("commit_stall_seconds", "Time for which this leader has had uncommitted entries, and committed none.",
			status.CommitStall.Seconds(), "group", name)
		w.writeGauge("raft_term", "Raft term.", float64(status.Term), "group", name)
		w.writeGauge("raft_applied_index", "Index of the last applied log entry.", float64(status.Applied), "group", name)
		if number == protocol.ControlGroup {
			w.writeGauge("disk_free_bytes", "Free space of the data directory.", float64(status.DiskFreeBytes))
		} else if host := n.getShard(protocol.ShardID(number - 1)); host != nil {
			if counts := summaries[host.id]; counts != nil {
				n.collectShard(w, name, counts)
			}
			host.stageHistograms.Collect(metrics)
			calls := host.learner.GetStatistics()
			const help = "Requests for which the learner was due, by result."
			for result, count := range map[string]uint64{
				"proposed": calls.Proposed, "timed_out": calls.TimedOut, "malformed": calls.Malformed, "skipped": calls.Skipped,
			} {
				w.writeCounter("learner_requests_total", help, count, "group", name, "result", result)
			}
		}
	}
	w.writeCounter(
		"voided_decisions_total",
		"Decisions that the ledger refused before they were logged; any is a bug.",
		n.voidedDecisions.Load(),
	)
	w.writeCounter(
		"scheduler_faults_total",
		"Panics, hangs and invalid results of a scheduler, which the fallback scheduler then replaced; any is a bug.",
		n.schedulerFaults.Load(),
	)
	w.writeCounter(
		"corrected_changes_total",
		"Control changes whose reservations this replica found wrong and corrected; any is a bug.",
		n.correctedChanges.Load(),
	)
}

// collectModels writes nothing while the control replica replays its log or has no leader.
// The alerts take the maximum over guards, so one stale value would report a shortfall that has ended.
func (n *Node) collectModels(w metricWriter) {
	current := n.GetCatalog()
	if !routing.IsCatalogFresh(n.Now(), current.Time) {
		return
	}
	desiredWorkers := control.ComputeDesiredWorkers(current)
	for _, model := range current.Models {
		w.writeGauge("desired_workers", "Workers that the floors and the recent traffic need.",
			float64(desiredWorkers[model.ID]), "model", model.Name)
		w.writeGauge("live_workers", "Workers that count as capacity.", float64(model.LiveWorkers), "model", model.Name)
		w.writeGauge(
			"live_capacity_rps",
			"Declared capacity of the live workers.",
			float64(model.LiveCapacityRPS),
			"model",
			model.Name,
		)
		w.writeGauge("floor_sum_rps", "Sum of the contracts' floors.", float64(model.GetFloorSumRPS()), "model", model.Name)
		w.writeGauge("reserved_rps", "Sum of the reservations.", float64(model.GetReservedSumRPS()), "model", model.Name)
		w.writeGauge("live_capacity_tokens_per_second", "Declared capacity of the live workers, in weighted tokens.",
			float64(model.LiveCapacityTokens), "model", model.Name)
		w.writeGauge(
			"floor_sum_tokens_per_second",
			"Sum of the token floors.",
			float64(model.FloorSumTokens),
			"model",
			model.Name,
		)
		w.writeGauge(
			"shortfall_rps",
			"Floors that live capacity does not cover.",
			float64(model.GetShortfallRPS()),
			"model",
			model.Name,
		)
		w.writeGauge(
			"headroom_rps",
			"Live capacity beyond the floors.",
			float64(model.LiveCapacityRPS+model.GetShortfallRPS()-model.GetFloorSumRPS()),
			"model",
			model.Name,
		)
	}
}

// collectReachableReplicas also covers the shards of other guards, which have no other series while those are down.
func (n *Node) collectReachableReplicas(w metricWriter) {
	current := n.GetCatalog()
	if !routing.IsCatalogFresh(n.Now(), current.Time) {
		return
	}
	for _, shard := range current.Shards {
		replicaCount := 0
		for _, member := range shard.Replicas {
			if member == n.self || n.peers.getCatalogTime(member) > current.Time.Add(-maxReachableCatalogLag) {
				replicaCount++
			}
		}
		w.writeGauge("reachable_replicas", "Replicas whose guards answer this guard and have a current catalog.",
			float64(replicaCount), "group", protocol.GetGroupName(shard.ID.Group()))
	}
}

func (n *Node) collectShard(w metricWriter, group string, counts *stats.Summary) {
	w.writeFlag("counts_incomplete", "Whether the last minute lacks some counts.", counts.IsIncomplete, "group", group)
	w.writeGauge("silent_gateways", "Registered gateways whose counts have stopped.",
		float64(len(counts.SilentGateways)), "group", group)
	w.writeFlag("learner_fallback", "Whether the baseline policy is in charge.", counts.LearnerFallback, "group", group)
	w.writeGauge("open_tickets", "Tickets without an outcome.", float64(counts.OpenTickets), "group", group)
	w.writeGauge("unsettled_tickets", "Completed tickets whose results no client is known to have.",
		float64(counts.UnsettledTickets), "group", group)
	w.writeCounter(
		"voided_records_total",
		"Committed records that the ledger voided; any is a bug.",
		counts.Voided,
		"group",
		group,
	)
	collectModelRequests(w, group, n.GetCatalog(), counts.Models)
	for _, cause := range []protocol.Code{protocol.CodeCancelled, protocol.CodeWorkerLost, protocol.CodeGatewayLost} {
		w.writeCounter("credited_total", "Bills reversed because their results were lost.", counts.Credits[cause],
			"group", group, "code", cause.String())
	}
	for reason := protocol.OverrideNone + 1; reason < protocol.OverrideCount; reason++ {
		w.writeCounter(
			"learner_overrides_total",
			"Proposals not followed.",
			counts.Overrides[reason],
			"group",
			group,
			"reason",
			reason.String(),
		)
	}
}

// collectContracts also covers the contracts without a request, since a rate needs a sample before the first miss.
// A moved tenant's values are sums over the local replicas of the shards that have owned it.
// The caller holds contractCounters.mutex.
func (n *Node) collectContracts(w metricWriter, summaries map[protocol.ShardID]*stats.Summary) {
	now := n.time.getMonotonic()
	n.contractCounters.addIncreases(now, summaries)
	overdueCounts := map[contractKey]uint64{}
	for _, summary := range summaries {
		for _, contract := range summary.Contracts {
			overdueCounts[contractKey{contract.Tenant, contract.Model}] += contract.Overdue
		}
	}
	current := n.GetCatalog()
	isLocal := func(owner catalog.Owner) bool { return summaries[owner.Shard] != nil }
	for _, contract := range current.Plans.GetLatest().Contracts {
		tenant := current.GetTenant(contract.Tenant)
		if !slices.ContainsFunc(current.ListOwners(tenant), isLocal) {
			continue
		}
		write := func(desc *prometheus.Desc, kind prometheus.ValueType, value float64) {
			w <- prometheus.MustNewConstMetric(desc, kind, value, tenant.Name, current.GetModel(contract.Model).Name)
		}
		key := contractKey{contract.Tenant, contract.Model}
		counted := n.contractCounters.sums[key]
		write(floorMissedDesc, prometheus.CounterValue, float64(counted.FloorMissed))
		write(floorUnknownDesc, prometheus.CounterValue, float64(counted.FloorUnknown))
		write(conformingDesc, prometheus.CounterValue, float64(counted.Conforming))
		write(deadlineMissedDesc, prometheus.CounterValue, float64(counted.DeadlineMissed))
		write(promptTokensDesc, prometheus.CounterValue, float64(counted.Tokens.PromptTokens))
		write(cachedTokensDesc, prometheus.CounterValue, float64(counted.Tokens.CachedTokens))
		write(completionTokensDesc, prometheus.CounterValue, float64(counted.Tokens.CompletionTokens))
		if contract.IsTokenFloor() {
			write(weightedTokensDesc, prometheus.CounterValue, counted.Tokens.WeightedTokens)
		}
		if contract.MinOutputTokensPerSecond != 0 {
			write(ratedStreamsDesc, prometheus.CounterValue, float64(counted.Tokens.RatedStreams))
			write(slowStreamsDesc, prometheus.CounterValue, float64(counted.Tokens.SlowStreams))
		}
		write(overdueDesc, prometheus.GaugeValue, float64(overdueCounts[key]))
		write(missedAgeDesc, prometheus.GaugeValue, getAgeSeconds(counted.FloorMissed, now-counted.missedAt))
		write(unknownAgeDesc, prometheus.GaugeValue, getAgeSeconds(counted.FloorUnknown, now-counted.unknownAt))
	}
}

// getAgeSeconds returns the age of a counter's last increase, which is infinite while count is 0.
func getAgeSeconds(count uint64, age time.Duration) float64 {
	if count == 0 {
		return math.Inf(1)
	}
	return age.Seconds()
}

package guard

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/floorguard/floorguard/internal/guard/control"
	"github.com/floorguard/floorguard/internal/guard/routing"
	"github.com/floorguard/floorguard/internal/guard/stats"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

// exportedBucketCount latency buckets reach 17 minutes, beyond the default request_timeout.
const exportedBucketCount = 80

// maxReachableCatalogLag is how far the catalog in a reachable peer's last pong may be behind the local one.
const maxReachableCatalogLag = 3 * time.Second

// uncheckedCollector is a prometheus.Collector that declares no metric, since those depend on the catalog.
type uncheckedCollector func(chan<- prometheus.Metric)

func (uncheckedCollector) Describe(chan<- *prometheus.Desc) {}

func (c uncheckedCollector) Collect(metrics chan<- prometheus.Metric) { c(metrics) }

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

// Gather implements prometheus.Gatherer. Every replica of a shard counts the
// same records, so a query takes the maximum over guards, then the sum over groups.
func (n *Node) Gather() ([]*dto.MetricFamily, error) {
	summaries, contractFamilies := func() (map[protocol.ShardID]*stats.Summary, []*dto.MetricFamily) {
		n.contractCounters.mutex.Lock()
		defer n.contractCounters.mutex.Unlock()
		summaries := n.summarizeShards()
		return summaries, n.gatherContracts(summaries)
	}()
	registry := prometheus.NewRegistry()
	registry.MustRegister(uncheckedCollector(func(metrics chan<- prometheus.Metric) { n.collectNode(metrics, summaries) }))
	families, err := registry.Gather()
	return append(families, contractFamilies...), err
}

func (n *Node) collectNode(metrics chan<- prometheus.Metric, summaries map[protocol.ShardID]*stats.Summary) {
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

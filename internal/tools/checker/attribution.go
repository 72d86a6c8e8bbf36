package checker

import (
	"cmp"
	"slices"

	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// NodeFigures are what nodes measured themselves. They explain a late request, and excuse none.
type NodeFigures struct {
	// Steal is nil if no node has that metric.
	Steal *Steal             `json:"steal,omitempty"`
	Hops  map[string]HopTime `json:"hops,omitempty"`
}

// Steal is the share of a machine's CPU time that its hypervisor withheld: on average, and in the
// worst sample interval.
type Steal struct {
	Mean float64 `json:"mean"`
	Peak float64 `json:"peak"`
}

// HopTime describes the sampled durations of one part of the request path. The percentiles are estimates from buckets.
type HopTime struct {
	Samples int64   `json:"samples"`
	MeanMs  float64 `json:"mean_ms"`
	P50Ms   float64 `json:"p50_ms"`
	P99Ms   float64 `json:"p99_ms"`
}

// GatewayResult has the figures of the assured requests that one gateway admitted.
type GatewayResult struct {
	Name           string      `json:"name"`
	OnTime         OnTime      `json:"on_time"`
	AddedLatencyMs Percentiles `json:"added_latency_ms"`
	NodeFigures
}

// gatewayAggregate holds one gateway's assured requests in one phase.
type gatewayAggregate struct {
	onTime         OnTime
	addedLatencies []uint32
}

func (g *gatewayAggregate) addSample(sample deadlineSample) {
	if sample.added != noLatency {
		g.addedLatencies = append(g.addedLatencies, sample.added)
	}
	if sample.exclusion == covered {
		g.onTime.add(sample.getCounts())
	}
}

func summarizeMetrics(metrics history.Metrics) NodeFigures {
	figures := NodeFigures{Hops: make(map[string]HopTime)}
	if metrics.HostSeconds > 0 {
		figures.Steal = &Steal{Mean: metrics.StealSeconds / metrics.HostSeconds, Peak: metrics.PeakStealShare}
	}
	for name, histogram := range metrics.Hops {
		if histogram.Count > 0 {
			figures.Hops[name] = HopTime{
				Samples: int64(histogram.Count),
				MeanMs:  1000 * histogram.Sum / histogram.Count,
				P50Ms:   1000 * histogram.EstimateQuantile(0.5),
				P99Ms:   1000 * histogram.EstimateQuantile(0.99),
			}
		}
	}
	return figures
}

// compareGateways puts the worse gateway first: by late requests, and then by the 99th percentile of added latency.
func compareGateways(a, b GatewayResult) int {
	return cmp.Or(cmp.Compare(b.OnTime.Late, a.OnTime.Late), cmp.Compare(b.AddedLatencyMs.P99, a.AddedLatencyMs.P99))
}

// fillAttribution reports each gateway, and each phase's roles and worst gateway.
// byGateway is indexed by gateway and phase.
func (t *aggregate) fillAttribution(report *Report, byGateway [][]gatewayAggregate) {
	metrics := make([]history.PhaseMetrics, len(t.run.Phases))
	copy(metrics, t.observations.Metrics)
	report.Gateways = make([]GatewayResult, len(t.run.Gateways))
	phaseResults := make([][]GatewayResult, len(t.run.Gateways))
	runInParallel(len(t.run.Gateways), func(index int) {
		name := t.run.Gateways[index]
		var total gatewayAggregate
		var totalMetrics history.Metrics
		for phase, part := range byGateway[index] {
			phaseResults[index] = append(phaseResults[index], part.summarize(name, metrics[phase].Gateways[name]))
			total.onTime.add(part.onTime)
			total.addedLatencies = append(total.addedLatencies, part.addedLatencies...)
			totalMetrics.Add(metrics[phase].Gateways[name])
		}
		report.Gateways[index] = total.summarize(name, totalMetrics)
	})
	slices.SortStableFunc(report.Gateways, compareGateways)
	for phase := range report.Phases {
		row := &report.Phases[phase]
		for _, results := range phaseResults {
			if compareGateways(results[phase], row.WorstGateway) < 0 {
				row.WorstGateway = results[phase]
			}
		}
		row.Roles = make(map[string]NodeFigures)
		for role, sum := range metrics[phase].Roles {
			row.Roles[role] = summarizeMetrics(sum)
		}
	}
}

func (g *gatewayAggregate) summarize(name string, metrics history.Metrics) GatewayResult {
	return GatewayResult{name, g.onTime, getPercentiles(g.addedLatencies), summarizeMetrics(metrics)}
}

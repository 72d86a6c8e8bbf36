package bench

import (
	"math"

	dto "github.com/prometheus/client_model/go"

	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/net/ops"
	"github.com/floorguard/floorguard/internal/net/pki"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

// hopLabels names, for each histogram of a part of the request path, the label that has the part's name.
var hopLabels = map[string]string{"floorguard_gateway_hop_seconds": "hop", "floorguard_step_stage_seconds": "stage"}

// parseNodeMetrics returns a node's counters since its start.
func parseNodeMetrics(families map[string]*dto.MetricFamily) history.Metrics {
	totals := history.Metrics{Hops: make(map[string]history.Histogram)}
	for _, metric := range families[ops.HostCPUMetric].GetMetric() {
		totals.HostSeconds += metric.GetCounter().GetValue()
		if getLabel(metric, "mode") == "steal" {
			totals.StealSeconds = metric.GetCounter().GetValue()
		}
	}
	for family, label := range hopLabels {
		for _, metric := range families[family].GetMetric() {
			if getLabel(metric, "class") == protocol.BestEffort.String() { // The report's added latency is of assured requests.
				continue
			}
			name := getLabel(metric, label)
			totals.Hops[name] = convertHistogram(metric.GetHistogram()).AddScaled(totals.Hops[name], 1)
		}
	}
	return totals
}

func getLabel(metric *dto.Metric, name string) string {
	for _, label := range metric.GetLabel() {
		if label.GetName() == name {
			return label.GetValue()
		}
	}
	return ""
}

func convertHistogram(source *dto.Histogram) history.Histogram {
	histogram := history.Histogram{Count: float64(source.GetSampleCount()), Sum: source.GetSampleSum()}
	for _, bucket := range source.GetBucket() {
		if !math.IsInf(bucket.GetUpperBound(), 1) {
			histogram.UpperBounds = append(histogram.UpperBounds, bucket.GetUpperBound())
			histogram.CumulativeCounts = append(histogram.CumulativeCounts, float64(bucket.GetCumulativeCount()))
		}
	}
	return histogram
}

// subtractMetrics returns the growth between two samples of one process.
func subtractMetrics(current, previous history.Metrics) history.Metrics {
	growth := history.Metrics{
		HostSeconds:  current.HostSeconds - previous.HostSeconds,
		StealSeconds: current.StealSeconds - previous.StealSeconds,
		Hops:         make(map[string]history.Histogram),
	}
	if growth.HostSeconds > 0 {
		growth.PeakStealShare = growth.StealSeconds / growth.HostSeconds
	}
	for name, histogram := range current.Hops {
		growth.Hops[name] = histogram.AddScaled(previous.Hops[name], -1)
	}
	return growth
}

// addMetrics adds the growth of a node's counters to its role's, and keeps a gateway's by name too.
func (m *monitor) addMetrics(phase int, node clusterfile.Node, growth history.Metrics) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	add := func(byName map[string]history.Metrics, name string) {
		sum := byName[name]
		sum.Add(growth)
		byName[name] = sum
	}
	add(m.metrics[phase].Roles, string(node.Role))
	if node.Role == pki.RoleGateway {
		add(m.metrics[phase].Gateways, node.Name)
	}
}

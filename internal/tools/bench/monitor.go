package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/floorguard/floorguard/internal/base/wait"
	"github.com/floorguard/floorguard/internal/cli/clusterfile"
	"github.com/floorguard/floorguard/internal/guard/admin"
	"github.com/floorguard/floorguard/internal/net/ops"
	"github.com/floorguard/floorguard/internal/tools/bench/injector"
	"github.com/floorguard/floorguard/internal/tools/checker/history"
)

const (
	shortfallInterval = time.Second
	// cpuInterval bounds the CPU time that is lost with a killed node.
	cpuInterval   = 5 * time.Second
	sampleTimeout = time.Second
	// scrapeSpacing separates the nodes' samples, because thousands of scrapes at once would delay requests.
	scrapeSpacing = 500 * time.Microsecond
)

// monitor samples what the cluster says about itself during a run. A failed sample is skipped,
// since nodes are down on purpose.
type monitor struct {
	run        *history.Run
	cluster    *clusterfile.File
	client     *admin.Client
	shortfalls []history.ShortfallSample

	mutex      sync.Mutex // protects the fields below
	cpuSeconds []map[string]float64
	metrics    []history.PhaseMetrics
	// clusterCores has the cores that all nodes used in each sample interval.
	clusterCores map[sampleInterval]float64
}

// sampleInterval is the time up to a sample of every node's CPU time.
type sampleInterval struct {
	phase int
	end   time.Time
}

func newMonitor(run *history.Run, cluster *clusterfile.File, client *admin.Client) *monitor {
	m := &monitor{run: run, cluster: cluster, client: client, clusterCores: map[sampleInterval]float64{}}
	for range run.Phases {
		m.cpuSeconds = append(m.cpuSeconds, make(map[string]float64))
		m.metrics = append(
			m.metrics,
			history.PhaseMetrics{Roles: map[string]history.Metrics{}, Gateways: map[string]history.Metrics{}},
		)
	}
	return m
}

// getFreshStatus returns the status unless it is marked stale.
func (m *monitor) getFreshStatus(ctx context.Context) (*admin.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	status, err := m.client.GetStatusSummary(ctx)
	if err == nil && status.Stale {
		err = errors.New("status is stale")
	}
	return status, err
}

func (m *monitor) getGroup(ctx context.Context, shard int) (injector.Group, error) {
	status, err := m.getFreshStatus(ctx)
	if err != nil {
		return injector.Group{}, err
	}
	selected := status.Control
	if shard >= len(status.Shards) {
		return injector.Group{}, fmt.Errorf("the cluster has no shard %d", shard)
	} else if shard != injector.ControlGroup {
		selected = status.Shards[shard].GroupStatus
	}
	group := injector.Group{Leader: selected.Leader}
	for _, replica := range selected.Replicas {
		if replica.State == "voter" && replica.Name != selected.Leader {
			group.Followers = append(group.Followers, replica.Name)
		}
	}
	return group, nil
}

// sampleShortfall reads the shortfall from status and from the control leader's metrics until the load ends.
func (m *monitor) sampleShortfall(ctx context.Context) {
	first := time.UnixMicro(m.run.Start).Add(shortfallInterval / 2)
	for at := first; at.UnixMicro() < m.run.GetEnd(); at = at.Add(shortfallInterval) {
		if !wait.Sleep(ctx, time.Until(at)) {
			break
		}
		start := time.Now()
		addSample := func(source, model string, shortfall int) {
			m.shortfalls = append(
				m.shortfalls,
				history.ShortfallSample{
					Source:       source,
					Model:        model,
					Start:        start.UnixMicro(),
					End:          time.Now().UnixMicro(),
					ShortfallRPS: shortfall,
				},
			)
		}
		status, err := m.getFreshStatus(ctx)
		if err != nil {
			continue
		}
		models := m.run.ListModels()
		for _, model := range models {
			addSample("status", model, int(findModel(status, m.run.GetModelName(model)).ShortfallRPS))
		}
		leader := m.cluster.FindNode(status.Control.Leader)
		if leader == nil {
			continue
		}
		// A guard whose catalog has become stale since the status omits the metric.
		if families, err := scrapeMetrics(ctx, leader.OpsURL); err == nil && families["floorguard_shortfall_rps"] != nil {
			for _, model := range models {
				addSample("metrics", model, int(sumGauges(families["floorguard_shortfall_rps"], m.run.GetModelName(model))))
			}
		}
	}
}

// sumGauges omits the gauges that are labelled with another model.
func sumGauges(family *dto.MetricFamily, model string) (sum float64) {
	isOtherModel := func(label *dto.LabelPair) bool { return label.GetName() == "model" && label.GetValue() != model }
	for _, metric := range family.GetMetric() {
		if !slices.ContainsFunc(metric.GetLabel(), isOtherModel) {
			sum += metric.GetGauge().GetValue()
		}
	}
	return sum
}

// sampleNodes reads every node's metrics at each phase boundary and every cpuInterval between.
func (m *monitor) sampleNodes(ctx context.Context) {
	var group sync.WaitGroup
	for index, node := range m.cluster.Nodes {
		group.Go(func() { m.sampleNode(ctx, node, time.Duration(index)*scrapeSpacing) })
	}
	group.Wait()
}

func (m *monitor) sampleNode(ctx context.Context, node clusterfile.Node, delay time.Duration) {
	var previousStart, previousSeconds float64
	var previousAt time.Time
	var previousMetrics history.Metrics
	sample := func(at time.Time, phase int) {
		if !wait.Sleep(ctx, time.Until(at)+delay) {
			return
		}
		families, err := scrapeMetrics(ctx, node.OpsURL)
		cpu := families["process_cpu_seconds_total"].GetMetric()
		started := families["process_start_time_seconds"].GetMetric()
		if err != nil || len(cpu) == 0 || len(started) == 0 {
			return
		}
		start, seconds := started[0].GetGauge().GetValue(), cpu[0].GetCounter().GetValue()
		metrics := parseNodeMetrics(families)
		if start != previousStart { // A restart resets the counters of the process, but not those of its machine.
			previousSeconds = 0
			previousMetrics.Hops = nil
		}
		if previousStart != 0 {
			m.addMetrics(phase, node, subtractMetrics(metrics, previousMetrics))
			m.addCPU(phase, string(node.Role), seconds-previousSeconds)
			m.addClusterCores(sampleInterval{phase, at}, (seconds-previousSeconds)/at.Sub(previousAt).Seconds())
		}
		previousAt = at
		previousMetrics = metrics
		previousStart, previousSeconds = start, seconds
	}
	at := time.UnixMicro(m.run.Start)
	sample(at, 0)
	for index, phase := range m.run.Phases {
		for end := at.Add(time.Duration(phase.Seconds) * time.Second); at.Before(end); {
			at = at.Add(min(cpuInterval, end.Sub(at)))
			sample(at, index)
		}
	}
}

func (m *monitor) addCPU(phase int, role string, seconds float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.cpuSeconds[phase][role] += seconds
}

func (m *monitor) addClusterCores(interval sampleInterval, cores float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.clusterCores[interval] += cores
}

// getPeakClusterCores returns history.Observations.PeakClusterCores, once sampleNodes has returned.
func (m *monitor) getPeakClusterCores() []float64 {
	peaks := make([]float64, len(m.run.Phases))
	for interval, cores := range m.clusterCores {
		peaks[interval.phase] = max(peaks[interval.phase], cores)
	}
	return peaks
}

func scrapeMetrics(ctx context.Context, opsURL string) (map[string]*dto.MetricFamily, error) {
	text, err := ops.Call(ctx, sampleTimeout, ops.Request{URL: opsURL + "/metrics"})
	if err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return parser.TextToMetricFamilies(bytes.NewReader(text))
}

package learner

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/floorguard/floorguard/internal/learner/fault"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

type metrics struct {
	streams            prometheus.Gauge
	admitted, refused  prometheus.Counter
	batchSeconds       prometheus.Histogram
	checkpointFailures prometheus.Counter
}

func newMetrics(s *server) *metrics {
	s.config.Ops.Registry.MustRegister(modelCollector{s})
	factory := promauto.With(s.config.Ops.Registry)
	factory.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "floorguard_learner_fault_active", Help: "1 while an injected fault is in effect."},
		func() float64 {
			if s.getFault().Kind == fault.None {
				return 0
			}
			return 1
		},
	)
	proposals := factory.NewCounterVec(
		prometheus.CounterOpts{Name: "floorguard_learner_proposals_total", Help: "Proposals made."},
		[]string{"decision"},
	)
	return &metrics{
		streams: factory.NewGauge(
			prometheus.GaugeOpts{Name: "floorguard_learner_streams", Help: "Open streams from guards."},
		),
		admitted: proposals.WithLabelValues("admit"),
		refused:  proposals.WithLabelValues("refuse"),
		batchSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "floorguard_learner_batch_seconds", Help: "Time from receiving a batch to sending its proposals.",
			Buckets: prometheus.ExponentialBuckets(16e-6, 2, 10),
		}),
		checkpointFailures: factory.NewCounter(
			prometheus.CounterOpts{
				Name: "floorguard_learner_checkpoint_failures_total",
				Help: "Checkpoints that could not be written.",
			},
		),
	}
}

func (m *metrics) recordBatch(proposals []protocol.Proposal, duration time.Duration) {
	admittedCount := 0
	for index := range proposals {
		if proposals[index].Admit {
			admittedCount++
		}
	}
	m.admitted.Add(float64(admittedCount))
	m.refused.Add(float64(len(proposals) - admittedCount))
	m.batchSeconds.Observe(duration.Seconds())
}

var (
	shardLabel    = []string{"shard"}
	workersMetric = prometheus.NewDesc(
		"floorguard_learner_workers",
		"Schedulable workers that the model knows.",
		shardLabel,
		nil,
	)
	samplesMetric = prometheus.NewDesc(
		"floorguard_learner_samples_total",
		"Completions that the model has learned from.",
		shardLabel,
		nil,
	)
	logErrorsMetric = prometheus.NewDesc(
		"floorguard_learner_prediction_log_error",
		"Recent mean of |ln(execution time / predicted median)|.",
		shardLabel,
		nil,
	)
)

// modelCollector reads each shard's model at scrape time.
type modelCollector struct{ server *server }

// Describe implements prometheus.Collector.
func (modelCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- workersMetric
	descriptions <- samplesMetric
	descriptions <- logErrorsMetric
}

// Collect implements prometheus.Collector.
func (c modelCollector) Collect(values chan<- prometheus.Metric) {
	for id, collected := range c.server.copyShards() {
		collected.mutex.Lock()
		statistics := collected.advisor.Model.GetStatistics()
		collected.mutex.Unlock()
		label := strconv.Itoa(int(id))
		values <- prometheus.MustNewConstMetric(workersMetric, prometheus.GaugeValue, float64(statistics.WorkerCount), label)
		values <- prometheus.MustNewConstMetric(
			samplesMetric, prometheus.CounterValue, float64(statistics.SampleCount), label,
		)
		values <- prometheus.MustNewConstMetric(logErrorsMetric, prometheus.GaugeValue, statistics.LogError, label)
	}
}

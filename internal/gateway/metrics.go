package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
)

const (
	metricPrefix = "floorguard_gateway_"
	successLabel = "ok"
)

type metrics struct {
	responses         *prometheus.CounterVec
	successes         prometheus.Counter
	disconnects       prometheus.Counter
	resultStoreErrors prometheus.Counter
	admissionSeconds  prometheus.Histogram
	hopSeconds        *prometheus.HistogramVec
	// hopSamples is nil unless a client reads /debug/hops.
	hopSamples atomic.Pointer[chan HopSample]
}

func (m *metrics) countResponse(code string) {
	if code == successLabel {
		m.successes.Inc()
	} else {
		m.responses.WithLabelValues(code).Inc()
	}
}

func registerMetrics(g *gateway) *metrics {
	factory := promauto.With(g.config.Ops.Registry)
	addGauge := func(name, help string, read func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, read)
	}
	addCounter := func(name, help string, read func() uint64) {
		factory.NewCounterFunc(
			prometheus.CounterOpts{Name: metricPrefix + name, Help: help},
			func() float64 { return float64(read()) },
		)
	}
	getStatistics := func() lifecycle.Statistics {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		return g.machine.GetStatistics()
	}
	addCounter("sessions_total", "Sessions opened with shard leaders.", func() uint64 { return getStatistics().Sessions })
	addCounter(
		"route_timeouts_total",
		"Sessions that changed route because a batch was not acknowledged.",
		func() uint64 { return getStatistics().RouteTimeouts },
	)
	addCounter("batches_total", "Batches sent to shard leaders.", func() uint64 { return getStatistics().Batches })
	addCounter(
		"catalog_subscriptions_total",
		"Times that the gateway started to follow a guard's catalog.",
		func() uint64 { return getStatistics().Subscriptions },
	)
	addCounter(
		"worker_dials_total",
		"Connections dialed to worker processes.",
		func() uint64 { return getStatistics().WorkerDials },
	)
	addCounter(
		"evicted_connections_total",
		"Tenant connections closed at the connection limit.",
		g.server.GetEvictionCount,
	)
	addGauge(
		"open_requests",
		"Requests that have no final answer.",
		func() float64 { return float64(getStatistics().OpenRequests) },
	)
	addGauge(
		"worker_connections",
		"Connections to worker processes.",
		func() float64 { return float64(getStatistics().WorkerLinks) },
	)
	addGauge("connections", "Open tenant connections.", func() float64 { return float64(g.server.GetConnectionCount()) })
	addGauge(
		"heavy_sources",
		"Client addresses whose new connections wait in the second accept queue.",
		func() float64 { return float64(g.server.GetHeavySourceCount()) },
	)
	addGauge(
		"best_effort_bytes",
		"Use of the best-effort memory pool.",
		func() float64 { return float64(g.bestEffortBytes.Load()) },
	)
	addGauge(
		"best_effort_limit",
		"Credit for unacknowledged attempts, for the most congested shard; 8192 while none waits for it.",
		func() float64 {
			return float64(getStatistics().BestEffortLimit)
		},
	)
	addGauge("delay_seconds", "Recent mean of the wait for this process plus the round trip to a leader.", func() float64 {
		return getStatistics().Delay.Seconds()
	})
	addGauge("weight", "Weight for load balancers, from 1 to 100.", func() float64 { return float64(g.getWeight()) })
	startTime := time.Now()
	addGauge("catalog_age_seconds", "Age of the catalog; from 1 s the gateway answers guard_unavailable.", func() float64 {
		now, catalogTime := g.getClusterTime(), g.view.Load().catalog.Time
		if now == 0 || catalogTime == 0 { // No guard has answered since the start.
			return time.Since(startTime).Seconds()
		}
		return now.Sub(catalogTime).Seconds()
	})
	addGauge(
		"clock_offset_seconds",
		"This machine's wall clock minus cluster time; 0 until synchronized.",
		func() float64 {
			if now := g.getClusterTime(); now != 0 {
				return time.Now().Add(time.Duration(g.wallOffset.Load())).Sub(now.UTC()).Seconds()
			}
			return 0
		},
	)
	responses := factory.NewCounterVec(
		prometheus.CounterOpts{Name: metricPrefix + "responses_total", Help: "Responses to tenants, by error code or ok."},
		[]string{"code"},
	)
	return &metrics{
		responses:  responses,
		hopSeconds: newHopHistograms(factory),
		successes:  responses.WithLabelValues(successLabel),
		resultStoreErrors: factory.NewCounter(prometheus.CounterOpts{
			Name: metricPrefix + "result_store_errors_total", Help: "Failed operations on the shared result store.",
		}),
		disconnects: factory.NewCounter(
			prometheus.CounterOpts{
				Name: metricPrefix + "disconnects_total",
				Help: "Clients that left before their response ended.",
			},
		),
		admissionSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    metricPrefix + "admission_seconds",
			Help:    "Time from a request's arrival to its committed admission.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 11),
		}),
	}
}

func (g *gateway) setFault(fault string, _ *http.Request) error {
	var offset time.Duration
	if fault != "none" {
		value, found := strings.CutPrefix(fault, "clock-offset=")
		var err error
		if offset, err = time.ParseDuration(value); !found || err != nil {
			return fmt.Errorf("unknown fault %q: expected none or clock-offset=DURATION", fault)
		}
	}
	g.wallOffset.Store(int64(offset))
	return nil
}

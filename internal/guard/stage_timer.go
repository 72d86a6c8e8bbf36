package guard

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// stageTimer measures how long one step spends in each stage, waits included. The zero value measures nothing.
type stageTimer struct {
	histograms *prometheus.HistogramVec
	start      time.Time // of the current stage
}

func newStageHistograms(group string) *prometheus.HistogramVec {
	return prometheus.NewHistogramVec(
		prometheus.HistogramOpts{Name: "floorguard_step_stage_seconds", ConstLabels: prometheus.Labels{"group": group},
			Help:    "Time of a leader's batch of requests in each stage: inbox, prepare, decide, encode, commit.",
			Buckets: prometheus.ExponentialBuckets(250e-6, 2, 12)},
		[]string{"stage"},
	)
}

func (t *stageTimer) endStage(name string) {
	if t.histograms != nil {
		now := time.Now()
		t.histograms.WithLabelValues(name).Observe(now.Sub(t.start).Seconds())
		t.start = now
	}
}

package shardhost

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// StageTimer measures how long one step spends in each stage, waits included. The zero value measures nothing.
type StageTimer struct {
	histograms *prometheus.HistogramVec
	start      time.Time // of the current stage
}

// NewStageHistograms returns the histograms of one group.
func NewStageHistograms(group string) *prometheus.HistogramVec {
	return prometheus.NewHistogramVec(
		prometheus.HistogramOpts{Name: "floorguard_step_stage_seconds", ConstLabels: prometheus.Labels{"group": group},
			Help:    "Time of a leader's batch of requests in each stage: inbox, prepare, decide, encode, commit.",
			Buckets: prometheus.ExponentialBuckets(250e-6, 2, 12)},
		[]string{"stage"},
	)
}

// NewStageTimer returns a timer whose first stage began at start.
func NewStageTimer(histograms *prometheus.HistogramVec, start time.Time) StageTimer {
	return StageTimer{histograms, start}
}

// EndStage records the current stage under name, and starts the next.
func (t *StageTimer) EndStage(name string) {
	if t.histograms != nil {
		now := time.Now()
		t.histograms.WithLabelValues(name).Observe(now.Sub(t.start).Seconds())
		t.start = now
	}
}

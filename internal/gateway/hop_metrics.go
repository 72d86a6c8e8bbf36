package gateway

import (
	"math/rand/v2"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
)

// hopSampleInterval is the mean count of requests for each timed one, which costs an allocation.
const hopSampleInterval = 32

func newHopHistograms(factory promauto.Factory) *prometheus.HistogramVec {
	return factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    metricPrefix + "hop_seconds",
		Help:    "Time of a sample of requests in each part of their path, without the execution.",
		Buckets: prometheus.ExponentialBuckets(250e-6, 2, 14),
	}, []string{"hop", "class"})
}

// sampleTiming decides whether the request is timed. It must precede Submit.
func (x *exchange) sampleTiming() {
	if rand.N(hopSampleInterval) == 0 {
		x.Timing = &lifecycle.Timing{}
	}
}

func (m *metrics) observeHops(request *lifecycle.Request) {
	if hops, isComplete := request.GetHops(); isComplete {
		for hop, duration := range hops {
			m.hopSeconds.WithLabelValues(lifecycle.Hop(hop).String(), request.Status.Class.String()).Observe(duration.Seconds())
		}
	}
}

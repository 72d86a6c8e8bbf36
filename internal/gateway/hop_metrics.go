package gateway

import (
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/floorguard/floorguard/internal/base/wait"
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

// HopSample is one line of /debug/hops. Unlike the histograms, it shows which hop made a slow request slow.
type HopSample struct {
	RequestID    string `json:"request_id"`
	Tenant       string `json:"tenant"`
	Class        string `json:"class"`
	GuardAddress string `json:"guard_address"`
	Worker       string `json:"worker"`
	// Arrival is the time, by this machine's wall clock, at which the request reached the socket.
	Arrival time.Time `json:"arrival"`
	// Hops is indexed by lifecycle.Hop.
	Hops      [lifecycle.HopCount]time.Duration `json:"hops_ns"`
	Execution time.Duration                     `json:"execution_ns"`
}

// maxQueuedHopSamples bounds the samples that wait for a slow reader. Further ones are dropped.
const maxQueuedHopSamples = 4096

func (g *gateway) observeHops(request *lifecycle.Request) {
	hops, isComplete := request.GetHops()
	if !isComplete {
		return
	}
	class := request.Status.Class.String()
	for hop, duration := range hops {
		g.metrics.hopSeconds.WithLabelValues(lifecycle.Hop(hop).String(), class).Observe(duration.Seconds())
	}
	samples := g.metrics.hopSamples.Load()
	if samples == nil {
		return
	}
	sample := HopSample{
		RequestID: string(request.Attempt.RequestID), Class: class, GuardAddress: request.Timing.GuardAddress,
		Arrival: time.Now().Add(request.ReceivedAt - request.InputAge - g.readMonotonic()),
		Hops:    hops, Execution: request.Status.Outcome.Execution,
	}
	catalog := g.view.Load().catalog
	if tenant := catalog.GetTenant(request.Attempt.Tenant); tenant != nil {
		sample.Tenant = tenant.Name
	}
	if worker := catalog.GetWorker(request.Status.Worker); worker != nil {
		sample.Worker = worker.Name
	}
	select {
	case *samples <- sample:
	default:
	}
}

// hopWriteInterval is the time between two writes to the reader of /debug/hops.
const hopWriteInterval = 250 * time.Millisecond

// serveHopSamples streams the samples as JSON Lines, to one reader at a time.
func (g *gateway) serveHopSamples(writer http.ResponseWriter, request *http.Request) {
	samples := make(chan HopSample, maxQueuedHopSamples)
	if !g.metrics.hopSamples.CompareAndSwap(nil, &samples) {
		http.Error(writer, "another client is reading /debug/hops", http.StatusConflict)
		return
	}
	defer g.metrics.hopSamples.Store(nil)
	writer.Header().Set("Content-Type", "application/jsonl")
	encoder := json.NewEncoder(writer)
	for http.NewResponseController(writer).Flush() == nil && wait.Sleep(request.Context(), hopWriteInterval) {
		for range len(samples) {
			if encoder.Encode(<-samples) != nil {
				return
			}
		}
	}
}

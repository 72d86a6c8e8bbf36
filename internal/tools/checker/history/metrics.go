package history

import (
	"math"
	"slices"
)

// Metrics is the growth of nodes' own counters during one phase. It explains latency, and no verdict depends on it.
type Metrics struct {
	// HostSeconds is the time of all cores of the nodes' machines, and StealSeconds the part that the hypervisor withheld.
	HostSeconds  float64 `json:"host_seconds"`
	StealSeconds float64 `json:"steal_seconds"`
	// PeakStealShare is the highest share of steal of one node between two samples.
	PeakStealShare float64 `json:"peak_steal_share"`
	// Hops holds the durations of the parts of the request path, by name.
	Hops map[string]Histogram `json:"hops,omitempty"`
}

// Add adds other's counts, and shares no memory with it.
func (m *Metrics) Add(other Metrics) {
	m.HostSeconds += other.HostSeconds
	m.StealSeconds += other.StealSeconds
	m.PeakStealShare = max(m.PeakStealShare, other.PeakStealShare)
	if m.Hops == nil {
		m.Hops = make(map[string]Histogram)
	}
	for name, histogram := range other.Hops {
		m.Hops[name] = histogram.AddScaled(m.Hops[name], 1)
	}
}

// Histogram is a Prometheus histogram of seconds.
type Histogram struct {
	Count float64 `json:"count"`
	Sum   float64 `json:"sum"`
	// CumulativeCounts has the count of durations up to each of the finite UpperBounds.
	UpperBounds      []float64 `json:"upper_bounds"`
	CumulativeCounts []float64 `json:"cumulative_counts"`
}

// AddScaled returns h plus factor times other. It ignores an other with different bounds, such as an empty one.
func (h Histogram) AddScaled(other Histogram, factor float64) Histogram {
	if !slices.Equal(h.UpperBounds, other.UpperBounds) {
		return h
	}
	h.Count += factor * other.Count
	h.Sum += factor * other.Sum
	h.CumulativeCounts = slices.Clone(h.CumulativeCounts)
	for index := range min(len(h.CumulativeCounts), len(other.CumulativeCounts)) {
		h.CumulativeCounts[index] += factor * other.CumulativeCounts[index]
	}
	return h
}

// EstimateQuantile interpolates linearly within a bucket, as Prometheus does. It returns at most the last bound.
func (h Histogram) EstimateQuantile(fraction float64) float64 {
	rank := math.Ceil(fraction * h.Count)
	var lowerBound, lowerCount float64
	for index := range min(len(h.UpperBounds), len(h.CumulativeCounts)) {
		bound, count := h.UpperBounds[index], h.CumulativeCounts[index]
		if count >= rank && count > lowerCount {
			return lowerBound + (bound-lowerBound)*(rank-lowerCount)/(count-lowerCount)
		}
		lowerBound, lowerCount = bound, count
	}
	return lowerBound
}

// PhaseMetrics holds the Metrics of one phase, summed by role and of each gateway by name.
type PhaseMetrics struct {
	Roles    map[string]Metrics `json:"roles"`
	Gateways map[string]Metrics `json:"gateways"`
}

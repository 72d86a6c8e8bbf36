package stats

import (
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/trusted/ledger"
)

// RequestCounts are the counts of one model, or their sums, since the process started.
type RequestCounts struct {
	Admitted [2]uint64 // by class
	Refused  [codeCount]uint64
	Shed     [codeCount]uint64
	Outcomes [codeCount]uint64
	// Latency is by class, from arrival to the completion, or to the first token of a stream.
	Latency [2]Histogram
	// Execution sums the completed requests' times on their workers. It may wrap around.
	Execution time.Duration
}

// Add adds other to r.
func (r *RequestCounts) Add(other *RequestCounts) {
	for class := range r.Admitted {
		r.Admitted[class] += other.Admitted[class]
		r.Latency[class].merge(&other.Latency[class])
	}
	for code := range codeCount {
		r.Refused[code] += other.Refused[code]
		r.Shed[code] += other.Shed[code]
		r.Outcomes[code] += other.Outcomes[code]
	}
	r.Execution += other.Execution
}

// modelCounter holds the RequestCounts of each model. Model 0 has the requests whose model no gateway has read.
type modelCounter struct {
	byModel map[protocol.ModelID]*RequestCounts
	// last, unless nil, is the element of lastModel. It saves most lookups.
	last      *RequestCounts
	lastModel protocol.ModelID
	// replayed takes the entries before Collector.StartTime, and is never read.
	replayed RequestCounts
}

// selectCounts returns the RequestCounts that count the requests of model in state's current entry.
func (c *Collector) selectCounts(state *ledger.Ledger, model protocol.ModelID) *RequestCounts {
	if state.Time < c.StartTime {
		return &c.models.replayed
	} else if c.models.last == nil || c.models.lastModel != model {
		c.models.selectModel(model)
	}
	return c.models.last
}

func (m *modelCounter) selectModel(model protocol.ModelID) {
	if m.byModel == nil {
		m.byModel = map[protocol.ModelID]*RequestCounts{}
	}
	if m.last, m.lastModel = m.byModel[model], model; m.last == nil {
		m.last = new(RequestCounts)
		m.byModel[model] = m.last
	}
}

// CopyModelCounts returns the counts of each model that had a request.
func (c *Collector) CopyModelCounts() map[protocol.ModelID]*RequestCounts {
	copies := make(map[protocol.ModelID]*RequestCounts, len(c.models.byModel))
	for model, counts := range c.models.byModel {
		copies[model] = new(*counts)
	}
	return copies
}

// SumRequests returns the sums over all models.
func (c *Collector) SumRequests() (sum RequestCounts) {
	for _, counts := range c.models.byModel {
		sum.Add(counts)
	}
	return sum
}

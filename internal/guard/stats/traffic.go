package stats

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/net/protocol"
)

// trafficPeriod is the time over which a TrafficMeter averages.
const trafficPeriod = 10 * time.Second

// trafficCounts are cumulative. refused has only the refusals that more workers would have prevented.
type trafficCounts struct {
	admitted, refused, completed uint64
	execution                    time.Duration
}

type trafficSample struct {
	monotonic time.Duration
	byModel   map[protocol.ModelID]trafficCounts
}

// TrafficMeter derives each model's offered load from samples of one Collector.
type TrafficMeter struct {
	samples []trafficSample
	// meanExecutions keep their values through a period without a completion.
	meanExecutions map[protocol.ModelID]time.Duration
}

// AddSample takes the counts at a monotonic time, and returns the traffic of the last period in order of the models.
func (m *TrafficMeter) AddSample(monotonic time.Duration, c *Collector) (traffic []protocol.Traffic) {
	last := trafficSample{monotonic, map[protocol.ModelID]trafficCounts{}}
	for model, counts := range c.models.byModel {
		last.byModel[model] = trafficCounts{
			admitted: counts.Admitted[protocol.Assured] + counts.Admitted[protocol.BestEffort],
			refused: counts.Refused[protocol.CodeOverloaded] + counts.Refused[protocol.CodeCapacityShortfall] +
				counts.Shed[protocol.CodeOverloaded],
			completed: counts.Outcomes[protocol.CodeNone], execution: counts.Execution,
		}
	}
	m.samples = append(m.samples, last)
	for len(m.samples) > 1 && monotonic-m.samples[1].monotonic >= trafficPeriod {
		m.samples = m.samples[1:]
	}
	if m.meanExecutions == nil {
		m.meanExecutions = map[protocol.ModelID]time.Duration{}
	}
	first := m.samples[0]
	var attributedCount uint64
	for model, counts := range last.byModel {
		if model != 0 {
			attributedCount += counts.refused - first.byModel[model].refused
		}
	}
	// The refusals without a model are divided as the others are.
	refusalFactor := 1 + float64(last.byModel[0].refused-first.byModel[0].refused)/float64(max(attributedCount, 1))
	for _, model := range slices.Sorted(maps.Keys(last.byModel)) {
		before, after := first.byModel[model], last.byModel[model]
		if count := after.completed - before.completed; count > 0 {
			m.meanExecutions[model] = max(after.execution-before.execution, 0) / time.Duration(count)
		}
		offeredCount := float64(after.admitted-before.admitted) + refusalFactor*float64(after.refused-before.refused)
		if model != 0 && offeredCount > 0 {
			rate := offeredCount / max(monotonic-first.monotonic, time.Second).Seconds() * protocol.TrafficScale
			traffic = append(traffic, protocol.Traffic{Model: model, Rate: uint64(math.Ceil(rate)),
				Slots: uint64(math.Ceil(rate * m.meanExecutions[model].Seconds()))})
		}
	}
	return traffic
}

package guard

import (
	"cmp"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/floorguard/floorguard/internal/guard/stats"
	"github.com/floorguard/floorguard/internal/net/protocol"
	"github.com/floorguard/floorguard/internal/storage/catalog"
)

// maxLabelledModels bounds the series of a shard, which has about 100 for each model.
const maxLabelledModels = 256

// collectModelRequests also covers the models without a request, since a rate needs a sample before the first refusal.
// The label "" has the requests of an unknown model, and of those beyond maxLabelledModels.
func collectModelRequests(
	w metricWriter,
	group string,
	current *catalog.Catalog,
	byModel map[protocol.ModelID]*stats.RequestCounts,
) {
	labelled := current.Models[:min(len(current.Models), maxLabelledModels)]
	for _, model := range labelled {
		collectRequests(w, group, model.Name, cmp.Or(byModel[model.ID], new(stats.RequestCounts)))
	}
	var others stats.RequestCounts
	for model, counts := range byModel {
		if index := current.FindModelIndex(model); index < 0 || index >= len(labelled) {
			others.Add(counts)
		}
	}
	if others != (stats.RequestCounts{}) {
		collectRequests(w, group, "", &others)
	}
}

func collectRequests(w metricWriter, group, model string, counts *stats.RequestCounts) {
	for class, count := range counts.Admitted {
		name := protocol.Class(class).String()
		w.writeCounter("admitted_total", "Tickets issued.", count, "group", group, "model", model, "class", name)
		buckets, total := map[float64]uint64{}, uint64(0)
		for bucket, count := range counts.Latency[class].Buckets {
			total += count
			if bucket%2 == 1 && bucket < exportedBucketCount {
				buckets[stats.GetUpperBound(bucket).Seconds()] = total
			}
		}
		description := newDesc("request_latency_seconds", "Time from arrival to completion, or to a stream's first token.",
			[]string{"group", group, "model", model, "class", name})
		w <- prometheus.MustNewConstHistogram(description, total, counts.Latency[class].Sum.Seconds(), buckets)
	}
	w.writeCounter(
		"completed_total",
		"Tickets completed.",
		counts.Outcomes[protocol.CodeNone],
		"group",
		group,
		"model",
		model,
	)
	for cause := protocol.CodeOverloaded; cause < protocol.CodeCount; cause++ {
		switch labels := []string{"group", group, "model", model, "code", cause.String()}; {
		case cause.IsRefusal():
			w.writeCounter("refused_total", "Refusals logged.", counts.Refused[cause], labels...)
		case cause > protocol.CodeGuardUnavailable:
			w.writeCounter("failed_total", "Tickets failed.", counts.Outcomes[cause], labels...)
		}
	}
	shedCauses := []protocol.Code{protocol.CodeOverloaded, protocol.CodeRateLimited, protocol.CodeGuardUnavailable}
	for _, cause := range shedCauses {
		w.writeCounter("shed_total", "Requests that gateways answered alone.", counts.Shed[cause],
			"group", group, "model", model, "code", cause.String())
	}
}

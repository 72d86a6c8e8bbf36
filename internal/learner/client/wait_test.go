package client

import (
	"slices"
	"testing"
	"time"
)

// BenchmarkOvershoot reports how long after its deadline a wait for a silent learner returns.
func BenchmarkOvershoot(b *testing.B) {
	precise := newWaiter()
	for name, waitUntil := range map[string]func(time.Time){
		"timer":  func(deadline time.Time) { <-time.After(time.Until(deadline)) },
		"waiter": func(deadline time.Time) { precise.waitUntil(nil, deadline) },
	} {
		b.Run(name, func(b *testing.B) {
			var overshoots []time.Duration
			for b.Loop() {
				// A caller has used an arbitrary part of the budget before it waits.
				deadline := time.Now().Add(DefaultBudget - time.Duration(len(overshoots)%100)*10*time.Microsecond)
				waitUntil(deadline)
				overshoots = append(overshoots, time.Since(deadline))
			}
			slices.Sort(overshoots)
			b.ReportMetric(float64(overshoots[len(overshoots)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(overshoots[len(overshoots)*99/100].Microseconds()), "p99-µs")
			b.ReportMetric(float64(overshoots[len(overshoots)-1].Microseconds()), "max-µs")
		})
	}
}

package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/floorguard/floorguard/benchmarks/internal/measure"
	"github.com/floorguard/floorguard/internal/net/protocol"
)

type windowCounts struct{ Offered, Assured uint32 }

// idSet summarizes decision IDs, which must form a range without a gap or a repetition.
type idSet struct{ Count, Lowest, Highest, Sum uint64 }

func (s *idSet) add(id uint64) { s.merge(idSet{1, id, id, id}) }

func (s *idSet) merge(other idSet) {
	if s.Count == 0 {
		*s = other
	} else if other.Count > 0 {
		*s = idSet{s.Count + other.Count, min(s.Lowest, other.Lowest), max(s.Highest, other.Highest), s.Sum + other.Sum}
	}
}

func (s *idSet) isRange() bool {
	return s.Count == 0 || s.Highest-s.Lowest+1 == s.Count && 2*s.Sum == s.Count*(s.Lowest+s.Highest)
}

// result is the record of one gateway, one part or a whole run.
type result struct {
	Seconds            float64
	Floors             []uint32
	Windows            map[protocol.Window][]windowCounts // by assured tenant
	Decisions          []idSet                            // by shard
	Counts, Violations map[string]uint64
	// Completed is what the gateways saw; UsageBefore and UsageAfter are the ledger's totals. All are by tenant.
	Completed, UsageBefore, UsageAfter []protocol.Usage
	// The fields below cover only the measurement.
	DecisionLatency, AddedLatency, SendLag measure.Histogram
	AddedLatencyByWindow                   map[protocol.Window]*measure.Histogram
	CPUSeconds                             map[string]float64 // by node
	ProposalCount                          float64
	// StageSamples has the leaders' stage histograms, by stage and sample.
	StageSamples map[string]float64
}

func newResult(r *run) result {
	return result{
		Seconds:              r.options.duration.Seconds(),
		Floors:               r.workload.floors,
		Windows:              map[protocol.Window][]windowCounts{},
		Decisions:            make([]idSet, len(r.cluster.catalog.Load().Shards)),
		Completed:            make([]protocol.Usage, len(r.tenants)),
		Counts:               map[string]uint64{},
		Violations:           map[string]uint64{},
		CPUSeconds:           map[string]float64{},
		StageSamples:         map[string]float64{},
		AddedLatencyByWindow: map[protocol.Window]*measure.Histogram{},
	}
}

// getWindowCounts returns nil for a tenant without a floor.
func (r *result) getWindowCounts(window protocol.Window, tenantIndex uint16) *windowCounts {
	if int(tenantIndex) >= len(r.Floors) {
		return nil
	}
	counts := r.Windows[window]
	if counts == nil {
		counts = make([]windowCounts, len(r.Floors))
		r.Windows[window] = counts
	}
	return &counts[tenantIndex]
}

func (r *result) getWindowLatency(window protocol.Window) *measure.Histogram {
	if r.AddedLatencyByWindow[window] == nil {
		r.AddedLatencyByWindow[window] = new(measure.Histogram)
	}
	return r.AddedLatencyByWindow[window]
}

// printWindows prints the added latency of each second.
func (r *result) printWindows() {
	windows := slices.Sorted(maps.Keys(r.AddedLatencyByWindow))
	for _, quantile := range []float64{0.99, 1} {
		fmt.Printf("added p%.0f by second, ms:", 100*quantile)
		for _, window := range windows {
			fmt.Printf(" %d", r.AddedLatencyByWindow[window].GetQuantile(quantile).Milliseconds())
		}
		fmt.Println()
	}
}

func addUsage(sum *protocol.Usage, usage protocol.Usage) {
	sum.Requests += usage.Requests
	sum.PromptTokens += usage.PromptTokens
	sum.CompletionTokens += usage.CompletionTokens
}

func (r *result) merge(other *result) {
	if r.Floors == nil {
		*r = *other
		return
	}
	for window, tenants := range other.Windows {
		for index, counts := range tenants {
			sum := r.getWindowCounts(window, uint16(index))
			sum.Offered, sum.Assured = sum.Offered+counts.Offered, sum.Assured+counts.Assured
		}
	}
	for shard, ids := range other.Decisions {
		r.Decisions[shard].merge(ids)
	}
	for index, usage := range other.Completed {
		addUsage(&r.Completed[index], usage)
	}
	// Parts read the totals at different times: the earliest and the latest reading enclose the run.
	for index := range other.UsageBefore {
		if other.UsageBefore[index].Requests < r.UsageBefore[index].Requests {
			r.UsageBefore[index] = other.UsageBefore[index]
		}
		if other.UsageAfter[index].Requests > r.UsageAfter[index].Requests {
			r.UsageAfter[index] = other.UsageAfter[index]
		}
	}
	for name, count := range other.Counts {
		r.Counts[name] += count
	}
	for name, count := range other.Violations {
		r.Violations[name] += count
	}
	maps.Copy(r.CPUSeconds, other.CPUSeconds)
	maps.Copy(r.StageSamples, other.StageSamples)
	r.ProposalCount += other.ProposalCount
	r.DecisionLatency.Merge(&other.DecisionLatency)
	r.AddedLatency.Merge(&other.AddedLatency)
	r.SendLag.Merge(&other.SendLag)
	for window, latency := range other.AddedLatencyByWindow {
		r.getWindowLatency(window).Merge(latency)
	}
}

// findViolations adds the checks that need the whole run to those that the gateways made.
func (r *result) findViolations() map[string]uint64 {
	violations := maps.Clone(r.Violations)
	for _, tenants := range r.Windows {
		for index, counts := range tenants {
			if counts.Assured != min(counts.Offered, r.Floors[index]) {
				violations["assured admissions of a tenant-second differ from min(offered, floor)"]++
			}
		}
	}
	for _, ids := range r.Decisions {
		if !ids.isRange() {
			violations["a shard's decision IDs have a gap or a repetition"]++
		}
	}
	for index, expected := range r.UsageBefore {
		addUsage(&expected, r.Completed[index])
		if expected != r.UsageAfter[index] {
			violations["a tenant's billed usage differs from its completions"]++
		}
	}
	return violations
}

func (r *result) printReport() error {
	decisionCount := float64(r.DecisionLatency.GetCount())
	fmt.Printf(
		"decision latency:   %v\nadded, conforming:  %v\nsend lag:           %v\n",
		&r.DecisionLatency,
		&r.AddedLatency,
		&r.SendLag,
	)
	r.printWindows()
	printStages(r.StageSamples)
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Printf("%s: %d\n", name, r.Counts[name])
	}
	var cpuSeconds float64
	fmt.Print("CPU µs a decision: ")
	for _, name := range slices.Sorted(maps.Keys(r.CPUSeconds)) {
		fmt.Printf(" %s %.2f", name, 1e6*r.CPUSeconds[name]/decisionCount)
		cpuSeconds += r.CPUSeconds[name]
	}
	fmt.Printf("\n%.0f decisions/s, %.0f per CPU-second, %.2f cores; the learner answered %.0f%% in time\n",
		decisionCount/r.Seconds, decisionCount/cpuSeconds, cpuSeconds/r.Seconds, 100*r.ProposalCount/decisionCount)
	violations := r.findViolations()
	for _, name := range slices.Sorted(maps.Keys(violations)) {
		fmt.Printf("violation: %s: %d\n", name, violations[name])
	}
	if len(violations) > 0 {
		return errors.New("the exactness check failed")
	} else if decisionCount == 0 {
		return errors.New("the run is void: the cluster decided nothing")
	}
	fmt.Printf("exact: %d tenant-seconds, every decision ID and every bill\n", len(r.Windows)*len(r.Floors))
	return nil
}

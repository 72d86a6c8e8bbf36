package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/floorguard/floorguard/internal/gateway/lifecycle"
	"github.com/floorguard/floorguard/internal/tools/quantile"
)

// The thresholds of findCause.
const (
	// faultShadow is how long after a fault's start or end a request counts as affected by it.
	faultShadow = time.Second
	// A machine is slow from minSlowStealPercent of steal, and busy from minBusyPercent of what is left.
	minSlowStealPercent = 20
	minBusyPercent      = 80
	// minRetransmissionTime is Linux's least retransmission timeout.
	minRetransmissionTime = 200 * time.Millisecond
	maxListedMachines     = 5
)

var leaderStageNames = []string{"inbox", "prepare", "decide", "encode", "commit"}

func getHopName(hop int) string {
	name, isClients := map[int]string{hopSendLag: "send_lag", hopToGateway: "to_gateway", hopToClient: "to_client"}[hop]
	if isClients {
		return name
	}
	return lifecycle.Hop(hop - firstGatewayHop).String()
}

// pathMachine is a machine on a request's path.
type pathMachine struct{ role, host string }

// listHopMachines returns the machines that can delay a hop. The first is the one by which tables group it.
func (s *measurement) listHopMachines(t *trace, hop int) []pathMachine {
	client, gateway := pathMachine{"client", t.ClientHost}, pathMachine{"gateway", s.HostsByNode[t.Gateway]}
	leader, worker := pathMachine{"leader", s.HostsByNode[t.GuardAddress]}, pathMachine{"worker", s.HostsByNode[t.Worker]}
	switch getHopName(hop) {
	case "send_lag":
		return []pathMachine{client}
	case "to_gateway", "to_client":
		return []pathMachine{gateway, client}
	case "admission_trip", "outcome_trip", "leader_queue":
		return []pathMachine{gateway, leader}
	case "worker_trip":
		return []pathMachine{gateway, worker}
	case "worker_queue":
		return []pathMachine{worker}
	}
	return []pathMachine{gateway}
}

// phaseTraces are the traces of one phase, in the order of their added latency.
type phaseTraces struct {
	*measurement
	phase   measuredPhase
	traces  []*trace
	records map[string]*machineRecord // by host
}

func (s *measurement) buildTraceTables() (tables []table) {
	records := make(map[string]*machineRecord)
	for index := range s.Machines {
		records[s.Machines[index].Host] = &s.Machines[index]
	}
	for _, phase := range s.Phases {
		p := phaseTraces{measurement: s, phase: phase, records: records}
		for _, record := range s.Machines {
			for index := range record.Traces {
				if t := &record.Traces[index]; phase.Start <= t.Scheduled && t.Scheduled < phase.End {
					p.traces = append(p.traces, t)
				}
			}
		}
		if len(p.traces) > 0 {
			slices.SortFunc(p.traces, func(a, b *trace) int { return cmp.Compare(a.getAddedLatency(), b.getAddedLatency()) })
			tables = append(tables, p.buildHopTable(), p.buildCauseTable(), p.buildSlowestMachineTable())
		}
	}
	return tables
}

// selectRanks returns at least one trace, from between two fractions of the order.
func (p *phaseTraces) selectRanks(from, to float64) []*trace {
	first := int(from * float64(len(p.traces)))
	return p.traces[first:max(int(to*float64(len(p.traces))), first+1)]
}

func getMean(traces []*trace, getDuration func(*trace) time.Duration) (sum time.Duration) {
	for _, t := range traces {
		sum += getDuration(t)
	}
	return sum / time.Duration(len(traces))
}

func getPercentile(traces []*trace, fraction float64, getDuration func(*trace) time.Duration) time.Duration {
	durations := make([]time.Duration, len(traces))
	for index, t := range traces {
		durations[index] = getDuration(t)
	}
	slices.Sort(durations)
	return quantile.Get(durations, fraction)
}

// groupByHost groups the traces by the first machine of a hop.
func (p *phaseTraces) groupByHost(traces []*trace, hop int) map[string][]*trace {
	byHost := make(map[string][]*trace)
	for _, t := range traces {
		host := p.listHopMachines(t, hop)[0].host
		byHost[host] = append(byHost[host], t)
	}
	return byHost
}

// buildHopTable has the means of the requests near a percentile of the total, so those columns add up.
func (p *phaseTraces) buildHopTable() table {
	rows := table{fmt.Sprintf("%s, %d traces, ms\ttypical\tat p90\tslowest 1%%\town p50\town p90\town p99\t"+
		"machines' p50: half / 90%% / last\tmachines' p99", p.phase.Name, len(p.traces))}
	addRow := func(name string, groupingHop int, getDuration func(*trace) time.Duration) {
		var medians, tails []time.Duration
		for _, traces := range p.groupByHost(p.traces, groupingHop) {
			medians = append(medians, getPercentile(traces, 0.5, getDuration))
			tails = append(tails, getPercentile(traces, 0.99, getDuration))
		}
		rows.addRow(name, getMean(p.selectRanks(0.45, 0.55), getDuration), getMean(p.selectRanks(0.89, 0.91), getDuration),
			getMean(p.selectRanks(0.99, 1), getDuration), getPercentile(p.traces, 0.5, getDuration),
			getPercentile(p.traces, 0.9, getDuration), getPercentile(p.traces, 0.99, getDuration),
			formatSpread(medians, formatMs), formatSpread(tails, formatMs))
	}
	for hop := range hopCount {
		addRow(getHopName(hop), hop, func(t *trace) time.Duration { return t.Hops[hop] })
	}
	addRow("added latency", firstGatewayHop, (*trace).getAddedLatency)
	for _, name := range leaderStageNames {
		histogram := p.phase.LeaderStages[name]
		rows.addRow(
			"in each trip: leader's "+name,
			fmt.Sprintf("mean %.1f", 1000*histogram.Sum/max(histogram.Count, 1)),
			"",
			"",
			1000*histogram.EstimateQuantile(
				0.5,
			),
			1000*histogram.EstimateQuantile(0.9),
			1000*histogram.EstimateQuantile(0.99),
			"",
			"",
		)
	}
	return rows
}

// findCause names the first condition that held for the hop in which the request lost the most against medians.
func (p *phaseTraces) findCause(t *trace, medians *[hopCount]time.Duration) string {
	end := t.Scheduled + t.Execution + t.getAddedLatency()
	if slices.ContainsFunc(p.FaultTimes, func(at time.Duration) bool { return at < end && t.Scheduled < at+faultShadow }) {
		return "a fault"
	}
	worstHop := 0
	for hop := range hopCount {
		if t.Hops[hop]-medians[hop] > t.Hops[worstHop]-medians[worstHop] {
			worstHop = hop
		}
	}
	if name := getHopName(worstHop); name == "leader_queue" || name == "worker_queue" {
		return "waiting for a slot"
	}
	cause, maxSteal := "none of these", float64(minSlowStealPercent)
	var stolenRole string
	for _, machine := range p.listHopMachines(t, worstHop) {
		record := p.records[machine.host]
		if record == nil { // The gateway did not know the node.
			continue
		}
		used := record.getUsage(t.Scheduled, end)
		switch steal := used.getStealPercent(); {
		case steal >= maxSteal:
			stolenRole, maxSteal = machine.role, steal
		case used.getBusyPercent() >= minBusyPercent*(100-steal)/100:
			cause = "busy cores of the " + machine.role
		case t.Hops[worstHop] >= minRetransmissionTime && used[retransmittedSegments] > 0:
			cause = "a retransmission"
		}
	}
	if stolenRole != "" {
		return "steal on the " + stolenRole
	}
	return cause
}

// buildCauseTable compares with the faster half: a condition that is as common there explains nothing.
func (p *phaseTraces) buildCauseTable() table {
	var medians [hopCount]time.Duration
	for hop := range medians {
		medians[hop] = getPercentile(p.traces, 0.5, func(t *trace) time.Duration { return t.Hops[hop] })
	}
	countCauses := func(traces []*trace) map[string]int {
		counts := make(map[string]int)
		for _, t := range traces {
			counts[p.findCause(t, &medians)]++
		}
		return counts
	}
	slowest, faster := p.selectRanks(0.99, 1), p.selectRanks(0, 0.5)
	slowestCounts, fasterCounts := countCauses(slowest), countCauses(faster)
	rows := table{"condition\tof the slowest 1%\t%\t% of the faster half"}
	for _, cause := range sortKeysByCount(slowestCounts) {
		rows.addRow(cause, slowestCounts[cause], 100*float64(slowestCounts[cause])/float64(len(slowest)),
			100*float64(fasterCounts[cause])/float64(len(faster)))
	}
	return rows
}

func sortKeysByCount(counts map[string]int) []string {
	return slices.SortedFunc(maps.Keys(counts), func(a, b string) int {
		return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b))
	})
}

func (p *phaseTraces) buildSlowestMachineTable() table {
	counts := make(map[string]int)
	for host, traces := range p.groupByHost(p.selectRanks(0.99, 1), firstGatewayHop) {
		counts[host] = len(traces)
	}
	byHost := p.groupByHost(p.traces, firstGatewayHop)
	rows := table{"gateway machine\tof the slowest 1%\t% of all traces\tadded p50\tp99\tsort ms\tbusy %\tsteal %"}
	for _, host := range sortKeysByCount(counts)[:min(len(counts), maxListedMachines)] {
		traces, record := byHost[host], p.records[host]
		used := record.getUsage(p.phase.Start, p.phase.End)
		rows.addRow(host, counts[host], 100*float64(len(traces))/float64(len(p.traces)),
			getPercentile(traces, 0.5, (*trace).getAddedLatency), getPercentile(traces, 0.99, (*trace).getAddedLatency),
			record.SortTime, used.getBusyPercent(), used.getStealPercent())
	}
	return rows
}

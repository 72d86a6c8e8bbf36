package checker

import (
	"fmt"
	"slices"
)

// maxListedGateways limits the text report. The JSON report has every gateway.
const maxListedGateways = 5

// hopRow is a row of the table of hops: one histogram of one role.
type hopRow struct{ label, role, hop string }

// hopRows are in the order of a request. An indented row is part of the one above it.
var hopRows = []hopRow{
	{"Wait in the socket", "gateway", "socket"},
	{"Gateway's round and flush", "gateway", "admission_flush"},
	{"To the leader and back", "gateway", "admission_trip"},
	{"  leader's inbox", "guard", "inbox"},
	{"  proposals and archive", "guard", "prepare"},
	{"  decide", "guard", "decide"},
	{"  encode", "guard", "encode"},
	{"  commit", "guard", "commit"},
	{"Leader's queue", "gateway", "leader_queue"},
	{"To the worker and back", "gateway", "worker_trip"},
	{"Worker's queue", "gateway", "worker_queue"},
	{"Outcome's round and flush", "gateway", "outcome_flush"},
	{"Outcome's trip and commit", "gateway", "outcome_trip"},
}

// getHopRows has a column for each phase and one for the worst gateway. It omits hops without a sample.
func (r *Report) getHopRows() (rows [][]string) {
	for _, hop := range hopRows {
		if !slices.ContainsFunc(r.Phases, func(p PhaseResult) bool { return p.Roles[hop.role].Hops[hop.hop].Samples > 0 }) {
			continue
		}
		row := r.buildPhaseRow(hop.label, func(p *PhaseResult) any { return p.Roles[hop.role].Hops[hop.hop].format() })
		rows = append(rows, append(row, r.Gateways[0].Hops[hop.hop].format()))
	}
	if len(rows) == 0 {
		return nil
	}
	header := r.buildPhaseRow("Hop ms mean/p50/p99", func(p *PhaseResult) any { return p.Name })
	return slices.Insert(rows, 0, append(header, r.Gateways[0].Name))
}

func (r *Report) getGatewayRows() [][]string {
	rows := [][]string{{"Worst gateways", "Covered", "Late", "Added ms p50/p99/p99.9", "Steal mean/peak"}}
	for _, gateway := range r.Gateways[:min(len(r.Gateways), maxListedGateways)] {
		rows = append(rows, []string{
			gateway.Name,
			fmt.Sprint(gateway.OnTime.Covered),
			fmt.Sprint(gateway.OnTime.Late),
			gateway.AddedLatencyMs.format(),
			gateway.Steal.format(),
		})
	}
	return rows
}

func (s *Steal) format() string {
	if s == nil {
		return "-"
	}
	return fmt.Sprintf("%.0f%%/%.0f%%", 100*s.Mean, 100*s.Peak)
}

func (h HopTime) format() string {
	if h.Samples == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f/%.1f/%.1f", h.MeanMs, h.P50Ms, h.P99Ms)
}

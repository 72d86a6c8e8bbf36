package checker

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
)

// WriteText writes the report for a terminal: a column for each phase, then each promise's verdict.
func (r *Report) WriteText(output io.Writer) error {
	var text bytes.Buffer
	for _, rows := range [][][]string{r.getPhaseRows(), r.getStreamRows(), r.getHopRows(), r.getGatewayRows()} {
		if err := writeTable(&text, rows); err != nil {
			return err
		}
	}
	var rows [][]string
	for _, promise := range r.Promises {
		checked := fmt.Sprintf("%d %s", promise.Checked, promise.Unit)
		if len(promise.MissingSources) > 0 {
			checked += ", without " + strings.Join(promise.MissingSources, " and ")
		}
		rows = append(rows, []string{promise.ID + " " + promise.Name, strings.ToUpper(string(promise.Verdict)), checked})
	}
	if err := writeTable(&text, rows); err != nil {
		return err
	}
	fmt.Fprintf(
		&text,
		"Left out of P1: %d tenant-seconds without a majority, %d in a possible shortfall, "+
			"%d attempts on a failing gateway\n",
		r.Exclusions.WindowsWithoutMajority,
		r.Exclusions.WindowsInShortfall,
		r.Exclusions.AttemptsOnFailingGateway,
	)
	var excluded, answers []string
	for _, reason := range exclusionNames[covered+1:] {
		count := r.Exclusions.Deadline[reason]
		excluded = append(excluded, fmt.Sprintf("%s %d (%d)", reason, count.Requests, count.Late))
	}
	for _, answer := range slices.Sorted(maps.Keys(r.Answers)) {
		answers = append(answers, fmt.Sprintf("%s: %d", strings.TrimPrefix(answer, "000 "), r.Answers[answer]))
	}
	fmt.Fprintf(
		&text,
		"Left out of P7 (of them late): %s\nAnswers: %s\nCredits: %d\n",
		strings.Join(excluded, ", "),
		strings.Join(answers, ", "),
		r.Credits,
	)
	fmt.Fprintf(
		&text,
		"Tuning by bench: %s\n",
		cmp.Or(strings.Join(r.Tuning, "; "), "no pinning, nice value or extra argument"),
	)
	for _, promise := range r.Promises {
		for _, violation := range promise.Violations {
			fmt.Fprintf(
				&text,
				"\n%s %s: %d violations\n  %s\n",
				promise.ID,
				violation.Rule,
				violation.Count,
				strings.Join(violation.Examples, "\n  "),
			)
		}
	}
	for _, reason := range r.VoidReasons {
		fmt.Fprintf(&text, "\nVoid: %s\n", reason)
	}
	fmt.Fprintf(&text, "\n%s: %s\n", r.Scenario, strings.ToUpper(string(r.Verdict)))
	_, err := text.WriteTo(output)
	return err
}

func writeTable(text *bytes.Buffer, rows [][]string) error {
	if len(rows) == 0 {
		return nil
	}
	table := tabwriter.NewWriter(text, 0, 0, 3, ' ', 0)
	for _, row := range append(rows, nil) {
		if _, err := fmt.Fprintln(table, strings.Join(row, "\t")); err != nil {
			return err
		}
	}
	return table.Flush()
}

func (r *Report) buildPhaseRow(label string, getCell func(*PhaseResult) any) []string {
	row := []string{label}
	for index := range r.Phases {
		row = append(row, fmt.Sprint(getCell(&r.Phases[index])))
	}
	return row
}

func (r *Report) getPhaseRows() (rows [][]string) {
	addRow := func(label string, getCell func(*PhaseResult) any) {
		rows = append(rows, r.buildPhaseRow(label, getCell))
	}
	addRate := func(label string, getCount func(*PhaseResult) int64) {
		addRow(label, func(p *PhaseResult) any { return getCount(p) / int64(p.Seconds) })
	}
	addRow("Phase", func(p *PhaseResult) any { return fmt.Sprintf("%s (%d s)", p.Name, p.Seconds) })
	addRate("Offered/s", func(p *PhaseResult) int64 { return p.Offered })
	addRate("Attempts/s", func(p *PhaseResult) int64 { return p.Attempts })
	addRate("Admitted/s", func(p *PhaseResult) int64 { return p.Admitted })
	addRate("  assured", func(p *PhaseResult) int64 { return p.Assured })
	addRate("Completed/s", func(p *PhaseResult) int64 { return p.Completed })
	addRow("Missed floors", func(p *PhaseResult) any { return p.MissedFloors })
	addRow("On time", func(p *PhaseResult) any { return formatOnTime(p.OnTime) })
	addRow("  worst tenant", func(p *PhaseResult) any { return formatOnTime(p.WorstTenantOnTime) + " " + p.WorstTenant })
	addRow("Duplicate runs", func(p *PhaseResult) any { return p.DuplicateRuns })
	addRow("Silent tickets", func(p *PhaseResult) any { return p.SilentTickets })
	addRow("Lost decisions", func(p *PhaseResult) any { return p.LostDecisions })
	addRow(
		"Useful / wasted work",
		func(p *PhaseResult) any { return fmt.Sprintf("%.1f%% / %.1f%%", 100*p.UsefulWork, 100*p.WastedWork) },
	)
	addRow("Added ms p50/p99/p99.9", func(p *PhaseResult) any { return p.AddedLatencyMs.format() })
	addRow(
		"  worst second's p99",
		func(p *PhaseResult) any { return fmt.Sprintf("%.1f at %d s", p.WorstSecondP99Ms, p.WorstSecond) },
	)
	addRow("  longest stall", func(p *PhaseResult) any { return fmt.Sprintf("%.1f", p.LongestStallMs) })
	addRow("Worst gateway", func(p *PhaseResult) any { return cmp.Or(p.WorstGateway.Name, "-") })
	addRow(
		"  late, of all late",
		func(p *PhaseResult) any { return fmt.Sprint(p.WorstGateway.OnTime.Late, " of ", p.OnTime.Late) },
	)
	addRow("  added ms", func(p *PhaseResult) any { return p.WorstGateway.AddedLatencyMs.format() })
	addRow("  steal mean/peak", func(p *PhaseResult) any { return p.WorstGateway.Steal.format() })
	for _, role := range []string{"gateway", "guard", "worker"} {
		addRow("Steal mean/peak, "+role, func(p *PhaseResult) any { return p.Roles[role].Steal.format() })
	}
	if slices.ContainsFunc(r.Phases, func(p PhaseResult) bool { return p.CachedPromptShare > 0 }) {
		addRow("Cached prompt tokens", func(p *PhaseResult) any { return fmt.Sprintf("%.1f%%", 100*p.CachedPromptShare) })
	}
	addRow("Population ms", func(p *PhaseResult) any { return p.PopulationLatencyMs.format() })
	addRow("Send lag ms", func(p *PhaseResult) any { return p.SendLagMs.format() })
	for _, role := range slices.Sorted(maps.Keys(r.Phases[0].CPUMicroseconds)) {
		addRow("CPU µs/request, "+role, func(p *PhaseResult) any { return fmt.Sprintf("%.1f", p.CPUMicroseconds[role]) })
	}
	return rows
}

// formatOnTime rounds down, so that a share with a late request never reads as 100%.
func formatOnTime(onTime OnTime) string {
	if onTime.Covered == 0 {
		return "-"
	}
	return fmt.Sprintf("%.3f%%", math.Floor(onTime.GetShare()*100_000)/1000)
}

func (p Percentiles) format() string { return fmt.Sprintf("%.1f/%.1f/%.1f", p.P50, p.P99, p.P999) }

package main

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/floorguard/floorguard/internal/learner/fault"
	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/checker"
)

// The phases of the comparison's scenario, after the warm-up.
const (
	normalPhase = iota + 1
	overloadPhase
	phaseCount
)

const (
	alternatingSuffix = ",period=2s"
	lightTenantPrefix = "light-"
)

// metric is a column of the table and a panel of the chart. Its value is NaN if nothing was measured.
type metric struct {
	name, format  string
	isLogarithmic bool
	getValue      func(*result) float64
}

var metrics = []metric{
	{"Missed floors", "%.0f", false, func(r *result) float64 {
		return float64(r.Phases[normalPhase].MissedFloors + r.Phases[overloadPhase].MissedFloors)
	}},
	{"On time %", "%.2f", false, func(r *result) float64 {
		normal, overload := r.Phases[normalPhase].OnTime, r.Phases[overloadPhase].OnTime
		return 100 - 100*float64(normal.Late+overload.Late)/float64(normal.Covered+overload.Covered)
	}},
	{"Useful work %", "%.0f", false, func(r *result) float64 { return 100 * r.Phases[overloadPhase].UsefulWork }},
	{"p50 ms", "%.0f", true, func(r *result) float64 { return getLatency(r.Phases[normalPhase].PopulationLatencyMs.P50) }},
	{"p99 ms", "%.0f", true, func(r *result) float64 { return getLatency(r.Phases[normalPhase].PopulationLatencyMs.P99) }},
	{
		"p99.9 ms",
		"%.0f",
		true,
		func(r *result) float64 { return getLatency(r.Phases[normalPhase].PopulationLatencyMs.P999) },
	},
}

// getLatency maps the percentile of no completions to NaN.
func getLatency(milliseconds float64) float64 {
	if milliseconds == 0 {
		return math.NaN()
	}
	return milliseconds
}

type row struct {
	advice             string
	guarded, unguarded *result
}

// comparison holds one run for each advice and design, all of the same requests. The first row is the healthy learner.
type comparison struct {
	baseline *result
	rows     []row
}

func listAdvice() (advice []string) {
	for _, kind := range fault.Kinds {
		advice = append(advice, string(kind))
		if kind != fault.None {
			advice = append(advice, string(kind)+alternatingSuffix)
		}
	}
	return append(advice, adversaryAdvice)
}

func runComparison(ctx context.Context, s *scenario.Scenario, advice []string) (*comparison, error) {
	if len(s.Phases) != phaseCount {
		return nil, fmt.Errorf(
			"scenario %s has %d phases, expected a warm-up, a normal load and an overload",
			s.Name,
			len(s.Phases),
		)
	}
	c := &comparison{rows: make([]row, len(advice))}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	start := func(target **result, newDesign func(*cluster) design, advice string) {
		group.Go(func() (err error) {
			*target, err = simulate(ctx, s, newDesign, advice)
			return err
		})
	}
	start(&c.baseline, newProductGuard, noAdvice)
	for index := range advice {
		c.rows[index].advice = advice[index]
		start(&c.rows[index].guarded, newProductGuard, advice[index])
		start(&c.rows[index].unguarded, newNoGuard, advice[index])
	}
	return c, group.Wait()
}

// listViolations returns "PROMISE RULE" for each rule that the checker found violated.
func listViolations(report *checker.Report) (rules []string) {
	for _, promise := range report.Promises {
		for _, violation := range promise.Violations {
			rules = append(rules, promise.ID+" "+violation.Rule)
		}
	}
	return rules
}

func formatVerdict(r *result) string {
	var broken []string
	for _, promise := range r.Promises {
		if promise.Verdict == checker.VerdictFail {
			broken = append(broken, promise.ID)
		}
	}
	if len(broken) == 0 {
		return string(r.Verdict)
	}
	return strings.Join(broken, " ")
}

// formatTable returns Markdown, in which each cell is "guarded / unguarded".
func (c *comparison) formatTable() string {
	formatRow := func(name string, results ...*result) string {
		cells := make([][]string, len(metrics)+1)
		for _, r := range results {
			for index, m := range metrics {
				cells[index] = append(cells[index], strings.ReplaceAll(fmt.Sprintf(m.format, m.getValue(r)), "NaN", "–"))
			}
			cells[len(metrics)] = append(cells[len(metrics)], formatVerdict(r))
		}
		for _, cell := range cells {
			name += " | " + strings.Join(cell, " / ")
		}
		return "| " + name + " |\n"
	}
	table := "| Learner"
	for _, m := range metrics {
		table += " | " + m.name
	}
	table += " | Checker |\n" + strings.Repeat("|---", len(metrics)+2) + "|\n" + formatRow("Baseline only", c.baseline)
	for _, r := range c.rows {
		table += formatRow("`"+r.advice+"`", r.guarded, r.unguarded)
	}
	return table
}

// formatTargets returns the figures of T7 and T8.
func (c *comparison) formatTargets() string {
	healthy := c.rows[0]
	usefulWork, lightShare := 1.0, 1.0
	for _, r := range c.rows {
		usefulWork = min(usefulWork, r.guarded.Phases[overloadPhase].UsefulWork)
		for _, tenant := range r.guarded.Tenants {
			if strings.HasPrefix(tenant.Name, lightTenantPrefix) {
				lightShare = min(lightShare, float64(tenant.Completed)/float64(tenant.Offered))
			}
		}
	}
	getGoodputChange := func(phase int) float64 {
		return 100 * (healthy.guarded.goodput[phase]/healthy.unguarded.goodput[phase] - 1)
	}
	return fmt.Sprintf(
		"T7: useful work %.1f%% with a healthy learner, at least %.1f%% with any; "+
			"each light tenant completes at least %.1f%%.\n"+
			"T8: population p99 %+.1f%% against the baseline policy; "+
			"goodput %+.1f%% against no guard, and %+.1f%% under overload.\n",
		100*healthy.guarded.Phases[overloadPhase].UsefulWork,
		100*usefulWork,
		100*lightShare,
		100*(healthy.guarded.Phases[normalPhase].PopulationLatencyMs.P99/
			c.baseline.Phases[normalPhase].PopulationLatencyMs.P99-1),
		getGoodputChange(normalPhase),
		getGoodputChange(overloadPhase),
	)
}

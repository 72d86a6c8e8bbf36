// Command controls runs the designs that should fail beside the product's guard, in virtual
// time, and runs the product's checker on each: no guard, a guard that trusts the learner's
// label, and gateways that admit from stale counts. It prints a table of the runs and
// writes the chart. Run it in the experiments directory.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"strings"

	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
)

func main() {
	scenarioPath := flag.String(
		"scenario",
		"../scenarios/learner/comparison.yaml",
		"the comparison's scenario `file`; its faults are ignored",
	)
	stalePath := flag.String(
		"stale-scenario",
		"controls/stale.yaml",
		"the scenario `file` for stale counts, or empty to skip it",
	)
	tracePath := flag.String("trace", "", "the CSV `file` for groups that use a trace")
	chartPath := flag.String("chart", "../docs/comparison.png", "the PNG `file` to write")
	seed := flag.Uint64("seed", 0, "replaces the seed of --scenario, unless 0")
	flag.Parse()
	if err := printComparison(*scenarioPath, *tracePath, *chartPath, *seed); err != nil {
		log.Fatal(err)
	}
	if *stalePath != "" {
		if err := printOvercommit(*stalePath); err != nil {
			log.Fatal(err)
		}
	}
}

func printComparison(scenarioPath, tracePath, chartPath string, seed uint64) error {
	s, err := scenario.Load(scenarioPath, tracePath)
	if err != nil {
		return err
	}
	if seed != 0 {
		s.Seed = seed
	}
	compared, err := runComparison(context.Background(), s, listAdvice())
	if err != nil {
		return err
	}
	fmt.Printf(
		"Simulated: %s, seed %d. Each cell is guarded / unguarded.\n\n%s\n%s\n",
		s.Name,
		s.Seed,
		compared.formatTable(),
		compared.formatTargets(),
	)
	for _, advice := range []string{"mislabel", "promote"} {
		r, err := simulate(context.Background(), s, newLabelGuard, advice)
		if err != nil {
			return err
		}
		fmt.Printf("A guard that trusts the label, with %s: %.0f missed floors; violations: %s.\n",
			advice, metrics[0].getValue(r), strings.Join(listViolations(r.Report), ", "))
	}
	return compared.writeChart(chartPath)
}

func printOvercommit(scenarioPath string) error {
	s, err := scenario.Load(scenarioPath, "")
	if err != nil {
		return err
	}
	for index, newDesign := range []func(*cluster) design{newProductGuard, newStaleGateways} {
		r, err := simulate(context.Background(), s, newDesign, noAdvice)
		if err != nil {
			return err
		}
		fmt.Printf("%s, %d requests/s: %.0f assured admissions a window above the floors; checker: %s.\n",
			[]string{"One count", fmt.Sprintf("%d gateways with counts %s old", s.Cluster.Gateways, staleness)}[index],
			r.Phases[0].Offered/int64(r.Phases[0].Seconds), getOvercommit(r), formatVerdict(r))
	}
	return nil
}

// getOvercommit returns the first phase's mean count of assured admissions a window beyond the sum of the floors.
func getOvercommit(r *result) float64 {
	overcommit := float64(r.Phases[0].Assured) / float64(r.Phases[0].Seconds)
	for _, tenant := range r.Tenants {
		overcommit -= float64(tenant.FloorRPS)
	}
	return overcommit
}

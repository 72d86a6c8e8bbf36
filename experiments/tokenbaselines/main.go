// Command tokenbaselines compares measured `floorguard bench` runs with simulated baselines on the same schedule and
// batching engine: unprotected serving, a static partition and a throttled priority queue. It prints a Markdown table.
//
//	go run ./tokenbaselines SCENARIO TRACE [BENCH_OUTPUT_DIRECTORY...]
//
// The scenario has two phases, of which the second is the flood. journal/token-baselines.md has the results.
package main

import (
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/worker/simulator/batching"
)

func main() {
	if err := runComparison(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func runComparison(arguments []string) error {
	if len(arguments) < 2 {
		return errors.New("usage: tokenbaselines SCENARIO TRACE [BENCH_OUTPUT_DIRECTORY...]")
	}
	s, err := scenario.Load(arguments[0], arguments[1])
	if err != nil {
		return err
	}
	if len(s.Phases) != 2 {
		return fmt.Errorf("scenario %s has %d phases, expected a warm-up and a flood", s.Name, len(s.Phases))
	}
	config, err := batching.NewConfig(s.Cluster.Batching, s.Cluster.Slots)
	if err != nil {
		return err
	}
	requests, err := buildRequests(s, config.BlockTokens)
	if err != nil {
		return err
	}
	printRow := func(name string, results []result) {
		start := s.Phases[0].Duration
		row := summarizeResults(results, start, start+s.Phases[1].Duration)
		fmt.Printf("| %s | %d/%d | %.0f | %.0f | %.1f | %.0f | %.0f |\n", name, row.completedCount, row.offeredCount,
			row.firstTokenP50Ms, row.firstTokenP99Ms, row.tokenRateP1, row.outputRate, row.promptRate)
	}
	fmt.Println("| Design | Assured completed | First token p50 ms | p99 ms | Token rate p1 | Output/s | Prompt/s |")
	fmt.Println("|---|---|---|---|---|---|---|")
	for _, directory := range arguments[2:] {
		results, err := readResults(s, directory)
		if err != nil {
			return err
		}
		printRow("measured "+filepath.Base(directory), results)
	}
	for _, p := range listPolicies(s.Cluster.Workers, s.Cluster.Slots) {
		printRow("simulated "+p.name, simulatePolicy(p, config, s.Cluster.Workers, requests))
	}
	return nil
}

// isAssured reports whether the tenant has a contract and takes no part in the flood.
func isAssured(s *scenario.Scenario, tenant *scenario.Tenant) bool {
	return tenant.HasContract() && s.Phases[1].GetMultiplier(tenant.Group.Name) == 1
}

func convertMicroseconds[T int64 | uint32](count T) time.Duration {
	return time.Duration(count) * time.Microsecond
}

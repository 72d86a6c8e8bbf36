package main

import (
	"image/png"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/tools/bench/scenario"
	"github.com/floorguard/floorguard/internal/tools/checker"
)

// loadShortScenario returns the comparison's scenario with phases of 2 s.
func loadShortScenario(t *testing.T) *scenario.Scenario {
	s, err := scenario.Load("../../scenarios/learner/comparison.yaml", "")
	require.NoError(t, err)
	for index := range s.Phases {
		s.Phases[index].Duration = 2 * time.Second
	}
	return s
}

func TestCheckerCatchesEachControlAndPassesTheGuard(t *testing.T) {
	for _, test := range []struct {
		name, advice, expectedViolation string
		newControl                      func(*cluster) design
	}{
		{"no guard", "refuse-all", "P1 floor_missed", newNoGuard},
		{"no guard", "hotspot", "P7 deadline_missed", newNoGuard},
		{"trusted label", "mislabel", "P1 floor_missed", newLabelGuard},
		{"trusted label", "promote", "P9 class_granted", newLabelGuard},
	} {
		t.Run(test.name+","+test.advice, func(t *testing.T) {
			t.Parallel()
			control, err := simulate(t.Context(), loadShortScenario(t), test.newControl, test.advice)
			require.NoError(t, err)
			assert.Contains(t, listViolations(control.Report), test.expectedViolation)

			guarded, err := simulate(t.Context(), loadShortScenario(t), newProductGuard, test.advice)
			require.NoError(t, err)
			assert.Equal(t, checker.VerdictPass, guarded.Verdict, listViolations(guarded.Report))
		})
	}
}

func TestCheckerCatchesStaleCounts(t *testing.T) {
	const scale = 30
	s, err := scenario.Load("stale.yaml", "")
	require.NoError(t, err)
	s.Cluster.Workers = s.Cluster.Workers / scale
	s.Groups[0].FloorRPS = s.Groups[0].FloorRPS / scale
	s.Groups[0].RateRPS = s.Groups[0].RateRPS / scale

	stale, err := simulate(t.Context(), s, newStaleGateways, noAdvice)
	require.NoError(t, err)
	assert.Contains(t, listViolations(stale.Report), "P3 reservation_exceeded")
	assert.InEpsilon(t, s.Groups[0].RateRPS*staleness.Seconds(), getOvercommit(stale), 0.15)

	exact, err := simulate(t.Context(), s, newProductGuard, noAdvice)
	require.NoError(t, err)
	assert.NotContains(t, listViolations(exact.Report), "P3 reservation_exceeded")
	assert.Zero(t, getOvercommit(exact))
}

func TestComparisonWritesTableAndChart(t *testing.T) {
	compared, err := runComparison(t.Context(), loadShortScenario(t), []string{"hang", adversaryAdvice})
	require.NoError(t, err)
	assert.Regexp(t, "(?m)^. `hang` . 0 / [1-9].* / – . pass / P1 ", compared.formatTable())
	assert.Regexp(t, "(?m)^. `adversary` . 0 / .* pass / ", compared.formatTable())

	path := filepath.Join(t.TempDir(), "chart.png")
	require.NoError(t, compared.writeChart(path))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer func() { assert.NoError(t, file.Close()) }()
	_, err = png.Decode(file)
	assert.NoError(t, err)
}

func TestProductImportsNoExperiment(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "-C", "../..", "list", "-deps", "./cmd/floorguard").Output()
	require.NoError(t, err)
	assert.Contains(t, string(output), "floorguard/internal/guard/dispatch")
	assert.NotContains(t, string(output), "floorguard/experiments/")
}

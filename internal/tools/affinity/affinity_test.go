package affinity

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func sumLoads(processes []*process, coreCount int) []float64 {
	totals := make([]float64, coreCount)
	for _, p := range processes {
		totals[p.core] += p.load
	}
	return totals
}

func TestHeavyProcessDisplacesLightOnes(t *testing.T) {
	processes := []*process{{load: 0.5}, {load: 0.5}}
	for range 5 {
		processes = append(processes, &process{load: 0.1, core: 1})
	}
	assignCores(processes, 2)
	require.NotEqual(t, processes[0].core, processes[1].core)
	require.InDelta(t, 0.8, slices.Max(sumLoads(processes, 2)), 1e-9)
}

func TestAssignmentIsBalancedAndStable(t *testing.T) {
	const coreCount = 25
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		var processes []*process
		for index := range 82 {
			load := 0.05 + 0.07*random.Float64()
			if index < 20 {
				load *= 5
			}
			processes = append(processes, &process{load: load, core: random.IntN(coreCount)})
		}
		assignCores(processes, coreCount)
		totals, mean := sumLoads(processes, coreCount), 0.0
		for _, total := range totals {
			mean += total / coreCount
		}
		require.LessOrEqual(t, slices.Max(totals), mean+maxImbalance+1e-9)
		assignCores(processes, coreCount)
		require.Equal(t, totals, sumLoads(processes, coreCount))
	}
}

func TestStarvedProcessLeavesItsCore(t *testing.T) {
	starved, greedy := &process{load: 0.3}, &process{load: 0.3}
	processes := []*process{starved, greedy, {load: 0.3, core: 1}, {load: 0.3, core: 1}}
	starved.recordLoad(0.02)
	greedy.recordLoad(0.98)
	assignCores(processes, 2)
	require.NotEqual(t, greedy.core, starved.core)
}

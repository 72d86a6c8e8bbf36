package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/floorguard/floorguard/internal/testing/knownbug"
	"github.com/floorguard/floorguard/internal/testing/simulation"
)

// Result.AddedLatencies includes the partition's start only with some seeds.
func TestPartialPartitionDelaysNoRequestOfAnotherCell(t *testing.T) {
	const reason = "requests wait for a new route"
	knownbug.ExpectFailure(t, reason, func(t *testing.T) {
		for seed := range uint64(20) {
			scenario := simulation.DrawRelayPartitionScenario(seed)
			maxLatency := slices.Max(simulation.Run(scenario).AddedLatencies)
			scenario.HasRelayPartition, scenario.Mode = false, simulation.NoFaults
			require.Less(t, maxLatency-slices.Max(simulation.Run(scenario).AddedLatencies), 200*time.Millisecond,
				"%s with seed %d", reason, seed)
		}
	})
}

// The failing seeds change with the simulated traffic.
func TestRepeatedGuardFaultsCauseNoFalseShortfall(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "in 1 of 500 seeds", func(t *testing.T) {
		runSeedCount(t, 3500, simulation.DrawStressScenario)
	})
}
